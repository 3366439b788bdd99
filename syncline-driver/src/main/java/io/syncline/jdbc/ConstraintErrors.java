package io.syncline.jdbc;

import io.syncline.core.schema.EnforcingIndexSql;
import io.syncline.storage.capture.Capture;
import java.sql.SQLException;
import org.sqlite.SQLiteErrorCode;
import org.sqlite.SQLiteException;

/** Converts the errors of generated indexes and probe tables to those of plain SQLite. */
final class ConstraintErrors {
  /** Selects the message of each second index on a primary key. */
  private static final String KEY_MESSAGES_SQL =
      """
      SELECT 'UNIQUE constraint failed: ' || (
        SELECT group_concat(tbl_name || '.' || term.name, ', ') FROM pragma_index_info(object.name, 'main') AS term)
      FROM main.sqlite_schema AS object WHERE name GLOB ?""";

  private ConstraintErrors() {}

  static SQLiteException translateError(SynclineConnection connection, SQLiteException failure)
      throws SQLException {
    if (failure.getResultCode() != SQLiteErrorCode.SQLITE_CONSTRAINT_UNIQUE) {
      return failure;
    }
    String message = String.valueOf(failure.getMessage());
    SQLiteErrorCode keyCode = SQLiteErrorCode.SQLITE_CONSTRAINT_PRIMARYKEY;
    return connection.queryTexts(KEY_MESSAGES_SQL, EnforcingIndexSql.KEY_NAME_PREFIX + "*").stream()
        .map(keyMessage -> " (" + keyMessage + ")")
        .filter(message::endsWith)
        .findFirst()
        .map(suffix -> new SQLiteException(keyCode + suffix, keyCode))
        .orElseGet(
            () -> new SQLiteException(Capture.removeProbeName(message), failure.getResultCode()));
  }
}
