package io.syncline.sync.protocol;

import io.syncline.storage.Replica;
import io.syncline.storage.batch.AppliedBatches;
import io.syncline.storage.batch.AwaitedWrites;
import io.syncline.storage.batch.ForgottenPredecessors;
import io.syncline.storage.batch.ShadowInputs;
import io.syncline.storage.collection.Collector;
import io.syncline.storage.conflict.CompletenessWatermark;
import io.syncline.storage.conflict.Conflicts;
import io.syncline.storage.conflict.DeliveryTimes;
import io.syncline.storage.log.VersionVector;
import io.syncline.storage.row.GarbageCollectionHorizon;
import io.syncline.storage.sqlite.Metadata;
import io.syncline.sync.control.FleetView;
import io.syncline.sync.security.Role;
import io.syncline.sync.site.SiteWarnings;
import java.time.Duration;
import java.util.HashSet;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/** Deletes what a site no longer needs. Use it only while the site's clock is checked. */
public final class Pruner {
  /** The history of headquarters. */
  public static final long UNLIMITED_HISTORY_MILLIS = Duration.ofDays(365_000).toMillis();

  private static final String LAST_PRUNE_KEY = "last_prune_millis";
  private static final int PRUNES_PER_RETENTION = 32;
  private static final long DROPPED_VALUE_RETENTION_MILLIS = Duration.ofDays(30).toMillis();

  private final NodeServices services;

  public Pruner(NodeServices services) {
    this.services = services;
  }

  /** Returns how often it is worth pruning what is kept for {@code retentionMillis}. */
  public static long computePeriodMillis(long retentionMillis) {
    return retentionMillis / PRUNES_PER_RETENTION;
  }

  /**
   * If it is due, deletes the old own batches that {@code replicated} covers, old conflicts and, on
   * a device, old dropped values.
   */
  public CompletableFuture<Boolean> pruneReplica(VersionVector replicated) {
    long nowMillis = services.getClock().getEpochMillis();
    return services.getReplica().execute(replica -> pruneIfDue(replica, replicated, nowMillis));
  }

  /**
   * Deletes the ranges that {@code limit} covers, that are at least {@code ageMillis} old and whose
   * merge is durable. Returns whether there was one.
   */
  public CompletableFuture<Boolean> truncateLog(VersionVector limit, long ageMillis) {
    return services
        .getReplica()
        .submit(
            replica -> {
              VersionVector applied = new VersionVector(replica.getAppliedVector());
              replica.makeDurable();
              return applied.intersectWith(limit);
            })
        .thenCompose(durable -> services.getLog().truncateStreams(durable, ageMillis));
  }

  /**
   * Moves the horizon of the row clocks, if that is due. Call it only while the site is in contact
   * with the fleet.
   *
   * @param completeMillis the site has merged what any depot accepted before this time; 0 if
   *     unknown
   */
  public CompletableFuture<Boolean> advanceHorizon(long completeMillis) {
    long nowMillis = services.getClock().getEpochMillis();
    return services
        .getReplica()
        .execute(replica -> advanceHorizon(replica, nowMillis, completeMillis));
  }

  private void advanceHorizon(Replica replica, long nowMillis, long completeMillis) {
    SyncSettings settings = services.getSettings();
    Role role = services.getSite().getIdentity().role();
    long historyMillis =
        switch (role) {
          case DEVICE -> settings.deviceHistoryMillis();
          case DEPOT -> settings.depotHistoryMillis();
          case HEADQUARTERS -> UNLIMITED_HISTORY_MILLIS;
        };
    Collector collector =
        new Collector(
            replica.getDatabase(), replica.getSchema(), replica.getOutbox(), services.getClock());
    replica
        .getDatabase()
        .runWithoutFsync(
            () -> {
              expireWaits(replica, nowMillis, completeMillis);
              new CompletenessWatermark(replica.getDatabase())
                  .advanceTime(
                      Math.min(completeMillis, nowMillis),
                      settings.deviceHistoryMillis(),
                      replica.getOutbox());
              new DeliveryTimes(replica.getDatabase())
                  .recordContact(nowMillis, settings.deviceHistoryMillis());
              collector.advanceIfDue(nowMillis, historyMillis, !role.isDepot());
            });
  }

