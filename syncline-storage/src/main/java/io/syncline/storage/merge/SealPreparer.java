package io.syncline.storage.merge;

import io.syncline.core.Clock;
import io.syncline.storage.capture.Outbox;
import io.syncline.storage.capture.ReadPosition;
import io.syncline.storage.schema.ReplicaSchema;
import io.syncline.storage.sqlite.Database;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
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
    database.runWithoutFsync(() -> database.runInTransaction(this::reconcileOutbox));
    long sequence = maxSequence;
    result =
        CompletableFuture.supplyAsync(
            () -> encodeEdits(sealedPosition, sequence),
            task -> new Thread(task, "syncline-seal").start());
  }

  public boolean isEncoding() {
    return result != null && !result.isDone();
  }

  /** Waits for the encoded edits, which the caller then closes. Returns null for a small outbox. */
  @Nullable EncodedEdits takeEncodedEdits(@Nullable ReadPosition sealedPosition) {
    startEncoding(sealedPosition);
    CompletableFuture<EncodedEdits> taken = result;
    result = null;
    try {
      return taken != null ? taken.join() : null;
    } catch (CompletionException e) {
      if (e.getCause() instanceof Error error) {
        throw error;
      }
      throw e.getCause() instanceof RuntimeException cause ? cause : e;
    }
  }

  private void reconcileOutbox() {
    outbox.reconcile(schema.getCatalog());
    maxSequence = outbox.getLastSequence();
  }

  private EncodedEdits encodeEdits(@Nullable ReadPosition sealedPosition, long sequence) {
    try (Database reader = Database.openReadOnly(database.getFile())) {
      EncodedEdits.Source source =
          new EncodedEdits.Source(
              reader,
              new Outbox(reader, siteId, clock),
              new ReplicaSchema(reader, siteId, clock),
              siteId);
      return reader.callInSnapshot(
          () -> {
            EncodedEdits encoded = new EncodedEdits(source, sealedPosition);
            try {
              encoded.encodeEdits(source, sequence, () -> isCancelled);
              return encoded;
            } catch (RuntimeException | Error e) {
              encoded.close();
              throw e;
            }
          });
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
  }
}
