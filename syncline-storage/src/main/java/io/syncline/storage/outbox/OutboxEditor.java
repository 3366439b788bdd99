package io.syncline.storage.outbox;

import io.syncline.core.row.RowKey;
import io.syncline.core.schema.Catalog;
import io.syncline.core.schema.Column;
import io.syncline.core.schema.KeyFormat;
import io.syncline.core.schema.Table;
import io.syncline.core.util.Text;
import io.syncline.core.value.Value;
import io.syncline.pages.sqlite.Database;
import io.syncline.pages.sqlite.JulianDay;
import io.syncline.storage.capture.OutboxRecordKind;
import io.syncline.storage.capture.OutboxSql;
import io.syncline.storage.sqlite.Affinities;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.stream.Stream;

/** Reads unsealed edits with their positions and removes some, for a repair. */
public final class OutboxEditor {
  private final Database database;
  private final Catalog catalog;

  /** During {@link #convertValues}, the table to which the following cell records belong. */
  private int startedTableId;

  /** The kinds of row-level edit. */
  public enum Operation {
    INSERT,
    UPDATE,
    DELETE
  }

  /**
   * An edit without a timestamp.
   *
   * @param afterSequence the sequence before its records; for a delete, also before those of the
   *     writes that it caused
   * @param values the written values by column id
   * @param parentTableId the table of the delete that caused it, or 0
   */
  public record Write(
      long afterSequence,
      long lastSequence,
      long wallMillis,
      Operation operation,
      Table table,
      RowKey key,
      Map<Integer, Value> values,
      int parentTableId) {}

  private record OpenDelete(long afterSequence, CapturedWrite start) {}

  public OutboxEditor(Database database, Catalog catalog) {
    this.database = database;
    this.catalog = catalog;
  }

  /** Passes the edits between two sequences to {@code consumer}, in the order of their ends. */
  public void forEachWrite(long afterSequence, long lastSequence, Consumer<Write> consumer) {
    Deque<OpenDelete> openDeletes = new ArrayDeque<>();
    CommitPoints.Cursor points = new CommitPoints(database).openCursor(afterSequence);
    try (WriteReader reader =
        new WriteReader(database, catalog, afterSequence, lastSequence, points)) {
      long previousSequence = afterSequence;
      long startSequence = afterSequence;
      OpenDelete firstConflict = null;
      for (CapturedWrite write = reader.readWrite(); write != null; write = reader.readWrite()) {
        if (!openDeletes.isEmpty()
            && openDeletes.element().start.wallMillis() != write.wallMillis()) {
          openDeletes.clear(); // SQLite reads the clock once per statement.
        }
        if (firstConflict != null && firstConflict.start.wallMillis() != write.wallMillis()) {
          firstConflict = null;
        }
        if (write.kind() == OutboxRecordKind.DELETE_START && isConflictStart(write)) {
          firstConflict =
              firstConflict != null ? firstConflict : new OpenDelete(previousSequence, write);
        } else if (write.kind() == OutboxRecordKind.DELETE_START) {
          openDeletes.push(new OpenDelete(previousSequence, write));
        } else if (write.kind() == OutboxRecordKind.DELETE_END
            && !openDeletes.isEmpty()
            && openDeletes.element().start.hasSameRow(write)) {
          startSequence = openDeletes.pop().afterSequence;
        }
        if (write.isEdit()) {
          if (firstConflict != null) {
            startSequence = Math.min(startSequence, firstConflict.afterSequence);
            firstConflict = null;
          }
          int parentTableId =
              openDeletes.isEmpty() ? 0 : openDeletes.element().start.table().getId();
          consumer.accept(describeWrite(write, startSequence, parentTableId));
        }
        startSequence = write.kind().isStart() ? previousSequence : write.sequence();
        previousSequence = write.sequence();
      }
    }
  }

  /** Such a start encloses the write that replaces its row, and has no end if the row stays. */
  boolean isConflictStart(CapturedWrite start) {
    return database.queryLong(
            "SELECT "
                + OutboxSql.IS_CONFLICT_START
                + " FROM "
                + OutboxSql.TABLE
                + " WHERE sequence = ?",
            start.sequence())
        != 0;
  }

  /**
   * Turns the record that ends at {@code sequence} into a placeholder. Call {@link #removeWrites}
   * afterwards.
   */
  void removeRecord(long sequence) {
    long firstSequence =
        database.queryLong(
            Text.format(
                "SELECT sequence FROM %s WHERE sequence <= ? AND operation <> 0 ORDER BY sequence DESC LIMIT 1",
                OutboxSql.TABLE),
            sequence);
    database.execute(
        "UPDATE " + OutboxSql.TABLE + " SET operation = ? WHERE sequence = ?",
        OutboxRecordKind.CONTINUATION.code,
        firstSequence);
    new OutboxBackup(database).refreshRecords(firstSequence - 1, firstSequence);
  }

