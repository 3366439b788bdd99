package io.syncline.pages;

import io.syncline.pages.btree.Tree;
import io.syncline.pages.btree.TreeEraser;
import io.syncline.pages.btree.TreeScan;
import io.syncline.pages.file.PageSource;
import io.syncline.pages.file.PageWriteAbortedException;
import io.syncline.pages.file.WalTransaction;
import io.syncline.pages.sqlite.Database;
import java.nio.file.Path;
import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * One commit that fills or empties whole tables which no client writes. It keeps its snapshot
 * pinned until it is closed, and can tell until then which source rows clients have changed.
 */
public final class BulkTransaction implements AutoCloseable {
  private final TransactionScope scope;
  private final WalTransaction store;
  private final Path sortPath;
  private final Map<TableCopy, TreeScan> scans = new LinkedHashMap<>();
  private @Nullable PageSource scannedSnapshot;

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
          scannedSnapshot = store.retainSnapshot();
          for (TableCopy copy : copies) {
            try (TableBuilder builder =
                new TableBuilder(
                    getLayout(copy.sourceName()), getLayout(copy.targetName()), copy, store)) {
              scans.put(copy, builder.buildTable(scope.tasks, sortPath));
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
   * Repeats in the copies what clients have changed in the sources since, in the write transaction
   * of {@code database}, which must not have changed them itself.
   *
   * @throws PageWriteAbortedException if a client has changed the schema
   */
  public void refreshCopies(Database database) {
    store.followLaterCommits(changedPages);
    try {
      scans.forEach(
          (copy, scan) -> {
            CopyRefresher refresher =
                new CopyRefresher(
                    database,
                    new CopiedRow(
                        getLayout(copy.sourceName()), getLayout(copy.targetName()), copy));
            scan.visitChanges(
                Objects.requireNonNull(scannedSnapshot),
                changedPages,
                refresher::deleteRow,
                refresher::insertRow);
          });
    } catch (RuntimeException e) {
      throw PlanningErrors.translateError(e);
    }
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
