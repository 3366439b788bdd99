package io.syncline.storage.rebuild;

import io.syncline.core.SynclineException;
import io.syncline.core.batch.Batch;
import io.syncline.core.batch.BatchHeader;
import io.syncline.core.batch.ChainHead;
import io.syncline.core.codec.Hash;
import io.syncline.core.partition.Subscription;
import io.syncline.core.util.Text;
import io.syncline.pages.sqlite.Database;
import io.syncline.storage.Replica;
import io.syncline.storage.batch.AppliedBatches;
import io.syncline.storage.batch.QuarantinedBatchStore;
import io.syncline.storage.batch.SealedBatches;
import io.syncline.storage.batch.UnverifiedBatches;
import io.syncline.storage.collection.BatchReconstruction;
import io.syncline.storage.collection.StaleSnapshotException;
import io.syncline.storage.log.CorruptRangeException;
import io.syncline.storage.log.Interval;
import io.syncline.storage.log.VersionVector;
import io.syncline.storage.merge.MergeResult;
import io.syncline.storage.migration.ReplicaSchema;
import io.syncline.storage.row.GarbageCollectionHorizon;
import io.syncline.storage.sqlite.PartitionStore;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.slf4j.LoggerFactory;

/**
 * Replaces the contents of a live replica. It advances a trusted snapshot by the site's own batches
 * and its log, verifies the result, and installs it.
 *
 * <p>Invariant: the site shows the new state in one commit, which has the schema version, its rows,
 * and every transaction that was visible before and is still valid. No earlier step changes a row
 * of the live replica, so after a failure or a crash the old state stays.
 */
public final class RebuildPipeline {
  /** Which of the site's visible transactions are still valid. */
  public enum Scope {
    ALL_TRANSACTIONS,
    /**
     * Only those of the snapshot, the trusted streams and the site itself. The caller has reported
     * the others as {@link UnverifiedBatches}.
     */
    CONFIRMED_TRANSACTIONS
  }

  /**
   * The site's chain at one commit.
   *
   * @param unappliedBatches the sealed batches that the snapshot lacks
   * @param requiredHeads their predecessors and the chain head, without {@code unappliedBatches}
   */
  private record OwnChain(List<Batch> unappliedBatches, List<ChainHead> requiredHeads) {}

  private final Replica live;
  private final LogReplay log;
  private final SnapshotStager stager;
  private final Scope scope;

  /** An own batch that the site has deleted, and that the new state lacks. */
  private Optional<Hash> lostHash = Optional.empty();

  /** Takes the {@code migrationInstaller} of {@link SnapshotStager}. */
  public RebuildPipeline(
      Replica live, LogReplay log, Consumer<Replica> migrationInstaller, Scope scope) {
    this.live = live;
    this.log = log;
    this.scope = scope;
    stager = new SnapshotStager(live, migrationInstaller);
  }

  /**
   * Consumes {@code snapshotFile}, which the caller deletes.
   *
   * @param clockCheck as in {@link Replica#sealEdits(Runnable)}
   * @throws StaleSnapshotException if the new state would lack a valid transaction
   * @throws SynclineException if no site has one of its own batches; in {@link
   *     Scope#CONFIRMED_TRANSACTIONS} only after the installation, so that forged rows do not stay
   */
  public MergeResult rebuildReplica(Path snapshotFile, Runnable clockCheck) {
    live.sealEdits(clockCheck);
    int schemaVersion =
        Math.max(
            live.getSchema().getVersion(),
            Math.min(live.getMaxSnapshotVersion(), ReplicaSchema.readVersion(snapshotFile)));
    stager.advanceSnapshot(snapshotFile, live.getSiteId(), schemaVersion, this::buildState);
    MergeResult result =
        live.rebuildFromSnapshot(
            snapshotFile, clockCheck, this::checkRemovable, () -> checkCorrections(snapshotFile));
    checkOwnChain();
    return result;
  }

  /**
   * Builds the state of a site that has no previous replica, because it joins or has lost its file.
   * {@code staged} was created from a snapshot and has the site's pin. The caller installs its
   * file.
   */
  public static void buildInitialState(
      Replica staged, Consumer<Replica> migrationInstaller, LogReplay log) {
    migrationInstaller.accept(staged);
    staged.applyPendingMigrations();
    try {
      log.mergeLog(staged);
    } catch (CorruptRangeException e) {
      LoggerFactory.getLogger(RebuildPipeline.class)
          .info("sync will fetch a range of the log again: {}", e.getMessage());
    }
  }

