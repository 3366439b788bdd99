package io.syncline.storage.drift;

import static io.syncline.core.sql.SqlText.quoteIdentifier;

import io.syncline.core.row.Cell;
import io.syncline.core.row.RowKey;
import io.syncline.core.row.RowState;
import io.syncline.core.row.Timestamp;
import io.syncline.core.schema.Column;
import io.syncline.core.schema.Table;
import io.syncline.core.util.Text;
import io.syncline.core.value.Value;
import io.syncline.pages.sqlite.Database;
import io.syncline.pages.sqlite.Statement;
import io.syncline.storage.outbox.OutboxEditor;
import io.syncline.storage.row.RowClocks;
import io.syncline.storage.schema.TableInfo;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Tracks, along the outbox, since which sequence each child row of a foreign key has certainly
 * referred to an existing parent. The sequence is -1 if it did before every unsealed edit.
 */
final class ReferringRows {
  private final Database database;
  private final ReferenceReplica reference;
  private final Table child;
  private final List<Column> columns;
  private final boolean isSelfReference;
  private final ParentRows parents;

  /**
   * The reference that a write ends.
   *
   * @param startSequence since when it certainly had a parent, or {@link ParentRows#NEVER}
   * @param mayHaveParent whether it can have had one, which an uncaptured INSERT may have made
   */
  record EndedReference(long startSequence, boolean mayHaveParent) {
    static final EndedReference NONE = new EndedReference(ParentRows.NEVER, false);
  }

  private record ForeignKeyValues(List<Value> values, long lastWriteSequence) {}

  /** See {@link ParentRows} for {@code trustsStoredParents}. */
  ReferringRows(
      Database database,
      ReferenceReplica reference,
      DropCascades.ForeignKey foreignKey,
      boolean trustsStoredParents) {
    this.database = database;
    this.reference = reference;
    child = foreignKey.child();
    columns = foreignKey.columns();
    isSelfReference = child.getId() == foreignKey.parent().getId();
    parents =
        new ParentRows(
            database,
            reference,
            foreignKey.parent(),
            foreignKey.parentColumns(),
            trustsStoredParents);
    database.executeScript(
        """
        CREATE TEMP TABLE IF NOT EXISTS _syncline_referring(row_key BLOB, column_id INTEGER,
          sequence INTEGER, value, PRIMARY KEY(row_key, column_id)) WITHOUT ROWID;
        DELETE FROM temp._syncline_referring""");
  }

  /** Takes the outbox's writes in order. */
  EndedReference trackWrite(OutboxEditor.Write write) {
    boolean isDelete = write.operation() == OutboxEditor.Operation.DELETE;
    List<Column> written =
        write.table().getId() != child.getId()
            ? List.of()
            : columns.stream()
                .filter(column -> isDelete || write.values().containsKey(column.id()))
                .toList();
    EndedReference endedReference =
        written.isEmpty() || write.operation() == OutboxEditor.Operation.INSERT
            ? EndedReference.NONE
            : describeReference(write.key());
    for (Column column : written) {
      database.execute(
          "REPLACE INTO temp._syncline_referring VALUES (?, ?, ?, ?)",
          write.key().getBytes(),
          column.id(),
          write.lastSequence(),
          write.values().getOrDefault(column.id(), Value.NULL));
    }
    parents.trackWrite(write);
    return endedReference;
  }

  private EndedReference describeReference(RowKey key) {
    ForeignKeyValues current = applyTrackedWrites(key, readMergedValues(key));
    long startSequence = findStartSequence(current);
    return new EndedReference(
        startSequence,
        startSequence != ParentRows.NEVER
            || (!current.values.contains(Value.NULL)
                && (current.lastWriteSequence >= 0 || parents.mayHaveHadRow(current.values))));
  }

  /**
   * Returns the start of the oldest reference that outlasts all writes.
   *
   * @param isChildIntact whether the child table has exactly the rows that the outbox implies
   * @param otherFile a file of the fleet without drift, or null
   */
  long findOldestStart(boolean isChildIntact, @Nullable Database otherFile) {
    long[] minStart = {findOldestStoredStart(isChildIntact, otherFile)};
    Table referenceTable = reference.findTable(child.getId());
    // DROP TABLE deletes some rows of a table that refers to itself without firing its triggers.
    if (!isChildIntact
        && !isSelfReference
        && referenceTable != null
        && !referenceTable.isDropped()) {
      RowRecovery.forEachKey(
          reference.getDatabase(),
          referenceTable,
          "1",
          key -> {
            if (minStart[0] >= 0) {
              minStart[0] = Math.min(minStart[0], findStartSequence(key, readMergedValues(key)));
            }
          });
    }
    return minStart[0];
  }

