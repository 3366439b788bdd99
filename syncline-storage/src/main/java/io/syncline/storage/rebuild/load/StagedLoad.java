package io.syncline.storage.rebuild.load;

import io.syncline.core.schema.Catalog;
import io.syncline.core.schema.Table;
import io.syncline.pages.PageWriter;
import io.syncline.pages.ReplacementTransaction;
import io.syncline.pages.file.PageCommit;
import io.syncline.pages.file.PageWriteAbortedException;
import io.syncline.pages.file.WalInspector;
import io.syncline.pages.sqlite.Database;
import io.syncline.storage.merge.ChangeWriter;
import io.syncline.storage.merge.Durability;
import io.syncline.storage.merge.MergeResult;
import io.syncline.storage.merge.MergeStores;
import io.syncline.storage.row.UnsealedRows;
import io.syncline.storage.sqlite.SqlInternalRowWriter;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One attempt to load a snapshot without a long write lock. The {@link SnapshotMerge} runs on a
 * {@link StagedReplica}, and one {@link ReplacementTransaction} then takes over each table that
 * differs.
 *
 * <p>Applications go on committing meanwhile. Their edits count as made before the load: each is
 * shown again in the staged replica, the last ones under the write lock. Any other table that both
 * sides have changed aborts the attempt. That includes a table with a local trigger, which would
 * fire again for a repeated edit. The next attempt starts from the same snapshot, with that edit.
 */
final class StagedLoad {
  private static final Logger LOGGER = LoggerFactory.getLogger(StagedLoad.class);
  private static final int MAX_ATTEMPT_COUNT = 3;
  private static final String COMMIT_POINT_TABLE = "_syncline_commit_point";
  private static final String OUTBOX_STATE_TABLE = "_syncline_outbox_state";

  /** Clients can commit this fraction of the snapshot's size before its pages are written again. */
  private static final int GAP_DIVISOR = 32;

  private static final int MAX_GAP_BYTES = 1 << 30;

  private final MergeStores live;
  private final Path snapshotFile;
  private final StagedContents contents;
  private final Catalog catalog;
  private final MergeResult result = new MergeResult();
  private final Set<String> liveChangedTables = new TreeSet<>();
  private final Set<String> stagedChangedTables = new TreeSet<>();
  private String changeToken = "";
  private long reconciledSequence;
  private boolean hasConflictingSave;
  private UnsealedRows.@Nullable Mark restoredMark;

  private StagedLoad(MergeStores live, Path snapshotFile, StagedContents contents) {
    this.live = live;
    this.snapshotFile = snapshotFile;
    this.contents = contents;
    catalog = live.schema.getCatalog();
  }

  /** Returns empty if it has changed nothing, and one SQL transaction may succeed. */
  static Optional<MergeResult> tryLoad(
      MergeStores live, Path snapshotFile, Supplier<StagedContents> contents) {
    live.scheduler.getWalManager().getWritePause().stopPause();
    try {
      Optional<MergeResult> result = retryLoad(live, snapshotFile, contents);
      live.connection.releaseExemptions();
      return result;
    } finally {
      live.connection.getDuplicateTracker().unpinKeys();
    }
  }

  private static Optional<MergeResult> retryLoad(
      MergeStores live, Path snapshotFile, Supplier<StagedContents> contents) {
    for (int attemptIndex = 0; attemptIndex < MAX_ATTEMPT_COUNT; attemptIndex++) {
      StagedLoad load = new StagedLoad(live, snapshotFile, contents.get());
      try {
        return Optional.of(live.scheduler.getWalManager().callBeforeCheckpoint(load::loadSnapshot));
      } catch (PageWriteAbortedException e) {
        LOGGER.warn("cannot load the snapshot or merge outside the write lock: {}", e.getMessage());
        if (!load.hasConflictingSave && !load.isOutdated()) {
          break;
        }
      }
    }
    return Optional.empty();
  }

  private MergeResult loadSnapshot() {
    long cacheSize = live.database.queryLong("PRAGMA cache_size");
    live.database.executeScript("PRAGMA cache_size = -" + StagedReplica.CACHE_KIBIBYTES);
    try {
      return stageAndCommit();
    } catch (PageWriteAbortedException e) {
      // If the join has made new duplicates, their exemption outdates this attempt.
      live.connection.updateExemptions();
      throw e;
    } finally {
      live.database.executeScript("PRAGMA cache_size = " + cacheSize);
    }
  }

  private MergeResult stageAndCommit() {
    try (Database snapshot = Database.openReadOnly(snapshotFile)) {
      snapshot.loadStubSchema();
      live.connection.getDuplicateTracker().pinExemptKeys(snapshot);
    }
    live.connection.updateExemptions(); // A copied B-tree must match the live predicate.
    live.connection.callInTransaction(Durability.DEFERRED, this::prepareReplica);
    Path liveFile = live.database.getFile();
    try (StagedReplica staged = new StagedReplica(live, snapshotFile);
        PageWriter writer = openWriter(liveFile);
        PageWriter reader = openWriter(snapshotFile);
        ReplacementTransaction.Start start = new ReplacementTransaction.Start(writer, liveFile)) {
      List<Table> copiedTables = contents.selectCopiedTables(live, staged.getSnapshot());
      boolean isJoin = contents instanceof StagedContents.Join;
      boolean copiesAllTables = copiedTables.size() == catalog.getLiveTables().size();
      MergeStores stores =
          staged.mirrorReplica(copiedTables, listJoinedTables(copiedTables), !copiesAllTables);
      stores.connection.getDuplicateTracker().pinExemptKeys(stores.database);
      SnapshotMerge join =
          new SnapshotMerge(stores, live, staged.getSnapshot(), live.database, result);
      if (isJoin) {
        stores.database.runInTransaction(
            () -> {
              join.prepareJoin();
              staged.omitCollectedClocks(copiedTables);
            });
      }
      try (ReplacementTransaction transaction = start.openSource(reader)) {
        selectTables(transaction, staged.getMirroredTables());
        if (copiesAllTables && isJoin) {
          transaction.startCopy(); // A join of rows takes so long that clients would fill the gap.
        }
        updateStagedReplica(stores, transaction, () -> mergeContents(join, staged, copiedTables));
        updateStagedReplica(stores, transaction, () -> restoreNewEdits(join, () -> {}));
        commitTables(stores, join, transaction);
      } catch (PageWriteAbortedException e) {
        live.connection.getDuplicateTracker().pinExemptKeys(stores.database);
        throw e;
      }
    }
    return result;
  }

  /**
   * Returns whether another connection has sealed, merged or changed the schema since the start.
   */
  private boolean isOutdated() {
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

  private void mergeContents(SnapshotMerge join, StagedReplica staged, List<Table> copiedTables) {
    join.examineConflicts(live.database, copiedTables);
    result.addResult(contents.buildState(staged, join, copiedTables));
    join.restoreUnsealedEdits();
  }

  private void restoreNewEdits(SnapshotMerge join, Runnable onRow) {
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
      MergeStores stores, SnapshotMerge join, ReplacementTransaction transaction) {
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
                        MergeStores.readMaxClock(stores.database),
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
                  Durability.DEFERRED,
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
        hasConflictingSave = true;
        throw new PageWriteAbortedException(
            "both the snapshot and another connection changed table " + name);
      }
    }
    transaction.replaceTables(changedTables);
  }
}
