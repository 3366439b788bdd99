package io.syncline.planner.correction;

import io.syncline.core.batch.Batch;
import io.syncline.core.batch.BatchHeader;
import io.syncline.core.batch.Envelope;
import io.syncline.core.migration.CorrectionRecipe;
import io.syncline.core.migration.Migration;
import io.syncline.core.row.Timestamp;
import io.syncline.core.util.Text;
import io.syncline.pages.sqlite.Database;
import io.syncline.storage.Replica;
import io.syncline.storage.batch.AppliedBatches;
import io.syncline.storage.batch.LateEditQueue;
import io.syncline.storage.batch.LateEditQueue.Part;
import io.syncline.storage.batch.MaskedWrites;
import io.syncline.storage.batch.MissedEditStore;
import io.syncline.storage.batch.QuarantinedBatchStore;
import io.syncline.storage.batch.ShadowInputs;
import io.syncline.storage.log.CorruptRangeException;
import io.syncline.storage.migration.ReplicaSchema;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Establishes the precondition of a {@link CorrectionRun}: its shadow and the queue together have
 * every late edit that headquarters has applied, and every edit that an earlier run had.
 */
final class RunInputs {
  private static final Logger LOGGER = LoggerFactory.getLogger(RunInputs.class);
  private static final long MAX_REFILL_BYTES_PER_TRANSACTION = 4 << 20;
  private static final int MAX_NAMED_SITE_COUNT = 10;

  private final Replica replica;
  private final Database database;
  private final Migration migration;
  private final int version;
  private final LateEditQueue queue;
  private final ShadowInputs state;
  private int testedPartCount;

  RunInputs(Replica replica, Migration migration) {
    this.replica = replica;
    this.migration = migration;
    database = replica.getDatabase();
    version = migration.getVersion();
    queue = new LateEditQueue(database);
    state = new ShadowInputs(database);
  }

  /**
   * Queues the batches that headquarters applied during the publication, or got in a snapshot.
   *
   * @throws MissingInputException if {@code log} has yet to receive them
   * @throws UnusableShadowException if it no longer has them
   */
  void refillQueue(Database shadow, BatchLog log) {
    Optional<ShadowInputs.Refill> refill = state.findRefill(version);
    if (refill.isEmpty()) {
      return;
    }
    // The site deletes a sealed batch once the applied vector covers it, so these come first.
    database.runInTransaction(
        () -> queueBatches(replica.getSealedBatches().listBatches(0, Integer.MAX_VALUE), shadow));
    List<Batch> group = new ArrayList<>();
    Consumer<Batch> consumer =
        createGroupWriter(database, group, () -> queueBatches(group, shadow));
    BatchLog.Coverage coverage =
        log.readBatches(
            refill.get().startVector().listMissing(replica.getAppliedVector()), consumer);
    if (coverage == BatchLog.Coverage.TRUNCATED) {
      throw new UnusableShadowException(
          "headquarters received some of them only in a snapshot, and its log lacks them");
    } else if (coverage == BatchLog.Coverage.PENDING) {
      throw new MissingInputException("its log lacks edits that it received in a snapshot");
    }
    database.runInTransaction(
        () -> {
          queueBatches(group, shadow);
          state.finishRefill(version, refill.get());
        });
  }

  /** Passes to {@link MaskedWrites} the batches that release 0.4.0 has merged, if that is due. */
  static void refillMaskedWrites(Replica replica, BatchLog log, Runnable stopCheck) {
    Database database = replica.getDatabase();
    MaskedWrites writes = new MaskedWrites(database);
    if (!writes.needsRefill()) {
      return;
    }
    ReplicaSchema schema = replica.getSchema();
    int firstVersion =
        new LateEditQueue(database).listVersions().stream().findFirst().orElse(Integer.MAX_VALUE);
    List<Batch> group = new ArrayList<>();
    Runnable recorder =
        () -> writes.recordBatches(group, schema, schema.getClock().getEpochMillis());
    Consumer<Batch> groupWriter = createGroupWriter(database, group, recorder);
    try {
      log.readRetainedBatches(
          replica.getAppliedVector(),
          batch -> {
            stopCheck.run();
            if (batch.header().schemaVersion() >= firstVersion && isApplied(database, batch)) {
              groupWriter.accept(batch);
            }
          });
    } catch (CorruptRangeException e) {
      LOGGER.warn(
          "corrections can ignore a write that release 0.4.0 has merged: {}", e.getMessage());
    }
    database.runInTransaction(
        () -> {
          recorder.run();
          writes.finishRefill();
        });
  }

