package io.syncline.sync.protocol;

import io.syncline.core.batch.Batch;
import io.syncline.core.codec.Hash;
import io.syncline.core.codec.MalformedDataException;
import io.syncline.core.partition.Subscription;
import io.syncline.core.time.Clock;
import io.syncline.storage.Replica;
import io.syncline.storage.log.BatchCursor;
import io.syncline.storage.log.LoggedBatch;
import io.syncline.storage.log.StreamLog;
import io.syncline.storage.log.VersionVector;
import io.syncline.storage.merge.MergeResult;
import io.syncline.storage.merge.MergeStart;
import io.syncline.storage.merge.PassOptions;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Finds the small transactions in a backlog whose merge is deferred or running, and passes them to
 * {@link Replica#mergeEarly}. It examines each batch once per backlog. Confined to the replica's
 * worker.
 */
final class EarlyMergeLoop implements AutoCloseable {
  private static final long MIN_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(500);
  private static final long MAX_BATCH_BYTES = 32 << 10;
  private static final long MAX_BATCH_EDIT_COUNT = 1_000;
  private static final long MAX_STEP_EDIT_COUNT = 4_000;
  private static final long MAX_STEP_BYTES = 32 << 20;

  private final Clock clock;
  private final Supplier<StreamLog> logOpener;

  /** The workers of a pass use the connection of {@link MergeLoop}. */
  private @Nullable StreamLog log;

  private VersionVector examinedOffsets = new VersionVector();
  private Set<Hash> passHashes = Set.of();
  private long availableWalBytes = Long.MAX_VALUE;
  private long lastStepNanos;

  /** {@code byteCount} is the size of the step's batches, or 0 if it applied none. */
  record Step(MergeResult result, long byteCount) {}

  EarlyMergeLoop(Clock clock, Supplier<StreamLog> logOpener) {
    this.clock = clock;
    this.logOpener = logOpener;
    lastStepNanos = clock.getMonotonicNanos() - MIN_INTERVAL_NANOS;
  }

  /** Leaves the batches of {@code selection} to their pass, and half of its gap in the WAL free. */
  void startPass(BatchSelection selection) {
    examinedOffsets.advanceTo(selection.getEndOffsets());
    passHashes = selection.getBatches().stream().map(Batch::hash).collect(Collectors.toSet());
    availableWalBytes = PassOptions.computeGapSize(Batch.countEdits(selection.getBatches())) / 2;
  }

  /** Call it after each merge of the log, which can unblock the batches that were examined. */
  void startBacklog() {
    examinedOffsets = new VersionVector();
    passHashes = Set.of();
    availableWalBytes = Long.MAX_VALUE;
  }

  Step runStep(Replica replica) {
    if (availableWalBytes <= 0 || clock.getMonotonicNanos() - lastStepNanos < MIN_INTERVAL_NANOS) {
      return new Step(new MergeResult(), 0);
    }
    MergeStart start = MergeStart.readState(replica.getDatabase());
    examinedOffsets.advanceTo(start.getVector());
    List<Batch> batches = readSmallBatches(replica.getSubscription());
    long walBytes = replica.getWalByteCount();
    MergeResult result = batches.isEmpty() ? new MergeResult() : replica.mergeEarly(batches, start);
    availableWalBytes -= Math.max(0, replica.getWalByteCount() - walBytes);
    lastStepNanos = clock.getMonotonicNanos();
    return new Step(
        result,
        result.hasProgress()
            ? batches.stream().mapToLong(batch -> batch.body().getSize()).sum()
            : 0);
  }

  private List<Batch> readSmallBatches(Subscription subscription) {
    log = Objects.requireNonNullElseGet(log, logOpener);
    BatchCursor cursor =
        log.getReader()
            .openBatchCursor(
                examinedOffsets.listMissing(log.getBatchHeads().restrictTo(subscription)));
    List<Batch> batches = new ArrayList<>();
    long editCount = 0;
    for (long byteCount = 0; editCount < MAX_STEP_EDIT_COUNT && byteCount < MAX_STEP_BYTES; ) {
      LoggedBatch logged = cursor.readNextBatch();
      if (logged == null) {
        break;
      }
      examinedOffsets.advanceTo(logged.streamId(), logged.endOffset());
      byteCount += logged.encoded().getSize();
      Batch batch = decodeSmallBatch(logged);
      if (batch != null && !passHashes.contains(batch.hash())) {
        batches.add(batch);
        editCount += batch.header().editCount();
      }
    }
    return batches;
  }

  private static @Nullable Batch decodeSmallBatch(LoggedBatch logged) {
    if (logged.encoded().getSize() > MAX_BATCH_BYTES) {
      return null;
    }
    try {
      Batch batch = Batch.decode(logged.encoded().readAll());
      return batch.header().editCount() <= MAX_BATCH_EDIT_COUNT ? batch : null;
    } catch (MalformedDataException e) {
      return null; // The backlog's merge reports it.
    }
  }

  @Override
  public void close() {
    if (log != null) {
      log.close();
    }
  }
}
