package io.syncline.sync.client;

import io.syncline.core.SynclineException;
import io.syncline.core.row.Timestamp;
import io.syncline.core.schema.Table;
import io.syncline.pages.sqlite.Database;
import io.syncline.pages.sqlite.DatabaseFiles;
import io.syncline.storage.Replica;
import io.syncline.storage.batch.AppliedBatches;
import io.syncline.storage.batch.BatchClockRanges;
import io.syncline.storage.batch.MissingWriteDetector;
import io.syncline.storage.batch.QuarantinedBatchStore;
import io.syncline.storage.collection.BatchReconstruction;
import io.syncline.storage.collection.StaleSnapshotException;
import io.syncline.storage.log.Interval;
import io.syncline.storage.log.StreamIds;
import io.syncline.storage.log.StreamLog;
import io.syncline.storage.log.VersionVector;
import io.syncline.storage.migration.ReplicaSchema;
import io.syncline.storage.row.RowClocks;
import io.syncline.storage.sqlite.Metadata;
import io.syncline.sync.protocol.NodeServices;
import io.syncline.sync.protocol.OutboundHandshake;
import io.syncline.sync.wire.VectorCodec;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/**
 * The entries of revoked depots, or those that a restored depot has lost, that a device has merged
 * and cannot relay. Their edits can have reached the fleet in another stream, which only a
 * comparison with a snapshot shows. One instance serves one round.
 */
final class UnloggedEntries {
  private static final String CHECK_MILLIS = "unlogged_entry_check_millis";

  /** Each check downloads a snapshot. */
  private static final long CHECK_PERIOD_MILLIS = Duration.ofDays(1).toMillis();

  private final NodeServices services;

  /** Empty unless a check is permitted. */
  private VersionVector logStartOffsets = new VersionVector();

  private List<Interval> gaps = List.of();
  private boolean isAttempted;
  private boolean isLossReported;

  UnloggedEntries(NodeServices services) {
    this.services = services;
  }

  /** Call before each handshake, after the log is aligned. */
  CompletableFuture<Void> readState() {
    record StoredState(long checkMillis, boolean isLossReported) {}
    return services
        .getReplica()
        .submit(
            replica ->
                new StoredState(
                    new Metadata(replica.getDatabase()).getLong(CHECK_MILLIS),
                    DepotLoss.isReported(replica.getDatabase())))
        .thenApply(
            state -> {
              isLossReported = state.isLossReported();
              return state.checkMillis();
            })
        .thenAcceptBoth(
            services.getLog().submitRead(StreamLog::getLogStartOffsets),
            (checkMillis, offsets) ->
                logStartOffsets =
                    Math.abs(services.getClock().getEpochMillis() - checkMillis)
                            < CHECK_PERIOD_MILLIS
                        ? new VersionVector()
                        : offsets);
  }

  boolean isCheckDue(OutboundHandshake.Agreement agreement) {
    // The round that reported the loss has pushed, so no download delays the site's own edits.
    gaps =
        VectorCodec.decodeFetch(agreement.welcome().getRelay()).stream()
            .filter(
                gap ->
                    gap.startOffset() < logStartOffsets.getOffset(gap.streamId())
                        && (isLossReported || isDepotRevoked(gap)))
            .toList();
    return !isAttempted
        && !services.getSite().getIdentity().role().isDepot()
        && !agreement.welcome().getIsIsolated()
        && agreement.welcome().getPushRefusal().isEmpty()
        && !gaps.isEmpty();
  }

  private boolean isDepotRevoked(Interval gap) {
    return services.getControl().getView().isRevoked(StreamIds.getDepotId(gap.streamId()));
  }

  /** The snapshot's vector then raises the heads again. */
  void restartStreams(StreamLog log) {
    gaps.forEach(gap -> log.restartStream(gap.streamId(), 0));
  }

  void recordAttempt() {
    isAttempted = true;
  }

  /** Fails, and deletes {@code file}, if replacing {@code replica} with it would remove an edit. */
  void checkSnapshot(Replica replica, Path file) {
    try (Database snapshot = Database.openReadOnly(file)) {
      if (replica
          .getDatabase()
          .callInSnapshot(
              () ->
                  containsBatches(snapshot, replica)
                      && (gaps.stream().allMatch(this::isDepotRevoked)
                          || containsChains(snapshot, replica))
                      && containsWrites(snapshot, replica))) {
        return;
      }
    }
    replica.runWithoutFsync(
        () ->
            new Metadata(replica.getDatabase())
                .setValue(CHECK_MILLIS, services.getClock().getEpochMillis()));
    DatabaseFiles.deleteLoadedSnapshot(file);
    throw new SynclineException(StaleSnapshotException.MISSING_ENTRIES_TEXT);
  }

  private static boolean containsBatches(Database snapshot, Replica replica) {
    AppliedBatches applied = new AppliedBatches(snapshot);
    AppliedBatches local = new AppliedBatches(replica.getDatabase());
    Map<Integer, Long> maxClocks = local.getMaxClocks();
    // A rebuild applies the sealed batches again.
    maxClocks.put(replica.getSiteId(), local.findForkClock(replica.getSiteId()));
    return maxClocks.entrySet().stream()
            .allMatch(entry -> entry.getValue() <= applied.getMaxClock(entry.getKey()))
        && new QuarantinedBatchStore(replica.getDatabase())
            .listBatches().stream()
                .allMatch(
                    batch ->
                        applied.isApplied(batch)
                            || new QuarantinedBatchStore(snapshot).contains(batch.hash()));
  }

  /** A restored depot forks its own chain, and the clocks of its lost writes can be collected. */
  private static boolean containsChains(Database snapshot, Replica replica) {
    AppliedBatches applied = new AppliedBatches(snapshot);
    AppliedBatches local = new AppliedBatches(replica.getDatabase());
    int ownSiteId = replica.getSiteId();
    return replica
            .getSealedBatches()
            .areDeletedBatchesApplied(applied, ownSiteId, replica.getSubscription())
        && local.getMaxClocks().keySet().stream()
            .filter(siteId -> siteId != ownSiteId || local.findForkClock(ownSiteId) != 0)
            .allMatch(siteId -> local.isChainProvenIn(applied, siteId));
  }

  /** The greatest clock of a restored site does not cover its other branch. */
  private boolean containsWrites(Database snapshot, Replica replica) {
    BatchClockRanges sealedClocks = new BatchClockRanges();
    replica.getSealedBatches().listBatches(0, Integer.MAX_VALUE).forEach(sealedClocks::addBatch);
    MissingWriteDetector missingWrites =
        new MissingWriteDetector(
            snapshot,
            new ReplicaSchema(snapshot, replica.getSiteId(), services.getClock()).getCatalog());
    boolean[] isContained = {true};
    for (Table table : replica.getSchema().getCatalog().getLiveTables()) {
      new RowClocks(replica.getDatabase())
          .forEachClock(
              table,
              row -> {
                for (Timestamp time :
                    BatchReconstruction.listWriteTimes(
                        missingWrites.selectMissingWrites(table.getId(), row))) {
                  isContained[0] &=
                      time.siteId() == 0
                          || (time.siteId() == replica.getSiteId()
                              && sealedClocks.containsWrite(table, row.key(), time));
                }
              });
    }
    return isContained[0];
  }
}
