package io.syncline.storage.merge;

import io.syncline.core.Clock;
import io.syncline.storage.capture.Outbox;
import io.syncline.storage.capture.ReadPosition;
import io.syncline.storage.schema.ReplicaSchema;
import io.syncline.storage.sqlite.Database;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Encodes a large outbox on a thread and a connection of its own, without the write lock. The
 * sealed batches do not depend on that thread's timing. Confined to the thread of its {@link
 * Database}.
 */
public final class SealPreparer implements AutoCloseable {
  /** Fewer outbox records are encoded in less time than a connection takes to open. */
  private static final long MIN_RECORD_COUNT = 5_000;

  private final Database database;
  private final Outbox outbox;
  private final ReplicaSchema schema;
  private final int siteId;
  private final Clock clock;
  private @Nullable CompletableFuture<EncodedEdits> result;
  private CompletableFuture<Void> readerClosed = CompletableFuture.completedFuture(null);
  private long maxSequence;
  private volatile boolean isCancelled;

  public SealPreparer(
      Database database, Outbox outbox, ReplicaSchema schema, int siteId, Clock clock) {
    this.database = database;
    this.outbox = outbox;
    this.schema = schema;
    this.siteId = siteId;
    this.clock = clock;
  }

  /** Starts encoding, unless the outbox has few records that no earlier call covers. */
  public void startEncoding() {
    startEncoding(null);
  }

  private void startEncoding(@Nullable ReadPosition sealedPosition) {
    if (outbox.countRecordsAfter(result != null ? maxSequence : 0) < MIN_RECORD_COUNT) {
      return;
    }
    close();
    CompletableFuture<Long> reconciledSequence = new CompletableFuture<>();
    CompletableFuture<EncodedEdits> encoded = new CompletableFuture<>();
    readerClosed =
        CompletableFuture.runAsync(
            () -> runReader(sealedPosition, reconciledSequence, encoded),
            task -> new Thread(task, "syncline-seal").start());
    try {
      database.runWithoutFsync(() -> database.runInTransaction(this::reconcileOutbox));
      reconciledSequence.complete(maxSequence);
      result = encoded;
    } finally {
      reconciledSequence.cancel(false);
    }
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
    outbox.reconcileRows(schema.getCatalog());
    maxSequence = outbox.getLastSequence();
  }

  /** Opens the connection during the reconciliation, and closes it after passing the result on. */
  private void runReader(
      @Nullable ReadPosition sealedPosition,
      CompletableFuture<Long> reconciledSequence,
      CompletableFuture<EncodedEdits> encoded) {
    try (Database reader = Database.openReadOnly(database.getFile())) {
      EncodedEdits.Source source =
          new EncodedEdits.Source(
              reader,
              new Outbox(reader, siteId, clock),
              new ReplicaSchema(reader, siteId, clock),
              siteId);
      source.schema().getCatalog(); // Makes SQLite parse the schema.
      long sequence = reconciledSequence.join();
      encoded.complete(reader.callInSnapshot(() -> encodeEdits(source, sealedPosition, sequence)));
    } catch (RuntimeException | Error e) {
      encoded.completeExceptionally(e);
    }
  }

  private EncodedEdits encodeEdits(
      EncodedEdits.Source source, @Nullable ReadPosition sealedPosition, long sequence) {
    EncodedEdits encoded = new EncodedEdits(source, sealedPosition);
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
