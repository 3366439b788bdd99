package io.syncline.storage.merge;

import io.syncline.core.Text;
import io.syncline.core.schema.Table;
import io.syncline.core.sql.SqlText;
import io.syncline.storage.sqlite.Database;
import java.nio.file.Path;
import java.util.List;

/**
 * Overwrites tables and their row clocks with those of a snapshot at the same schema version.
 * SQLite then copies records and index entries in key order, without decoding them. Create and
 * close it outside a transaction.
 */
final class TableCopier implements AutoCloseable {
  /**
   * Copying a row costs about a fifth of joining one, and a row clock takes about 20 bytes; see
   * journal/snapshot-catch-up.md.
   */
  private static final int MIN_CLOCK_BYTES_PER_ROW = 4;

  private final Database database;
  private final AttachedSnapshot attachment;

  TableCopier(Database database, Path snapshotFile) {
    this.database = database;
    attachment = new AttachedSnapshot(database, snapshotFile);
  }

  /** Returns whether copying is faster than joining the edited rows, and has the same effect. */
  boolean isCopyPreferred(Table table) {
    return hasSameDefinition(table)
        && !hasLocalRules(table)
        && database.queryLong(
                "SELECT sum(length(block)) FROM snapshot._syncline_clock WHERE table_id = ?",
                table.getId())
            > MIN_CLOCK_BYTES_PER_ROW
                * database.queryLong("SELECT count(*) FROM snapshot." + quoteName(table));
  }

  /** Discards this site's edits to {@code tables}; the caller merges them again. */
  void copyTables(List<Table> tables) {
    // Deleting reads every page, and each read searches the WAL, so it precedes the writes.
    for (Table table : tables) {
      database.executeScript(
          Text.format(
              """
          DELETE FROM main.%1$s; DELETE FROM main._syncline_shadowed WHERE table_id = %2$d;
          DELETE FROM main._syncline_clock WHERE table_id = %2$d""",
              quoteName(table), table.getId()));
    }
    // Unlike the default conflict clause, OR FAIL needs no statement journal.
    for (Table table : tables) {
      database.executeScript(
          Text.format(
              """
          INSERT OR FAIL INTO main.%1$s SELECT %3$s FROM snapshot.%1$s;
          INSERT OR FAIL INTO main._syncline_clock
          SELECT * FROM snapshot._syncline_clock WHERE table_id = %2$d""",
              quoteName(table), table.getId(), listWritableColumns(table)));
    }
  }

  @Override
  public void close() {
    attachment.close();
  }

  private boolean hasSameDefinition(Table table) {
    return database.queryLong(
            """
            SELECT count(*) FROM main.sqlite_schema JOIN snapshot.sqlite_schema
            USING (type, name, sql) WHERE name = ?""",
            table.getName())
        > 0;
  }

  /** A local trigger must fire once per changed row, and a local unique index names its row. */
  private boolean hasLocalRules(Table table) {
    return database.queryLong(
            """
            SELECT count(*) FROM main.sqlite_schema
            WHERE tbl_name = ? COLLATE NOCASE AND name LIKE 'local!_%' ESCAPE '!'
              AND (type = 'trigger' OR sql LIKE 'CREATE UNIQUE%')""",
            table.getName())
        > 0;
  }

  /** Only an asterisk lets SQLite copy whole records, but it includes generated columns. */
  private String listWritableColumns(Table table) {
    String columnSql = "FROM pragma_table_xinfo(?, 'main') WHERE hidden";
    if (database.queryLong("SELECT count(*) " + columnSql, table.getName()) == 0) {
      return "*";
    }
    List<String> names =
        database.queryList(
            "SELECT name " + columnSql + " = 0 ORDER BY cid",
            row -> SqlText.quoteIdentifier(row.getString(0)),
            table.getName());
    return String.join(", ", names);
  }

  private static String quoteName(Table table) {
    return SqlText.quoteIdentifier(table.getName());
  }
}
