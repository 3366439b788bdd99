package io.syncline.storage.drift;

import io.syncline.core.row.RowKey;
import io.syncline.core.schema.Catalog;
import io.syncline.core.schema.Table;
import io.syncline.core.value.Value;
import io.syncline.pages.sqlite.Database;
import io.syncline.storage.outbox.OutboxEditor;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;

/** Removes edits from the outbox, and notes which rows and cells a repair must then revert. */
final class OutboxWriteRemover {
  /** Stands for the whole row, which an INSERT or a DELETE writes. */
  static final int ALL_COLUMNS = -1;

  /** Marks a row whose write can also be an application's own statement. */
  static final int AMBIGUOUS_MARKER = -2;

  /** Marks a row whose write matches a trigger's writes for the other rows of a cascade. */
  static final int INFERRED_MARKER = -3;

  /** Marks a row whose remaining write can have read the result of a removed write. */
  static final int DEPENDENT_MARKER = -4;

  private final Database database;
  private final OutboxEditor editor;

  /** For each table with removed writes, their least {@link #getValueSequence}. */
  private final Map<Integer, Long> firstSequencesByTableId = new HashMap<>();

  private final NavigableMap<Long, Integer> statementNumbersByLastSequence = new TreeMap<>();

  OutboxWriteRemover(Database database, Catalog catalog) {
    this.database = database;
    editor = new OutboxEditor(database, catalog);
    database.executeScript(
        """
        CREATE TEMP TABLE IF NOT EXISTS _syncline_removed(table_id INTEGER, row_key BLOB,
          column_id INTEGER, first_sequence INTEGER, last_sequence INTEGER,
          PRIMARY KEY(table_id, row_key, column_id)) WITHOUT ROWID;
        CREATE TEMP TABLE IF NOT EXISTS _syncline_removed_value(table_id INTEGER, row_key BLOB,
          column_id INTEGER, value, PRIMARY KEY(table_id, row_key, column_id)) WITHOUT ROWID;
        DELETE FROM temp._syncline_removed;
        DELETE FROM temp._syncline_removed_value""");
  }

  void removeWrites(long afterSequence, long lastSequence) {
    editor.forEachWrite(afterSequence, lastSequence, this::addWrite);
    editor.removeWrites(afterSequence, lastSequence);
  }

  void removeCascades(List<DropCascades.Cascade> cascades) {
    cascades.stream()
        .sorted(Comparator.comparingLong(DropCascades.Cascade::lastSequence))
        .forEachOrdered(this::removeCascade);
    cascades.stream()
        .map(DropCascades.Cascade::lastSequence)
        .sorted(Comparator.reverseOrder())
        .forEachOrdered(
            sequence ->
                statementNumbersByLastSequence.putIfAbsent(
                    sequence, statementNumbersByLastSequence.size() + 1));
    if (!cascades.isEmpty()) {
      Set<Integer> movedTableIds = new HashSet<>();
      editor.forEachWrite(
          0,
          Long.MAX_VALUE,
          write -> {
            if (write.operation() == OutboxEditor.Operation.DELETE
                && overwritesRemovedValue(write)) {
              movedTableIds.add(write.table().getId());
            }
          });
      editor.forEachWrite(0, Long.MAX_VALUE, write -> markDependentWrite(write, movedTableIds));
    }
  }

  /**
   * Returns the number of the last ambiguous cascade that wrote the row; the newest has number 1.
   */
  int findStatementNumber(Table table, RowKey key) {
    return database
        .queryFirst(
            "SELECT last_sequence FROM temp._syncline_removed WHERE table_id = ? AND row_key = ? AND column_id = ?",
            row -> row.getLong(0),
            table.getId(),
            key.getBytes(),
            AMBIGUOUS_MARKER)
        .map(statementNumbersByLastSequence::ceilingEntry)
        .map(Map.Entry::getValue)
        .orElse(1);
  }

  /**
   * Marks {@code write} if it can include a removed value.
   *
   * @param movedTableIds the tables in which a row with a removed value was deleted. An INSERT can
   *     have moved that value to another key
   */
  private void markDependentWrite(OutboxEditor.Write write, Set<Integer> movedTableIds) {
    int tableId = write.table().getId();
    boolean canBeMovedRow =
        write.operation() == OutboxEditor.Operation.INSERT
            && movedTableIds.contains(tableId)
            && firstSequencesByTableId.getOrDefault(tableId, Long.MAX_VALUE) < write.lastSequence();
    if (canBeMovedRow
        || (write.operation() != OutboxEditor.Operation.DELETE && overwritesRemovedValue(write))) {
      addColumnId(write, DEPENDENT_MARKER);
    }
  }

