package io.syncline.storage.capture;

import io.syncline.core.Text;
import io.syncline.core.schema.Table;
import io.syncline.core.sql.SqlText;
import io.syncline.storage.sqlite.Database;
import java.util.List;

/**
 * Makes incremental blob writes fail, because they fire no trigger. SQLite refuses them on a table
 * that has an expression index, even an empty one.
 */
final class BlobGuards {
  private static final String TEMPLATE_TABLE = Capture.NAME_PREFIX + "guard_template";

  private BlobGuards() {}

  /**
   * Adds the missing guards. CREATE INDEX would scan each table, so the indexes are built on an
   * empty table and then reassigned in sqlite_schema. They name no column and outlive migrations.
   */
  static void addGuards(Database database, List<Table> tables) {
    List<String> names =
        database.queryList("SELECT name FROM sqlite_schema", row -> row.getString(0));
    List<Table> unguardedTables =
        tables.stream().filter(table -> !names.contains(getIndexName(table))).toList();
    if (unguardedTables.isEmpty()) {
      return;
    }
    database.executeScript("CREATE TABLE " + TEMPLATE_TABLE + "(id)");
    unguardedTables.forEach(table -> database.executeScript(createIndex(table, TEMPLATE_TABLE)));
    database.executeScript("PRAGMA writable_schema = ON");
    try {
      for (Table table : unguardedTables) {
        // The reload reads rows in rowid order, and the index's row follows that of its table.
        database.execute(
            "UPDATE sqlite_schema SET tbl_name = ?, sql = ? WHERE name = ?",
            table.getName(),
            createIndex(table, table.getName()),
            getIndexName(table));
      }
    } finally {
      database.executeScript("PRAGMA writable_schema = RESET");
    }
    database.executeScript("DROP TABLE " + TEMPLATE_TABLE);
  }

  private static String getIndexName(Table table) {
    return "_syncline_blob_guard_" + table.getId();
  }

  private static String createIndex(Table table, String tableName) {
    return Text.format(
        "CREATE INDEX %s ON %s(0 + 0) WHERE 0",
        getIndexName(table), SqlText.quoteIdentifier(tableName));
  }
}