  /**
   * Adds to {@code group}. When that is full, runs {@code writer} in a transaction and empties it.
   */
  private static Consumer<Batch> createGroupWriter(
      Database database, List<Batch> group, Runnable writer) {
    long[] byteCount = {0};
    return batch -> {
      group.add(batch);
      byteCount[0] += batch.body().getSize();
      if (byteCount[0] >= MAX_REFILL_BYTES_PER_TRANSACTION) {
        database.runInTransaction(writer);
        group.clear();
        byteCount[0] = 0;
      }
    };
  }

  /** A batch that is not applied yet is queued when it is merged. */
  private void queueBatches(List<Batch> batches, Database shadow) {
    MissedEditStore missedEdits =
        new MissedEditStore(database, replica.getSiteId(), replica.getSchema().getClock());
    for (Batch carrier : batches) {
      Batch batch = Envelope.unwrapRelease(carrier);
      boolean isCandidate =
          batch.isEnvelope()
              || batch.header().schemaVersion() < version
              || batch.header().siteId() == migration.getCorrectionSiteId();
      if (isCandidate && isApplied(database, batch) && !isApplied(shadow, batch)) {
        missedEdits.queueAppliedBatch(batch, migration);
      }
    }
  }

  private static boolean isApplied(Database replica, Batch batch) {
    return new AppliedBatches(replica).isChainApplied(batch.header().siteId(), batch.toChainHead())
        && !new QuarantinedBatchStore(replica).contains(batch.hash());
  }

  /** Throws {@link MissingInputException} if the queue can lack an input of a sent correction. */
  void checkQueue(Database shadow) {
    if (state.findRefill(version).isPresent()) {
      throw new MissingInputException("it has yet to queue edits that it received in a snapshot");
    }
    List<Integer> siteIds = listMissingSiteIds(state.getInputClocks(version), shadow);
    if (!siteIds.isEmpty()) {
      throw createError(siteIds);
    }
  }

  /**
   * Returns the error for the edits of the first run that headquarters and the new {@code shadow}
   * lack. They can be lost for good, so the caller tests whether the file's result depends on them.
   *
   * @throws MissingInputException if that test has failed, and nothing was queued since
   */
  Optional<MissingInputException> findFirstRunGap(Database shadow) {
    if (new LateEditQueue(shadow).findGeneration(version).isPresent()) {
      return Optional.empty();
    }
    Map<Integer, Long> clocks = new TreeMap<>(migration.getResidualEffects().appliedClocks());
    clocks.remove(Migration.RESIDUAL_SITE_ID);
    // An open shadow of an earlier version computes a lost correction again, under any clock.
    queue.listVersions().stream()
        .filter(other -> other < version && queue.findGeneration(other).isPresent())
        .map(other -> replica.getSchema().findMigration(other).orElseThrow().getCorrectionSiteId())
        .forEach(clocks::remove);
    // Each envelope and notice after the last edit of headquarters has raised only the counter.
    clocks.computeIfPresent(
        Migration.AUTHOR_SITE_ID,
        (siteId, clock) ->
            clock.equals(new AppliedBatches(shadow).getMaxClock(siteId))
                ? clock
                : clock & ~Timestamp.MAX_COUNTER);
    List<Integer> siteIds = listMissingSiteIds(clocks, shadow);
    if (siteIds.isEmpty()) {
      return Optional.empty();
    }
    testedPartCount = queue.listLateParts(version, Long.MAX_VALUE).size();
    if (state.hasFailedTest(version, testedPartCount)) {
      throw createError(siteIds);
    }
    return Optional.of(createError(siteIds));
  }

