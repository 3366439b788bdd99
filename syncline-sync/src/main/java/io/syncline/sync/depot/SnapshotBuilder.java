package io.syncline.sync.depot;

import io.syncline.core.SynclineException;
import io.syncline.core.batch.Batch;
import io.syncline.core.partition.Subscription;
import io.syncline.storage.DroppedValueEraser;
import io.syncline.storage.Replica;
import io.syncline.storage.log.SnapshotRanges;
import io.syncline.storage.log.VersionVector;
import io.syncline.storage.migration.ReplicaSchema;
import io.syncline.storage.migration.SnapshotRequirement;
import io.syncline.storage.row.SnapshotFilter;
import io.syncline.sync.files.DurableFiles;
import io.syncline.sync.protocol.NodeServices;
import io.syncline.sync.protocol.StorageWorker;
import io.syncline.sync.security.Role;
import io.syncline.sync.security.SiteIdentity;
import io.syncline.sync.site.MigrationBases;
import io.syncline.sync.snapshot.SnapshotProto.Erasure;
import io.syncline.sync.snapshot.SnapshotProto.ManifestRequest;
import io.syncline.sync.snapshot.SnapshotSource;
import io.syncline.sync.snapshot.SnapshotSource.Variant;
import io.syncline.sync.wire.ClockStepDetector;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Writes a depot's snapshots. The depot's own edits enter one only by way of its stream: so their
 * clock was checked, and the snapshot's vector names them.
 */
final class SnapshotBuilder implements SnapshotSource {
  /** Devices that joined before the previous period of this length share a snapshot. */
  private static final long SHARING_PERIOD_MILLIS = Duration.ofDays(45).toMillis();

  /**
   * An application that never pauses leaves no moment at which all its edits are logged and
   * applied. After this many attempts, edits that are sealed suffice; they are logged before the
   * snapshot is served.
   */
  private static final int MAX_STRICT_ATTEMPT_COUNT = 30;

  private static final int MAX_ATTEMPT_COUNT = 40;

  private final Depot depot;
  private final NodeServices services;
  private final StorageWorker<Replica> worker;

  SnapshotBuilder(Depot depot, NodeServices services, StorageWorker<Replica> worker) {
    this.depot = depot;
    this.services = services;
    this.worker = worker;
  }

  @Override
  public CompletableFuture<Variant> selectVariant(
      SiteIdentity site, ManifestRequest request, Erasure erasure) {
    Subscription subscription =
        request.getAcceptsFewerPartitions() && site.role() == Role.HEADQUARTERS
            ? services.getSite().getSubscription()
            : services.requireServedPartitions(site);
    int maxSchemaVersion = request.getMaxSchemaVersion();
    int appliedVersion = services.getApplier().getSchemaVersion();
    int pinnedVersion = maxSchemaVersion < appliedVersion ? Math.max(0, maxSchemaVersion) : 0;
    if (pinnedVersion == 0 && erasure.getSchemaVersion() <= 0) {
      return CompletableFuture.completedFuture(
          new Variant(0, new SnapshotFilter(0, 0, subscription)));
    }
    SnapshotFilter requested =
        new SnapshotFilter(
            erasure.getSchemaVersion(), Math.max(0, erasure.getClock()), subscription);
    long sharedMillis =
        (services.getClock().getEpochMillis() / SHARING_PERIOD_MILLIS - 1) * SHARING_PERIOD_MILLIS;
    boolean isDepot = site.role().isDepot();
    return worker.submit(
        replica -> {
          services.getSite().installMigrations(replica);
          ReplicaSchema schema = replica.getSchema();
          if (pinnedVersion != 0) {
            new MigrationBases(services.getSite())
                .checkAvailable(replica, pinnedVersion, site.siteId());
            return new Variant(
                pinnedVersion, requested.limitToVersion(pinnedVersion).normalizeFilter(schema));
          }
          SnapshotFilter filter =
              (erasure.getAcceptsEarlierVersion()
                      ? requested.limitToVersion(schema.getVersion())
                      : requested)
                  .normalizeFilter(schema);
          if (isDepot) {
            return new Variant(0, filter);
          }
          return new Variant(
              0,
              (schema.getCatalog().isPartitioned() ? filter.extendToMigration(schema) : filter)
                  .extendTo(sharedMillis, schema));
        });
  }