  private boolean overwritesRemovedValue(OutboxEditor.Write write) {
    return containsTable(write.table())
        && database
            .queryList(
                "SELECT column_id FROM temp._syncline_removed WHERE table_id = ? AND row_key = ? AND first_sequence < ?",
                row -> row.getInt(0),
                write.table().getId(),
                write.key().getBytes(),
                write.lastSequence())
            .stream()
            .anyMatch(
                columnId ->
                    columnId == ALL_COLUMNS
                        || (columnId >= 0 && write.operation() == OutboxEditor.Operation.DELETE)
                        || write.values().containsKey(columnId));
  }

  private void removeCascade(DropCascades.Cascade cascade) {
    editor.forEachWrite(
        cascade.afterSequence(),
        cascade.isAmbiguous() ? cascade.lastSequence() : cascade.prefix().lastSequence(),
        write ->
            addColumnId(
                write,
                cascade.isAmbiguous() || cascade.prefix().isAmbiguous()
                    ? AMBIGUOUS_MARKER
                    : INFERRED_MARKER));
    // The application's own statement can have made the same writes of the child table.
    editor.forEachWrite(
        cascade.prefix().lastSequence(),
        cascade.lastSequence(),
        write -> {
          if (DropCascades.isAction(cascade.foreignKey(), write)) {
            addColumnId(write, AMBIGUOUS_MARKER);
          }
        });
    removeWrites(cascade.afterSequence(), cascade.lastSequence());
  }

  boolean containsTable(Table table) {
    return firstSequencesByTableId.containsKey(table.getId());
  }

  Set<Integer> findColumnIds(Table table, RowKey key) {
    return !containsTable(table)
        ? Set.of()
        : Set.copyOf(
            database.queryList(
                "SELECT column_id FROM temp._syncline_removed WHERE table_id = ? AND row_key = ?",
                row -> row.getInt(0),
                table.getId(),
                key.getBytes()));
  }

  /** Returns whether the last removed write of a cell has stored {@code value}. */
  boolean isRemovedValue(Table table, RowKey key, int columnId, Value value) {
    return database
        .queryFirst(
            "SELECT value FROM temp._syncline_removed_value WHERE table_id = ? AND row_key = ? AND column_id = ?",
            row -> row.getValue(0),
            table.getId(),
            key.getBytes(),
            columnId)
        .filter(value::equals)
        .isPresent();
  }

  void forEachKey(Table table, Consumer<RowKey> consumer) {
    database.forEachRow(
        "SELECT DISTINCT row_key FROM temp._syncline_removed WHERE table_id = ?",
        row -> consumer.accept(RowKey.fromBytes(row.getBytes(0))),
        table.getId());
  }

  private void addWrite(OutboxEditor.Write write) {
    write
        .values()
        .forEach(
            (columnId, value) ->
                database.execute(
                    "REPLACE INTO temp._syncline_removed_value VALUES (?, ?, ?, ?)",
                    write.table().getId(),
                    write.key().getBytes(),
                    columnId,
                    value));
    boolean isUpdate = write.operation() == OutboxEditor.Operation.UPDATE;
    for (int columnId : isUpdate ? write.values().keySet() : Set.of(ALL_COLUMNS)) {
      addColumnId(write, columnId);
      firstSequencesByTableId.merge(
          write.table().getId(), getValueSequence(write, columnId), Math::min);
    }
  }

  /** Returns the maximum for a DELETE and a write of NULL, which leave no value to read. */
  private static long getValueSequence(OutboxEditor.Write write, int columnId) {
    return write.operation() == OutboxEditor.Operation.DELETE
            || Value.NULL.equals(write.values().get(columnId))
        ? Long.MAX_VALUE
        : write.lastSequence();
  }

  private void addColumnId(OutboxEditor.Write write, int columnId) {
    database.execute(
        """
        INSERT INTO temp._syncline_removed VALUES (?1, ?2, ?3, ?4, ?5)
        ON CONFLICT DO UPDATE SET first_sequence = min(first_sequence, ?4), last_sequence = max(last_sequence, ?5)""",
        write.table().getId(),
        write.key().getBytes(),
        columnId,
        getValueSequence(write, columnId),
        write.lastSequence());
  }
}
