package io.syncline.pages;

import io.syncline.pages.btree.PageOwners;
import io.syncline.pages.btree.ReleasedPlan;
import io.syncline.pages.file.PlanTooLargeException;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Plans one table's changes, in the order of their arrival and in one task at a time.
 *
 * <p>A plan takes about 250 bytes of heap per row. So the plan of a finished table that exceeds the
 * transaction's {@link Budget} is reduced to its sets of pages. If a client's commit or a further
 * change then affects the table, all of it is planned again, and that plan is kept.
 */
final class TableWorker {
  private final TransactionScope scope;
  private final PageOwners owners;
  private final Budget budget;
  private final List<RowChanges> queuedChanges = new ArrayList<>();
  private final List<RowChanges> plannedChanges = new ArrayList<>();
  private boolean isScheduled;
  private boolean needsPlanning;
  private boolean isFinished;
  private boolean isRetained;
  private @Nullable TablePlan plan;
  private @Nullable ReleasedPlan releasedPlan;
  private Map<String, Long> sequenceCounter = Map.of();

  /** The rows of finished tables whose plans a transaction keeps. Thread-safe. */
  static final class Budget {
    private long maxRowCount = 330_000;
    private long rowCount;
    private long requiredRowCount;

    synchronized void setMaxRowCount(long maxRowCount) {
      this.maxRowCount = maxRowCount;
    }

    private synchronized boolean tryRetainRows(long count) {
      boolean fits = rowCount + count <= maxRowCount;
      rowCount += fits ? count : 0;
      return fits;
    }

    private synchronized void requireRows(long count) {
      requiredRowCount += count;
      if (requiredRowCount > Math.max(count, 2 * maxRowCount)) {
        throw new PlanTooLargeException(
            "the tables that clients are writing have too many planned rows: rowCount="
                + requiredRowCount);
      }
    }
  }

  TableWorker(TransactionScope scope, PageOwners owners, Budget budget) {
    this.scope = scope;
    this.owners = owners;
    this.budget = budget;
  }

  synchronized void addChanges(RowChanges changes, boolean isLast) {
    queuedChanges.add(changes);
    needsPlanning = true;
    isFinished |= isLast;
  }

  void schedulePlanning() {
    synchronized (this) {
      if (isScheduled || !needsPlanning) {
        return;
      }
      isScheduled = true;
    }
    scope.tasks.submitTask(this::planQueuedChanges);
  }

  /**
   * Follows {@link PageOwners#discardOwners}. No table may be planned until the tasks have ended.
   */
  void scheduleValidation(BitSet changedPages) {
    TablePlan current = plan;
    if (current != null) {
      scope.tasks.submitTask(() -> current.validatePlan(changedPages));
      requestPlanning();
    } else if (releasedPlan != null && !releasedPlan.validatePages(changedPages)) {
      requestPlanning();
    }
  }

  void scheduleUniquenessCheck() {
    TablePlan current = plan;
    if (current != null) {
      scope.tasks.submitTask(() -> current.checkUniqueness(scope.duplicateKeys));
    }
  }

  /** Returns the greatest inserted rowid by table name, if the table has AUTOINCREMENT. */
  Map<String, Long> getSequenceCounter() {
    return sequenceCounter;
  }

  /** Cancels all planned rows of an unfinished table that has no index. */
  void cancelRows() {
    if (plan != null) {
      plan.cancelRows();
      requestPlanning();
    }
  }

  private synchronized void requestPlanning() {
    needsPlanning = true;
  }

  private synchronized @Nullable List<RowChanges> takeChanges() {
    List<RowChanges> changes = needsPlanning ? List.copyOf(queuedChanges) : null;
    queuedChanges.clear();
    isScheduled = needsPlanning;
    needsPlanning = false;
    return changes;
  }

  private synchronized boolean isComplete() {
    return isFinished && !needsPlanning;
  }

  private void planQueuedChanges() {
    for (List<RowChanges> batch = takeChanges(); batch != null; batch = takeChanges()) {
      plannedChanges.addAll(batch);
      if (releasedPlan == null) {
        batch.forEach(this::addRows);
      } else {
        budget.requireRows(countRows());
        isRetained = true;
        releasedPlan.revertPages();
        releasedPlan = null;
        plannedChanges.forEach(this::addRows);
      }
      TablePlan current = Objects.requireNonNull(plan);
      current.planRows();
      sequenceCounter = current.findSequenceCounter();
      batch.forEach(RowChanges::finishPlanning);
      if (!isRetained && isComplete()) {
        retainOrReleasePlan(current);
      }
    }
  }

  private void addRows(RowChanges changes) {
    TableLayout layout =
        scope.layouts.getLayout(changes.getTableName(), changes.getKeyColumnNames());
    if (plan == null) {
      plan = new TablePlan(layout, scope.store, owners, scope.tasks);
    } else if (plan.layout != layout) {
      throw new IllegalArgumentException("the key columns differ for table " + layout.name);
    }
    plan.addRows(changes);
  }

  private void retainOrReleasePlan(TablePlan current) {
    isRetained = budget.tryRetainRows(countRows());
    if (!isRetained) {
      current.checkUniqueness(scope.duplicateKeys);
      releasedPlan = current.releasePlan(owners);
      plan = null;
    }
  }

  private long countRows() {
    long rowCount = 0;
    for (RowChanges changes : plannedChanges) {
      rowCount += changes.getRowCount();
    }
    return rowCount;
  }
}
