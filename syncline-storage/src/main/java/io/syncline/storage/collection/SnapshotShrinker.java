package io.syncline.storage.collection;

import io.syncline.core.row.Timestamp;
import io.syncline.core.time.Clock;
import io.syncline.pages.sqlite.Database;
import io.syncline.storage.migration.ReplicaSchema;
import io.syncline.storage.outbox.Outbox;
import io.syncline.storage.row.GarbageCollectionHorizon;
import io.syncline.storage.row.RowClockStore;
import io.syncline.storage.sqlite.Metadata;
import io.syncline.storage.sqlite.ReplicaFormat;
import java.nio.file.Path;

/** Removes a depot's long history from a snapshot. */
public final class SnapshotShrinker {
  private static final int SHRINK_DIVISOR = 5;

  private SnapshotShrinker() {}

  /**
   * Collects the downloaded snapshot from which a device is about to be created. SQLite never
   * returns free pages, so it rewrites a file of which that frees more than a fifth.
   */
  public static void shrinkSnapshot(Path file, int siteId, long historyMillis, Clock clock) {
    try (Database snapshot = Database.open(file, clock)) {
      if (!ReplicaFormat.isCurrent(snapshot)) {
        return;
      }
      ReplicaSchema schema = new ReplicaSchema(snapshot, siteId, clock);
      RowClockStore store = new RowClockStore(snapshot);
      if (schema.getCatalog().getTables().stream().mapToLong(store::getByteCount).sum()
              + snapshot.queryLong("PRAGMA freelist_count") * snapshot.queryLong("PRAGMA page_size")
          < file.toFile().length() / SHRINK_DIVISOR) {
        return;
      }
      // No depot has checked the clock, so the snapshot's latest edit bounds the present.
      long nowMillis =
          Math.min(
              clock.getEpochMillis(),
              Timestamp.toEpochMillis(new Metadata(snapshot).getLong(Collector.MAX_CLOCK)));
      new Collector(snapshot, schema, new Outbox(snapshot, siteId, clock), clock)
          .advanceIfDue(nowMillis, historyMillis, true);
      if (GarbageCollectionHorizon.readHorizon(snapshot).clock() == 0) {
        return;
      }
      snapshot.executeScript("PRAGMA journal_mode = DELETE");
      snapshot.runInTransaction(
          () -> {
            new Metadata(snapshot).setValue("site_id", siteId);
            while (store.isCompactionDue(schema.getCatalog())) {
              store.runCompactionStep(schema.getCatalog());
            }
          });
      if (snapshot.queryLong("PRAGMA freelist_count")
          > snapshot.queryLong("PRAGMA page_count") / SHRINK_DIVISOR) {
        snapshot.executeScript("VACUUM");
      }
    }
  }
}
