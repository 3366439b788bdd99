package io.syncline.storage.page;

import io.syncline.core.sql.SqlText;
import io.syncline.storage.page.btree.PageOwners;
import io.syncline.storage.page.btree.TaskPool;
import io.syncline.storage.page.file.PageCommit;
import io.syncline.storage.page.file.PageWriteAbortedException;
import io.syncline.storage.page.file.WalTransaction;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentSkipListMap;
import org.jspecify.annotations.Nullable;

/**
 * Row operations on any tables that become one commit. It fires no trigger and ignores CHECK and
 * FOREIGN KEY constraints. A {@link PageWriteAbortedException} from any method means that nothing
 * was committed; after any exception the transaction can only be closed.
 */
public final class PageTransaction implements AutoCloseable {
  private final WalTransaction store;
  private final SchemaLayouts layouts;
  private final TransactionScope scope;
  private final TaskPool tasks;

  private final PageOwners owners;
  private final Map<String, TableWorker> workers = new ConcurrentSkipListMap<>();

  /** During a rebase, planning waits until the caller has replaced the rows that became stale. */
  private volatile boolean isRebasing;

  /** Plans one table's changes, in the order of their arrival and in one task at a time. */
  private final class TableWorker {
    private final List<RowChanges> queuedChanges = new ArrayList<>();
    private boolean isScheduled;
    private boolean needsPlanning;
    private @Nullable TablePlan plan;

    synchronized void addChanges(List<RowChanges> changes) {
      queuedChanges.addAll(changes);
      needsPlanning = true;
    }

    void schedulePlanning() {
      synchronized (this) {
        if (isScheduled || !needsPlanning) {
          return;
        }
        isScheduled = true;
      }
      tasks.submitTask(this::planQueuedChanges);
    }

    private synchronized @Nullable List<RowChanges> takeChanges() {
      List<RowChanges> changes = needsPlanning ? List.copyOf(queuedChanges) : null;
      queuedChanges.clear();
      isScheduled = needsPlanning;
      needsPlanning = false;
      return changes;
    }

    private void planQueuedChanges() {
      for (List<RowChanges> batch = takeChanges(); batch != null; batch = takeChanges()) {
        for (RowChanges changes : batch) {
          TableLayout layout =
              layouts.getLayout(changes.getTableName(), changes.getKeyColumnNames());
          if (plan == null) {
            plan = new TablePlan(layout, store, owners, tasks);
          } else if (plan.layout != layout) {
            throw new IllegalArgumentException("the key columns differ for table " + layout.name);
          }
          plan.addRows(changes);
        }
        if (plan != null) {
          plan.planRows();
        }
      }
    }
  }

  PageTransaction(TransactionScope scope) {
    this.scope = scope;
    store = scope.store;
    layouts = scope.layouts;
    tasks = scope.tasks;
    owners = new PageOwners(store);
    tasks.submitTask(layouts::loadSchema);
  }

  /**
   * Starts planning {@code changes}. An operation replaces an earlier one on the same key, and sees
   * the stored row. Thread-safe.
   */
  public void putRows(RowChanges changes) {
    TableWorker worker =
        workers.computeIfAbsent(
            SqlText.foldCase(changes.getTableName()), unused -> new TableWorker());
    worker.addChanges(List.of(changes));
    if (!isRebasing) {
      worker.schedulePlanning();
    }
  }

  /**
   * Keeps a client's first fsync short too, at the disk's speed. Call it before {@link #putRows}.
   */
  public void expectClientCommits() {
    store.expectClientCommits();
  }

  /**
   * Commits like synchronous=NORMAL: a power loss can undo the whole commit until the WAL's next
   * sync, so the caller must not acknowledge it before then.
   */
  public void skipFinalSync() {
    store.skipFinalSync();
  }

  /** Opens a reader, with key columns as in {@link RowChanges#getKeyColumnNames}. Thread-safe. */
  public RowReader openReader(
      String tableName, List<String> keyColumnNames, List<String> columnNames) {
    try {
      return new RowReader(layouts.getLayout(tableName, keyColumnNames), columnNames, store);
    } catch (RuntimeException e) {
      throw PlanningErrors.translateError(e);
    }
  }

  /** Waits until every row is resolved against the present snapshot. */
  public void awaitRows() {
    workers.values().forEach(TableWorker::schedulePlanning);
    scope.awaitTasks();
  }

  /**
   * Commits durably, on top of whatever clients have committed meanwhile. After an exception other
   * than an abort, or one from the caller's own code, the commit may or may not be stored.
   *
   * @param onRebase runs at least once, each time the snapshot has moved to the last commit and the
   *     write lock is held; it may call {@link #putRows} and {@link #awaitRows}
   */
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
    for (TableWorker worker : workers.values()) {
      TablePlan plan = worker.plan;
      if (plan != null) {
        tasks.submitTask(() -> plan.validatePlan(changedPages));
        worker.addChanges(List.of());
      }
    }
    scope.awaitTasks();
  }

  private void completePlans() {
    awaitRows();
    for (TableWorker worker : workers.values()) {
      if (worker.plan != null) {
        tasks.submitTask(worker.plan::checkUniqueness);
      }
    }
    scope.awaitTasks();
    putSequenceRows();
  }

  private void putSequenceRows() {
    Map<String, Long> maxRowidsByTable = new TreeMap<>();
    for (TableWorker worker : workers.values()) {
      TablePlan plan = worker.plan;
      if (plan != null && plan.layout.isAutoincrement) {
        plan.findMaxInsertedRowid()
            .ifPresent(rowid -> maxRowidsByTable.put(plan.layout.name, rowid));
      } else if (plan != null && plan.layout.name.equals(SequenceCounters.TABLE_NAME)) {
        plan.cancelRows();
        worker.addChanges(List.of());
      }
    }
    if (!maxRowidsByTable.isEmpty()) {
      putRows(SequenceCounters.createChanges(layouts.getConnection(), maxRowidsByTable));
    }
    awaitRows();
  }

  /** Waits for the running tasks and releases the snapshot, so that a checkpoint can pass it. */
  @Override
  public void close() {
    scope.close();
  }
}
