package io.syncline.storage.capture;

import static io.syncline.core.sql.SqlText.quoteIdentifier;

import io.syncline.core.sql.SqlStatement;
import io.syncline.core.sql.Token;
import io.syncline.core.sql.TokenCursor;
import io.syncline.storage.capture.CapturedTable.RowidKind;
import io.syncline.storage.sqlite.Database;
import java.util.ArrayList;
import java.util.List;

/** Recreates the application's triggers on a replicated table, because the newest fires first. */
public final class UserTriggers {
  private UserTriggers() {}

  /** Returns statements that recreate the table's present triggers in their present order. */
  static List<String> createRebuildStatements(Database database, CapturedTable table) {
    List<String> statements = new ArrayList<>();
    database.forEachRow(
        "SELECT name, sql FROM sqlite_schema"
            + " WHERE type = 'trigger' AND tbl_name = ? COLLATE NOCASE ORDER BY rowid",
        row -> {
          String sql = row.getString(1);
          statements.add("DROP TRIGGER main." + quoteIdentifier(row.getString(0)));
          statements.add(table.rowidKind() == RowidKind.KEY ? addMarkerGuard(sql) : sql);
        },
        table.table().getName());
    return statements;
  }

  /** Hides the marker row of {@link AssignedKeys} from a BEFORE INSERT trigger. Idempotent. */
  public static String addMarkerGuard(String sql) {
    TokenCursor cursor = SqlStatement.parse(sql).skipObjectName();
    cursor.skipIfAt("BEFORE");
    if (!cursor.skipIfAt("INSERT", "ON") || sql.contains(AssignedKeys.IS_NOT_MARKER)) {
      return sql;
    }
    cursor.readQualifiedName();
    cursor.skipIfAt("FOR", "EACH", "ROW");
    Token keyword = cursor.readToken();
    String head = sql.substring(0, keyword.start()) + " WHEN " + AssignedKeys.IS_NOT_MARKER;
    if (keyword.matches("BEGIN")) {
      return head + " " + sql.substring(keyword.start());
    }
    while (!cursor.isAt("BEGIN")) {
      cursor.skipIfAt("."); // The next token is a column name, even if it is "begin".
      cursor.skipTokenOrGroup();
    }
    int bodyStart = cursor.readToken().start();
    return head
        + " AND ("
        + sql.substring(keyword.getEnd(), bodyStart)
        + ") "
        + sql.substring(bodyStart);
  }
}
