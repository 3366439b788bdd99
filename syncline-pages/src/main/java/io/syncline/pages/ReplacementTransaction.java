package io.syncline.pages;

import io.syncline.core.sql.SqlText;
import io.syncline.core.time.Clock;
import io.syncline.pages.btree.PageForest;
import io.syncline.pages.btree.TaskPool;
import io.syncline.pages.btree.TreeReplacer;
import io.syncline.pages.file.PageCommit;
import io.syncline.pages.file.PageWriteAbortedException;
import io.syncline.pages.file.WalSettings;
import io.syncline.pages.sqlite.Database;
import java.nio.file.Path;
import java.util.BitSet;
import java.util.Collection;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.Executor;
import java.util.function.Consumer;

/**
 * One commit that replaces whole tables, with their indexes, by those of a source database. It
 * discards what clients write to those tables meanwhile, so the caller repeats their changes in the
 * source. Other tables keep every commit. A {@link PageWriteAbortedException} means that nothing
 * was committed; after any exception the transaction can only be closed.
 */
public final class ReplacementTransaction implements AutoCloseable {
  private static final int TASK_PAGE_COUNT = 256;
  private static final int BUFFER_BYTES = 8 << 20;

  private final TransactionScope source;
  private final TransactionScope target;
  private final TreeReplacer replacer;
  private final Side sourceSide;
  private final Side targetSide;

  /** A table or an index. {@code sql} is empty for an automatic index. */
  private record TreeDefinition(String name, String sql) {}

  /** The schema and the changes of one of the two databases. */
  private static final class Side {
    final Map<String, Map<TreeDefinition, Integer>> rootsByTable = new HashMap<>();
    final Map<Integer, String> watchedTablesByRoot = new HashMap<>();
    final PageForest watchedTrees;

    /** The pages that have changed since the plan was last updated. */
    final BitSet changedPages = new BitSet();

    Side(TransactionScope scope, TaskPool tasks) {
      watchedTrees = new PageForest(scope.store, tasks);

      Database database = scope.layouts.getConnection();

      database.forEachRow(
          "SELECT tbl_name, name, ifnull(sql, ''), rootpage FROM sqlite_schema WHERE rootpage > 0",
          row ->
              rootsByTable
                  .computeIfAbsent(SqlText.foldCase(row.getString(0)), name -> new HashMap<>())
                  .put(new TreeDefinition(row.getString(1), row.getString(2)), row.getInt(3)));

      if ((int) database.readSchemaCookie() != scope.store.getSchemaCookie()) {
        throw new PageWriteAbortedException("a client changed the schema");
      }
    }

    Map<TreeDefinition, Integer> getRoots(String tableName) {
      return rootsByTable.getOrDefault(SqlText.foldCase(tableName), Map.of());
    }

    void watchTable(String tableName) {
      for (int root : getRoots(tableName).values()) {
        watchedTablesByRoot.put(root, tableName);
        watchedTrees.addTree(root);
      }
      watchedTrees.updateTrees();
    }

    /** Returns the watched tables that had one of {@code pages}. */
    Set<String> recordChanges(BitSet pages) {
      changedPages.or(pages);
      Set<String> tableNames = new TreeSet<>();
      watchedTrees
          .invalidatePages(pages)
          .forEach(root -> tableNames.add(watchedTablesByRoot.get(root)));
      watchedTrees.updateTrees();
      return tableNames;
    }
  }

  /** A transaction that has pinned the target's last commit and has no source yet. */
  public static final class Start implements AutoCloseable {
    private final TransactionScope target;

    /** {@code writer} writes {@code file}. */
    public Start(PageWriter writer, Path file) {
      PlatformSelfTest.checkPlatform(file);
      target = writer.openScope(() -> {});
    }

    /** Pins the last commit of the source, whose schema must not change from then on. */
    public ReplacementTransaction openSource(PageWriter sourceReader) {
      TransactionScope source = sourceReader.openScope(() -> {});
      try {
        return new ReplacementTransaction(source, target);
      } catch (RuntimeException e) {
        source.close();
        throw e;
      }
    }

