package io.syncline.storage.capture;

import io.syncline.core.schema.Catalog;
import io.syncline.core.schema.EnforcingIndexSql;
import io.syncline.core.schema.Table;
import io.syncline.core.sql.SqlText;
import io.syncline.pages.sqlite.Database;
import io.syncline.pages.sqlite.SchemaTable;
import java.util.List;
import java.util.regex.Pattern;

/**
 * Installs the generated objects that capture edits, assign keys and enforce UNIQUE. They are pure
 * SQL for SQLite 3.40, so they work in any client. All operations run in the caller's transaction.
 * Only an index of {@link UniqueEnforcement} that is missing or suspended needs a scan.
 */
public final class Capture {
  /** The table constraint that every table with an INTEGER PRIMARY KEY must declare. */
  public static final String KEY_MARKER_CHECK =
      "CONSTRAINT _syncline_key_marker CHECK (" + AssignedKeys.IS_NOT_MARKER + ")";

  /** The limit on the text and blobs of one edit. */
  public static final int MAX_EDIT_BYTES = 32 << 20;

  static final String NAME_PREFIX = "_syncline_capture_";

  private static final Pattern INTERNAL_NAME =
      Pattern.compile(
          NAME_PREFIX
              + "\\w+ UNIQUE constraint failed: (.*\\.(?=index '))?|(?<=index ')"
              + EnforcingIndexSql.NAME_PREFIX);

  private Capture() {}

  /**
   * Replaces the generated objects with those for the live tables of {@code catalog}. A table with
   * an INTEGER PRIMARY KEY must have AUTOINCREMENT and {@link #KEY_MARKER_CHECK}.
   */
  public static void installTriggers(Database database, Catalog catalog, int siteId) {
    dropObjects(database);
    new UniqueEnforcement(database).activateIndexes(catalog);
    ViolationQuery.storeQuery(database, catalog);
    addObjects(database, catalog.getLiveTables(), siteId);
    ReplaceActionGuards.installGuards(database, catalog);
    KeyCounters.resetExhaustedCounters(database, () -> catalog);
  }

  /** Creates the shared objects and those of {@code tables}, none of which may exist. */
  public static void addObjects(Database database, List<Table> tables, int siteId) {
    CaptureInstaller installer = new CaptureInstaller(database, siteId);
    tables.forEach(installer::addTable);
    installer.installObjects();
  }

  /** Lets the caller write any rows without capture, until {@link #installTriggers}. */
  public static void removeTriggers(Database database) {
    dropObjects(database);
    UniqueEnforcement.suspendIndexes(database);
  }

  private static void dropObjects(Database database) {
    detachObjects(database);
    database
        .queryList(
            "SELECT type, name FROM sqlite_schema"
                + " WHERE name GLOB iif(type = 'index', ?, ?) ORDER BY type",
            row -> "DROP " + row.getString(0) + " " + SqlText.quoteIdentifier(row.getString(1)),
            BlobGuards.NAME_GLOB,
            NAME_PREFIX + "*")
        .forEach(database::executeScript);
  }

  /**
   * Deletes the generated triggers and views, and makes the guard indexes name no column. What
   * remains does not obstruct DDL.
   */
  public static void detachObjects(Database database) {
    SchemaTable.editRows(
        database,
        () -> {
          database.execute(
              "DELETE FROM sqlite_schema WHERE type IN ('trigger', 'view') AND name GLOB ?",
              NAME_PREFIX + "*");
          database.execute(
              "UPDATE sqlite_schema SET sql = printf(?, name, tbl_name)"
                  + " WHERE type = 'index' AND name GLOB ?",
              "CREATE INDEX %s ON \"%w\"(0 + 0) WHERE 0",
              BlobGuards.NAME_GLOB);
        });
  }

  /** Returns whether the generated objects are those of this format version. */
  public static boolean isCurrent(Database database) {
    return database.queryLong(
            "SELECT count(*) FROM pragma_table_info(?)", ExemptionWriter.EXEMPT_TABLE)
        > 0;
  }

  /**
   * Returns the table that each installation creates anew. In sqlite_schema it follows every
   * replicated table, also after VACUUM, unless that table was dropped and created again.
   */
  public static String getSentinelTableName() {
    return DuplicateRemover.MARKER_TABLE;
  }

  /** Returns {@code message} as plain SQLite words it, if it names a generated object. */
  public static String removeProbeName(String message) {
    return INTERNAL_NAME.matcher(message).replaceFirst("");
  }
}
