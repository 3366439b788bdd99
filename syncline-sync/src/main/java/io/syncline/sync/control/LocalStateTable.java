package io.syncline.sync.control;

import io.syncline.pages.sqlite.Database;
import io.syncline.pages.sqlite.Statement;

/** The SQL of the {@code local_state} table: named values that are not replicated. */
final class LocalStateTable {
  private final Database database;

  LocalStateTable(Database database) {
    this.database = database;
  }

  static void createTable(Database database) {
    database.executeScript(
        "CREATE TABLE local_state(name TEXT PRIMARY KEY, value BLOB NOT NULL, checksum INTEGER NOT NULL)");
  }

  /** Returns whether {@code row}, which has every column of the table, matches its checksum. */
  static boolean isIntact(Statement row) {
    return row.getLong(2) == RowChecksum.computeChecksum(row.getBytes(1), row.getString(0));
  }

  /** Returns an empty array if {@code name} is not set. */
  byte[] readValue(String name) {
    return database
        .queryFirst(
            "SELECT * FROM local_state WHERE name = ?",
            row -> {
              if (!isIntact(row)) {
                throw new RowChecksum.MismatchException(database.getFile());
              }
              return row.getBytes(1);
            },
            name)
        .orElse(new byte[0]);
  }

  void writeValue(String name, byte[] value) {
    database.execute(
        "INSERT OR REPLACE INTO local_state VALUES (?, ?, ?)",
        name,
        value,
        RowChecksum.computeChecksum(value, name));
  }
}