  /**
   * Unless {@code isChildIntact}, an uncaptured write can have made a stored row refer to its
   * parent at any time, so only the values that the reference, {@code otherFile} or the outbox has
   * count.
   */
  private long findOldestStoredStart(boolean isChildIntact, @Nullable Database otherFile) {
    int keySize = child.getKeyColumns().size();
    List<Column> selected =
        Stream.concat(child.getKeyColumns().stream(), columns.stream()).toList();
    TableInfo present = TableInfo.readTable(database, child.getName());
    if (selected.stream().anyMatch(column -> present.findColumn(column.name()).isEmpty())) {
      return ParentRows.NEVER;
    }
    List<String> names = selected.stream().map(column -> quoteIdentifier(column.name())).toList();
    long minStart = ParentRows.NEVER;
    try (Statement row =
        database.prepare(
            Text.format(
                "SELECT %s FROM %s NOT INDEXED WHERE %s NOT NULL",
                String.join(", ", names),
                quoteIdentifier(child.getName()),
                String.join(" NOT NULL AND ", names)))) {
      while (row.step()) {
        List<Value> values = IntStream.range(0, names.size()).mapToObj(row::getValue).toList();
        RowKey key = RowKey.of(child, values.subList(0, keySize));
        if (database.queryLong(
                "SELECT 1 FROM temp._syncline_referring WHERE row_key = ? AND value ISNULL",
                key.getBytes())
            != 0) {
          return ParentRows.NEVER; // The table is a copy from before that write.
        } else if (minStart >= 0) {
          List<Value> mergedValues =
              isChildIntact || (otherFile != null && isSharedRow(otherFile, key, selected, values))
                  ? values.subList(keySize, values.size())
                  : readMergedValues(key);
          minStart = Math.min(minStart, findStartSequence(key, mergedValues));
        }
      }
    }
    return minStart;
  }

  /**
   * Returns whether {@code otherFile} has the row with these values, and the site has not merged or
   * sent its DELETE.
   */
  private boolean isSharedRow(
      Database otherFile, RowKey key, List<Column> selected, List<Value> values) {
    RowState clock = new RowClocks(database).findClock(child, key);
    return (clock == null || clock.deleteTime() == null)
        && ParentRows.queryKey(otherFile, child, selected, values).isPresent();
  }

  private long findStartSequence(RowKey key, List<Value> mergedValues) {
    return findStartSequence(applyTrackedWrites(key, mergedValues));
  }

  private long findStartSequence(ForeignKeyValues current) {
    return Math.max(current.lastWriteSequence, parents.findStartSequence(current.values));
  }

  private ForeignKeyValues applyTrackedWrites(RowKey key, List<Value> mergedValues) {
    List<Value> values = new ArrayList<>(mergedValues);
    long[] start = {-1};
    database.forEachRow(
        "SELECT column_id, sequence, value FROM temp._syncline_referring WHERE row_key = ?",
        row -> {
          values.set(columns.indexOf(child.getColumn(row.getInt(0))), row.getValue(2));
          start[0] = Math.max(start[0], row.getLong(1));
        },
        key.getBytes());
    return new ForeignKeyValues(values, start[0]);
  }

  /** Returns the foreign key's values in the reference, with NULL where the site's can differ. */
  private List<Value> readMergedValues(RowKey key) {
    RowState empty = RowState.ofUpdate(key, List.of());
    RowState row = reference.findRow(child.getId(), key).filter(RowState::isVisible).orElse(empty);
    RowState stored = row.isVisible() ? new RowClocks(database).findClock(child, key) : null;
    RowState clock = stored == null ? empty : reference.zeroCommonWrites(stored);
    return columns.stream()
        .map(
            column -> {
              Cell cell = row.findCell(column.id());
              Cell siteCell = clock.findCell(column.id());
              return cell != null
                      && (stored == null || stored.isVisible())
                      && cell.timestamp()
                          .equals(siteCell == null ? Timestamp.ZERO : siteCell.timestamp())
                  ? cell.requireValue()
                  : Value.NULL;
            })
        .toList();
  }
}
