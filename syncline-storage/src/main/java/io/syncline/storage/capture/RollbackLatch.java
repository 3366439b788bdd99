package io.syncline.storage.capture;

import io.syncline.core.util.Text;
import java.util.List;

/**
 * Makes the running statement roll back however it ends. It violates a foreign key, which SQLite
 * checks at the statement's end, also after FAIL.
 */
final class RollbackLatch {
  private static final String TABLE = Capture.NAME_PREFIX + "latch";

  static final String CREATE_TABLE =
      Text.format(
          "CREATE TABLE %1$s(id INTEGER PRIMARY KEY,parent_id INTEGER REFERENCES %1$s(id) ON DELETE SET NULL)",
          TABLE);

  /** After {@link #createStatements}: whether the connection enforces foreign keys. */
  static final String IS_EFFECTIVE = "(SELECT parent_id ISNULL FROM " + TABLE + " WHERE id=2)";

  private RollbackLatch() {}

  static List<String> createStatements() {
    return List.of(
        Text.format(
            "INSERT INTO %1$s SELECT * FROM (VALUES(1,NULL),(2,1),(3,0)) WHERE NOT EXISTS(SELECT 1 FROM %1$s)",
            TABLE),
        "DELETE FROM " + TABLE + " WHERE id=1");
  }
}
