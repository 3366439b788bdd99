package io.syncline.storage.merge;

import io.syncline.core.SynclineException;
import io.syncline.core.batch.Batch;
import io.syncline.core.batch.BatchBuilder;
import io.syncline.core.batch.ChainHead;
import io.syncline.core.codec.ByteSource;
import io.syncline.core.codec.MalformedDataException;
import io.syncline.core.time.Clock;
import io.syncline.storage.batch.AppliedBatches;
import io.syncline.storage.batch.BodySpool;
import io.syncline.storage.batch.SealedBatches;
import io.syncline.storage.outbox.EditCursor;
import io.syncline.storage.outbox.Outbox;
import io.syncline.storage.outbox.UnsealedEdit;
import io.syncline.storage.schema.ReplicaSchema;
import io.syncline.storage.sqlite.Database;
import io.syncline.storage.sqlite.StorageException;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;

/** Carries the readable edits of a corrupt file over to the replica that replaces it. */
public final class UnsentWork {
  private static final int PAGE_BATCH_COUNT = 1_000;

  private final Database source;
  private final Database target;
  private final ReplicaSchema schema;
  private final int siteId;
  private final Clock clock;
  private final Consumer<List<Batch>> merger;
  private final SealedBatches targetBatches;
  private final List<Batch> unmergedBatches = new ArrayList<>();
  private @Nullable ChainHead head;
  private boolean isComplete = true;

  /**
   * Takes the {@code schema} of {@code target}, which has no batches of its own yet.
   *
   * @param merger applies batches to {@code target}
   */
  public UnsentWork(
      Database source,
      Database target,
      ReplicaSchema schema,
      int siteId,
      Clock clock,
      Consumer<List<Batch>> merger) {
    this.source = source;
    this.target = target;
    this.schema = schema;
    this.siteId = siteId;
    this.clock = clock;
    this.merger = merger;
    targetBatches = new SealedBatches(target);
  }

  /**
   * Stores the edits as unsent batches with their timestamps. Returns false if some could not be
   * read.
   */
  public boolean copyEdits() {
    runOnSource(this::copySealedBatches);
    try (BodySpool spool = new BodySpool(target.getFile().toAbsolutePath().resolveSibling(""))) {
      new OutboxEncoder(spool).encodeEdits();
      mergeBatches();
    }
    return isComplete;
  }

  /** Reads one batch at a time, so that a damaged page loses only its own. */
  private void copySealedBatches() {
    SealedBatches batches = new SealedBatches(source);
    long firstSequence = findFirstUnsentSequence(batches);
    long lastSequence = batches.getChainHead().sequence();
    LongStream.rangeClosed(firstSequence, lastSequence)
        .forEach(
            sequence ->
                runOnSource(
                    () ->
                        batches.listBatches(sequence - 1, 1).stream()
                            .filter(batch -> batch.header().sequence() == sequence)
                            .forEach(this::copyBatch)));
  }

  private long findFirstUnsentSequence(SealedBatches batches) {
    try {
      return batches.listMissing(new AppliedBatches(target).getVector(), 0, 1).stream()
          .mapToLong(batch -> batch.header().sequence())
          .findFirst()
          .orElse(Long.MAX_VALUE);
    } catch (SynclineException e) {
      return 1; // Sending a batch again is harmless.
    }
  }

  /** A batch whose predecessor is lost gets another one, or no site would ever apply it. */
  private void copyBatch(Batch batch) {
    if (!Batch.decode(batch.getEncoded()).hash().equals(batch.hash())) {
      throw new MalformedDataException(
          "batch sequence=" + batch.header().sequence() + " is corrupt");
    }
    boolean isLinked =
        head == null
            ? new AppliedBatches(target).isPredecessorApplied(batch.header())
            : head.hash().equals(batch.header().predecessor());
    addBatch(
        isLinked
            ? batch
            : Batch.decode(
                ByteSource.concatenate(
                    batch.header().withPredecessor(getHead()).encode(), batch.body())));
  }

  private void addBatch(Batch batch) {
    head = batch.toChainHead();
    unmergedBatches.add(batch);
  }

  private void mergeBatches() {
    for (int start = 0; start < unmergedBatches.size(); start += PAGE_BATCH_COUNT) {
      List<Batch> page =
          unmergedBatches.subList(
              start, Math.min(unmergedBatches.size(), start + PAGE_BATCH_COUNT));
      target.runInTransaction(
          () -> page.forEach(batch -> targetBatches.appendBatch(batch, clock.getEpochMillis())));
      merger.accept(page);
    }
  }

  private ChainHead getHead() {
    return Objects.requireNonNullElse(head, ChainHead.EMPTY);
  }

  /** Damaged records can cause any exception. A full or failing disk is no such damage. */
  private void runOnSource(Runnable work) {
    try {
      work.run();
    } catch (RuntimeException e) {
      if (e.getCause() instanceof IOException
          || (e instanceof StorageException storage && storage.isDiskFull())) {
        throw e;
      }
      LoggerFactory.getLogger(UnsentWork.class).debug("cannot read unsent edits: {}", e.toString());
      isComplete = false;
    }
  }

  /** Encodes the outbox up to its first unreadable record, with one batch per schema version. */
  private final class OutboxEncoder {
    private final BodySpool spool;
    private @Nullable BatchBuilder builder;
    private long bodyStart;

    OutboxEncoder(BodySpool spool) {
      this.spool = spool;
    }

    void encodeEdits() {
      runOnSource(
          () -> {
            try (EditCursor edits =
                new Outbox(source, siteId, clock).readEdits(schema.getCatalog())) {
              edits.forEachRemaining(this::addEdit);
            }
          });
      finishBatch();
    }

    private void addEdit(UnsealedEdit edit) {
      if (builder == null || builder.getSchemaVersion() != edit.schemaVersion()) {
        finishBatch();
        builder = new BatchBuilder(schema.getCatalog(), edit.schemaVersion(), spool::appendBytes);
      }
      builder.addEdit(edit.tableId(), edit.change());
    }

    private void finishBatch() {
      if (builder != null) {
        long start = bodyStart;
        addBatch(
            builder.buildBatch(
                siteId,
                getHead(),
                schema.getSchemaHash(builder.getSchemaVersion()),
                () -> spool.openRange(start)));
        bodyStart = spool.getSize();
      }
    }
  }
}
