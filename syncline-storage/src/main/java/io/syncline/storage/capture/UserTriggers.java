package io.syncline.storage.capture;

import io.syncline.core.sql.SqlStatement;
import io.syncline.core.sql.Token;
import io.syncline.core.sql.TokenCursor;
import io.syncline.storage.capture.CapturedTable.RowidKind;

/** Adds conditions that hide Syncline's own writes from the application's triggers. */
public final class UserTriggers {
  private UserTriggers() {}

  /** Returns the trigger {@code sql} with every condition that {@code table} needs. Idempotent. */
  static String addGuards(String sql, CapturedTable table) {
    String guardedSql = table.rowidKind() == RowidKind.KEY ? addMarkerGuard(sql) : sql;
    if (table.table().getUniqueConstraints().isEmpty()) {
      return guardedSql;
    }
    return addCondition(
        guardedSql, "DELETE", DuplicateRemover.createNotReplacingTest(table.getId()));
  }

  /** Hides the marker row of {@link AssignedKeys} from a BEFORE INSERT trigger. Idempotent. */
  public static String addMarkerGuard(String sql) {
    return addCondition(sql, "INSERT", AssignedKeys.IS_NOT_MARKER);
  }

  /** Hides the rows that REPLACE deletes from a TEMP DELETE trigger. Idempotent. */
  public static String addReplaceGuard(String sql, int tableId) {
    return addCondition(sql, DuplicateRemover.createNotReplacingTest(tableId));
  }

  private static String addCondition(String sql, String event, String condition) {
    TokenCursor cursor = SqlStatement.parse(sql).skipObjectName();
    cursor.skipIfAt("BEFORE");
    return cursor.skipIfAt(event) ? addCondition(sql, condition) : sql;
  }

  /** Adds {@code condition} to the WHEN clause of the trigger {@code sql}. Idempotent. */
  public static String addCondition(String sql, String condition) {
    if (sql.contains(condition)) {
      return sql;
    }
    TokenCursor cursor = SqlStatement.parse(sql).skipObjectName();
    cursor.skipPast("ON");
    cursor.readQualifiedName();
    cursor.skipIfAt("FOR", "EACH", "ROW");
    Token keyword = cursor.readToken();
    String head = sql.substring(0, keyword.start()) + " WHEN " + condition;
    if (keyword.matches("BEGIN")) {
      return head + " " + sql.substring(keyword.start());
    }
    int bodyStart = findBeginToken(sql).start();
    return head
        + " AND ("
        + sql.substring(keyword.getEnd(), bodyStart)
        + ") "
        + sql.substring(bodyStart);
  }

  /** Returns the keyword that starts the body of the trigger {@code sql}. */
  public static Token findBeginToken(String sql) {
    TokenCursor cursor = SqlStatement.parse(sql).skipObjectName();
    cursor.skipPast("ON");
    cursor.readQualifiedName();
    while (!cursor.isAt("BEGIN")) {
      cursor.skipIfAt("."); // The next token is a column name, even if it is "begin".
      cursor.skipTokenOrGroup();
    }
    return cursor.readToken();
  }
}
