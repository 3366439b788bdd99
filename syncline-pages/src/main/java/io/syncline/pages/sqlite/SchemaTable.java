package io.syncline.pages.sqlite;

/** Direct edits of sqlite_schema. */
public final class SchemaTable {
  private SchemaTable() {}

  /**
   * Runs {@code edit} with write access to sqlite_schema, in the caller's transaction. Every
   * connection parses the schema again before its next statement.
   */
  public static void editRows(Database database, Runnable edit) {
    long schemaCookie = database.readSchemaCookie();
    database.executeScript("PRAGMA writable_schema = ON");
    try {
      edit.run();
      database.executeScript("PRAGMA schema_version = " + (schemaCookie + 1));
    } finally {
      reloadSchema(database);
    }
  }

  /** Lets {@code database}, a private copy, create tables whose names start with sqlite_. */
  public static void permitInternalNames(Database database) {
    database.executeScript("PRAGMA writable_schema = ON");
  }

  /** Discards the parsed schema of this connection, and ends write access to sqlite_schema. */
  public static void reloadSchema(Database database) {
    database.executeScript("PRAGMA writable_schema = RESET");
  }
}
