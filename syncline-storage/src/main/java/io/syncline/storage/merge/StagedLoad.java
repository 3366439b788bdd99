package io.syncline.storage.merge;

import io.syncline.core.schema.Catalog;
import io.syncline.core.schema.Table;
import io.syncline.storage.log.Interval;
import io.syncline.storage.page.PageWriter;
import io.syncline.storage.page.ReplacementTransaction;
import io.syncline.storage.page.file.PageCommit;
import io.syncline.storage.page.file.PageWriteAbortedException;
import io.syncline.storage.page.file.WalInspector;
import io.syncline.storage.row.UnsealedRows;
import io.syncline.storage.sqlite.Database;
import io.syncline.storage.sqlite.SqlInternalRowWriter;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * One attempt to load a snapshot without a long write lock. The {@link SnapshotJoin} runs on a
 * {@link StagedReplica}, and one {@link ReplacementTransaction} then takes over each table that
 * differs.
 *
 * <p>Applications go on committing meanwhile. Their edits count as made before the load: each is
 * shown again in the staged replica, the last ones under the write lock. Any other table that both
 * sides have changed aborts the attempt. That includes a table with a local trigger, which would
 * fire again for a repeated edit.
 */
final class StagedLoad {
  private static final String COMMIT_POINT_TABLE = "_syncline_commit_point";
  private static final String OUTBOX_STATE_TABLE = "_syncline_outbox_state";

  /** Clients can commit this fraction of the snapshot's size before its pages are written again. */
  private static final int GAP_DIVISOR = 32;

  private static final int MAX_GAP_BYTES = 1 << 30;

  private final MergeStores live;
  private final Path snapshotFile;
  private final Catalog snapshotCatalog;
  private final boolean isReplacement;
  private final Consumer<Interval> removalCheck;
  private final Catalog catalog;
  private final MergeResult result = new MergeResult();
  private final Set<String> liveChangedTables = new TreeSet<>();
  private final Set<String> stagedChangedTables = new TreeSet<>();
  private String changeToken = "";
  private long reconciledSequence;
  private UnsealedRows.@Nullable Mark restoredMark;

  StagedLoad(
      MergeStores live,
      Path snapshotFile,
      Catalog snapshotCatalog,
      boolean isReplacement,
      Consumer<Interval> removalCheck) {
    this.live = live;
    this.snapshotFile = snapshotFile;
    this.snapshotCatalog = snapshotCatalog;
    this.isReplacement = isReplacement;
    this.removalCheck = removalCheck;
    catalog = live.schema.getCatalog();
  }

  /** Throws {@link PageWriteAbortedException} if it has loaded nothing, and SQL may succeed. */
  MergeResult loadSnapshot() {
    long cacheSize = live.database.queryLong("PRAGMA cache_size");
    live.database.executeScript("PRAGMA cache_size = -" + StagedReplica.CACHE_KIBIBYTES);
    try {
      return stageAndCommit();
    } finally {
      live.database.executeScript("PRAGMA cache_size = " + cacheSize);
    }
  }

  private MergeResult stageAndCommit() {
    live.connection.callInTransaction(false, this::prepareReplica);
    Path liveFile = live.database.getFile();
    try (StagedReplica staged = new StagedReplica(live, snapshotFile);
        PageWriter writer = openWriter(liveFile);
        PageWriter reader = openWriter(snapshotFile);
        ReplacementTransaction.Start start = new ReplacementTransaction.Start(writer, liveFile)) {
      List<Table> copiedTables = selectCopiedTables(staged.getSnapshot());
      boolean copiesAllTables = copiedTables.size() == catalog.getLiveTables().size();
      MergeStores stores =
          staged.mirrorReplica(copiedTables, listJoinedTables(copiedTables), !copiesAllTables);
      SnapshotJoin join =
          new SnapshotJoin(stores, live, staged.getSnapshot(), live.database, result);
      if (!isReplacement) {
        stores.database.runInTransaction(
            () -> {
              join.prepareJoin();
              staged.omitCollectedClocks(copiedTables);
            });
      }
      try (ReplacementTransaction transaction = start.openSource(reader)) {
        selectTables(transaction, staged.getMirroredTables());
        if (copiesAllTables && !isReplacement) {
          transaction.startCopy(); // A join of rows takes so long that clients would fill the gap.
        }
        updateStagedReplica(stores, transaction, () -> joinContents(join, staged, copiedTables));
        updateStagedReplica(stores, transaction, () -> restoreNewEdits(join, () -> {}));
        commitTables(stores, join, transaction);
      }
    }
    return result;
  }

  /**
   * Returns whether another connection has sealed, merged or changed the schema since the start.
   */
  boolean isOutdated() {
    return !changeToken.equals(live.connection.readChangeToken());
  }

  private boolean prepareReplica() {
    if (live.schema.getVersion() != catalog.getVersion()) {
      throw new PageWriteAbortedException("another connection ran a migration");
    }
    try (ChangeWriter writer = new ChangeWriter(live, catalog)) {
      writer.prepareMerge();
    }
    changeToken = live.connection.readChangeToken();
    reconciledSequence = live.outbox.getLastSequence();
    return true;
  }

  private PageWriter openWriter(Path file) {
    int gapSize = (int) Math.min(MAX_GAP_BYTES, snapshotFile.toFile().length() / GAP_DIVISOR);
    return ReplacementTransaction.createWriter(file, live.clock, live.executors.compute(), gapSize);
  }

