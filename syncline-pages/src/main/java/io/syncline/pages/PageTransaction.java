package io.syncline.pages;

import io.syncline.core.sql.SqlText;
import io.syncline.pages.btree.PageOwners;
import io.syncline.pages.file.PageCommit;
import io.syncline.pages.file.PageWriteAbortedException;
import io.syncline.pages.file.PlanTooLargeException;
import io.syncline.pages.file.WalTransaction;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.atomic.AtomicBoolean;

/**
 * Row operations on any tables that become one commit. It fires no trigger and ignores CHECK and
 * FOREIGN KEY constraints. A {@link PageWriteAbortedException} from any method means that nothing
 * was committed; after any exception the transaction can only be closed.
 */
public final class PageTransaction implements AutoCloseable {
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

  PageTransaction(TransactionScope scope) {
    this.scope = scope;
    store = scope.store;
    layouts = scope.layouts;

    owners = new PageOwners(store);
  }

  /**
   * Starts planning {@code changes}. An operation replaces an earlier one on the same key, and sees
   * the stored row. Thread-safe.
   */
  public void putRows(RowChanges changes) {
    addChanges(changes, /* isLast= */ false);
  }

  /**
   * Like {@link #putRows}, for the last changes that are expected for a table. Its plan may then be
   * released from the heap, after which further changes make the whole table be planned again.
   */
  public void putLastRows(RowChanges changes) {
    if (changes.getRowCount() >= MIN_RESERVING_ROW_COUNT && !hasReservedPages.getAndSet(true)) {
      store.reservePagesForClients(0.25);
    }
    addChanges(changes, /* isLast= */ true);
  }

  /** Sets the number of rows above which {@link #putLastRows} releases plans. */
  public void setMaxRetainedRowCount(long rowCount) {
    budget.setMaxRowCount(rowCount);
  }

  /**
   * Makes a plan of more pages abort with {@link PlanTooLargeException}. Call it before {@link
   * #putRows}.
   */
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

  /** Waits for the running tasks and releases the snapshot, so that a checkpoint can pass it. */
  @Override
  public void close() {
    scope.close();
  }
}
