package io.syncline.storage.sqlite;

/** Quotes text for use in generated SQL. */
public final class Sql {
  private Sql() {}

  public static String quoteIdentifier(String name) {
    return '"' + name.replace("\"", "\"\"") + '"';
  }

  public static String quoteText(String text) {
    return "'" + text.replace("'", "''") + "'";
  }
}
