package io.syncline.pages;

import io.syncline.core.value.Value;
import io.syncline.pages.OperationResolver.Source;
import io.syncline.pages.btree.EditSet;
import io.syncline.pages.btree.PlannedPages;
import io.syncline.pages.file.PageWriteAbortedException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;

/**
 * The operations on one table, and its planned version. It keeps every operation, so that it can
 * repeat those on the rows that clients change, or all if the pages are lost. Thread-safe, and
 * applies operations in one task at a time.
 */
final class TableStream {
  private final StreamContext context;
  private final List<String> keyColumnNames;
  private final EditSet pendingOperations;
  private final EditSet appliedOperations;
  private final List<Source> sources = new ArrayList<>();
  private final List<List<String>> columnNamesBySource = new ArrayList<>();

  /** Each runs when the operations that preceded it have been resolved. */
  private final List<Runnable> listeners = new ArrayList<>();

  private volatile PlannedTable table;
  private boolean isScheduled;

  TableStream(
      TableLayout layout, List<String> keyColumnNames, StreamContext context, PlannedPages pages) {
    this.context = context;
    this.keyColumnNames = keyColumnNames;
    table = new PlannedTable(layout, context, pages);
    pendingOperations = createKeySet();
    appliedOperations = createKeySet();
  }

  private EditSet createKeySet() {
    return new EditSet(context.space(), table.layout.findKeyOrder());
  }

  PlannedTable getTable() {
    return table;
  }

  synchronized RowSink openSink(List<String> columnNames, RowResolver resolver) {
    sources.add(createSource(resolver, columnNames));
    columnNamesBySource.add(columnNames);
    return new RowSink(
        table.layout,
        sources.size() - 1,
        pendingOperations.openWriter(context.bufferSize()),
        context.space());
  }

  private Source createSource(RowResolver resolver, List<String> columnNames) {
    return new Source(
        resolver, columnNames.stream().mapToInt(table.layout::getColumnIndex).toArray());
  }

  synchronized void addListener(Runnable listener) {
    listeners.add(listener);
  }

  long getPendingByteCount() {
    return pendingOperations.getByteCount();
  }

  synchronized boolean hasPendingWork() {
    return !pendingOperations.isEmpty() || !listeners.isEmpty();
  }

  /** Starts applying the pending operations, unless a task does that already. */
  void scheduleOperations() {
    synchronized (this) {
      if (isScheduled || !hasPendingWork()) {
        return;
      }
      isScheduled = true;
    }
    context.tasks().submitTask(this::applyOperations);
  }

  private void applyOperations() {
    EditSet operations = createKeySet();
    List<Source> knownSources;
    List<Runnable> dueListeners;
    synchronized (this) {
      operations.takeEdits(pendingOperations);
      knownSources = List.copyOf(sources);
      dueListeners = List.copyOf(listeners);
    }
    try {
      if (!operations.isEmpty()) {
        table.applyOperations(operations, knownSources);
      }
    } finally {
      appliedOperations.takeEdits(operations);
    }
    dueListeners.forEach(Runnable::run);
    synchronized (this) {
      listeners.subList(0, dueListeners.size()).clear();
      isScheduled = false;
    }
  }

  /**
   * During a rebase, takes over the rows that clients have changed, and queues their operations.
   */
  void followClients(SchemaLayouts layouts, Map<String, List<List<Value>>> exemptedKeys) {
    if (table.rows.isDetached()) {
      revertRows(
          table.layout.indexes.stream()
              .flatMap(index -> exemptedKeys.getOrDefault(index.name(), List.of()).stream())
              .toList());
    }
    table.replaceLayout(layouts.getLayout(table.layout.name, keyColumnNames));
  }

  private void revertRows(List<List<Value>> otherKeys) {
    try (EditSet keys = createKeySet()) {
      TableRebase.revertChangedRows(table, otherKeys, keys);
      EditSet repeated = createKeySet();
      try (EditSet.Writer writer = repeated.openWriter(context.bufferSize())) {
        appliedOperations.copyEdits(keys, writer);
      }
      prependOperations(repeated);
    }
  }

  /** Forgets the planned trees, and queues all operations. No task may be running. */
  synchronized void restartPlan(SchemaLayouts layouts, PlannedPages pages) {
    TableLayout layout = layouts.getLayout(table.layout.name, keyColumnNames);
    if (!layout.hasSameKey(table.layout)) {
      throw new PageWriteAbortedException("a client changed the key of table " + layout.name);
    }
    table.indexes.forEach(IndexStream::discardEdits);
    table = new PlannedTable(layout, context, pages);
    for (int index = 0; index < sources.size(); index++) {
      sources.set(
          index, createSource(sources.get(index).resolver(), columnNamesBySource.get(index)));
    }
    prependOperations(appliedOperations);
    isScheduled = false;
  }

  private synchronized void prependOperations(EditSet operations) {
    operations.takeEdits(pendingOperations);
    pendingOperations.takeEdits(operations);
  }
}
