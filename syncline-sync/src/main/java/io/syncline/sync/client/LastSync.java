package io.syncline.sync.client;

import io.syncline.pages.sqlite.Database;
import io.syncline.storage.Replica;
import io.syncline.storage.report.StateViews;
import io.syncline.storage.sqlite.Metadata;
import java.util.Optional;

/** A site's last complete round, as stored in its {@code data.db}. */
public record LastSync(long epochMillis, String depotName) {
  private static final String MILLIS_KEY = StateViews.LAST_SYNC_MILLIS;
  private static final String DEPOT_KEY = "last_sync_depot";

  /** Returns empty if the site has never completed a round. */
  public static Optional<LastSync> findLastSync(Replica replica) {
    Database database = replica.getDatabase();
    return database.queryFirst(
        "SELECT value FROM _syncline_meta WHERE name = ?",
        row -> new LastSync(new Metadata(database).getLong(MILLIS_KEY), row.getString(0)),
        DEPOT_KEY);
  }

  void storeMetadata(Replica replica) {
    Metadata metadata = new Metadata(replica.getDatabase());
    replica.runWithoutFsync(
        () -> {
          metadata.setValue(MILLIS_KEY, epochMillis);
          metadata.setValue(DEPOT_KEY, depotName);
        });
  }
}
