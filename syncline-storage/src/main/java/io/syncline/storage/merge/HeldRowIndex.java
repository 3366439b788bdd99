package io.syncline.storage.merge;

import io.syncline.core.codec.Hash;
import io.syncline.storage.batch.QuarantinedBatchStore;

/**
 * Keeps a {@link RowEventIndex} of the quarantine between merges, so that a held batch is indexed
 * once.
 */
final class HeldRowIndex {
  private RowEventIndex index = new RowEventIndex();

  /**
   * The last indexed batch and its rowid. While it has that rowid, later batches have greater ones.
   */
  private Hash lastHash = Hash.ZERO;

  private long lastRowid;

  /** Adds the batches held since the last call. The result can also have released ones. */
  RowEventIndex refreshIndex(QuarantinedBatchStore held) {
    if (lastRowid != held.findRowid(lastHash)) {
      lastRowid = 0;
    }
    if (index.isFull() && held.countBatches() * 2 < index.getBatchCount()) {
      clearIndex();
    }
    held.forEachHashAfter(
        lastRowid,
        (rowid, hash) -> {
          if (!index.isFull() && !index.containsBatch(hash)) {
            held.findBatch(hash).ifPresent(index::addBatch);
          }
          lastRowid = rowid;
          lastHash = hash;
        });
    return index;
  }

  void clearIndex() {
    index = new RowEventIndex();
    lastRowid = 0;
  }
}
