package io.syncline.jdbc;

import io.syncline.core.SynclineException;
import io.syncline.core.sql.SqlStatement;
import io.syncline.core.sql.SqlSyntaxException;
import io.syncline.core.sql.SqlText;
import io.syncline.core.sql.TokenCursor;
import io.syncline.core.util.Text;
import java.sql.SQLException;

/**
 * Decides whether an INSERT, UPDATE or DELETE can write {@code data.db}. EXPLAIN would reset {@code
 * changes()}, and does not compile an upsert before {@link UpsertRewriter} has changed it. This
 * class takes no snapshot, which would keep a deferred transaction from waiting for the write lock.
 */
final class WriteTargets {
  private static final String SELECT_TABLE_SQL =
      "SELECT name FROM %s.sqlite_schema WHERE type IN ('table', 'view') AND name = ? COLLATE NOCASE";

  private final SynclineConnection connection;
  private final SharedSite site;

  WriteTargets(SynclineConnection connection, SharedSite site) {
    this.connection = connection;
    this.site = site;
  }

  boolean canWriteMainDatabase(CheckedSql statement) throws SQLException {
    try {
      return targetsMainDatabase(statement) || hasTriggerOutsideMainDatabase();
    } catch (SqlSyntaxException e) {
      return true; // SQLite reports the error.
    } catch (SynclineException e) {
      throw new SQLException(e.getMessage(), e);
    }
  }

  private boolean targetsMainDatabase(CheckedSql statement) throws SQLException {
    TokenCursor cursor = new TokenCursor(SqlStatement.parse(statement.text()).getTokens());
    cursor.readUntil("INTO", "UPDATE", "FROM");
    if (cursor.readToken().matches("UPDATE") && cursor.skipIfAt("OR")) {
      cursor.readToken();
    }
    return namesMainTable(cursor);
  }

  /** Only a TEMP trigger can write another database than that of its table. */
  private boolean hasTriggerOutsideMainDatabase() throws SQLException {
    for (String sql :
        connection.queryTexts("SELECT sql FROM sqlite_temp_schema WHERE type = 'trigger'")) {
      TokenCursor cursor = SqlStatement.parse(sql).skipObjectName();
      cursor.skipPast("ON");
      if (!namesMainTable(cursor)) {
        return true;
      }
    }
    return false;
  }

  /** Resolves the name at {@code cursor} like SQLite, which searches TEMP and then main. */
  private boolean namesMainTable(TokenCursor cursor) throws SQLException {
    String name = cursor.readToken().getName();
    return cursor.isAt(".")
        ? SqlText.isSameName(name, "main")
        : connection.queryTexts(Text.format(SELECT_TABLE_SQL, "temp"), name).isEmpty()
            && !site.queryTexts(Text.format(SELECT_TABLE_SQL, "main"), name).isEmpty();
  }
}