  /**
   * Returns whether a restored headquarters has regained a correction of release 0.4.0, which names
   * no inputs, and has yet to receive the edits of every depot.
   *
   * @throws MissingInputException if {@link #checkSentRows} has failed, and nothing was queued
   *     since
   */
  boolean mayLackUnnamedInputs(CorrectionRecipe recipe) {
    if (!recipe.isFromPreviousRelease()
        || !queue.hasWaitingCorrection(version)
        || !state.getInputClocks(version).isEmpty()
        || !state.isRestoredSince(migration)
        || state.isCompleteSinceRestore()) {
      return false;
    }
    testedPartCount = queue.listLateParts(version, Long.MAX_VALUE).size();
    if (state.hasFailedTest(version, testedPartCount)) {
      throw createUnnamedInputError();
    }
    return true;
  }

  /** Throws {@link MissingInputException} unless the run reproduces each corrected row. */
  void checkSentRows(CorrectionInputs inputs) {
    for (LateEditQueue.Row edit : inputs.sentEdits().listAll()) {
      RowId row = RowId.of(edit);
      if (!inputs.published().readValues(row).equals(inputs.expected().readValues(row))) {
        recordFailedTest();
        throw createUnnamedInputError();
      }
    }
  }

  private static MissingInputException createUnnamedInputError() {
    return new MissingInputException(
        "it may lack edits behind a correction of release 0.4.0, and has not reached every depot since its restore");
  }

  /** Records that the result depends on edits that headquarters can lack. */
  void recordFailedTest() {
    state.recordFailedTest(version, testedPartCount);
  }

  private List<Integer> listMissingSiteIds(Map<Integer, Long> inputClocks, Database shadow) {
    Map<Integer, Long> appliedClocks = state.getAppliedClocks(migration);
    Map<Integer, Long> shadowClocks = new AppliedBatches(shadow).getMaxClocks();
    return inputClocks.entrySet().stream()
        .filter(entry -> appliedClocks.getOrDefault(entry.getKey(), 0L) < entry.getValue())
        .filter(entry -> !entry.getValue().equals(shadowClocks.get(entry.getKey())))
        .map(Map.Entry::getKey)
        .toList();
  }

  private static MissingInputException createError(List<Integer> siteIds) {
    return new MissingInputException(
        Text.format(
            "it has not regained edits of siteIds=%s that an earlier run of the file had",
            siteIds.stream().limit(MAX_NAMED_SITE_COUNT).toList()));
  }

  /**
   * Merges into the new shadow in {@code file} the queued edits that are not late, which a restored
   * headquarters has regained, and returns their parts. No run may omit one of them.
   */
  List<Part> mergeEditsOfFirstRun(Path file) {
    try (Replica shadow = ShadowRun.openCopy(file, replica.getSchema().getClock())) {
      Map<Integer, Long> shadowClocks = new AppliedBatches(shadow.getDatabase()).getMaxClocks();
      Map<Integer, Long> firstRunClocks = migration.getResidualEffects().appliedClocks();
      List<Part> parts = new ArrayList<>();
      for (Part part : queue.listLateParts(version, Long.MAX_VALUE)) {
        BatchHeader header = queue.readPart(part).header();
        long lastClock = firstRunClocks.getOrDefault(header.siteId(), 0L);
        // If the shadow ends with that clock, an earlier one is from another copy of the author.
        if (header.minClock() <= lastClock
            && shadowClocks.getOrDefault(header.siteId(), 0L) != lastClock) {
          parts.add(part);
        }
      }
      ShadowRun.mergeBatches(shadow, parts.stream().map(queue::readPart));
      return parts;
    }
  }
}
