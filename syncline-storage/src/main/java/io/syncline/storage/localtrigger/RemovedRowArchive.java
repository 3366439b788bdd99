package io.syncline.storage.localtrigger;

import static io.syncline.core.sql.SqlText.quoteIdentifier;

import io.syncline.core.util.Text;
import io.syncline.pages.sqlite.Database;
import io.syncline.pages.sqlite.StorageException;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * Saves the rows that a {@link PartitionRemoval} deletes from one local table and that the INSERT
 * triggers would not recreate, such as drafts. With each it stores the <em>initial values</em>,
 * which those triggers write for its key. When they have written these again, the application's
 * values return. Every other row stays in the archive.
 */
final class RemovedRowArchive {
  private static final String NAME_PREFIX = "local_removed_";
  private static final String SOURCE_COLUMN = "syncline_source_table";
  private static final String INITIAL_COLUMN = "syncline_initial_values";

  /**
   * {@code initialValues} is a JSON array of SQL literals, or empty if the key was not recreated.
   */
  record LostRow(long copyRowid, String initialValues) {}

  private final Database database;
  private final String tableName;

  /** Omits an INTEGER PRIMARY KEY, which each INSERT can assign anew. */
  private final List<String> valueNames;

  /** Empty if the table has no other PRIMARY KEY or UNIQUE constraint. */
  private final List<String> keyNames;

  RemovedRowArchive(Database database, String tableName) {
    this.database = database;
    this.tableName = tableName;
    valueNames =
        database.queryList(
            """
            SELECT name FROM pragma_table_info(?1, 'main')
            WHERE NOT pk OR EXISTS (SELECT 1 FROM pragma_index_list(?1, 'main') WHERE origin = 'pk')
              OR (SELECT count(*) FROM pragma_table_info(?1, 'main')) = 1""",
            row -> row.getString(0),
            tableName);
    List<String> indexedNames =
        database.queryList(
            """
            SELECT coalesce(name, '') FROM pragma_index_info(
              (SELECT name FROM pragma_index_list(?, 'main') WHERE "unique" AND NOT partial ORDER BY origin <> 'pk', name), 'main')""",
            row -> row.getString(0),
            tableName);
    keyNames = valueNames.containsAll(indexedNames) ? indexedNames : List.of();
  }

  /** Returns the rows of the table {@code copyName} that the local table lacks. */
  List<LostRow> findLostRows(String copyName) {
    String initialValues =
        keyNames.isEmpty()
            ? "NULL"
            : Text.format(
                "(SELECT json_array(%2$s) FROM main.%1$s AS t WHERE %3$s)",
                quoteIdentifier(tableName),
                formatColumns(valueNames, ", ", (name, index) -> "quote(t." + name + ")"),
                formatKeyMatch());
    return database.queryList(
        Text.format(
            """
            SELECT a._rowid_, coalesce(%4$s, '[]') FROM %2$s AS a WHERE a._rowid_ IN (
              SELECT value FROM (
                SELECT json_group_array(_syncline_id) AS ids FROM (
                  SELECT _rowid_ AS _syncline_id, %1$s FROM %2$s UNION ALL SELECT NULL, %1$s FROM main.%3$s)
                GROUP BY %1$s HAVING 2 * count(_syncline_id) > count(*)), json_each(ids))""",
            formatColumns(valueNames, ", ", (name, index) -> name),
            copyName,
            quoteIdentifier(tableName),
            initialValues),
        row -> new LostRow(row.getLong(0), row.getString(1)));
  }

  /** Saves {@code rows} of the table {@code copyName} in a new table, and returns its name. */
  String saveRows(String copyName, List<LostRow> rows) {
    String name = NAME_PREFIX + tableName;
    for (int suffix = 2; containsObject(name); suffix++) {
      name = NAME_PREFIX + tableName + "_" + suffix;
    }
    database.executeScript(
        Text.format(
            "CREATE TABLE main.%s AS SELECT *, '' AS %s, '' AS %s FROM %s WHERE 0",
            quoteIdentifier(name), SOURCE_COLUMN, INITIAL_COLUMN, copyName));
    String insertSql =
        Text.format(
            "INSERT INTO main.%s SELECT *, ?, ? FROM %s WHERE _rowid_ = ?",
            quoteIdentifier(name), copyName);
    rows.forEach(
        row -> database.execute(insertSql, tableName, row.initialValues(), row.copyRowid()));
    return name;
  }

