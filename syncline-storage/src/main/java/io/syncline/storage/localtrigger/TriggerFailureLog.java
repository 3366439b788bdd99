package io.syncline.storage.localtrigger;

import io.syncline.core.util.Text;
import io.syncline.pages.sqlite.Database;
import io.syncline.storage.schema.SchemaObject;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** Lists the row changes that a local trigger has missed, until the user deletes the entries. */
public final class TriggerFailureLog {
  private static final String TABLE = "local_trigger_failure";
  private static final String CREATE_TABLE_SQL =
      "CREATE TABLE "
          + TABLE
          + "(trigger_name TEXT, table_name TEXT, row_key TEXT, error TEXT, PRIMARY KEY(trigger_name, row_key))";

  /** Further rows of one transaction share the key {@link TriggerFiring#ANY_ROW}. */
  private static final int MAX_PENDING_COUNT = 10_000;

  private final Map<TriggerFiring, String> pendingErrors = new LinkedHashMap<>();

  TriggerFailureLog() {}

  /** Returns one warning for each listed trigger. */
  public static List<String> listWarnings(Database database) {
    if (SchemaObject.find(database, "table", TABLE)
        .filter(table -> table.sql().equals(CREATE_TABLE_SQL))
        .isEmpty()) {
      return List.of();
    }
    return database.queryList(
        "SELECT trigger_name, count(*), table_name, row_key, error, min(rowid) FROM "
            + TABLE
            + " GROUP BY 1",
        row ->
            Text.format(
                "trigger %s missed %,d changed row%s of table %s; for key=%s: %s. Correct the cause, refill the tables that it writes, then delete its rows from %s",
                row.getString(0),
                row.getLong(1),
                row.getLong(1) == 1 ? "" : "s",
                row.getString(2),
                row.getString(3),
                row.getString(4),
                TABLE));
  }

  void addFailure(TriggerFiring firing, String error) {
    pendingErrors.put(
        pendingErrors.size() < MAX_PENDING_COUNT ? firing : firing.withAnyRow(), error);
  }

  /** Stores the added failures in the transaction that changed their rows. */
  void storeFailures(Database database) {
    if (!pendingErrors.isEmpty() && SchemaObject.find(database, "table", TABLE).isEmpty()) {
      database.executeScript(CREATE_TABLE_SQL);
    }
    pendingErrors.forEach(
        (firing, error) ->
            database.execute(
                "REPLACE INTO main." + TABLE + " VALUES (?, ?, ?, ?)",
                firing.triggerName(),
                firing.tableName(),
                firing.rowKey(),
                error));
  }

  /** Returns an action that discards the failures added after this call. */
  Runnable saveFailures() {
    Map<TriggerFiring, String> savedErrors = new LinkedHashMap<>(pendingErrors);
    return () -> {
      pendingErrors.clear();
      pendingErrors.putAll(savedErrors);
    };
  }

  boolean hasFailure(String triggerName) {
    return pendingErrors.keySet().stream()
        .anyMatch(firing -> firing.triggerName().equals(triggerName));
  }

  void clearFailures() {
    pendingErrors.clear();
  }
}
