package io.syncline.storage.salvage;

import io.syncline.core.batch.Batch;
import io.syncline.core.batch.BatchHeader;
import io.syncline.core.batch.ChainHead;
import io.syncline.core.batch.PartitionGroup;
import io.syncline.core.batch.PartitionGroup.Link;
import io.syncline.core.codec.Hash;
import io.syncline.core.codec.MalformedDataException;
import io.syncline.storage.Replica;
import io.syncline.storage.batch.AppliedBatches;
import io.syncline.storage.batch.BodySpool;
import io.syncline.storage.batch.SealedBatches;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/** Carries a site's readable sealed batches over to a replica that lacks them. */
final class SealedBatchTransfer {
  private static final int PAGE_BATCH_COUNT = 1_000;
  private static final String LOSS = "the unsent edits of unreadable batches";

  private final ReadableCopy copy;
  private final Replica target;
  private final SealedBatches sourceBatches;
  private final SealedBatches targetBatches;
  private final AppliedBatches applied;
  private final SalvageReport report;
  private final List<Batch> unmergedBatches = new ArrayList<>();

  /** The hash of the last batch that was read from the copy. */
  private Hash lastHash = Hash.ZERO;

  /** The target has the edits of the copy up to this clock. */
  private long copiedClock;

  /** The last sequence of the latest group whose batches are all readable. */
  private long intactSequence;

  private boolean hasLostBatch;

  private Map<Long, Long> republishedHashes = Map.of();

  /** A stream position at which a depot confirmed a batch. Without one, {@code offset} is -1. */
  private record Receipt(long sequence, long streamId, long offset) {}

  SealedBatchTransfer(ReadableCopy copy, Replica target, SalvageReport report) {
    this.copy = copy;
    this.target = target;
    this.report = report;
    sourceBatches = copy.replica().getSealedBatches();
    targetBatches = target.getSealedBatches();
    applied = new AppliedBatches(target.getDatabase());
  }

  /** Maps schema hashes of the copy to those of equivalent migrations of the target. */
  SealedBatchTransfer setRepublishedHashes(Map<Long, Long> hashes) {
    republishedHashes = hashes;
    return this;
  }

  void copyBatches() {
    Map<Long, Long> vector = target.getAppliedVector();
    long appliedClock = applied.getMaxClock(target.getSiteId());
    // A later clock is that of another branch of the chain, as after a restore.
    copiedClock = appliedClock <= sourceBatches.getChainHead().maxClock() ? appliedClock : 0;
    copy.getDatabase()
        .forEachRow(
            "SELECT sequence, receipt_stream, receipt_offset, hash FROM _syncline_sealed ORDER BY 1",
            row -> {
              Receipt receipt = new Receipt(row.getLong(0), row.getLong(1), row.getLong(2));
              if ((receipt.offset < 0 || receipt.offset > vector.getOrDefault(receipt.streamId, 0L))
                  && !SalvageReport.tryStep(() -> copyBatch(receipt))) {
                recoverEdits();
              }
              lastHash = row.getHash(3);
              if (unmergedBatches.size() >= PAGE_BATCH_COUNT
                  && unmergedBatches.get(unmergedBatches.size() - 1).header().isLastOfGroup()) {
                mergeBatches();
              }
            });
    checkPredecessor(sourceBatches.getChainHead());
    mergeBatches();
  }

  private void copyBatch(Receipt receipt) {
    Batch batch = sourceBatches.listBatches(receipt.sequence - 1, 1).get(0);
    BatchHeader header = batch.header();
    checkHash(batch);
    checkPredecessor(header.getPredecessorHead());
    if (header.isLastOfGroup()) {
      copiedClock = header.maxClock();
    } else if (header.sequence() > intactSequence
        && !SalvageReport.tryStep(() -> checkSiblings(header))) {
      recoverEdits();
    }
    if (applied.isApplied(batch)
        || target
                .getDatabase()
                .queryLong(
                    "SELECT hash = ? FROM _syncline_sealed WHERE sequence = ?",
                    batch.hash(),
                    header.sequence())
            != 0) {
      return;
    }
    // Another process can seal in a live target.
    target.runWithoutFsync(() -> appendBatch(batch, receipt));
  }

