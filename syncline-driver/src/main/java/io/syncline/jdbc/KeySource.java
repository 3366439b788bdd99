package io.syncline.jdbc;

import io.syncline.core.sql.SqlStatement;
import io.syncline.core.sql.SqlSyntaxException;
import io.syncline.core.sql.SqlText;
import io.syncline.core.sql.TokenCursor;
import java.sql.SQLException;
import java.util.Optional;

/** How to obtain the keys of a statement that requested none. */
enum KeySource {
  /** It is not an insert. */
  NONE,
  /** {@code last_insert_rowid()}, if it writes one row. */
  ROWID,
  /** An added RETURNING clause. Only for VALUES, whose length bounds the memory of the keys. */
  RETURNING_CLAUSE,
  UNAVAILABLE;

  static KeySource selectSource(SynclineConnection connection, CheckedSql sql) throws SQLException {
    if (sql.access() != CheckedSql.Access.WRITE || !SqlText.foldCase(sql.text()).contains("into")) {
      return NONE;
    }
    try {
      SqlStatement statement = SqlStatement.parse(sql.text());
      Optional<InsertTarget> target = InsertTarget.findTarget(statement);
      if (target.isEmpty()) {
        return NONE;
      }
      TokenCursor cursor = new TokenCursor(statement.getTokens());
      cursor.readUntil("VALUES", "SELECT");
      boolean hasValues = cursor.skipIfAt("VALUES");
      if (hasValues && cursor.isAt("(")) {
        cursor.readGroup();
      }
      if (!cursor.isAt(",")
          && !statement.containsSequence("DO", "UPDATE")
          && target.get().hasRowidKey(connection)) {
        return ROWID;
      }
      cursor.readUntil("SELECT", "RETURNING");
      return hasValues && !cursor.hasNext() ? RETURNING_CLAUSE : UNAVAILABLE;
    } catch (SqlSyntaxException e) {
      return UNAVAILABLE; // SQLite reports the error.
    }
  }
}
