package io.syncline.sync.client;

import io.syncline.core.batch.Batch;
import io.syncline.core.codec.Hash;
import io.syncline.core.codec.MalformedDataException;
import io.syncline.core.row.Timestamp;
import io.syncline.core.schema.Catalog;
import io.syncline.core.time.Clock;
import io.syncline.pages.sqlite.Database;
import io.syncline.pages.sqlite.DatabaseFiles;
import io.syncline.storage.Replica;
import io.syncline.storage.batch.AppliedBatches;
import io.syncline.storage.batch.BatchClockRanges;
import io.syncline.storage.batch.MissingWriteDetector;
import io.syncline.storage.batch.QuarantinedBatchStore;
import io.syncline.storage.batch.UnverifiedBatches;
import io.syncline.storage.collection.BatchReconstruction;
import io.syncline.storage.collection.SnapshotRecovery;
import io.syncline.storage.collection.StaleSnapshotException;
import io.syncline.storage.log.BatchCursor;
import io.syncline.storage.log.Interval;
import io.syncline.storage.log.LoggedBatch;
import io.syncline.storage.log.StreamIds;
import io.syncline.storage.log.StreamLog;
import io.syncline.storage.log.VersionVector;
import io.syncline.storage.migration.ReplicaSchema;
import io.syncline.storage.outbox.Outbox;
import io.syncline.storage.sqlite.PartitionStore;
import io.syncline.sync.control.FleetView;
import io.syncline.sync.site.ScratchDirectory;
import io.syncline.sync.site.Site;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Queues for the fleet's quarantine each edit that a {@link ReplicaRebuild} removes, unless the
 * site applies it again from its sealed batches or from a trusted stream of its log. Use an
 * instance once, on the replica's worker.
 */
final class RemovedEditQueue {
  private static final Logger LOGGER = LoggerFactory.getLogger(RemovedEditQueue.class);

  private final Site site;
  private final Replica replica;
  private final Database snapshot;
  private final Catalog snapshotCatalog;
  private final UnverifiedBatches unverified;
  private final UnverifiedBatches.Sender sender;

  /** The batches that are logged, sealed, held or reported. */
  private final BatchClockRanges knownClocks = new BatchClockRanges();

  RemovedEditQueue(Site site, Replica replica, Database snapshot, Clock clock) {
    this.site = site;
    this.replica = replica;
    this.snapshot = snapshot;
    snapshotCatalog = new ReplicaSchema(snapshot, replica.getSiteId(), clock).getCatalog();
    unverified = new UnverifiedBatches(replica.getDatabase());
    sender = new UnverifiedBatches.Sender(replica.getSiteId(), replica.getSchema(), clock);
  }

  void reportEdits(StreamLog log, FleetView view) {
    VersionVector snapshotVector = new VersionVector(new AppliedBatches(snapshot).getVector());
    Map<Hash, Batch> heldBatches = new TreeMap<>();
    new QuarantinedBatchStore(replica.getDatabase())
        .listBatches()
        .forEach(batch -> heldBatches.put(batch.hash(), batch));
    for (Interval interval : log.getLogStartOffsets().listMissing(log.getHeads())) {
      boolean isDistrusted = view.isDistrusted(StreamIds.getDepotId(interval.streamId()));
      long startOffset =
          isDistrusted
              ? 0
              : Math.min(interval.endOffset(), snapshotVector.getOffset(interval.streamId()));
      BatchCursor cursor =
          log.getReader()
              .openBatchCursor(
                  List.of(interval.skipTo(Math.max(interval.startOffset(), startOffset))));
      for (LoggedBatch logged = cursor.readNextBatch();
          logged != null;
          logged = cursor.readNextBatch()) {
        try {
          Batch batch = Batch.decode(logged.encoded());
          heldBatches.remove(batch.hash());
          if (isDistrusted || startOffset < interval.startOffset()) {
            reportBatch(batch); // A stream that does not continue the snapshot is discarded too.
          }
          knownClocks.addBatch(batch);
        } catch (MalformedDataException e) {
          logMalformedBatch(e);
        }
      }
    }
    heldBatches.values().forEach(this::reportBatch);
    List<Integer> unloggedDepotIds =
        snapshotVector.listMissing(new VersionVector(replica.getAppliedVector())).stream()
            .filter(interval -> !log.containsInterval(interval))
            .map(interval -> StreamIds.getDepotId(interval.streamId()))
            .toList();
    if (!unloggedDepotIds.isEmpty()) {
      reportUnloggedWrites(
          unloggedDepotIds.stream()
              .filter(view::isDistrusted)
              .findFirst()
              .orElse(unloggedDepotIds.get(0)));
    }
  }

