package io.syncline.pages;

import io.syncline.pages.btree.PlannedPages;
import io.syncline.pages.btree.Tree;
import io.syncline.pages.btree.TreeEraser;
import io.syncline.pages.btree.TreeScan;
import io.syncline.pages.file.PageSource;
import io.syncline.pages.file.PageWriteAbortedException;
import io.syncline.pages.file.WalTransaction;
import io.syncline.pages.sort.SortSpace;
import io.syncline.pages.sqlite.Database;
import java.nio.file.Path;
import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * One commit that fills or empties whole tables which no client writes. It keeps its snapshot
 * pinned until it is closed, and can tell until then which source rows clients have changed.
 */
public final class BulkTransaction implements AutoCloseable {
  private final TransactionScope scope;
  private final WalTransaction store;
  private final Path sortPath;
  private final @Nullable Function<TransactionScope, StreamContext> contextFactory;
  private final Map<TableCopy, TreeScan> scans = new LinkedHashMap<>();
  private @Nullable PageSource scannedSnapshot;

  /** The pages that clients have written since the sources were scanned. */
  private final BitSet changedPages = new BitSet();

  private boolean isIncomplete;

  /** With a {@code contextFactory}, tables are built by the streaming writer. */
  BulkTransaction(
      TransactionScope scope,
      Path sortPath,
      @Nullable Function<TransactionScope, StreamContext> contextFactory) {
    this.contextFactory = contextFactory;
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
          if (contextFactory != null) {
            streamTables(copies, contextFactory.apply(scope));
            return;
          }
          for (TableCopy copy : copies) {
            try (TableBuilder builder =
                new TableBuilder(
                    getLayout(copy.sourceName()), getLayout(copy.targetName()), copy, store)) {
              scans.put(copy, builder.buildTable(scope.tasks, sortPath));
            }
          }
        });
  }

  /** It ends early if its frames are lost, and the commit then repeats it. */
  private void streamTables(List<TableCopy> copies, StreamContext context) {
    try (SortSpace space = context.space()) {
      PlannedPages pages = new PlannedPages(store, context.tasks(), space);
      context
          .tasks()
          .runTask(
              () -> {
                for (TableCopy copy : copies) {
                  TableLayout source = getLayout(copy.sourceName());
                  TreeScan scan =
                      new TreeScan(new Tree(store, source.rootPageNumber, source.tableOrder));
                  scans.put(copy, scan);
                  new StreamingTableBuilder(
                          source, getLayout(copy.targetName()), copy, context, pages)
                      .buildTable(scan, scope.tasks.getRangeSize() / 2);
                }
              });
      isIncomplete = context.tasks().pollLostFrames();
    }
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
          if (isIncomplete || store.usesAnyPage(pages)) {
            store.revertAllPages();
            changedPages.clear();
            runTask(work);
          }
          if (isIncomplete) {
            store.repeatRebase();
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
