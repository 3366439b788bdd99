package io.syncline.sim.history;

import io.syncline.core.batch.Batch;
import io.syncline.core.migration.Migration;
import io.syncline.core.schema.Table;
import io.syncline.pages.sqlite.Database;
import io.syncline.storage.Replica;
import io.syncline.storage.collection.Collector;
import io.syncline.storage.collection.HistoryQuery;
import io.syncline.storage.collection.HistoryRestoration;
import io.syncline.storage.merge.WriterMode;
import io.syncline.storage.row.GarbageCollectionHorizon;
import io.syncline.storage.row.RowClockStore;
import io.syncline.storage.row.RowClocks;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** One replica with an application's connection to it, driven directly instead of by a network. */
final class ReplicaDriver implements AutoCloseable {
  private final Replica replica;
  private final Database applicationConnection;
  private final SiteClock clock;

  ReplicaDriver(Replica replica, SiteClock clock) {
    this.replica = replica;
    if (replica.getSiteId() % 3 == 0) {
      replica.setWriterMode(WriterMode.PAGE); // Merges and migrates as if its tables were large.
    }
    this.clock = clock;
    applicationConnection = Database.open(getFile(), clock);
  }

  static ReplicaDriver openReplica(Path file, SiteClock clock) {
    return new ReplicaDriver(Replica.open(file, clock), clock);
  }

  /** Creates the site {@code siteId} in {@code file} from a copy of {@code snapshotFile}. */
  static ReplicaDriver joinFromSnapshot(Path snapshotFile, Path file, int siteId, SiteClock clock) {
    Directories.copyFile(snapshotFile, file);
    return new ReplicaDriver(Replica.createFromSnapshot(file, siteId, clock), clock);
  }

  Replica getReplica() {
    return replica;
  }

  Database getApplicationConnection() {
    return applicationConnection;
  }

  SiteClock getClock() {
    return clock;
  }

  Path getFile() {
    return replica.getDatabase().getFile();
  }

  /** Seals the outbox and returns the new batches with bodies in memory. */
  List<Batch> sealEdits() {
    long previousSequence = replica.getSealedBatches().getChainHead().sequence();
    replica.sealEdits();
    List<Batch> batches =
        replica.getSealedBatches().listBatches(previousSequence, Integer.MAX_VALUE).stream()
            .map(Batch::getEncoded)
            .map(encoded -> Batch.decode(encoded.read(0, Math.toIntExact(encoded.getSize()))))
            .toList();
    for (Batch batch : batches) {
      long sequence = batch.header().sequence();
      replica.runWithoutFsync(
          () ->
              replica.getSealedBatches().recordReceipt(sequence, sequence, getStreamId(batch), 1));
    }
    return batches;
  }

  /**
   * Each batch is the only entry of a stream, so that a version vector can describe any delivery.
   */
  private static long getStreamId(Batch batch) {
    return batch.hash().low() >>> 1;
  }

  void mergeBatches(List<Batch> batches) {
    Map<Long, Long> offsets = new HashMap<>();
    batches.forEach(batch -> offsets.put(getStreamId(batch), 1L));
    replica.mergeBatches(batches, offsets);
  }

  void replayQuarantine() {
    boolean hasProgress = true;
    while (hasProgress) {
      hasProgress = replica.replayBatches().hasProgress();
    }
  }

  /** Stores the unknown ones of {@code migrations}, which start at version 1, and migrates. */
  void applyMigrations(List<Migration> migrations) {
    int latestVersion = replica.getSchema().getLatestVersion();
    migrations.stream().skip(latestVersion).forEach(replica.getSchema()::addMigration);
    replica.getSchema().applyPendingMigrations();
  }

  Collector createCollector() {
    return new Collector(replica.getDatabase(), replica.getSchema(), replica.getOutbox(), clock);
  }

  /**
   * Moves the horizon toward {@code target}, compacts, and returns the number of deleted row
   * clocks.
   */
  long collectClocks(GarbageCollectionHorizon target) {
    long clockCount = countClocks();
    replica.runWithoutFsync(
        () -> {
          new RowClockStore(replica.getDatabase()).setDevice(replica.getSiteId() % 2 == 0);
          createCollector().advanceHorizon(target);
        });
    boolean hasProgress = true;
    while (hasProgress) {
      hasProgress = replica.compactRowClocks();
    }
    return clockCount - countClocks();
  }

  private long countClocks() {
    long[] clockCount = {0};
    for (Table table : replica.getSchema().getCatalog().getLiveTables()) {
      new RowClocks(replica.getDatabase()).forEachClock(table, row -> clockCount[0]++);
    }
    return clockCount[0];
  }

  HistoryRestoration createRestoration() {
    return new HistoryRestoration(replica.getDatabase(), replica.getSchema(), replica.getOutbox());
  }

  /** Restores collected row clocks from {@code source}. */
  HistoryRestoration.Outcome restoreHistory(Replica source) {
    HistoryRestoration restoration = createRestoration();
    HistoryRestoration.Outcome outcome;
    do {
      outcome =
          restoration.acceptReply(
              HistoryQuery.answerQuery(
                  restoration.createQuery(),
                  source.getDatabase(),
                  source.getSchema(),
                  source.getOutbox()));

    } while (outcome == HistoryRestoration.Outcome.INCOMPLETE);
    return outcome;
  }

  @Override
  public void close() {
    applicationConnection.close();
    replica.close();
  }
}
