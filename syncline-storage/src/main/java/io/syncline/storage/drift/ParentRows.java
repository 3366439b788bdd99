package io.syncline.storage.drift;

import static io.syncline.core.sql.SqlText.quoteIdentifier;

import io.syncline.core.row.KeyVersions;
import io.syncline.core.row.RowKey;
import io.syncline.core.row.RowState;
import io.syncline.core.row.Timestamp;
import io.syncline.core.schema.Column;
import io.syncline.core.schema.Table;
import io.syncline.core.util.Text;
import io.syncline.core.value.Value;
import io.syncline.pages.sqlite.Database;
import io.syncline.pages.sqlite.StorageException;
import io.syncline.storage.outbox.OutboxEditor;
import io.syncline.storage.row.RowClocks;
import io.syncline.storage.schema.TableInfo;
import java.util.List;
import java.util.Optional;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Decides whether a child row certainly had a parent. Only such a row cannot outlast the cascade of
 * a DROP TABLE; a merge can leave orphans, which do.
 */
final class ParentRows {
  /** The sequence of a row that does not exist, or is not known to. */
  static final long NEVER = Long.MAX_VALUE;

  private final Database database;
  private final ReferenceReplica reference;
  private final Table table;
  private final List<Column> columns;
  private final boolean trustsStoredRows;
  private @Nullable Boolean hasLostRows;

  /**
   * {@code columns} are those of {@code table} that the foreign key refers to.
   *
   * @param trustsStoredRows whether, without a reference, a stored row that has no clock counts as
   *     adopted. It can also be an uncaptured INSERT
   */
  ParentRows(
      Database database,
      ReferenceReplica reference,
      Table table,
      List<Column> columns,
      boolean trustsStoredRows) {
    this.trustsStoredRows = trustsStoredRows;
    this.database = database;
    this.reference = reference;
    this.table = table;
    this.columns = columns;
    database.executeScript(
        """
        CREATE TEMP TABLE IF NOT EXISTS _syncline_parent(row_key BLOB PRIMARY KEY, sequence INTEGER) WITHOUT ROWID;
        DELETE FROM temp._syncline_parent""");
  }

  /** Takes the outbox's writes in order. */
  void trackWrite(OutboxEditor.Write write) {
    if (write.table().getId() == table.getId()
        && (write.operation() != OutboxEditor.Operation.UPDATE
            || columns.stream().anyMatch(column -> write.values().containsKey(column.id())))) {
      database.execute(
          "REPLACE INTO temp._syncline_parent VALUES (?, ?)",
          write.key().getBytes(),
          write.operation() == OutboxEditor.Operation.INSERT ? write.lastSequence() : NEVER);
    }
  }

  /** Returns the outbox sequence since which a parent has {@code values}, or {@link #NEVER}. */
  long findStartSequence(List<Value> values) {
    RowKey key =
        values.contains(Value.NULL) || values.size() != columns.size()
            ? null
            : findKey(values).orElse(null);
    if (key == null) {
      return NEVER;
    }
    return database
        .queryFirst(
            "SELECT sequence FROM temp._syncline_parent WHERE row_key = ?",
            row -> row.getLong(0),
            key.getBytes())
        .orElseGet(() -> wasMerged(key, values) ? -1 : NEVER);
  }

  /**
   * Returns whether an uncaptured INSERT can have made a parent with {@code values}. A table that
   * has lost replicated rows can have lost that one too.
   */
  boolean mayHaveHadRow(List<Value> values) {
    if (hasLostRows == null) {
      hasLostRows = findLostRows();
    }
    return hasLostRows || containsStoredRow(values);
  }

  private boolean findLostRows() {
    TableInfo present = TableInfo.readTable(database, table.getName());
    if (table.getKeyColumns().stream().anyMatch(key -> present.findColumn(key.name()).isEmpty())
        || database.queryLong("SELECT 1 FROM " + quoteIdentifier(table.getName())) == 0) {
      return true;
    }
    boolean[] isRowLost = {false};
    reference.forEachKey(
        table,
        key ->
            isRowLost[0] =
                isRowLost[0]
                    || queryKey(
                            database,
                            table,
                            table.getKeyColumns(),
                            KeyVersions.toStoredValues(table, key))
                        .isEmpty());
    return isRowLost[0];
  }

  private boolean containsStoredRow(List<Value> values) {
    return values.size() == columns.size() && queryKey(database, table, values).isPresent();
  }

  private boolean wasMerged(RowKey key, List<Value> values) {
    RowState clock = new RowClocks(database).findClock(table, key);
    if (clock != null) {
      return clock.isVisible();
    }
    return reference
        .findRow(table.getId(), key)
        .map(row -> row.isVisible() && Timestamp.ZERO.equals(row.insertTime()))
        .orElseGet(() -> (trustsStoredRows || !reference.isEmpty()) && containsStoredRow(values));
  }

  private Optional<RowKey> findKey(List<Value> values) {
    return Optional.ofNullable(reference.findTable(table.getId()))
        .filter(source -> !source.isDropped())
        .flatMap(source -> queryKey(reference.getDatabase(), source, values))
        .or(() -> queryKey(database, table, values));
  }

  private Optional<RowKey> queryKey(Database source, Table sourceTable, List<Value> values) {
    return queryKey(source, sourceTable, columns, values);
  }

  /** Returns the key of a row of {@code source} that has {@code values} in {@code columns}. */
  static Optional<RowKey> queryKey(
      Database source, Table sourceTable, List<Column> columns, List<Value> values) {
    List<Column> keyColumns = sourceTable.getKeyColumns();
    try {
      return source.queryFirst(
          Text.format(
              "SELECT %s FROM %s AS t WHERE %s",
              keyColumns.stream()
                  .map(column -> "t." + quoteIdentifier(column.name()))
                  .collect(Collectors.joining(", ")),
              quoteIdentifier(sourceTable.getName()),
              columns.stream()
                  .map(
                      column ->
                          "t."
                              + quoteIdentifier(sourceTable.getColumn(column.id()).name())
                              + " = ?")
                  .collect(Collectors.joining(" AND "))),
          row ->
              RowKey.of(
                  sourceTable,
                  IntStream.range(0, keyColumns.size()).mapToObj(row::getValue).toList()),
          values.toArray());
    } catch (StorageException e) {
      if (!e.isStatementError()) {
        throw e;
      }
      return Optional.empty(); // The table or one of these columns was dropped.
    }
  }
}
