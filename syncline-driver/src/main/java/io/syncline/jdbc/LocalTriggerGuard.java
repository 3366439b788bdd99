package io.syncline.jdbc;

import io.syncline.core.sql.SqlStatement;
import io.syncline.core.sql.SqlText;
import io.syncline.core.sql.StatementKind;
import io.syncline.core.util.Text;
import java.sql.SQLException;
import java.util.HashSet;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.sqlite.core.Codes;
import org.sqlite.jdbc4.JDBC4PreparedStatement;

/**
 * Refuses to commit a DROP or ALTER after which a trigger on a replicated table no longer compiles,
 * because every merge of that table would fail. The transaction can first recreate the object or
 * drop the trigger.
 */
final class LocalTriggerGuard {
  private static final Set<StatementKind> CHECKED_KINDS =
      Set.of(
          StatementKind.DROP_TABLE,
          StatementKind.DROP_VIEW,
          StatementKind.DROP_INDEX,
          StatementKind.ALTER_TABLE);

  private final SynclineConnection connection;

  /** The tables, views and indexes that the open transaction has dropped or altered. */
  private final Set<String> changedNames = new HashSet<>();

  LocalTriggerGuard(SynclineConnection connection) {
    this.connection = connection;
  }

  void clearChanges() {
    changedNames.clear();
  }

  void recordChange(@Nullable SqlStatement definition) {
    if (definition != null
        && CHECKED_KINDS.contains(definition.getKind())
        && !definition.isOutsideMainDatabase()) {
      changedNames.add(definition.getObjectName());
    }
  }

  /** Returns whether a recorded statement, which has yet to run, names an object of data.db. */
  boolean targetsMainDatabase() throws SQLException {
    for (String name : changedNames) {
      if (!connection
          .queryTexts("SELECT name FROM main.sqlite_schema WHERE name = ? COLLATE NOCASE", name)
          .isEmpty()) {
        return true;
      }
    }
    return false;
  }

  void checkCommit() throws SQLException {
    if (changedNames.isEmpty()) {
      return;
    }
    for (String tableName :
        connection.queryTexts(
            "SELECT DISTINCT tbl_name FROM main.sqlite_schema"
                + " WHERE type = 'trigger' AND name NOT GLOB '_syncline_*'")) {
      if (connection.readCatalog().findLiveTable(tableName).isEmpty()) {
        continue;
      }
      String table = "main." + SqlText.quoteIdentifier(tableName);
      String assignments =
          connection.queryTexts("SELECT name FROM pragma_table_info(?, 'main')", tableName).stream()
              .map(name -> SqlText.quoteIdentifier(name) + " = NULL")
              .collect(Collectors.joining(","));
      compileWrite(tableName, "INSERT INTO " + table + " DEFAULT VALUES");
      compileWrite(tableName, "UPDATE " + table + " SET " + assignments);
      compileWrite(tableName, "DELETE FROM " + table);
    }
  }

  private void compileWrite(String tableName, String sql) throws SQLException {
    try {
      new JDBC4PreparedStatement(connection, sql).close();
    } catch (SQLException e) {
      if (e.getErrorCode() != Codes.SQLITE_ERROR) {
        throw e;
      }
      for (String name : changedNames) {
        if (isErrorOfObject(e, name)) {
          throw new SQLException(
              Text.format(
                  "cannot commit the DROP or ALTER of %s, because a trigger on %s would fail in"
                      + " every merge: %s. Drop the trigger first, or correct it in the same transaction",
                  name, tableName, e.getMessage()),
              e);
        }
      }
    }
  }

  /** For a TEMP trigger, which merges do not fire, SQLite omits the missing table's "main.". */
  private static boolean isErrorOfObject(SQLException error, String name) {
    String regex =
        Text.format(
            "no such table: main\\.%1$s\\)|table %1$s has |no such (column|index)|ambiguous column|ON CONFLICT clause does not match|values for \\d+ columns",
            Pattern.quote(name));
    return Pattern.compile(regex, Pattern.CASE_INSENSITIVE)
        .matcher(String.valueOf(error.getMessage()))
        .find();
  }
}
