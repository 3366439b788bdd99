package io.syncline.storage.sqlite;

import io.syncline.pages.sqlite.Database;
import io.syncline.pages.sqlite.SchemaTable;

/**
 * The results of ANALYZE. If they give a table one row, SQLite scans it instead of looking up a
 * key, so a merge takes quadratic time once the table has grown.
 */
public final class PlannerStatistics {
  private static final String SINGLE_ROW_TABLES_SQL =
      """
      SELECT tbl FROM main.sqlite_stat1 WHERE tbl NOT LIKE 'local!_%' ESCAPE '!'
      GROUP BY tbl HAVING max(CAST(stat AS INTEGER)) <= 1""";

  private PlannerStatistics() {}

  /**
   * Deletes such statistics of replicated and internal tables, and makes every connection load the
   * others again. It has no effect inside a transaction.
   */
  public static void deleteSingleRowStatistics(Database database) {
    if (!database.isInTransaction() && hasSingleRowStatistics(database)) {
      database.runWithoutFsync(
          () ->
              database.runInTransaction(
                  () ->
                      SchemaTable.editRows(
                          database,
                          () ->
                              database.executeScript(
                                  "DELETE FROM main.sqlite_stat1 WHERE tbl IN ("
                                      + SINGLE_ROW_TABLES_SQL
                                      + ")"))));
    }
  }

  private static boolean hasSingleRowStatistics(Database database) {
    return database.queryLong("SELECT count(*) FROM pragma_table_info('sqlite_stat1', 'main')") > 0
        && database.queryLong("SELECT EXISTS (" + SINGLE_ROW_TABLES_SQL + ")") != 0;
  }
}
