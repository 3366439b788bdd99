package io.syncline.jdbc;

import io.syncline.storage.capture.ReplaySchema;
import java.sql.SQLException;
import org.sqlite.core.DB;

/** Removes migrations' triggers from one connection's parsed schema. The file does not change. */
final class MigrationTriggers {
  private static final String LOAD_WITHOUT_TRIGGERS_SQL =
      "PRAGMA writable_schema = ON;"
          + ReplaySchema.DELETE_MIGRATION_TRIGGERS_SQL
          + "; PRAGMA writable_schema = RESET; SELECT 1 FROM main._syncline_meta LIMIT 1";

  private MigrationTriggers() {}

  /** Needs a write transaction without DDL, so that SQLite does not parse the schema again. */
  static void disableTriggers(DB database) throws SQLException {
    database._exec("SAVEPOINT _syncline_triggers");
    try {
      database._exec(LOAD_WITHOUT_TRIGGERS_SQL);
    } finally {
      database._exec(
          "PRAGMA writable_schema = OFF; ROLLBACK TO _syncline_triggers; RELEASE _syncline_triggers");
    }
  }

  static void enableTriggers(DB database) throws SQLException {
    database._exec("PRAGMA writable_schema = RESET");
  }
}
