package io.syncline.storage.conflict;

import io.syncline.core.batch.Batch;
import io.syncline.core.row.Timestamp;
import io.syncline.pages.sqlite.Database;
import io.syncline.storage.batch.AppliedBatches;
import io.syncline.storage.batch.FoldedClockStore;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Identifies the edits that a file of this site has folded into later ones. If a copy of that file
 * seals them separately, the later writes do not name them as replaced.
 */
public final class FoldedEdits {
  private final FoldedClockStore store;
  private final Database database;
  private final List<Batch> sealingBatches;

  /** Those of {@link #sealingBatches}; null until the first use. */
  private @Nullable List<long[]> unstoredFolds;

  FoldedEdits(Database database, List<Batch> sealingBatches) {
    this.store = new FoldedClockStore(database);
    this.database = database;
    this.sealingBatches = sealingBatches;
  }

  /**
   * Stores the folds of those {@code receivedBatches} that another file of the site {@code siteId}
   * has sealed. Call it before their merge, outside a transaction.
   */
  public static void recordBranches(Database database, int siteId, List<Batch> receivedBatches) {
    for (Batch batch : receivedBatches) {
      if (batch.header().siteId() == siteId && !new AppliedBatches(database).isApplied(batch)) {
        long[] clocks = listFoldedClocks(batch);
        if (clocks.length > 0) {
          database.runInTransaction(() -> new FoldedClockStore(database).addReceivedClocks(clocks));
        }
      }
    }
  }

  /**
   * A batch does not list a DELETE that is folded with a later INSERT, because its row has both.
   */
  private static long[] listFoldedClocks(Batch batch) {
    LongStream.Builder clocks = LongStream.builder();
    Arrays.stream(batch.readFoldedClocks()).forEach(clocks);
    batch.forEachRow(
        (tableId, row) -> {
          if (row.deleteTime() != null && row.insertTime() != null && row.isVisible()) {
            clocks.add(row.deleteTime().clock()).add(row.insertTime().clock());
          }
        });
    return clocks.build().sorted().distinct().toArray();
  }

  /**
   * Returns whether another copy's applied batch can have the write that is being sealed at {@code
   * time}.
   */
  boolean mayBeInAppliedBatch(Timestamp time) {
    return new AppliedBatches(database)
        .mayContainWrite(
            time, sealingBatches.stream().map(Batch::hash).collect(Collectors.toSet()));
  }

  /**
   * Returns whether the batch of the edit at {@code editTime} has folded this site's write at
   * {@code writeTime}.
   */
  boolean isFoldedInto(Timestamp writeTime, Timestamp editTime) {
    if (editTime.siteId() != writeTime.siteId()) {
      return false;
    }
    if (unstoredFolds == null) {
      unstoredFolds = sealingBatches.stream().map(Batch::readFoldedClocks).toList();
    }
    return Stream.concat(unstoredFolds.stream(), store.listFolds(editTime.clock()).stream())
        .anyMatch(
            clocks ->
                Arrays.binarySearch(clocks, editTime.clock()) >= 0
                    && Arrays.binarySearch(clocks, writeTime.clock()) >= 0);
  }

  /** Returns whether the folds of the site's batch that has {@code editTime} can be unknown. */
  boolean mayLackFolds(Timestamp editTime) {
    return UnexaminedPeriod.mayLackBatch(database, editTime);
  }

  boolean isSealing() {
    return !sealingBatches.isEmpty();
  }
}