    @Override
    public void close() {
      target.close();
    }
  }

  private ReplacementTransaction(TransactionScope source, TransactionScope target) {
    this.source = source;
    this.target = target;
    replacer = new TreeReplacer(source.store, target.store, target.tasks);
    sourceSide = new Side(source, target.tasks);
    targetSide = new Side(target, target.tasks);
    target.store.expectClientCommits(); // Else a client's first fsync would flush every frame.
  }

  /** Returns a writer that leaves at least {@code gapSize} bytes of the WAL to clients. */
  public static PageWriter createWriter(Path file, Clock clock, Executor executor, int gapSize) {
    WalSettings defaults = WalSettings.DEFAULT;
    WalSettings settings =
        new WalSettings(
            BUFFER_BYTES,
            Math.max(defaults.minGapSize(), gapSize),
            defaults.rebaseTimeoutNanos(),
            defaults.fileDecorator());
    return new PageWriter(file, clock, executor, settings, TASK_PAGE_COUNT);
  }

  /** Reports later changes of these tables in either database. Call it first. */
  public void watchTables(Collection<String> tableNames) {
    runTask(
        () -> {
          tableNames.forEach(sourceSide::watchTable);
          tableNames.forEach(targetSide::watchTable);
        });
  }

  /** Adds tables to those that the commit replaces. Both databases must define them alike. */
  public void replaceTables(Collection<String> tableNames) {
    target.awaitTasks();
    for (String tableName : tableNames) {
      Map<TreeDefinition, Integer> sourceRoots = sourceSide.getRoots(tableName);
      Map<TreeDefinition, Integer> targetRoots = targetSide.getRoots(tableName);
      if (sourceRoots.isEmpty() || !sourceRoots.keySet().equals(targetRoots.keySet())) {
        throw new PageWriteAbortedException(
            "the source has another definition of table " + tableName);
      }
      sourceRoots.forEach(
          (tree, root) -> replacer.addTree(root, Objects.requireNonNull(targetRoots.get(tree))));
    }
  }

  /** Starts copying on the executor. The caller may commit to the source meanwhile. */
  public void startCopy() {
    target.tasks.submitTask(this::updatePlan);
  }

  /** Moves to the source's last commit, and returns the watched tables that have changed in it. */
  public Set<String> followSource() {
    target.awaitTasks();
    BitSet pages = new BitSet();
    source.store.followLaterCommits(pages);
    return recordChanges(sourceSide, pages);
  }

  /** Lets clients go on if a rebase takes long. Another rebase then follows. */
  public void releaseLockAfterDeadline() {
    target.store.releaseLockAfterDeadline();
  }

  /**
   * Commits durably, on top of whatever clients have committed meanwhile.
   *
   * @param onRebase starts under the write lock, at least once. It receives the watched tables that
   *     clients have changed, and may call {@link #followSource} and {@link #replaceTables}
   */
  public PageCommit commit(Consumer<Set<String>> onRebase) {
    target.awaitTasks();
    runTask(this::updatePlan);
    return target.commitPlan(
        pages -> {
          targetSide.changedPages.or(pages);
          onRebase.accept(recordChanges(targetSide, target.store.getClientPages()));
          runTask(this::updatePlan);
        });
  }

  private Set<String> recordChanges(Side side, BitSet pages) {
    Set<String> tableNames = new TreeSet<>();
    runTask(() -> tableNames.addAll(side.recordChanges(pages)));
    return tableNames;
  }

  private void updatePlan() {
    replacer.updatePlan(sourceSide.changedPages, targetSide.changedPages);
    sourceSide.changedPages.clear();
    targetSide.changedPages.clear();
  }

  private void runTask(Runnable work) {
    target.tasks.submitTask(work);
    target.awaitTasks();
  }

  @Override
  public void close() {
    try (source) {
      target.close();
    }
  }
}
