package io.syncline.sync.protocol;

import io.syncline.core.SynclineException;
import io.syncline.core.batch.Batch;
import io.syncline.storage.Replica;
import io.syncline.storage.batch.SealedBatches;
import io.syncline.storage.log.Entry;
import io.syncline.storage.log.Range;
import io.syncline.sync.protocol.wire.CompressedRange;
import io.syncline.sync.protocol.wire.OwnEntry;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/**
 * Completes received ranges from the device's sealed batches. The range's signature proves that
 * they are the batches that the depot has. A restored or cloned site can lack one, or have another
 * with the same sequence; from then on it asks for whole ranges.
 */
public final class OwnEntryResolver {
  /** A connection of its own, so that a download does not wait for a merge. */
  private final StorageWorker<Replica> replica;

  private volatile boolean hasFailed;

  /** A range refers to a batch that this site does not have. A new connection receives it whole. */
  public static final class MissingBatchException extends SynclineException {
    private static final long serialVersionUID = 1;

    private MissingBatchException(RuntimeException cause) {
      super(
          "the depot has a batch of this site that data.db lacks; the next connection pulls it",
          cause);
    }
  }

  public OwnEntryResolver(NodeServices services) {
    replica = services.createReplicaWorker("own-batches");
  }

  /** Returns false once a reference could not be resolved. */
  public boolean acceptsOwnEntries() {
    return !hasFailed;
  }

  public CompletableFuture<Boolean> close() {
    return replica.close();
  }

  /**
   * Runs {@code verification} with a function that returns a message's whole entries. Fails with
   * {@link MissingBatchException}.
   */
  CompletableFuture<List<Range>> resolveRanges(
      Function<Function<CompressedRange, List<Entry>>, List<Range>> verification) {
    return replica.submit(
        opened -> {
          try {
            return verification.apply(
                encoded -> resolveEntries(encoded, opened.getSealedBatches()));
          } catch (SynclineException | IndexOutOfBoundsException e) {
            hasFailed = true;
            throw new MissingBatchException(e);
          }
        });
  }

  private static List<Entry> resolveEntries(CompressedRange encoded, SealedBatches batches) {
    List<Entry> entries = new ArrayList<>(RangeCodec.decodeEntries(encoded.getEntries()));
    for (OwnEntry reference : encoded.getOwnEntriesList()) {
      Entry empty = entries.get(reference.getEntryIndex());
      Batch batch = batches.listBatches(reference.getBatchSequence() - 1, 1).get(0);
      byte[] data = batch.getEncoded().read(reference.getPosition(), reference.getByteCount());
      entries.set(reference.getEntryIndex(), new Entry(data, empty.isFirst(), empty.isLast()));
    }
    return entries;
  }
}