  /** A write whose clock is collected has no known author, and is listed under {@code depotId}. */
  private void reportUnloggedWrites(int depotId) {
    replica.getSealedBatches().listBatches(0, Integer.MAX_VALUE).forEach(knownClocks::addBatch);
    new QuarantinedBatchStore(snapshot).forEachBatch(knownClocks::addBatch);
    // An interrupted rebuild has reported these, and then deleted them from the log.
    unverified.listBatches().stream()
        .filter(batch -> !UnverifiedBatches.isReconstructed(batch))
        .forEach(knownClocks::addBatch);
    Map<Integer, Long> snapshotClocks = new AppliedBatches(snapshot).getMaxClocks();
    MissingWriteDetector missingWrites = new MissingWriteDetector(snapshot, snapshotCatalog);
    try (Database previous = Database.openReadOnly(replica.getDatabase().getFile())) {
      BatchReconstruction reconstruction =
          new BatchReconstruction(
              previous,
              replica.getSchema(),
              (table, row) -> {
                List<Timestamp> missingTimes =
                    BatchReconstruction.listWriteTimes(
                        missingWrites.selectMissingWrites(table.getId(), row));
                return time ->
                    (time.clock() > snapshotClocks.getOrDefault(time.siteId(), 0L)
                            || missingTimes.contains(time))
                        && !knownClocks.containsWrite(table, row.key(), time);
              },
              this::reportBatch);
      previous.callInSnapshot(
          () -> {
            reconstruction.encodeBatches();
            return true;
          });
      if (SnapshotRecovery.lacksCollectedEdits(snapshot, previous)) {
        reportCollectedWrites(previous, depotId);
      }
    }
  }

  /** Rows are comparable only at one schema version, so it migrates a copy of the older file. */
  private void reportCollectedWrites(Database previous, int depotId) {
    int version = replica.getSchema().getVersion();
    if (version == snapshotCatalog.getVersion()) {
      compareRows(previous, replica.getSchema(), snapshot, depotId);
    } else if (version > snapshotCatalog.getVersion()) {
      runOnMigratedCopy(
          snapshot,
          version,
          copy -> compareRows(previous, replica.getSchema(), copy.getDatabase(), depotId));
    } else {
      runOnMigratedCopy(
          previous,
          snapshotCatalog.getVersion(),
          copy -> compareRows(copy.getDatabase(), copy.getSchema(), snapshot, depotId));
    }
  }

  private void runOnMigratedCopy(Database database, int version, Consumer<Replica> work) {
    try (ScratchDirectory scratch = ScratchDirectory.createForExport(site)) {
      Path file = scratch.path().resolve("migrated.db");
      DatabaseFiles.copyPages(database, file);
      try (Replica copy = Replica.open(file, sender.clock()).copySettings(replica)) {
        ReplicaSchema schema = copy.getSchema();
        new PartitionStore(copy.getDatabase())
            .retainPartitions(new PartitionStore(snapshot).getSubscription());
        schema.setPin(version);
        site.installMigrations(copy);
        schema.applyPendingMigrations();
        if (schema.getVersion() < version) {
          throw new StaleSnapshotException(schema.getVersion(), version);
        }
        work.accept(copy);
      }
    }
  }

  private void compareRows(
      Database source, ReplicaSchema sourceSchema, Database target, int depotId) {
    source.callInSnapshot(
        () -> {
          new BatchReconstruction(
                  source, sourceSchema, (table, row) -> time -> false, this::reportBatch)
              .encodeCollectedWrites(
                  target, new Outbox(target, replica.getSiteId(), sender.clock()), depotId);
          return true;
        });
  }

  private void reportBatch(Batch batch) {
    try {
      if (!replica.getSealedBatches().containsBatch(batch)
          && !new QuarantinedBatchStore(snapshot).contains(batch.hash())
          && !new UnverifiedBatches(snapshot).isApplied(batch, snapshotCatalog)) {
        unverified.reportBatch(batch, sender);
      }
    } catch (MalformedDataException e) {
      logMalformedBatch(e);
    }
  }

  private static void logMalformedBatch(MalformedDataException failure) {
    LOGGER.warn(
        "a revoked depot sent a batch that no honest site can have sealed: {}",
        failure.getMessage());
  }
}
