package io.syncline.planner.publish;

import static io.syncline.core.sql.SqlText.foldCase;
import static io.syncline.core.sql.SqlText.quoteIdentifier;

import io.syncline.core.schema.Catalog;
import io.syncline.core.schema.Table;
import io.syncline.pages.sqlite.Database;
import io.syncline.pages.sqlite.SchemaTable;
import io.syncline.storage.row.RowClockStore;
import java.util.function.IntPredicate;

/** Empties the tables of a shadow replica that its migration's file does not use. */
public final class UnusedRows {
  private UnusedRows() {}

  /** Needs a transaction. */
  public static void deleteRows(
      Database database, Catalog catalog, String fileSql, IntPredicate isUsedTable) {
    String sql = foldCase(fileSql);
    runWithoutTriggers(
        database,
        () -> {
          for (Table table : catalog.getLiveTables()) {
            // A correction from a table that was emptied in error would rewrite every row, so any
            // mention
            // keeps it.
            if (!isUsedTable.test(table.getId()) && !sql.contains(foldCase(table.getName()))) {
              database.executeScript("DELETE FROM main." + quoteIdentifier(table.getName()));
              new RowClockStore(database).deleteClocks(table);
            }
          }
        });
  }

  /** Takes the triggers out of sqlite_schema during {@code work}. Needs a transaction. */
  public static void runWithoutTriggers(Database database, Runnable work) {
    database.executeScript(
        "CREATE TEMP TABLE _syncline_trigger AS SELECT * FROM main.sqlite_schema WHERE type = 'trigger' ORDER BY rowid");
    SchemaTable.editRows(
        database, () -> database.execute("DELETE FROM main.sqlite_schema WHERE type = 'trigger'"));
    work.run();
    SchemaTable.editRows(
        database,
        () ->
            database.execute(
                "INSERT INTO main.sqlite_schema SELECT * FROM temp._syncline_trigger ORDER BY rowid"));
    database.executeScript("DROP TABLE temp._syncline_trigger");
  }
}
