package io.syncline.storage.rebuild.load;

import io.syncline.core.row.KeyVersions;
import io.syncline.core.row.RowKey;
import io.syncline.core.schema.Table;
import io.syncline.core.sql.SqlText;
import io.syncline.core.util.Text;
import io.syncline.core.value.Value;
import io.syncline.pages.sqlite.Database;
import io.syncline.storage.merge.MergeStores;
import java.util.Optional;
import java.util.stream.Collectors;

/**
 * Gives rows that a snapshot has overwritten the rowids that they had before, which an application
 * may have read from last_insert_rowid(). It does nothing for a table whose key is its rowid, or
 * that has a local trigger: no snapshot overwrites such a table.
 */
final class RowidRestorer {
  private final Database previous;
  private final Database database;
  private final Table table;
  private final String tableName;

  /** Empty if no rowid needs restoring. */
  private final String rowidName;

  private final String selectSql;

  /** Writes to {@code stores} the rowids of {@code previous}. */
  RowidRestorer(Database previous, MergeStores stores, Table table) {
    this.previous = previous;
    this.table = table;
    database = stores.database;
    tableName = "main." + SqlText.quoteIdentifier(table.getName());
    rowidName =
        stores.getTriggeredTableIds().contains(table.getId())
            ? ""
            : findRowidName(database, table).orElse("");
    selectSql =
        table.getKeyColumns().stream()
            .map(
                column ->
                    SqlText.quoteIdentifier(column.name())
                        + " = ? COLLATE "
                        + column.keyCollation())
            .collect(
                Collectors.joining(
                    " AND ", "SELECT " + rowidName + " FROM " + tableName + " WHERE ", ""));
  }

  /** Returns empty if {@code table} has no rowid apart from its key, or SQL cannot name it. */
  static Optional<String> findRowidName(Database database, Table table) {
    return database.queryFirst(
        """
        SELECT column1 FROM (VALUES ('rowid'), ('_rowid_'), ('oid'))
        WHERE column1 NOT IN (SELECT lower(name) FROM pragma_table_xinfo(?1, 'main')) AND (
          NOT EXISTS (SELECT 1 FROM pragma_table_xinfo(?1, 'main') WHERE pk) OR EXISTS (
            SELECT 1 FROM pragma_index_list(?1, 'main') AS list, pragma_index_xinfo(list.name, 'main')
            WHERE origin = 'pk' AND cid = -1))""",
        row -> row.getString(0),
        table.getName());
  }

  /** Moves the row with {@code key}, and before it any row that has taken its rowid. */
  void restoreRowid(RowKey key) {
    if (!rowidName.isEmpty()) {
      findRowid(previous, key)
          .ifPresent(
              expectedRowid ->
                  findRowid(database, key)
                      .filter(rowid -> !rowid.equals(expectedRowid))
                      .ifPresent(
                          rowid -> {
                            moveRow(expectedRowid, findUnusedRowid());
                            moveRow(rowid, expectedRowid);
                          }));
    }
  }

  /** Returns the rowid after the greatest one, or before the least if there is none. */
  private Value findUnusedRowid() {
    String sql = Text.format("(%s) FROM %s", rowidName, tableName);
    long maxRowid = database.queryLong("SELECT max" + sql);
    return Value.ofInteger(
        maxRowid < Long.MAX_VALUE ? maxRowid + 1 : database.queryLong("SELECT min" + sql) - 1);
  }

  private Optional<Value> findRowid(Database source, RowKey key) {
    return source.queryFirst(
        selectSql, row -> row.getValue(0), KeyVersions.toStoredValues(table, key).toArray());
  }

  private void moveRow(Value oldRowid, Value newRowid) {
    database.execute(
        Text.format("UPDATE %1$s SET %2$s = ? WHERE %2$s = ?", tableName, rowidName),
        newRowid,
        oldRowid);
  }
}