  @Override
  public CompletableFuture<Optional<SnapshotRequirement>> findUnmetRequirement(
      List<SnapshotRequirement> requirements) {
    return worker.submit(
        replica -> SnapshotRequirement.findUnmet(requirements, replica.getDatabase()));
  }

  @Override
  public CompletableFuture<Void> writeSnapshot(Variant variant, Path file) {
    SnapshotFilter filter = variant.filter();
    if (variant.pinnedVersion() != 0) {
      return worker
          .execute(
              replica ->
                  new MigrationBases(services.getSite())
                      .writeSnapshot(replica, variant.pinnedVersion(), filter, file))
          .thenAccept(unused -> {});
    }
    depot.getSnapshotServer().serveChangedRows(services.getSite()::openLog);
    return depot
        .getReadiness()
        .awaitClockCheck()
        .thenCompose(unused -> runAttempt(file, filter, 0))
        .thenCompose(unused -> depot.getLocalWriter().flushEdits())
        .thenCompose(
            unused ->
                worker.submit(
                    replica ->
                        Optional.of(filter)
                            .filter(present -> present.erasedVersion() > 0)
                            .map(
                                present ->
                                    DroppedValueEraser.createBatchTest(
                                        present, replica.getSchema()))))
        .thenCompose(isOmitted -> addRanges(file, isOmitted.orElse(null)))
        .thenAccept(unused -> {});
  }

  private CompletableFuture<Boolean> runAttempt(
      Path file, SnapshotFilter filter, int attemptIndex) {
    if (attemptIndex == MAX_ATTEMPT_COUNT) {
      throw new SynclineException(
          depot.getLocalWriter().isRunning()
              ? "cannot write a snapshot: the depot's local writes do not pause; retry, or use another depot"
              : "cannot write a snapshot: the depot has local edits, and no other site has confirmed its clock; retry once one has connected, or use another depot");
    }
    ClockStepDetector clockSteps = depot.getClockMonitor().getStepDetector();
    boolean seals = attemptIndex >= MAX_STRICT_ATTEMPT_COUNT && depot.getLocalWriter().isRunning();
    return depot
        .getLocalWriter()
        .flushEdits()
        .thenCompose(unused -> services.getApplier().awaitApplied(selectOwnHeads()))
        .thenCompose(
            unused ->
                worker.submit(
                    replica ->
                        seals
                            ? sealAndWrite(replica, file, filter, clockSteps)
                            : isLogged(replica) && tryWriteFile(replica, file, filter)))
        .thenCompose(
            isWritten ->
                isWritten
                    ? CompletableFuture.completedFuture(true)
                    : runAttempt(file, filter, attemptIndex + 1));
  }

  private VersionVector selectOwnHeads() {
    return services.getLog().getHeads().selectDepotStreams(services.getSiteId());
  }

  private CompletableFuture<Boolean> addRanges(Path file, @Nullable Predicate<Batch> isOmitted) {
    VersionVector replicated = depot.getGossip().computeReplicatedVector();
    return services
        .getLog()
        .submitRead(
            log -> {
              SnapshotRanges.addRanges(file, log, replicated, isOmitted, services.getClock());
              return true;
            });
  }

  private static boolean isLogged(Replica replica) {
    return replica.getOutbox().getEditCount() == 0
        && replica.getSealedBatches().listMissing(replica.getAppliedVector(), 0, 1).isEmpty();
  }

  private boolean sealAndWrite(
      Replica replica, Path file, SnapshotFilter filter, ClockStepDetector clockSteps) {
    replica.sealEdits(clockSteps::checkNoStep);
    return tryWriteFile(replica, file, filter);
  }

  private boolean tryWriteFile(Replica replica, Path file, SnapshotFilter filter) {
    return replica.tryWriteSnapshot(
        file,
        filter,
        (source, target) -> {
          services.getSite().getFileCopier().copyDatabase(source, target);
          DurableFiles.restrictFileMode(target);
        });
  }
}
