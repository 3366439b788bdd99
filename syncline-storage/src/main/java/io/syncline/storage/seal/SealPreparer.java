package io.syncline.storage.seal;

import io.syncline.core.codec.Hash;
import io.syncline.core.time.Clock;
import io.syncline.pages.sqlite.Database;
import io.syncline.storage.merge.StorageExecutors;
import io.syncline.storage.migration.ReplicaSchema;
import io.syncline.storage.outbox.Outbox;
import io.syncline.storage.outbox.ReadPosition;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/**
 * Encodes a large outbox on another thread and connection, without the write lock. The sealed
 * batches do not depend on that thread's timing. Confined to the thread of its {@link Database}.
 */
public final class SealPreparer implements AutoCloseable {
  /** Fewer outbox records are encoded in less time than a connection takes to open. */
  private static final long MIN_RECORD_COUNT = 5_000;

  /** Larger values take too long to encode under the write lock, whatever the record count. */
  private static final long MIN_BYTE_COUNT = 8 << 20;

  private final Database database;
  private final Outbox outbox;
  private final ReplicaSchema schema;
  private final int siteId;
  private final Clock clock;
  private final Executor executor;
  private @Nullable CompletableFuture<EncodedEdits> result;
  private CompletableFuture<Void> readerClosed = CompletableFuture.completedFuture(null);
  private long maxSequence;
  private volatile boolean isCancelled;
  private volatile @Nullable Hash segmentHeadHash;
  private boolean hasSealed;

  public SealPreparer(
      Database database,
      Outbox outbox,
      ReplicaSchema schema,
      int siteId,
      Clock clock,
      Executor executor) {
    this.executor = executor;
    this.database = database;
    this.outbox = outbox;
    this.schema = schema;
    this.siteId = siteId;
    this.clock = clock;
  }

  /** Starts encoding, unless the outbox has little that no earlier call covers. */
  public void startEncoding() {
    startEncoding(null);
  }

  private void startEncoding(@Nullable ReadPosition sealedPosition) {
    long coveredSequence = result != null ? maxSequence : 0;
    if (outbox.countRecordsAfter(coveredSequence) < MIN_RECORD_COUNT
        && outbox.countBytesAfter(coveredSequence) < MIN_BYTE_COUNT) {
      return;
    }
    // The reconciliation seldom appends an edit, so the encoding does not wait for it.
    maxSequence = outbox.getLastSequence();
    startReader(sealedPosition);
    long encodedSequence = maxSequence;
    try {
      outbox.prepareReconciliation(schema::getCatalog);
      database.runWithoutFsync(() -> database.runInTransaction(this::reconcileOutbox));
    } catch (RuntimeException | Error e) {
      close();
      throw e;
    }
    if (maxSequence != encodedSequence) {
      startReader(sealedPosition);
    }
  }

  private void startReader(@Nullable ReadPosition sealedPosition) {
    close();
    long sequence = maxSequence;
    CompletableFuture<EncodedEdits> encoded = new CompletableFuture<>();
    readerClosed =
        CompletableFuture.runAsync(() -> runReader(sealedPosition, sequence, encoded), executor);
    result = encoded;
  }

  /**
   * Records that a seal has ended the chain with {@code headHash}. No segment continues from the
   * first seal, because a copy of the file with the same outbox produces the same batches.
   */
  void recordSeal(Hash headHash) {
    segmentHeadHash = hasSealed ? headHash : null;
    hasSealed = true;
  }

  /** Makes the next seal count as the first of a process. */
  public void endSegment() {
    segmentHeadHash = null;
    hasSealed = false;
  }

  /** Returns the argument for {@link EncodedEdits#continueSegment}. */
  @Nullable Hash getSegmentHeadHash() {
    return segmentHeadHash;
  }

  public boolean isEncoding() {
    return result != null && !result.isDone();
  }

  /** Waits for the encoded edits, which the caller then closes. Returns null for a small outbox. */
  @Nullable EncodedEdits takeEncodedEdits(@Nullable ReadPosition sealedPosition) {
    startEncoding(sealedPosition);
    CompletableFuture<EncodedEdits> taken = result;
    result = null;
    return taken != null ? StorageExecutors.awaitResult(taken) : null;
  }

  private void reconcileOutbox() {
    if (outbox.reconcileRows(schema.getCatalog()) > 0) {
      maxSequence = outbox.getLastSequence();
    }
  }

  /** Closes its connection after passing the result on. */
  private void runReader(
      @Nullable ReadPosition sealedPosition,
      long sequence,
      CompletableFuture<EncodedEdits> encoded) {
    try (Database reader = Database.openReadOnly(database.getFile())) {
      reader.loadPlainDefinitions();
      EncodedEdits.Source source =
          new EncodedEdits.Source(
              reader,
              new Outbox(reader, siteId, clock),
              new ReplicaSchema(reader, siteId, clock),
              siteId);
      encoded.complete(reader.callInSnapshot(() -> encodeEdits(source, sealedPosition, sequence)));
    } catch (RuntimeException | Error e) {
      encoded.completeExceptionally(e);
    }
  }

  private EncodedEdits encodeEdits(
      EncodedEdits.Source source, @Nullable ReadPosition sealedPosition, long sequence) {
    EncodedEdits encoded = new EncodedEdits(source, sealedPosition);
    encoded.continueSegment(segmentHeadHash);
    try {
      encoded.encodeEdits(source, sequence, () -> isCancelled);
      return encoded;
    } catch (RuntimeException | Error e) {
      encoded.close();
      throw e;
    }
  }

  /** Discards the encoded edits, and waits until the thread has closed its connection. */
  @Override
  public void close() {
    if (result != null) {
      isCancelled = true;
      result.thenAccept(EncodedEdits::close).exceptionally(error -> null).join();
      result = null;
      isCancelled = false;
    }
    readerClosed.join();
  }
}
