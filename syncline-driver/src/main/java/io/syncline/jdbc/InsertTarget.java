package io.syncline.jdbc;

import io.syncline.core.sql.SqlStatement;
import io.syncline.core.sql.StatementKind;
import io.syncline.core.sql.TokenCursor;
import java.sql.SQLException;
import java.util.List;
import java.util.Optional;

/** The table or view of an insert. {@code schemaName} is empty for an unqualified name. */
record InsertTarget(String schemaName, String tableName) {
  /** Returns empty if {@code statement} is not an insert. */
  static Optional<InsertTarget> findTarget(SqlStatement statement) {
    if (statement.getKind() != StatementKind.DATA_CHANGE || !statement.containsSequence("INTO")) {
      return Optional.empty();
    }
    TokenCursor cursor = new TokenCursor(statement.getTokens());
    cursor.skipPast("INTO");
    String firstName = cursor.readToken().getName();
    return Optional.of(
        cursor.skipIfAt(".")
            ? new InsertTarget(firstName, cursor.readToken().getName())
            : new InsertTarget("", firstName));
  }

  List<String> listKeyColumns(SynclineConnection connection) throws SQLException {
    return connection.queryDefinition(
        this,
        "SELECT name FROM " + formatPragmaCall("table_info") + " WHERE pk ORDER BY pk",
        listArguments());
  }

  /** Returns whether no index holds its primary key. An insert into a view changes no row. */
  boolean hasRowidKey(SynclineConnection connection) throws SQLException {
    return !connection
        .queryDefinition(
            this, "SELECT origin FROM " + formatPragmaCall("index_list"), listArguments())
        .contains("pk");
  }

  /** The RETURNING clause of a virtual table has no assigned key. */
  boolean isVirtualTable(SynclineConnection connection) throws SQLException {
    List<String> types =
        connection.queryDefinition(
            this,
            "SELECT type FROM pragma_table_list(?1) WHERE ?2 = '' OR schema = ?2 COLLATE NOCASE"
                + " ORDER BY schema <> 'temp'",
            tableName,
            schemaName);
    return !types.isEmpty() && types.get(0).equals("virtual");
  }

  private String formatPragmaCall(String pragmaName) {
    return "pragma_" + pragmaName + (schemaName.isEmpty() ? "(?)" : "(?, ?)");
  }

  private String[] listArguments() {
    return schemaName.isEmpty() ? new String[] {tableName} : new String[] {tableName, schemaName};
  }
}
