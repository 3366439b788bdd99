package io.syncline.storage.batch;

import io.syncline.core.batch.Batch;
import io.syncline.core.batch.BatchHeader;
import io.syncline.core.batch.BatchValidator;
import io.syncline.core.batch.ChainHead;
import io.syncline.core.batch.Envelope;
import io.syncline.core.batch.MissedWriteNotice;
import io.syncline.core.batch.SegmentLink;
import io.syncline.core.codec.Hash;
import io.syncline.core.migration.Migration;
import io.syncline.core.migration.SchemaHistory;
import io.syncline.core.partition.Subscription;
import io.syncline.core.schema.Catalog;
import io.syncline.core.time.Clock;
import io.syncline.pages.sqlite.Database;
import io.syncline.storage.sqlite.PartitionStore;
import java.util.List;
import java.util.Set;
import java.util.function.IntPredicate;
import java.util.stream.Collectors;

/**
 * The batches for which only a revoked depot vouches. A device that has one reports it in an {@link
 * Envelope}. Every site then lists it, until its author sends it again or headquarters releases it.
 */
public final class UnverifiedBatches {
  /** The predecessor of a batch that was reconstructed from rows. No sealed batch has it. */
  public static final ChainHead RECONSTRUCTED_HEAD = new ChainHead(0, Hash.ZERO, 1);

  static final String REASON = "revoked_depot";

  private final Database database;
  private final BodyStore bodies;

  /** The site whose file this is. */
  public record Sender(int siteId, SchemaHistory schema, Clock clock) {}

  public UnverifiedBatches(Database database) {
    this.database = database;
    bodies = new BodyStore(database);
  }

  static void createTables(Database database) {
    database.executeScript(
        """
        CREATE TABLE _syncline_unverified(hash BLOB NOT NULL UNIQUE, site_id INTEGER NOT NULL,
          sequence INTEGER NOT NULL, required_version INTEGER NOT NULL, edit_count INTEGER NOT NULL,
          header BLOB NOT NULL, body_id INTEGER NOT NULL)""");
  }

  public List<Integer> listAuthorIds() {
    return database.queryList(
        "SELECT DISTINCT site_id FROM _syncline_unverified ORDER BY 1", row -> row.getInt(0));
  }

  /** Returns each author's batches in chain order. */
  public List<Batch> listBatches() {
    return database.queryList(
        "SELECT header, hash FROM _syncline_unverified ORDER BY site_id, sequence",
        bodies::mapBatch);
  }

  /** Lists {@code batch} and queues it for the fleet. Fails if it is malformed. */
  public void reportBatch(Batch batch, Sender sender) {
    database.runInTransaction(
        () -> {
          if (addBatch(batch)) {
            sealEnvelope(new Envelope(false, batch), sender);
          }
        });
  }

  /**
   * At headquarters: makes every site apply the batches of some authors. Returns the edit count.
   */
  public long releaseBatches(IntPredicate isReleasedAuthor, Sender sender) {
    return database.callInTransaction(
        () -> {
          long editCount = 0;
          for (Batch batch : listBatches()) {
            if (isReleasedAuthor.test(batch.header().siteId())) {
              releaseBatch(batch, sender);
              editCount += batch.header().editCount();
            }
          }
          return editCount;
        });
  }

  /** At headquarters: makes every site apply {@code batch}. Needs a transaction. */
  public void releaseBatch(Batch batch, Sender sender) {
    recordApplied(
        List.of(sealEnvelope(new Envelope(true, batch), sender)), sender.schema().getCatalog());
  }

  /** Opens the envelopes among {@code batches}, and stops listing the batches themselves. */
  public void recordApplied(List<Batch> batches, Catalog catalog) {
    batches.stream()
        .filter(batch -> batch.isEnvelope() && !MissedWriteNotice.isNotice(batch))
        .forEach(carrier -> openEnvelope(carrier, catalog, batches));
    batches.forEach(new CorrectionConfirmations(database)::recordApplied);
    if (database.queryLong("SELECT EXISTS (SELECT 1 FROM _syncline_unverified)") != 0) {
      batches.forEach(this::removeBatch);
      Set<Integer> authorIds =
          batches.stream().map(batch -> batch.header().siteId()).collect(Collectors.toSet());
      database
          .queryList(
              "SELECT header, hash FROM _syncline_unverified WHERE sequence = 1", bodies::mapBatch)
          .stream()
          .filter(batch -> isReconstructed(batch) && authorIds.contains(batch.header().siteId()))
          .filter(batch -> isApplied(batch, catalog, batches))
          .forEach(this::removeBatch);
    }
  }

  /**
   * Adds the batches that {@code snapshot} lists. Call it after its rows and applied batches are
   * merged. Stops listing those of other partitions, whose release this site would never receive.
   */
  public void copyFrom(Database snapshot, Catalog catalog) {
    new UnverifiedBatches(snapshot).listBatches().forEach(this::addBatch);
    Subscription subscription = new PartitionStore(database).getSubscription();
    listBatches().stream()
        .filter(
            batch ->
                !subscription.contains(batch.header().getPartitionId())
                    || isApplied(batch, catalog))
        .forEach(this::removeBatch);
  }

