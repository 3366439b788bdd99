package io.syncline.sim.simulation.fleet;

import io.syncline.core.time.Clock;
import io.syncline.pages.sqlite.Database;
import io.syncline.pages.sqlite.StorageException;
import io.syncline.sync.integrity.Resolution;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.Optional;

/** A row that no workload edits, in which a fault flips a bit. A fleet must restore its value. */
public final class ReferenceRow {
  public static final String CREATE_SQL =
      "CREATE TABLE reference(id INT NOT NULL PRIMARY KEY, content TEXT);";

  private static final String CONTENT = "reference-content-0";

  public static final String INSERT_SQL =
      "INSERT OR IGNORE INTO reference VALUES (1, '" + CONTENT + "')";

  private ReferenceRow() {}

  /**
   * Flips a bit of the value in the table's page. No process may have {@code databaseFile} open.
   */
  public static void flipBit(Path databaseFile) {
    int pageSize;
    int rootPage;
    // Closing the last connection checkpoints the WAL.
    try (Database database = Database.open(databaseFile, Clock.SYSTEM)) {
      pageSize = (int) database.queryLong("PRAGMA page_size");
      rootPage =
          (int) database.queryLong("SELECT rootpage FROM sqlite_schema WHERE name = 'reference'");
    }
    BitFlips.flipLastBit(
        databaseFile,
        CONTENT.getBytes(StandardCharsets.UTF_8),
        (rootPage - 1) * pageSize,
        rootPage * pageSize);
  }

  public static boolean isIntact(Database database) {
    return database.queryLong("SELECT content = ? FROM reference", CONTENT) == 1;
  }

  /** Only reads {@code databaseFile}. Returns false if it is unreadable, as during a join. */
  public static boolean hasIntactValue(Path databaseFile) {
    try (Database database = Database.openReadOnly(databaseFile)) {
      return isIntact(database);
    } catch (StorageException e) {
      return false;
    }
  }

  /** Commits the intact value as a new edit. */
  public static void rewriteValue(Database database) {
    database.execute("UPDATE reference SET content = ?", CONTENT);
  }

  /** Returns what a user who knows the right value decides, if the site lists the row. */
  public static Optional<Resolution> findResolution(Database database) {
    return database.queryFirst(
        "SELECT instr(site_row, ?) > 0 FROM syncline_differences WHERE table_name = 'reference' AND NOT is_repaired ORDER BY 1",
        row -> row.getLong(0) == 1 ? Resolution.KEEP_SITE : Resolution.KEEP_DEPOT,
        CONTENT);
  }

  /**
   * Returns a difference that a comparison has listed in another table, although no fault caused
   * one.
   */
  public static Optional<String> findUnexpectedDifference(Database database) {
    return database.queryFirst(
        "SELECT concat_ws(' | ', table_name, row_key, is_repaired, other_site, site_row, other_row) FROM syncline_differences WHERE table_name != 'reference'",
        row -> row.getString(0));
  }
}
