package io.syncline.storage.capture;

import static io.syncline.core.sql.SqlText.quoteIdentifier;

import io.syncline.core.schema.Column;
import io.syncline.core.util.Text;
import io.syncline.pages.sqlite.Database;
import io.syncline.storage.capture.CapturedTable.RowidKind;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;

/**
 * Generated empty indexes that make incremental blob writes fail, because those fire no trigger.
 * SQLite refuses them on an indexed column.
 *
 * <p>CREATE INDEX would scan the table, so each is built on an empty template table and then
 * reassigned in sqlite_schema.
 */
final class BlobGuards {
  /** Also matches the empty {@code _syncline_unique_guard_*} indexes of earlier releases. */
  static final String NAME_GLOB = "_syncline_[bu]*_guard_*";

  private static final String TEMPLATE_TABLE = Capture.NAME_PREFIX + "template";

  private record Guard(String name, String tableName, String sql) {}

  private final List<Guard> guards = new ArrayList<>();

  /**
   * Omits the columns that one of {@code uniqueIndexes} already protects. Sequelize reports a
   * column as unique only if its newest index is.
   */
  void addTable(Database database, CapturedTable table, List<UniqueIndex> uniqueIndexes) {
    List<String> indexedNames = new ArrayList<>();
    for (UniqueIndex index : uniqueIndexes) {
      if (index.isPlain()) {
        indexedNames.addAll(
            database.queryList(
                "SELECT name FROM pragma_index_info(?) WHERE name NOT NULL",
                row -> row.getString(0),
                index.constraint().indexName()));
      }
    }
    List<Column> keyColumns = table.table().getKeyColumns();
    String valueNames =
        table.table().getLiveColumns().stream()
            .filter(column -> !keyColumns.contains(column) && !indexedNames.contains(column.name()))
            .map(column -> quoteIdentifier(column.name()))
            .collect(Collectors.joining(","));
    if (table.rowidKind() != RowidKind.NONE && !valueNames.isEmpty()) {
      String name = "_syncline_blob_guard_" + table.getId();
      String sql =
          Text.format("CREATE INDEX %s ON %s(%s) WHERE 0", name, table.getQuotedName(), valueNames);
      guards.add(new Guard(name, table.table().getName(), sql));
    }
  }

  /** Creates the indexes on the template table. */
  void allocateIndexes(Database database) {
    database.executeScript("CREATE TABLE " + TEMPLATE_TABLE + "(id)");
    for (Guard guard : guards) {
      database.executeScript(Text.format("CREATE INDEX %s ON %s(id)", guard.name, TEMPLATE_TABLE));
    }
  }

  /** Moves the indexes to their tables. sqlite_schema must be writable. */
  void assignIndexes(Database database) {
    // The reload reads rows in rowid order, and each index's row follows that of its table.
    List<Long> rowids =
        database.queryList(
            "SELECT rowid FROM sqlite_schema WHERE type = 'index' AND tbl_name = ? ORDER BY rowid",
            row -> row.getLong(0),
            TEMPLATE_TABLE);
    for (int index = 0; index < guards.size(); index++) {
      database.execute(
          "UPDATE sqlite_schema SET tbl_name = ?, sql = ? WHERE rowid = ?",
          guards.get(index).tableName,
          guards.get(index).sql,
          rowids.get(index));
    }
  }
}