  /** Returns whether this file, which has {@code catalog}, has the writes of {@code batch}. */
  public boolean isApplied(Batch batch, Catalog catalog) {
    return isApplied(batch, catalog, List.of());
  }

  /** {@code mergingBatches} are recorded as applied, but the row clocks may not show them yet. */
  private boolean isApplied(Batch batch, Catalog catalog, List<Batch> mergingBatches) {
    AppliedBatches applied = new AppliedBatches(database);
    BatchHeader header = batch.header();
    boolean isCovered =
        isReconstructed(batch)
            ? header.maxClock() <= applied.getMaxClock(header.siteId())
            : applied.isChainApplied(header.siteId(), batch.toChainHead());
    return applied.isApplied(batch)
        || applied.isSkipped(header.siteId(), batch.hash())
        || (isCovered
            && !new MissingWriteDetector(database, catalog).hasMissingWrite(batch, mergingBatches));
  }

  public static boolean isReconstructed(Batch batch) {
    return batch.header().getPredecessorHead().equals(RECONSTRUCTED_HEAD);
  }

  private void openEnvelope(Batch carrier, Catalog catalog, List<Batch> mergingBatches) {
    Envelope envelope = Envelope.decode(carrier);
    Batch batch = envelope.batch();
    if (envelope.isRelease()) {
      QuarantinedBatchStore held = new QuarantinedBatchStore(database);
      if (!held.isAppliedCorrection(batch)) {
        held.holdBatch(batch, !new AppliedBatches(database).isPredecessorApplied(batch.header()));
        new CorrectionConfirmations(database).recordRelease(batch, carrier);
      }
      removeBatch(batch);
    } else if (!isApplied(batch, catalog, mergingBatches)) {
      addBatch(batch);
    }
  }

  private Batch sealEnvelope(Envelope envelope, Sender sender) {
    SealedBatches sealed = new SealedBatches(database);
    // A pinned site also has batches of the later versions that it knows.
    int version =
        Math.max(
            sender.schema().getVersion(),
            Math.min(
                envelope.batch().header().schemaVersion(), sender.schema().getLatestVersion()));
    Migration migration = sender.schema().findMigration(version).orElseThrow();
    Batch carrier = encodeCarrier(envelope, sender.siteId(), sealed.getChainHead(), migration);
    // A failure rolls the caller's transaction back.
    Batch linked =
        sealed.appendCarrier(
            carrier,
            migration.getCatalog(),
            envelope.batch().header().getPartitionId(),
            sender.clock().getEpochMillis());
    BatchValidator.validateBatch(linked, migration.getCatalog());
    return linked;
  }

  /**
   * A correction is late for a later migration by the clock of its envelope. That clock must
   * therefore exceed those of all applied batches of headquarters, which {@code head} does not
   * after a restore.
   */
  private Batch encodeCarrier(Envelope envelope, int siteId, ChainHead head, Migration migration) {
    AppliedBatches applied = new AppliedBatches(database);
    long appliedClock = applied.getMaxClock(siteId);
    long schemaHash = migration.getHash().high();
    if (appliedClock <= head.maxClock()
        || !CorrectionConfirmations.isCorrection(envelope.batch().header().siteId())) {
      return envelope.encode(siteId, head, migration.getVersion(), schemaHash);
    }
    Batch carrier =
        envelope.encode(
            siteId,
            new ChainHead(head.sequence(), head.hash(), appliedClock),
            migration.getVersion(),
            schemaHash);
    // Like a batch of edits, it applies after the branch whose clock it passes.
    ChainHead predecessor = head.withForkClock(applied.findForkClock(siteId));
    return carrier.withHeader(
        carrier.header().withPredecessor(predecessor, SegmentLink.DETACHED, schemaHash));
  }

  /** Returns false if {@code batch} is listed already. */
  private boolean addBatch(Batch batch) {
    if (database.queryLong("SELECT 1 FROM _syncline_unverified WHERE hash = ?", batch.hash())
        != 0) {
      return false;
    }
    BatchHeader header = batch.header();
    BodyStore.Reference stored = bodies.copyBatch(batch);
    database.execute(
        "INSERT INTO _syncline_unverified VALUES (?, ?, ?, ?, ?, ?, ?)",
        batch.hash(),
        header.siteId(),
        header.sequence(),
        header.requiredVersion(),
        header.editCount(),
        stored.header(),
        stored.bodyId());
    return true;
  }

  private void removeBatch(Batch batch) {
    database
        .queryList(
            "DELETE FROM _syncline_unverified WHERE hash = ? RETURNING body_id",
            row -> row.getLong(0),
            batch.hash())
        .forEach(bodies::deleteBody);
  }
}
