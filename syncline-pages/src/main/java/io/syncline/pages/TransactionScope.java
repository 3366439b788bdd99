package io.syncline.pages;

import io.syncline.core.value.Value;
import io.syncline.pages.btree.TaskPool;
import io.syncline.pages.file.PageCommit;
import io.syncline.pages.file.WalTransaction;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.function.Consumer;

/** The snapshot, schema and tasks of one transaction of a {@link PageWriter}. */
final class TransactionScope implements AutoCloseable {
  final WalTransaction store;
  final SchemaLayouts layouts;
  final TaskPool tasks;

  /** By the name of an enforcing index, the planned rows that it would have to exempt. */
  final Map<String, List<List<Value>>> duplicateKeys = new ConcurrentSkipListMap<>();

  private final Consumer<Boolean> closeListener;
  private boolean isCommitted;
  private boolean isClosed;

  /** {@code closeListener} learns whether the transaction committed. */
  TransactionScope(
      WalTransaction store,
      SchemaLayouts layouts,
      TaskPool tasks,
      Consumer<Boolean> closeListener) {
    this.store = store;
    this.layouts = layouts;
    this.tasks = tasks;
    this.closeListener = closeListener;
  }

  void awaitTasks() {
    try {
      tasks.awaitTasks();
    } catch (RuntimeException e) {
      throw PlanningErrors.translateError(e);
    }
  }

  PageCommit commitPlan(WalTransaction.Plan plan) {
    PageCommit commit = store.commitPlan(plan);
    isCommitted = true;
    return commit;
  }

  @Override
  public void close() {
    if (isClosed) {
      return;
    }
    isClosed = true;
    tasks.cancelTasks();
    try {
      store.close();
    } finally {
      closeListener.accept(isCommitted);
    }
  }
}
