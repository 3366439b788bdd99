package io.syncline.storage.capture;

import io.syncline.core.schema.Catalog;
import io.syncline.core.util.Text;
import io.syncline.pages.sqlite.Database;
import io.syncline.pages.sqlite.SchemaTable;

/**
 * The private schema under which a connection replays an export. Its writes are captured, fire no
 * trigger of a migration and, as in a merge, can store UNIQUE duplicates.
 */
public final class ReplaySchema {
  /** Deletes migrations' triggers from sqlite_schema, which must be writable. */
  public static final String DELETE_MIGRATION_TRIGGERS_SQL =
      """
      DELETE FROM main.sqlite_schema WHERE type = 'trigger'
        AND name NOT GLOB '_syncline_*' AND lower(name) NOT GLOB 'local_*'
        AND lower(tbl_name) IN (SELECT lower(tbl_name) FROM main.sqlite_schema WHERE name GLOB '_syncline_*')""";

  private final Database database;
  private final DuplicateTracker duplicates;

  /**
   * Loads the schema in the write transaction of {@code database}, which must not commit before
   * {@link #finishWrites}.
   */
  public ReplaySchema(Database database, Catalog catalog) {
    this.database = database;
    duplicates = new DuplicateTracker(database, () -> catalog);
    database.runAndRollBack(
        () -> {
          try {
            // No trigger rejects a write while the UniqueConflictList stays empty.
            database.executeScript(
                Text.format(
                    "PRAGMA writable_schema = ON; %s; DELETE FROM main.sqlite_schema WHERE type = 'trigger' AND name GLOB '%s'",
                    DELETE_MIGRATION_TRIGGERS_SQL, UniqueConflictList.LISTING_TRIGGER_GLOB));
          } finally {
            SchemaTable.reloadSchema(database);
          }
          duplicates.editPrivateSchema();
          database.executeScript("SELECT 1 FROM main._syncline_meta LIMIT 1");
        });
  }

  /** Exempts the written duplicates, loads the stored schema, and returns whether there are any. */
  public boolean finishWrites() {
    long exemptCount = countExemptKeys();
    duplicates.exemptDuplicates(() -> 0);
    SchemaTable.reloadSchema(database);
    return countExemptKeys() > exemptCount;
  }

  private long countExemptKeys() {
    return database.queryLong("SELECT count(*) FROM main." + ExemptionWriter.EXEMPT_TABLE);
  }
}