  /**
   * Turns the records between two sequences into placeholders. A placeholder at each end of the
   * outbox then makes every process discard what it has cached about it.
   */
  public void removeWrites(long afterSequence, long lastSequence) {
    database.execute(
        "UPDATE " + OutboxSql.TABLE + " SET operation = ? WHERE sequence > ? AND sequence <= ?",
        OutboxRecordKind.CONTINUATION.code,
        afterSequence,
        lastSequence);
    new OutboxBackup(database).refreshRecords(afterSequence, lastSequence);
    database.execute(
        Text.format(
            "INSERT INTO %s(sequence, operation) VALUES (coalesce(%s, 1) - 1, ?1), (%s + 1, ?1)",
            OutboxSql.TABLE, OutboxSql.FIRST_SEQUENCE, OutboxSql.LAST_SEQUENCE),
        OutboxRecordKind.CONTINUATION.code);
  }

  /**
   * Gives each edit its earliest possible timestamp, just after what the site had received. For a
   * copy of the file: the site's own seal of these edits supersedes that of the copy.
   */
  public void clearWallTimes() {
    database.execute(
        // Statements keep distinct wall times, by which WriteReader separates them.
        Text.format(
            """
            UPDATE %1$s SET v0 = ? + ranked.millis / 86400000.0
            FROM (SELECT sequence, dense_rank() OVER (ORDER BY v0) AS millis FROM %1$s WHERE %2$s) AS ranked
            WHERE ranked.sequence = %1$s.sequence""",
            OutboxSql.TABLE, OutboxRecordKind.IS_START_SQL),
        Value.ofReal(JulianDay.fromEpochMillis(0)));
    database.execute("DELETE FROM _syncline_clock_event");
    new OutboxBackup(database).removeThrough(Long.MAX_VALUE);
  }

  /** Gives the recorded values of {@code table} the affinities of its published columns. */
  public void convertValues(Table table) {
    CommitPoints.Cursor points = new CommitPoints(database).openCursor(0);
    database.forEachRow(
        "SELECT sequence, operation FROM "
            + OutboxSql.TABLE
            + " WHERE "
            + OutboxRecordKind.KIND_SQL
            + " <> 0 ORDER BY sequence",
        row -> {
          long sequence = row.getLong(0);
          OutboxRecordKind kind = OutboxRecordKind.fromOperation(row.getLong(1));
          int slotIndex = kind.isStart() ? 1 : 0;
          int schemaVersion = points.findPrecedingPoint(sequence).schemaVersion();
          for (Column column :
              listColumns(table, kind, OutboxRecordKind.getId(row.getLong(1)), schemaVersion)) {
            convertSlot(
                sequence + slotIndex / OutboxRecordKind.SLOT_COUNT,
                slotIndex % OutboxRecordKind.SLOT_COUNT,
                column);
            slotIndex++;
          }
        });
  }

  /** Returns the columns of {@code table} whose values a record has, in order. */
  private List<Column> listColumns(Table table, OutboxRecordKind kind, int id, int schemaVersion) {
    if (kind == OutboxRecordKind.CELL || kind == OutboxRecordKind.PRIOR_CELL) {
      return startedTableId == table.getId()
          ? Stream.ofNullable(table.findColumn(id)).toList()
          : List.of();
    }
    startedTableId = id;
    List<Column> columns = new ArrayList<>();
    if (id == table.getId()) {
      columns.addAll(
          kind == OutboxRecordKind.PRIOR_ROW ? List.of() : table.getKeyColumnsAt(schemaVersion));
      columns.addAll(
          kind == OutboxRecordKind.PRIOR_ROW || kind == OutboxRecordKind.INSERT_END
              ? table.getCellColumnsAt(schemaVersion)
              : List.of());
    }
    return columns;
  }

  private void convertSlot(long sequence, int slotIndex, Column column) {
    Value value =
        database
            .queryFirst(
                Text.format("SELECT v%d FROM %s WHERE sequence = ?", slotIndex, OutboxSql.TABLE),
                row -> row.getValue(0),
                sequence)
            .orElseThrow();
    Value converted = Affinities.convertValue(database, value, column.affinity());
    // An integer in a formatted key was captured before that migration.
    if (!converted.equals(value) && column.keyFormat().equals(KeyFormat.PLAIN)) {
      database.execute(
          Text.format("UPDATE %s SET v%d = ? WHERE sequence = ?", OutboxSql.TABLE, slotIndex),
          converted,
          sequence);
      new OutboxBackup(database).refreshRecords(sequence - 1, sequence);
    }
  }

  private static Write describeWrite(CapturedWrite end, long afterSequence, int parentTableId) {
    Map<Integer, Value> values = new HashMap<>();
    end.values().forEach(cell -> values.put(cell.columnId(), cell.value()));
    Operation operation =
        switch (end.kind()) {
          case INSERT_END -> Operation.INSERT;
          case DELETE_END -> Operation.DELETE;
          default -> Operation.UPDATE;
        };
    return new Write(
        afterSequence,
        end.sequence(),
        end.wallMillis(),
        operation,
        end.table(),
        end.key(),
        values,
        parentTableId);
  }
}
