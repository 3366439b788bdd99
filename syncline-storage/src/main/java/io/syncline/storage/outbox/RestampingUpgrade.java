package io.syncline.storage.outbox;

import io.syncline.pages.sqlite.Database;
import io.syncline.storage.sqlite.UpgradeStep;
import java.util.List;

/**
 * Adds the {@link OutboxBackup}, the machine's state at each clock event, and whether each
 * restamping was measured. Those of earlier releases count as estimated.
 */
public final class RestampingUpgrade implements UpgradeStep {
  private static final List<String> MACHINE_COLUMNS =
      List.of("sleep_millis", "slew_millis", "is_physical");

  @Override
  public void upgradeDatabase(Database database) {
    addMissingColumn(database, "_syncline_restamping", "is_measured", " NOT NULL DEFAULT 0");
    MACHINE_COLUMNS.forEach(name -> addMissingColumn(database, "_syncline_clock_event", name, ""));
    OutboxBackup.createTable(database);
  }

  static void addMissingColumn(
      Database database, String tableName, String columnName, String constraints) {
    if (database.queryLong(
            "SELECT 1 FROM pragma_table_info(?) WHERE name = ?", tableName, columnName)
        == 0) {
      database.executeScript(
          "ALTER TABLE " + tableName + " ADD " + columnName + " INTEGER" + constraints);
    }
  }
}
