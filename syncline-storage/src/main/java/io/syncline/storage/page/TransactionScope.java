package io.syncline.storage.page;

import io.syncline.storage.page.btree.TaskPool;
import io.syncline.storage.page.file.PageCommit;
import io.syncline.storage.page.file.WalTransaction;
import java.util.function.Consumer;

/** The snapshot, schema and tasks of one transaction of a {@link PageWriter}. */
final class TransactionScope implements AutoCloseable {
  final WalTransaction store;
  final SchemaLayouts layouts;
  final TaskPool tasks;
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