  private List<Table> selectCopiedTables(Database snapshot) {
    if (!isReplacement) {
      return live.database.callInSnapshot(
          () ->
              SnapshotJoin.listCopyableTables(live, snapshot, snapshotCatalog).stream()
                  .filter(table -> !TableCopier.mustKeepRowids(table, live.database, snapshot))
                  .toList());
    }
    List<Table> tables = catalog.getLiveTables();
    if (!tables.stream()
        .allMatch(table -> TableCopier.canCopyTable(table, live.database, snapshot))) {
      throw new PageWriteAbortedException(
          "a table that is replaced has a local trigger or unique index");
    }
    return tables;
  }

  private List<Table> listJoinedTables(List<Table> copiedTables) {
    return catalog.getLiveTables().stream()
        .filter(table -> copiedTables.stream().noneMatch(copied -> copied.getId() == table.getId()))
        .toList();
  }

  /** Replaces the tables whose concurrent changes are repeated, and watches the others. */
  private void selectTables(ReplacementTransaction transaction, List<String> mirroredTables) {
    List<String> repeatedTables = new ArrayList<>(List.of(COMMIT_POINT_TABLE, OUTBOX_STATE_TABLE));
    repeatedTables.addAll(StagedReplica.CLOCK_TABLES);
    Set<Integer> triggeredTableIds = live.getTriggeredTableIds();
    catalog.getLiveTables().stream()
        .filter(table -> !triggeredTableIds.contains(table.getId()))
        .forEach(table -> repeatedTables.add(table.getName()));
    transaction.watchTables(
        mirroredTables.stream().filter(name -> !repeatedTables.contains(name)).toList());
    transaction.replaceTables(repeatedTables);
    transaction.replaceTables(StagedReplica.SHARED_TABLES);
  }

  private void joinContents(SnapshotJoin join, StagedReplica staged, List<Table> copiedTables) {
    join.examineConflicts(live.database, copiedTables);
    if (isReplacement) {
      join.replaceTables(removalCheck, () -> staged.omitCollectedClocks(copiedTables));
      copiedTables.forEach(table -> result.addReplacedTable(table.getName()));
    } else {
      join.joinTables(snapshotCatalog.getLiveTables(), copiedTables);
    }
    join.restoreUnsealedEdits();
  }

  private void restoreNewEdits(SnapshotJoin join, Runnable onRow) {
    live.unsealedRows
        .findKeysAfter(Objects.requireNonNull(restoredMark))
        .orElseThrow(
            () -> new PageWriteAbortedException("the timestamps of unsealed edits changed"))
        .forEach(
            (tableId, keys) -> {
              Table table = catalog.getTable(tableId);

              join.examineEditedRows(table, keys);
              join.restoreUnsealedEdits(
                  table, visitor -> keys.forEach(visitor.andThen(key -> onRow.run())));
            });
  }

  private void commitTables(
      MergeStores stores, SnapshotJoin join, ReplacementTransaction transaction) {
    WalInspector inspector = live.scheduler.getWalManager().getInspector();
    int[] precedingFrameCount = {0};
    PageCommit commit =
        transaction.commit(
            changedTables -> {
              precedingFrameCount[0] = inspector.readPosition().frameCount();
              liveChangedTables.addAll(changedTables);
              updateStagedReplica(
                  stores,
                  transaction,
                  () -> {
                    changedTables.stream()
                        .filter(StagedReplica.SHARED_TABLES::contains)
                        .forEach(name -> StagedReplica.mergeLiveRows(stores.database, name));
                    restoreNewEdits(join, transaction::releaseLockAfterDeadline);
                    StagedReplica.mirrorRows(stores.database, COMMIT_POINT_TABLE);
                    stores.database.execute("DELETE FROM main." + OUTBOX_STATE_TABLE);
                    live.outbox.recordPageMerge(
                        Merger.readMaxClock(stores.database),
                        new SqlInternalRowWriter(stores.database));
                  });
            });
    inspector.trustFrames(precedingFrameCount[0] + commit.frameCount());
  }

  /**
   * Runs {@code work}, which must show every unsealed edit, on one snapshot of the live replica.
   */
  private void updateStagedReplica(
      MergeStores stores, ReplacementTransaction transaction, Runnable work) {
    restoredMark =
        live.database.callInSnapshot(
            () -> {
              if (isOutdated()) {
                throw new PageWriteAbortedException(
                    "another connection sealed, merged or changed the schema");
              } else if (!live.outbox.isCompleteAfter(reconciledSequence, catalog)) {
                throw new PageWriteAbortedException(
                    "a concurrent write bypassed its capture trigger");
              }
              reconciledSequence = live.outbox.getLastSequence();
              live.unsealedRows.updateIndex(catalog);
              return stores.connection.callInTransaction(
                  false,
                  () -> {
                    StagedReplica.recordOutboxEnd(stores.database, reconciledSequence);
                    work.run();
                    return live.unsealedRows.getMark();
                  });
            });
    Set<String> changedTables = transaction.followSource();
    stagedChangedTables.addAll(changedTables);
    for (String name : stagedChangedTables) {
      if (liveChangedTables.contains(name) && !StagedReplica.SHARED_TABLES.contains(name)) {
        throw new PageWriteAbortedException(
            "both the snapshot and another connection changed table " + name);
      }
    }
    transaction.replaceTables(changedTables);
  }
}
