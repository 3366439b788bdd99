package io.syncline.storage.migration;

import static io.syncline.core.sql.SqlText.quoteIdentifier;

import io.syncline.core.util.Text;
import io.syncline.pages.sqlite.Database;
import java.util.List;

/**
 * Keeps one state of the rows in each table of an archive, although headquarters can write it more
 * than once: after a failed attempt at the migration, or a restore. Each row of another state goes
 * to the table {@code syncline_stale_TABLE}.
 */
final class ArchiveRewrite {
  private static final String PREVIOUS_PREFIX = "_syncline_previous_";

  /** Which rows an archived table gets. */
  enum Preference {
    /** The new ones, which are at least as recent. */
    NEW_ROWS,
    /** Those of the existing table, if there is one. */
    EXISTING_ROWS,
    /** Never the new ones, which lack edits that preceded the migration. */
    ONLY_EXISTING_ROWS
  }

  private final Database archive;

  ArchiveRewrite(Database archive) {
    this.archive = archive;
  }

  /** Runs {@code writer}, which finds none of its tables, in the caller's transaction. */
  void writeTables(Preference preference, Runnable writer) {
    List<String> previousNames = listTables();
    previousNames.forEach(name -> renameTable(name, PREVIOUS_PREFIX + name));
    writer.run();
    List<String> newNames = listTables();
    for (String name : newNames) {
      if (preference == Preference.ONLY_EXISTING_ROWS
          || (preference == Preference.EXISTING_ROWS && previousNames.contains(name))) {
        moveStaleRows(name, name, PREVIOUS_PREFIX + name);
      } else if (previousNames.contains(name)) {
        moveStaleRows(name, PREVIOUS_PREFIX + name, name);
      }
    }
    previousNames.stream()
        .filter(name -> !listColumns(PREVIOUS_PREFIX + name).isEmpty())
        .forEach(name -> renameTable(PREVIOUS_PREFIX + name, name));
  }

  /** Drops {@code staleName}, and keeps its rows that {@code keptName}, if it exists, lacks. */
  private void moveStaleRows(String name, String staleName, String keptName) {
    List<String> columns = listColumns(staleName);
    String query = "SELECT * FROM " + quoteIdentifier(staleName);
    if (columns.equals(listColumns(keptName))) {
      query += " EXCEPT SELECT * FROM " + quoteIdentifier(keptName);
    }
    if (archive.queryLong("SELECT EXISTS (" + query + ")") != 0) {
      String targetName = "syncline_stale_" + name;
      while (!listColumns(targetName).isEmpty() && !listColumns(targetName).equals(columns)) {
        targetName += "_";
      }
      archive.executeScript(
          Text.format(
              "CREATE TABLE IF NOT EXISTS %1$s AS %2$s LIMIT 0; INSERT INTO %1$s %2$s EXCEPT SELECT * FROM %1$s",
              quoteIdentifier(targetName), query));
    }
    archive.executeScript("DROP TABLE " + quoteIdentifier(staleName));
  }

  private List<String> listTables() {
    return archive.queryList(
        """
        SELECT name FROM sqlite_schema WHERE type = 'table' AND name NOT GLOB '_syncline_*'
          AND name NOT GLOB 'syncline_*' AND name NOT GLOB 'sqlite_*'""",
        row -> row.getString(0));
  }

  private List<String> listColumns(String tableName) {
    return archive.queryList(
        "SELECT name FROM pragma_table_info(?)", row -> row.getString(0), tableName);
  }

  private void renameTable(String oldName, String newName) {
    archive.executeScript(
        Text.format(
            "ALTER TABLE %s RENAME TO %s", quoteIdentifier(oldName), quoteIdentifier(newName)));
  }
}
