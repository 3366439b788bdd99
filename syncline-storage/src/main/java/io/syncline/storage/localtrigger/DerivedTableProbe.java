package io.syncline.storage.localtrigger;

import static io.syncline.core.sql.SqlText.quoteIdentifier;

import io.syncline.core.util.Text;
import io.syncline.pages.sqlite.Database;
import io.syncline.pages.sqlite.StorageException;
import io.syncline.storage.schema.SchemaObject;
import java.util.List;

/** Tests by experiment whether firing DELETE triggers can destroy data that only this site has. */
public final class DerivedTableProbe {
  private DerivedTableProbe() {}

  /**
   * Deletes and inserts every row of {@code tableName} with {@code triggers}, and undoes that.
   * Returns whether {@code localTableNames} then had each of their earlier rows.
   */
  public static boolean recreatesRows(
      Database database,
      String tableName,
      List<SchemaObject> triggers,
      List<String> localTableNames) {
    boolean[] recreatesRows = {true};
    try {
      database.runAndRollBack(
          () -> {
            for (String name : localTableNames) {
              database.executeScript(
                  Text.format(
                      "CREATE TABLE %s AS SELECT * FROM main.%s",
                      getCopyName(name), quoteIdentifier(name)));
            }
            DetachedTable table = new DetachedTable(database, tableName);
            table.fireDeletes(triggers);
            table.fireInserts(triggers);
            for (String name : localTableNames) {
              recreatesRows[0] &=
                  database.queryLong(
                          Text.format(
                              "SELECT 1 FROM (SELECT * FROM %s EXCEPT SELECT * FROM main.%s)",
                              getCopyName(name), quoteIdentifier(name)))
                      == 0;
            }
          });
    } catch (StorageException e) {
      if (!e.isStatementError()) {
        throw e;
      }
      return false; // A trigger or a table needs a function or a module of the application.
    }
    return recreatesRows[0];
  }

  private static String getCopyName(String tableName) {
    return "temp." + quoteIdentifier("_syncline_probed_" + tableName);
  }
}
