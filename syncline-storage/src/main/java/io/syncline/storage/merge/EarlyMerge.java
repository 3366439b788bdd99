package io.syncline.storage.merge;

import io.syncline.core.SynclineException;
import io.syncline.core.batch.Batch;
import io.syncline.core.migration.Migration;
import java.util.List;
import java.util.Map;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Applies small batches ahead of a backlog that precedes them in the log, in transactions that a
 * running {@link MergePass} can rebase on. It neither holds a batch nor raises the applied vector:
 * a batch that cannot apply yet stays in the log, and the backlog's merge skips the others.
 */
final class EarlyMerge {
  private static final Logger LOGGER = LoggerFactory.getLogger(EarlyMerge.class);

  private final MergeStores stores;
  private final TransactionSizer sizer;
  private final MergeStart start;
  private final RowDependencies rows;
  private final MergeResult result = new MergeResult();

  EarlyMerge(MergeStores stores, TransactionSizer sizer, MergeStart start, RowDependencies rows) {
    this.stores = stores;
    this.sizer = sizer;
    this.start = start;
    this.rows = rows;
  }

  /** {@code batches} has each site's in chain order. */
  MergeResult mergeBatches(List<Batch> batches) {
    try {
      MergePlan plan = stores.database.callInSnapshot(() -> scheduleBatches(batches));
      if (!plan.batches().isEmpty()) {
        plan.forEachPart(sizer::countFittingBatches, this::mergeOrSplit);
      }
    } catch (MergeStart.OutdatedException e) {
      LOGGER.debug("the replica was replaced or restored during a merge", e);
    }
    return result;
  }

  /** The site's own batches and those of migrations need the checks of an ordinary merge. */
  private MergePlan scheduleBatches(List<Batch> batches) {
    List<Batch> candidates =
        stores.applied.selectUnapplied(batches).stream()
            .filter(
                batch ->
                    batch.header().siteId() != stores.siteId
                        && batch.header().siteId() != 0
                        && !Migration.isReservedSiteId(batch.header().siteId())
                        && !batch.isEnvelope()
                        && !stores.held.contains(batch.hash()))
            .toList();
    return new BatchScheduler(stores, stores.schema.getVersion(), rows)
        .scheduleBatches(candidates, Map.of())
        .selectApplicablePart();
  }

  private void mergeOrSplit(MergePlan part) {
    try {
      stores.updateUnsealedIndex();
      MergeTransaction committed = start.callInTransaction(stores, () -> applyBatches(part));
      rows.recordCommit(committed.getAppliedBatches());
      result.addResult(committed.getResult());
    } catch (SynclineException e) {
      if (!(e instanceof MissingRowException) && !ApplyException.isCausedByBatch(e)) {
        throw e;
      } else if (part.canSplit()) {
        part.forEachHalf(this::mergeOrSplit);
      }
    }
  }

  /** Schedules them again, because an earlier part can have been skipped. */
  private MergeTransaction applyBatches(MergePlan part) {
    stores.connection.markRebasable();
    List<Batch> batches = scheduleBatches(part.batches()).batches();
    MergeTransaction transaction = new MergeTransaction(stores);
    transaction.applyBatches(batches, rows.needsRowCheck(batches));
    return transaction;
  }
}
