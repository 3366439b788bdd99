package io.syncline.storage.merge;

import io.syncline.core.batch.Batch;
import io.syncline.pages.sqlite.Database;
import java.util.List;

/**
 * Fits a {@link MergePass} into the free disk space, so that a site with little of it takes smaller
 * passes. These estimates only size the attempts; a pass that fills the disk aborts.
 *
 * @param availableBytes the space that a pass may use, including the WAL that it overwrites
 */
record PassSpace(long availableBytes, long pageSize, long pageCount) {
  /** One part in this many of the free space stays free for the log and for applications. */
  private static final int RESERVE_DIVISOR = 4;

  /**
   * The copies of a decoded byte: the sorted changes, which are twice as large, the sorted
   * operations, the WAL and the grown database.
   */
  private static final int COPY_COUNT = 5;

  static PassSpace readSpace(Database database) {
    long freeBytes =
        database.getFile().toFile().getUsableSpace() + database.getWalFile().toFile().length();
    return new PassSpace(
        freeBytes - freeBytes / RESERVE_DIVISOR,
        database.queryLong("PRAGMA page_size"),
        database.queryLong("PRAGMA page_count"));
  }

  /** Returns how many of the leading {@code batches} fit one pass; at least one of them. */
  int countFittingBatches(List<Batch> batches) {
    long editCount = 0;
    long decodedBytes = 0;
    for (int index = 0; index < batches.size(); index++) {
      editCount += batches.get(index).header().editCount();
      decodedBytes += batches.get(index).header().decodedByteCount();
      long rewrittenBytes = Math.min(editCount, pageCount) * pageSize;
      if (index > 0 && rewrittenBytes + COPY_COUNT * decodedBytes > availableBytes) {
        return index;
      }
    }
    return batches.size();
  }

  long getMaxFrameCount() {
    return availableBytes / pageSize;
  }
}
