package io.syncline.pages;

import io.syncline.core.sql.SqlText;
import io.syncline.pages.btree.HeapBudget;
import io.syncline.pages.btree.PageOwners;
import io.syncline.pages.file.PageCommit;
import io.syncline.pages.file.WalTransaction;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.atomic.AtomicBoolean;

/** A transaction that keeps an object for each row and index entry on the heap. */
final class InMemoryTransaction implements PageTransaction {
  /** A table with this many rows is worth the free pages that keep clients from taking its own. */
  private static final int MIN_RESERVING_ROW_COUNT = 10_000;

  private final WalTransaction store;
  private final SchemaLayouts layouts;
  private final TransactionScope scope;

  private final PageOwners owners;
  private final Map<String, TableWorker> workers = new ConcurrentSkipListMap<>();

  /** During a rebase, planning waits until the caller has replaced the rows that became stale. */
  private volatile boolean isRebasing;

  private final TableWorker.Budget budget = new TableWorker.Budget();
  private final AtomicBoolean hasReservedPages = new AtomicBoolean();

  InMemoryTransaction(TransactionScope scope) {
    this.scope = scope;
    store = scope.store;
    layouts = scope.layouts;

    owners = new PageOwners(store);
  }

  @Override
  public void putRows(RowChanges changes) {
    addChanges(changes, /* isLast= */ false);
  }

  @Override
  public void putLastRows(RowChanges changes) {
    if (changes.getRowCount() >= MIN_RESERVING_ROW_COUNT && !hasReservedPages.getAndSet(true)) {
      store.reservePagesForClients(0.25);
    }
    addChanges(changes, /* isLast= */ true);
  }

  @Override
  public void setMaxRetainedRowCount(long rowCount) {
    budget.setMaxRowCount(rowCount);
  }

  @Override
  public void setMaxFrameCount(long frameCount) {
    store.setMaxFrameCount(frameCount);
  }

  private void addChanges(RowChanges changes, boolean isLast) {
    TableWorker worker =
        workers.computeIfAbsent(
            SqlText.foldCase(changes.getTableName()),
            unused -> new TableWorker(scope, owners, budget));
    worker.addChanges(changes, isLast);
    if (!isRebasing) {
      worker.schedulePlanning();
    }
  }

  @Override
  public void expectClientCommits() {
    store.expectClientCommits();
  }

  @Override
  public void skipFinalSync() {
    store.skipFinalSync();
  }

  @Override
  public RowReader openReader(
      String tableName, List<String> keyColumnNames, List<String> columnNames) {
    try {
      return new RowReader(
          layouts.getLayout(tableName, keyColumnNames),
          columnNames,
          store,
          HeapBudget::checkRecordSize);
    } catch (RuntimeException e) {
      throw PlanningErrors.translateError(e);
    }
  }

  @Override
  public void awaitRows() {
    workers.values().forEach(TableWorker::schedulePlanning);
    scope.awaitTasks();
  }

  @Override
  public PageCommit commit(Runnable onRebase) {
    if (isRebasing) {
      throw new IllegalStateException("commit was already called");
    }
    completePlans();
    isRebasing = true;
    return scope.commitPlan(
        changedPages -> {
          validatePlans(changedPages);
          onRebase.run();
          completePlans();
        });
  }

  private void validatePlans(BitSet changedPages) {
    if (changedPages.isEmpty()) {
      return;
    }
    owners.discardOwners(changedPages);
    workers.values().forEach(worker -> worker.scheduleValidation(changedPages));
    scope.awaitTasks();
  }

  private void completePlans() {
    awaitRows();
    workers.values().forEach(TableWorker::scheduleUniquenessCheck);
    scope.awaitTasks();
    if (!scope.duplicateKeys.isEmpty()) {
      throw new DuplicateKeysException(scope.duplicateKeys);
    }
    putSequenceRows();
  }

  private void putSequenceRows() {
    Map<String, Long> maxRowidsByTable = new TreeMap<>();
    workers.values().forEach(worker -> maxRowidsByTable.putAll(worker.getSequenceCounter()));
    TableWorker counters = workers.get(SequenceCounters.TABLE_NAME);
    if (counters != null) {
      counters.cancelRows();
    }
    if (!maxRowidsByTable.isEmpty()) {
      putRows(SequenceCounters.createChanges(layouts.getConnection(), maxRowidsByTable));
    }
    awaitRows();
  }

  @Override
  public void close() {
    scope.close();
  }
}