  private void buildState(Replica staged) {
    SealedBatches sealed = live.getSealedBatches();
    OwnChain ownChain = live.getDatabase().callInSnapshot(() -> readOwnChain(staged));
    List<Batch> ownBatches = ownChain.unappliedBatches();
    // The depot has received those in its quarantine, even if the installation then fails.
    QuarantinedBatchStore held = new QuarantinedBatchStore(staged.getDatabase());
    List<Batch> undeliveredBatches =
        ownBatches.stream()
            .filter(batch -> scope != Scope.ALL_TRANSACTIONS || !held.contains(batch.hash()))
            .toList();
    staged.mergeBatches(ownBatches, Map.of());
    log.mergeLog(staged, new VersionVector(live.getAppliedVector()));
    AppliedBatches applied = new AppliedBatches(staged.getDatabase());
    lostHash =
        ownChain.requiredHeads().stream()
            .filter(head -> !applied.isChainApplied(live.getSiteId(), head))
            .map(ChainHead::hash)
            .findFirst();
    if (scope == Scope.ALL_TRANSACTIONS) {
      checkOwnChain();
    } else if (lostHash.isPresent()) {
      mergeLostOwnWrites(staged);
    }
    GarbageCollectionHorizon horizon = GarbageCollectionHorizon.readHorizon(staged.getDatabase());
    for (Batch batch : listHiddenBatches(live.getDatabase(), staged.getDatabase())) {
      // The installation applies the site's own batches, or fails.
      if (!sealed.containsBatch(batch)
          && (scope == Scope.ALL_TRANSACTIONS || horizon.excludesBatch(batch))) {
        throw new StaleSnapshotException(batch.header());
      }
    }
    // The snapshot says nothing about other partitions, where only a revoked depot's receipt can be
    // false.
    Subscription subscription =
        scope == Scope.ALL_TRANSACTIONS ? staged.getSubscription() : Subscription.ALL;
    live.getDatabase()
        .runInTransaction(
            () ->
                undeliveredBatches.stream()
                    .filter(batch -> subscription.contains(batch.header().getPartitionId()))
                    .forEach(batch -> sealed.clearReceipt(batch.header().sequence())));
  }

  /** Returns the batches that {@code previous} has applied, and that {@code next} only holds. */
  public static List<Batch> listHiddenBatches(Database previous, Database next) {
    AppliedBatches applied = new AppliedBatches(previous);
    QuarantinedBatchStore held = new QuarantinedBatchStore(previous);
    Subscription subscription = new PartitionStore(previous).getSubscription();
    List<Batch> batches = new ArrayList<>();
    new QuarantinedBatchStore(next)
        .forEachBatch(
            batch -> {
              if (subscription.contains(batch.header().getPartitionId())
                  && !held.contains(batch.hash())
                  && applied.isChainApplied(batch.header().siteId(), batch.toChainHead())) {
                batches.add(batch);
              }
            });
    return batches;
  }

  /**
   * Forged rows must not stay while headquarters is unreachable, so their removal does not wait.
   */
  private void checkCorrections(Path snapshotFile) {
    if (scope == Scope.ALL_TRANSACTIONS) {
      live.checkSnapshotCorrections(snapshotFile);
    }
  }

  /** Runs in the installing transaction, because another process can merge until then. */
  private void checkRemovable(Interval removed) {
    if (scope == Scope.ALL_TRANSACTIONS || log.canMergeInterval(removed)) {
      throw new StaleSnapshotException(removed);
    }
  }

  /**
   * Needs one read transaction of the live replica, because another process can seal at any time.
   * The installation applies the batches that are sealed after it.
   */
  private OwnChain readOwnChain(Replica staged) {
    SealedBatches sealed = live.getSealedBatches();
    List<Batch> batches =
        new AppliedBatches(staged.getDatabase())
            .selectUnapplied(sealed.listBatches(0, Integer.MAX_VALUE));
    Set<Hash> hashes = batches.stream().map(Batch::hash).collect(Collectors.toSet());
    // A snapshot has no record of the batches outside its subscription.
    Subscription subscription = staged.getSubscription();
    Stream<ChainHead> heads =
        Stream.concat(
            batches.stream()
                .map(Batch::header)
                .filter(header -> subscription.contains(header.getPredecessorPartitionId()))
                .map(BatchHeader::getPredecessorHead),
            subscription.contains(sealed.getHeadPartitionId())
                ? Stream.of(sealed.getChainHead())
                : Stream.empty());
    return new OwnChain(batches, heads.filter(head -> !hashes.contains(head.hash())).toList());
  }

  /** Keeps the edits of a lost batch visible, by encoding them from the live rows. */
  private void mergeLostOwnWrites(Replica staged) {
    List<Batch> batches = new ArrayList<>();
    live.getDatabase()
        .callInSnapshot(
            () -> {
              long maxClock = live.getSealedBatches().getChainHead().maxClock();
              BatchReconstruction.encodeOwnWrites(
                  live.getSchema(), staged.getSchema(), maxClock, batches::add);
              return true;
            });
    staged.mergeBatches(batches, Map.of());
  }

  private void checkOwnChain() {
    if (lostHash.isPresent()) {
      throw new SynclineException(
          Text.format(
              "the snapshot lacks this site's batch %s, of which the site has no copy; sync with another depot, or give the batch up with 'syncline skip'",
              lostHash.get()));
    }
  }
}
