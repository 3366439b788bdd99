package io.syncline.storage.merge;

import io.syncline.core.row.KeyVersions;
import io.syncline.core.row.RowKey;
import io.syncline.core.schema.Table;
import io.syncline.core.sql.SqlText;
import io.syncline.core.util.Text;
import io.syncline.core.value.Value;
import io.syncline.storage.page.file.PageWriteAbortedException;
import io.syncline.storage.sqlite.Database;
import java.util.List;
import java.util.Optional;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Gives rows that a snapshot has overwritten the rowids that they had before, which an application
 * may have read from last_insert_rowid(). It does nothing for a table whose key is its rowid.
 */
final class RowidRestorer {
  private final Database previous;
  private final Database database;
  private final Table table;
  private final String tableName;

  /** Empty if the table has no separate rowid that SQL can name. */
  private final String rowidName;

  private final String selectSql;
  private final List<String> columnNames;

  /** Writes to {@code database} the rowids of {@code previous}. */
  RowidRestorer(Database previous, Database database, Table table) {
    this.previous = previous;
    this.database = database;
    this.table = table;
    tableName = "main." + SqlText.quoteIdentifier(table.getName());
    rowidName =
        database
            .queryFirst(
                """
        SELECT column1 FROM (VALUES ('rowid'), ('_rowid_'), ('oid'))
        WHERE column1 NOT IN (SELECT lower(name) FROM pragma_table_xinfo(?1, 'main')) AND EXISTS (
          SELECT 1 FROM pragma_index_list(?1, 'main') AS list, pragma_index_xinfo(list.name, 'main')
          WHERE origin = 'pk' AND cid = -1)""",
                row -> row.getString(0),
                table.getName())
            .orElse("");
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
    columnNames =
        Stream.concat(table.getKeyColumns().stream(), table.getCellColumns().stream())
            .distinct()
            .map(column -> SqlText.quoteIdentifier(column.name()))
            .toList();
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

  /** Deletes and inserts, because a local trigger need not fire for an update of the rowid. */
  private void moveRow(Value oldRowid, Value newRowid) {
    String names = String.join(", ", columnNames);
    String source = Text.format(" FROM %s WHERE %s = ?", tableName, rowidName);
    database
        .queryFirst(
            "SELECT ?, " + names + source,
            row -> IntStream.rangeClosed(0, columnNames.size()).mapToObj(row::getValue).toArray(),
            newRowid,
            oldRowid)
        .ifPresent(
            values -> {
              if (database.execute("DELETE" + source, oldRowid) == 0
                  || database.execute(
                          Text.format(
                              "INSERT INTO %s(%s, %s) VALUES (?%s)",
                              tableName, rowidName, names, ", ?".repeat(columnNames.size())),
                          values)
                      == 0) {
                throw new PageWriteAbortedException(
                    "a local trigger ignored a write to table " + tableName);
              }
            });
  }
}
