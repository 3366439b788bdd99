package io.syncline.sim.bench;

import io.syncline.core.SynclineException;
import io.syncline.core.batch.Batch;
import io.syncline.core.time.Clock;
import io.syncline.pages.sqlite.Database;
import io.syncline.pages.sqlite.TransactionScheduler;
import io.syncline.storage.Replica;
import io.syncline.storage.batch.QuarantinedBatchStore;
import io.syncline.storage.collection.Collector;
import io.syncline.storage.collection.HistoryQuery;
import io.syncline.storage.collection.HistoryRestoration;
import io.syncline.storage.migration.ReplicaSchema;
import io.syncline.storage.outbox.Outbox;
import io.syncline.storage.row.RowClockStore;
import io.syncline.sync.protocol.SyncSettings;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * One replica of {@link GrowthBenchmark}. It does the storage work of a round, without a network.
 */
final class GrowthSite implements AutoCloseable, TransactionScheduler {
  final Replica replica;
  long maxLockNanos;
  long maxRestorationNanos;
  long maxHistoryByteCount;
  long maxLateEditCount;

  private final long historyMillis;
  private final Clock clock;

  /** A connection whose write transactions are timed. */
  private final Database maintenance;

  private final ReplicaSchema schema;
  private final Outbox outbox;
  private long lockStartNanos;

  /** Takes ownership of {@code replica}. */
  GrowthSite(Replica replica, long historyMillis, Clock clock) {
    this.replica = replica;
    this.historyMillis = historyMillis;
    this.clock = clock;
    maintenance = Database.open(replica.getDatabase().getFile(), clock);
    schema = new ReplicaSchema(maintenance, replica.getSiteId(), clock);
    outbox = new Outbox(maintenance, replica.getSiteId(), clock);
    maintenance.executeScript("PRAGMA wal_autocheckpoint = 0; PRAGMA journal_size_limit = -1");
    maintenance.setScheduler(this);
  }

  /**
   * Merges {@code batches}, each author's being one stream, with late ones restored from {@code
   * source}.
   */
  void mergeBatches(List<Batch> batches, Replica source) {
    Map<Long, Long> offsets = new HashMap<>();
    batches.forEach(
        batch ->
            offsets.merge((long) batch.header().siteId(), batch.header().sequence(), Math::max));
    maxLateEditCount =
        Math.max(maxLateEditCount, replica.mergeBatches(batches, offsets).getHeldEditCount());
    collectClocks();
    long startNanos = System.nanoTime();
    long byteCount = 0;
    for (HistoryRestoration restoration = new HistoryRestoration(maintenance, schema, outbox);
        restoration.isNeeded(); ) {
      byte[] query = restoration.createQuery();
      byte[] reply =
          HistoryQuery.answerQuery(
              query, source.getDatabase(), source.getSchema(), source.getOutbox());
      byteCount += query.length + (long) reply.length;
      HistoryRestoration.Outcome outcome = restoration.acceptReply(reply);
      if (outcome != HistoryRestoration.Outcome.INCOMPLETE
          && outcome != HistoryRestoration.Outcome.COMPLETE) {
        throw new SynclineException("cannot restore row clocks: outcome=" + outcome);
      }
    }
    maxRestorationNanos = Math.max(maxRestorationNanos, System.nanoTime() - startNanos);
    maxHistoryByteCount = Math.max(maxHistoryByteCount, byteCount);
    boolean hasProgress = true;
    while (hasProgress) {
      hasProgress = replica.replayBatches().hasProgress();
    }
    long heldEditCount = new QuarantinedBatchStore(maintenance).getEditCount();
    if (heldEditCount != 0) {
      throw new SynclineException(
          "batches remain held after the replay: heldEditCount=" + heldEditCount);
    }
    collectClocks();
  }

  void collectClocks() {
    RowClockStore store = new RowClockStore(maintenance);
    maintenance.runWithoutFsync(
        () -> {
          new Collector(maintenance, schema, outbox, clock)
              .advanceIfDue(
                  clock.getEpochMillis(),
                  historyMillis,
                  historyMillis == SyncSettings.DEFAULT.deviceHistoryMillis());
          while (store.isCompactionDue(schema.getCatalog())) {
            maintenance.runInTransaction(() -> store.runCompactionStep(schema.getCatalog()));
          }
        });
  }

  @Override
  public void beginTransaction(Database database) {
    database.execute("BEGIN IMMEDIATE");
    lockStartNanos = System.nanoTime();
  }

  @Override
  public void endTransaction(Database database) {
    maxLockNanos = Math.max(maxLockNanos, System.nanoTime() - lockStartNanos);
  }

  @Override
  public void close() {
    try (replica) {
      maintenance.close();
    }
  }
}