  /**
   * The part of {@link #advanceHorizon} that a site with a problem needs too, because a wait can be
   * the cause of that problem.
   */
  public CompletableFuture<Boolean> expireWaits(long completeMillis) {
    long nowMillis = services.getClock().getEpochMillis();
    return services
        .getReplica()
        .execute(
            replica ->
                replica
                    .getDatabase()
                    .runWithoutFsync(() -> expireWaits(replica, nowMillis, completeMillis)));
  }

  private static void expireWaits(Replica replica, long nowMillis, long completeMillis) {
    new ShadowInputs(replica.getDatabase()).recordCompleteness(Math.min(completeMillis, nowMillis));
    AwaitedWrites awaited = new AwaitedWrites(replica.getDatabase());
    awaited.recordWaitStarts(nowMillis);
    awaited.skipLostWrites(Math.min(completeMillis, nowMillis));
    new ForgottenPredecessors(replica.getDatabase())
        .releaseSuccessors(nowMillis, Math.min(completeMillis, nowMillis));
  }

  /** Completes when the row clocks before the horizon are deleted, if the site has a horizon. */
  public CompletableFuture<Boolean> finishCollection() {
    return services
        .getReplica()
        .submit(
            replica ->
                GarbageCollectionHorizon.readHorizon(replica.getDatabase()).clock() > 0
                    && replica.compactRowClocks())
        .thenCompose(
            hasProgress ->
                hasProgress ? finishCollection() : CompletableFuture.completedFuture(true));
  }

  private void pruneIfDue(Replica replica, VersionVector replicated, long nowMillis) {
    FleetView view = services.getSite().getControlStore().getView();
    if (view.getDepots().size() > 1) {
      Set<Integer> partitionIds = new HashSet<>(replicated.getPartitionIds());
      partitionIds.removeIf(partitionId -> view.getHolders().listHolders(partitionId).size() == 1);
      replica
          .getDatabase()
          .runWithoutFsync(
              () ->
                  replica.getSealedBatches().recordReplicated(replicated.restrictTo(partitionIds)));
    }
    SyncSettings settings = services.getSettings();
    Metadata metadata = new Metadata(replica.getDatabase());
    if (Math.abs(nowMillis - metadata.getLong(LAST_PRUNE_KEY))
        < computePeriodMillis(settings.ownBatchRetentionMillis())) {
      return;
    }
    replica
        .getDatabase()
        .runWithoutFsync(
            () -> {
              // A content comparison needs the subscribed batches that the applied vector does not
              // cover.
              VersionVector deletable = replicated.intersectWith(replica.getAppliedVector());
              replicated
                  .listHeadsAhead(replicated.restrictTo(replica.getSubscription()))
                  .forEach(deletable::setHead);
              replica
                  .getSealedBatches()
                  .deleteReplicated(deletable, nowMillis - settings.ownBatchRetentionMillis());
              if (!services.getSite().getIdentity().role().isDepot()) {
                replica
                    .getQuarantine()
                    .purgeDroppedValues(nowMillis - DROPPED_VALUE_RETENTION_MILLIS);
              }
              new Conflicts(replica.getDatabase())
                  .purgeConflicts(nowMillis - Conflicts.RETENTION_MILLIS);
              if (replica.getSchema().findDrift().isEmpty()) {
                SiteWarnings.createViolationReview(replica).removeResolvedAcknowledgements();
              }
              // A depot can serve for months without writing, and then be restored.
              Set<Integer> keptSiteIds = new HashSet<>(Set.of(replica.getSiteId()));
              view.getDepots().forEach(depot -> keptSiteIds.add(depot.identity().siteId()));
              new AppliedBatches(replica.getDatabase()).trimIdleChains(keptSiteIds, nowMillis);
              metadata.setValue(LAST_PRUNE_KEY, nowMillis);
            });
  }
}