  /** Call it after the INSERT triggers have run for the rows of the regained partitions. */
  static void restoreArchives(Database database) {
    for (String name :
        database.queryList(
            "SELECT name FROM main.sqlite_schema WHERE type = 'table' AND name GLOB ?",
            row -> row.getString(0),
            NAME_PREFIX + "*")) {
      try {
        database.runInTransaction(
            () ->
                database
                    .queryFirst(
                        Text.format(
                            "SELECT a.%s FROM main.%s AS a LIMIT 1",
                            SOURCE_COLUMN, quoteIdentifier(name)),
                        row -> row.getString(0))
                    .ifPresent(
                        source -> new RemovedRowArchive(database, source).restoreRows(name)));
      } catch (StorageException e) {
        // The archive stays if the application has changed either table, or rejects the values.
        if (!e.isStatementError() || e.getSuppressed().length > 0) {
          throw e;
        }
      }
    }
  }

  /**
   * A column that the application had changed must again have its initial value. That must be NULL,
   * empty or 0, because any other could be an id or a copy on which other tables depend.
   */
  private void restoreRows(String archiveName) {
    List<String> archivedNames =
        database.queryList(
            "SELECT name FROM pragma_table_info(?, 'main')", row -> row.getString(0), archiveName);
    List<String> currentNames =
        new ArrayList<>(
            database.queryList(
                "SELECT name FROM pragma_table_info(?, 'main')",
                row -> row.getString(0),
                tableName));
    currentNames.addAll(List.of(SOURCE_COLUMN, INITIAL_COLUMN));
    if (keyNames.isEmpty() || !archivedNames.equals(currentNames) || isIndexContent()) {
      return;
    }
    String archive = "main." + quoteIdentifier(archiveName);
    String table = "main." + quoteIdentifier(tableName);
    List<Long> rowids =
        database.queryList(
            Text.format(
                "SELECT a._rowid_ FROM %s AS a JOIN %s AS t ON %s WHERE %s",
                archive,
                table,
                formatKeyMatch(),
                formatColumns(
                    valueNames,
                    " AND ",
                    (name, index) ->
                        Text.format(
                            "(quote(a.%1$s) = %2$s OR (quote(t.%1$s) = %2$s AND %2$s IN ('NULL', '''''', '0', '0.0')))",
                            name, formatInitialValue(index)))),
            row -> row.getLong(0));
    for (long rowid : rowids) {
      long updatedCount =
          database.execute(
              Text.format(
                  "UPDATE OR ABORT %s AS t SET %s FROM %s AS a WHERE a._rowid_ = ? AND %s",
                  table,
                  formatColumns(
                      valueNames,
                      ", ",
                      (name, index) ->
                          Text.format(
                              "%1$s = iif(quote(a.%1$s) = %2$s, t.%1$s, a.%1$s)",
                              name, formatInitialValue(index))),
                  archive,
                  formatKeyMatch()),
              rowid);
      if (updatedCount > 0) {
        database.execute("DELETE FROM " + archive + " WHERE _rowid_ = ?", rowid);
      }
    }
    if (database.queryLong("SELECT 1 FROM " + archive) == 0) {
      database.executeScript("DROP TABLE " + archive);
    }
  }

  /** An UPDATE of the external content of a full-text index can corrupt that index. */
  private boolean isIndexContent() {
    return database.queryLong(
            "SELECT 1 FROM main.sqlite_schema WHERE sql LIKE 'CREATE VIRTUAL TABLE%(%content%=%' || ? || '%'",
            tableName)
        != 0;
  }

  private boolean containsObject(String name) {
    return database.queryLong(
            "SELECT 1 FROM main.sqlite_schema WHERE name = ? COLLATE NOCASE", name)
        != 0;
  }

  private String formatKeyMatch() {
    return formatColumns(keyNames, " AND ", (name, index) -> Text.format("t.%1$s = a.%1$s", name));
  }

  private static String formatInitialValue(int columnIndex) {
    return Text.format("json_extract(a.%s, '$[%d]')", INITIAL_COLUMN, columnIndex);
  }

  /** {@code formatter} takes the quoted name and the index of each of {@code names}. */
  private static String formatColumns(
      List<String> names, String separator, BiFunction<String, Integer, String> formatter) {
    return IntStream.range(0, names.size())
        .mapToObj(index -> formatter.apply(quoteIdentifier(names.get(index)), index))
        .collect(Collectors.joining(separator));
  }
}
