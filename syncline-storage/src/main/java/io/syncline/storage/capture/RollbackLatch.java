package io.syncline.storage.capture;

import io.syncline.core.util.Text;
import java.util.List;

/**
 * Makes the running statement roll back however it ends. It violates a foreign key, which SQLite
 * checks at the statement's end, also after FAIL. Under {@code defer_foreign_keys} the COMMIT fails
 * instead, unless that pragma is turned off first.
 */
final class RollbackLatch {
  static final String TABLE = Capture.NAME_PREFIX + "latch";

  static final String CREATE_TABLE =
      Text.format(
          "CREATE TABLE %1$s(id INTEGER PRIMARY KEY,parent_id INTEGER REFERENCES %1$s(id) ON DELETE SET NULL,"
              + "missing_id INTEGER REFERENCES %1$s(id),statement_time)",
          TABLE);

  /** After {@link #createStatements}: whether the connection enforces foreign keys. */
  static final String IS_EFFECTIVE =
      "(SELECT parent_id ISNULL FROM " + TABLE + " ORDER BY id DESC)";

  /** Whether the running statement has not set the latch. */
  static final String IS_NOT_SET =
      "NOT EXISTS(SELECT 1 FROM " + TABLE + " WHERE statement_time = julianday())";

  private RollbackLatch() {}

  static List<String> createStatements() {
    return List.of(
        "INSERT INTO " + TABLE + " VALUES(1,NULL,NULL,NULL),(NULL,1,0,julianday())",
        "DELETE FROM " + TABLE + " WHERE id=1");
  }
}
