package io.syncline.storage.integrity;

import io.syncline.core.sql.SqlText;
import io.syncline.pages.sqlite.Database;
import io.syncline.pages.sqlite.StorageException;
import io.syncline.storage.schema.VersionDependentIndexes;
import java.util.List;
import java.util.Optional;

/** Runs SQLite's integrity check on one table and its indexes. It takes no write lock. */
public final class TableCheck {
  private TableCheck() {}

  /**
   * Returns the first defect of the b-trees. A value that violates a constraint is none: a merge
   * can store one, and a comparison finds a wrong one. Neither is an index entry that a client's
   * SQLite can compute differently.
   */
  public static Optional<String> findDefect(Database database, String tableName) {
    try {
      List<String> defects =
          database
              .queryList(
                  "PRAGMA main.integrity_check(" + SqlText.quoteIdentifier(tableName) + ")",
                  row -> row.getString(0))
              .stream()
              .filter(
                  line ->
                      !line.equals("ok")
                          && !line.contains(" value in ")
                          && !line.startsWith("CHECK constraint"))
              .toList();
      List<String> exemptIndexes =
          defects.isEmpty()
              ? List.of()
              : VersionDependentIndexes.listExemptIndexes(database, tableName);
      return defects.stream()
          .filter(defect -> exemptIndexes.stream().noneMatch(name -> isEntryMismatch(defect, name)))
          .findFirst()
          .or(
              () ->
                  VersionDependentIndexes.findIndexWithStaleEntry(database, tableName)
                      .map(name -> "an entry matches no row in index " + name));
    } catch (StorageException e) {
      if (e.isCorrupt()) {
        return Optional.of("table " + tableName + " is malformed");
      } else if (e.isStatementError()) {
        return Optional.empty(); // A local index can need an application's collation or function.
      }
      throw e;
    }
  }

  /**
   * Returns whether {@code defect}, from {@link #findDefect}, is a mismatch between a table and an
   * index.
   */
  public static boolean isIndexDefect(String defect) {
    return defect.contains(" index ") || defect.startsWith("index ");
  }

  private static boolean isEntryMismatch(String defect, String indexName) {
    return defect.endsWith(" index " + indexName)
        || defect.startsWith("index " + indexName + " stores ");
  }

  /**
   * Returns Syncline's own tables, and {@code sqlite_schema}, whose check covers the free pages.
   */
  public static List<String> listInternalTables(Database database) {
    return database.queryList(
        "SELECT 'sqlite_schema' UNION ALL SELECT name FROM sqlite_schema WHERE type = 'table' AND name GLOB '_syncline_*'",
        row -> row.getString(0));
  }
}
