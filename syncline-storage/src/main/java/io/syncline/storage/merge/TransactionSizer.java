package io.syncline.storage.merge;

import io.syncline.core.batch.Batch;
import java.util.List;

/** Sizes the SQL writer's transactions from their measured time under the write lock. */
final class TransactionSizer {
  /** A client that waits behind such a transaction retries after 78 ms. */
  private static final long TARGET_LOCK_MILLIS = 70;

  private static final long MIN_COST = 100;
  private static final long MAX_COST = 100_000;

  /** Writing this many bytes of values takes about as long as one more edit. */
  private static final int BYTES_PER_EDIT = 1_000;

  /**
   * Until a measurement says otherwise, a merge too small for the page writer is one transaction.
   */
  private long maxCost = WriterSelector.MIN_PAGE_EDIT_COUNT;

  /** Returns how many of the leading {@code batches} fit one transaction; at least one of them. */
  int countFittingBatches(List<Batch> batches) {
    long cost = 0;
    for (int index = 0; index < batches.size(); index++) {
      cost += estimateCost(batches.get(index));
      if (cost > maxCost) {
        return Math.max(1, index);
      }
    }
    return batches.size();
  }

  void recordTransaction(List<Batch> batches, long lockMillis) {
    long cost = batches.stream().mapToLong(TransactionSizer::estimateCost).sum();
    if (2 * cost >= maxCost || lockMillis > TARGET_LOCK_MILLIS) {
      long fittingCost = cost * TARGET_LOCK_MILLIS / Math.max(1, lockMillis);
      maxCost = Math.max(MIN_COST, Math.min(Math.min(MAX_COST, 2 * maxCost), fittingCost));
    }
  }

  static long estimateCost(Batch batch) {
    return batch.header().editCount() + batch.header().decodedByteCount() / BYTES_PER_EDIT;
  }
}
