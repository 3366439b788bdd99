package io.syncline.storage.batch;

import io.syncline.core.util.Text;
import io.syncline.pages.sqlite.Database;
import io.syncline.storage.sqlite.Metadata;
import java.util.Optional;

/** Stores that a site postpones its next migration until late edits are confirmed. */
public final class CorrectionWaitStore {
  private static final String OWN_NAME = "correction_wait:own";
  private static final String OTHER_NAME = "correction_wait:other";

  private static final String LAST_RESTART_NAME = "correction_wait:last_restart";
  private static final String RESTART_DURATION_NAME = "correction_wait:restart_duration";

  /** Limits the write transactions of {@link #recordRestart}. */
  private static final long RESTART_STORE_INTERVAL_MILLIS = 10_000;

  private final Database database;

  /** {@code awaitsOwnEdits} is false if only edits of other sites are unconfirmed. */
  public record Wait(int version, boolean awaitsOwnEdits) {
    public String describeWait() {
      return Text.format(
          "the migration to schema version %d waits until headquarters has corrected %s; sync while headquarters is reachable",
          version,
          awaitsOwnEdits
              ? "this site's late edits, which it would hide"
              : "late edits of other sites that this site shows");
    }
  }

  public CorrectionWaitStore(Database database) {
    this.database = database;
  }

  /** Returns empty if the site has applied that migration since, or a pin excludes it. */
  public Optional<Wait> findWait() {
    return database.queryFirst(
        "SELECT value, name = ?1 FROM _syncline_meta, _syncline_schema_state WHERE name IN (?1, ?2)"
            + " AND value <= coalesce(pin, value)"
            + " AND EXISTS (SELECT 1 FROM _syncline_migration WHERE version = value AND NOT is_applied)",
        row -> new Wait(row.getInt(0), row.getLong(1) != 0),
        OWN_NAME,
        OTHER_NAME);
  }

  /** Replaces the stored wait with {@code wait}, or removes it. */
  public void storeWait(Optional<Wait> wait) {
    if (!findWait().equals(wait)) {
      database.runInTransaction(
          () -> {
            clearWait();
            wait.ifPresent(
                stored ->
                    database.execute(
                        "INSERT INTO _syncline_meta(name, value) VALUES (?, ?)",
                        stored.awaitsOwnEdits ? OWN_NAME : OTHER_NAME,
                        stored.version));
          });
    }
  }

  /**
   * Returns the milliseconds since the first call after the site's last migration. A gap between
   * two calls, as while the site is offline, counts as at most {@code maxGapMillis}.
   */
  public long recordRestart(long nowMillis, long maxGapMillis) {
    Metadata metadata = new Metadata(database);
    long lastMillis = metadata.getLong(LAST_RESTART_NAME);
    long gapMillis = lastMillis == 0 ? 0 : Math.min(maxGapMillis, Math.abs(nowMillis - lastMillis));
    long durationMillis = metadata.getLong(RESTART_DURATION_NAME) + gapMillis;
    if (lastMillis == 0 || gapMillis >= RESTART_STORE_INTERVAL_MILLIS) {
      database.runInTransaction(
          () -> {
            metadata.setValue(LAST_RESTART_NAME, nowMillis);
            metadata.setValue(RESTART_DURATION_NAME, durationMillis);
          });
    }
    return durationMillis;
  }

  /** Call it in the transaction of each migration. */
  public void recordMigration() {
    clearWait();
    database.execute(
        "DELETE FROM _syncline_meta WHERE name IN (?, ?)",
        LAST_RESTART_NAME,
        RESTART_DURATION_NAME);
  }

  public void clearWait() {
    database.execute("DELETE FROM _syncline_meta WHERE name IN (?, ?)", OWN_NAME, OTHER_NAME);
  }
}
