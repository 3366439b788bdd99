package io.syncline.storage.row;

import io.syncline.pages.sqlite.Database;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The columns of one of Syncline's own tables.
 *
 * @param keyColumnNames the primary key; empty if the table has only its rowid
 */
public record InternalTable(String name, List<String> columnNames, List<String> keyColumnNames) {
  /** Returns all of them by name, except those that belong to capture triggers. */
  public static Map<String, InternalTable> readTables(Database database) {
    Map<String, InternalTable> tables = new TreeMap<>();
    for (String name :
        database.queryList(
            "SELECT name FROM main.sqlite_schema WHERE type = 'table' AND name GLOB '_syncline_*'"
                + " AND name NOT GLOB '_syncline_capture_*'",
            row -> row.getString(0))) {
      tables.put(
          name,
          new InternalTable(
              name,
              listColumns(database, name, ""),
              listColumns(database, name, " WHERE pk ORDER BY pk")));
    }
    return tables;
  }

  /** Returns the key among a row's {@code values}. Without a primary key, it is the rowid 1. */
  public @Nullable Object[] selectKey(@Nullable Object[] values) {
    if (keyColumnNames.isEmpty()) {
      return new Object[] {1};
    }
    @Nullable Object[] key = new Object[keyColumnNames.size()];
    Arrays.setAll(key, index -> values[columnNames.indexOf(keyColumnNames.get(index))]);
    return key;
  }

  private static List<String> listColumns(Database database, String tableName, String clauses) {
    return database.queryList(
        "SELECT name FROM pragma_table_info(?, 'main')" + clauses,
        row -> row.getString(0),
        tableName);
  }
}
