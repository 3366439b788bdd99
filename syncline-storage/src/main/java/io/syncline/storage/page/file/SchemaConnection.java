package io.syncline.storage.page.file;

import io.syncline.storage.sqlite.Database;

/**
 * A connection that parses the definitions of tables and indexes and skips the longer ones of most
 * triggers, which take ten times as long. It must write no row. Threads synchronize on {@link
 * #getDatabase}.
 */
public final class SchemaConnection {
  private final Database database;
  private long loadedCookie = Long.MIN_VALUE;

  SchemaConnection(Database database) {
    this.database = database;
  }

  public Database getDatabase() {
    return database;
  }

  /** Loads a changed schema before a statement would load all of it. */
  public void refreshSchema() {
    loadedCookie = database.callInSnapshot(this::loadDefinitions);
  }

  private long loadDefinitions() {
    long cookie = database.readSchemaCookie();
    if (cookie != loadedCookie) {
      loadedCookie = Long.MIN_VALUE;
      database.loadStubSchema();
      database.loadShortDefinitions(
          (int)
              database.queryLong(
                  "SELECT max(100, coalesce(max(octet_length(sql)), 0)) FROM sqlite_schema WHERE rootpage > 0"));
      database.executeScript("PRAGMA writable_schema = OFF");
    }
    return cookie;
  }
}
