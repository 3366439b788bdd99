package io.syncline.storage.page;

import io.syncline.storage.page.btree.RowidRange;
import io.syncline.storage.page.btree.TableLeaves;
import io.syncline.storage.page.btree.Tree;
import io.syncline.storage.page.btree.TreeEraser;
import io.syncline.storage.page.file.PageWriteAbortedException;
import io.syncline.storage.page.file.WalTransaction;
import java.nio.file.Path;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/**
 * One commit that fills or empties whole tables which no client writes. It keeps its snapshot
 * pinned until it is closed, and can tell until then which source rows clients have changed.
 */
public final class BulkTransaction implements AutoCloseable {
  private final TransactionScope scope;
  private final WalTransaction store;
  private final Path sortPath;
  private final Map<TableCopy, TableLeaves> sourceLeaves = new HashMap<>();

  /** The pages that clients have written since the sources were scanned. */
  private final BitSet changedPages = new BitSet();

  BulkTransaction(TransactionScope scope, Path sortPath) {
    this.scope = scope;
    this.sortPath = sortPath;
    store = scope.store;
  }

  /** Commits {@code copies} of one snapshot, without an fsync. */
  public void copyTables(List<TableCopy> copies) {
    commitWork(
        () -> {
          store.reservePagesForClients(1);
          for (TableCopy copy : copies) {
            try (TableBuilder builder =
                new TableBuilder(
                    getLayout(copy.sourceName()),
                    getLayout(copy.targetName()),
                    copy.sourceColumnsByTarget(),
                    store)) {
              sourceLeaves.put(copy, builder.buildTable(scope.tasks, sortPath));
            }
          }
        });
  }

  /** Commits the deletion of all rows of {@code tableNames}, without an fsync. */
  public void clearTables(List<String> tableNames) {
    commitWork(
        () -> {
          for (String name : tableNames) {
            TableLayout table = getLayout(name);
            TreeEraser.eraseTree(
                new Tree(store, table.rootPageNumber, table.tableOrder), scope.tasks);
            for (IndexLayout index : table.indexes) {
              TreeEraser.eraseTree(
                  new Tree(store, index.rootPageNumber(), index.keyOrder()), scope.tasks);
            }
          }
        });
  }

  /** Returns the number of frames in the WAL that this transaction has verified or written. */
  public int getVerifiedFrameCount() {
    return store.getVerifiedFrameCount();
  }

  /**
   * Returns ranges that include every source row that was changed after it was copied. The caller
   * holds the write lock.
   *
   * @throws PageWriteAbortedException if a client has changed the schema
   */
  public List<RowidRange> findChangedRanges(TableCopy copy) {
    store.followLaterCommits(changedPages);
    return Objects.requireNonNull(sourceLeaves.get(copy)).findChangedRanges(changedPages);
  }

  /** Repeats all of {@code work} if a client takes one of its pages or overwrites its frames. */
  private void commitWork(Runnable work) {
    store.skipFinalSync();
    runTask(work);
    scope.commitPlan(
        pages -> {
          changedPages.or(pages);
          if (store.usesAnyPage(pages)) {
            store.revertAllPages();
            changedPages.clear();
            runTask(work);
          }
        });
  }

  private void runTask(Runnable work) {
    scope.tasks.submitTask(work);
    scope.awaitTasks();
  }

  private TableLayout getLayout(String tableName) {
    return scope.layouts.getLayout(tableName, List.of());
  }

  @Override
  public void close() {
    scope.close();
  }
}