  private static void checkHash(Batch batch) {
    if (!Batch.decode(batch.getEncoded()).hash().equals(batch.hash())) {
      throw new MalformedDataException(
          "batch sequence=" + batch.header().sequence() + " is corrupt");
    }
  }

  /**
   * Fails if a later batch of the group is lost. One that the site has deleted is at the depots.
   */
  private void checkSiblings(BatchHeader header) {
    int siblingCount = Objects.requireNonNull(header.group()).laterSiblings().size();
    List<Batch> siblings = sourceBatches.listLaterSiblings(header);
    siblings.forEach(SealedBatchTransfer::checkHash);
    if (siblings.size() < siblingCount && copy.isAnyDamaged("_syncline_sealed")) {
      throw new MalformedDataException(
          "a sibling of batch sequence=" + header.sequence() + " is unreadable");
    }
    intactSequence = header.sequence() + siblingCount;
  }

  /** Returns {@code batch} after the target's chain head. It awaits no sibling that is lost. */
  private Batch relinkBatch(Batch batch, long schemaHash) {
    BatchHeader header =
        batch
            .header()
            .withPredecessor(targetBatches.getChainHead(), targetBatches.getHeadLink(), schemaHash);
    PartitionGroup group = header.group();
    if (group != null) {
      header =
          header.withGroup(
              header.segmentLink(),
              targetBatches
                  .createLinker(header.siteId())
                  .appendLink(
                      new Link(group.partitionId(), header.maxClock()),
                      batch.header().sequence() <= intactSequence
                          ? group.laterSiblings()
                          : List.of()));
    }
    return batch.withHeader(header);
  }

  private void appendBatch(Batch batch, Receipt receipt) {
    BatchHeader header = batch.header();
    ChainHead head = targetBatches.getChainHead();
    long schemaHash = republishedHashes.getOrDefault(header.schemaHash(), header.schemaHash());
    boolean isLinked =
        schemaHash == header.schemaHash()
            && header.sequence() > head.sequence()
            && (head.hash().equals(header.predecessor())
                || (!hasLostBatch && applied.isPredecessorApplied(header)));
    // No site applies a batch whose predecessor is lost. Applying its edits twice is harmless.
    Batch linked = isLinked ? batch : relinkBatch(batch, schemaHash);
    // No edit before sealedMillis counts as having seen the batch.
    long sealedMillis =
        isLinked && receipt.offset >= 0
            ? copy.getDatabase()
                .queryLong(
                    "SELECT sealed_at FROM _syncline_sealed WHERE sequence = ?", receipt.sequence)
            : target.getSchema().getClock().getEpochMillis();
    targetBatches.appendBatch(linked, sealedMillis);
    if (isLinked) {
      targetBatches.recordReceipt(
          receipt.sequence, receipt.sequence, receipt.streamId, receipt.offset);
    }
    unmergedBatches.add(linked);
  }

  /**
   * Appends one group with the edits of every unreadable batch, and of the readable ones after the
   * first.
   */
  private void recoverEdits() {
    if (!hasLostBatch) {
      hasLostBatch = true;
      mergeBatches();
      report.addLoss(
          SalvageReport.tryStep(this::appendRecoveredBatch)
              ? "any edit of an unreadable batch that the tables no longer show (the others were recorded again from them)"
              : LOSS);
    }
  }

  private void appendRecoveredBatch() {
    ChainHead head = targetBatches.getChainHead();
    try (BodySpool spool = new BodySpool(copy.getDatabase().getFile().resolveSibling(""))) {
      List<Batch> batches =
          new BatchRecovery(copy, copiedClock)
              .buildBatches(head, targetBatches.createLinker(target.getSiteId()), spool);
      target.runWithoutFsync(
          () ->
              batches.forEach(
                  batch -> appendBatch(batch, new Receipt(batch.header().sequence(), 0, -1))));
      mergeBatches();
    }
  }

  /** Recovers the batch at {@code head} if its row was unreadable. */
  private void checkPredecessor(ChainHead head) {
    if (copy.isAnyDamaged("_syncline_sealed")
        && !head.hash().equals(lastHash)
        && !applied.isChainApplied(target.getSiteId(), head)) {
      recoverEdits();
    }
  }

  private void mergeBatches() {
    if (!unmergedBatches.isEmpty()) {
      target.mergeBatches(unmergedBatches, Map.of());
      unmergedBatches.clear();
    }
  }
}
