package io.syncline.storage.rebuild.load;

import io.syncline.core.batch.Batch;
import io.syncline.core.schema.Catalog;
import io.syncline.core.schema.Table;
import io.syncline.pages.file.PageWriteAbortedException;
import io.syncline.pages.sqlite.Database;
import io.syncline.storage.log.Interval;
import io.syncline.storage.merge.MergeResult;
import io.syncline.storage.merge.MergeStores;
import io.syncline.storage.merge.MergeTransaction;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Supplier;

/** What a {@link StagedLoad} builds in its {@link StagedReplica}. */
sealed interface StagedContents {
  /** Returns the tables that start with the rows of {@code base}, instead of the live replica's. */
  List<Table> selectCopiedTables(MergeStores live, Database base);

  /** Writes the new state, except for the unsealed edits, in a transaction of {@code staged}. */
  MergeResult buildState(StagedReplica staged, SnapshotMerge join, List<Table> copiedTables);

  /** The result of merging every batch that the snapshot has. */
  record Join(Catalog snapshotCatalog) implements StagedContents {
    @Override
    public List<Table> selectCopiedTables(MergeStores live, Database base) {
      return live.database.callInSnapshot(
          () ->
              SnapshotMerge.listCopyableTables(live, base, snapshotCatalog).stream()
                  .filter(table -> !TableCopier.mustKeepRowids(table, live.database, base))
                  .toList());
    }

    @Override
    public MergeResult buildState(
        StagedReplica staged, SnapshotMerge join, List<Table> copiedTables) {
      join.joinTables(snapshotCatalog.getLiveTables(), copiedTables);
      return new MergeResult();
    }
  }

  /** The snapshot plus the site's own batches. See {@link SnapshotMerge#replaceTables}. */
  record Replacement(Consumer<Interval> removalCheck) implements StagedContents {
    @Override
    public List<Table> selectCopiedTables(MergeStores live, Database base) {
      List<Table> tables = live.schema.getCatalog().getLiveTables();
      if (!tables.stream()
          .allMatch(table -> TableCopier.canCopyTable(table, live.database, base))) {
        throw new PageWriteAbortedException(
            "a table that is replaced has a local trigger or unique index");
      }
      return tables;
    }

    @Override
    public MergeResult buildState(
        StagedReplica staged, SnapshotMerge join, List<Table> copiedTables) {
      join.replaceTables(removalCheck, () -> staged.omitCollectedClocks(copiedTables));
      return new MergeResult();
    }
  }

  /**
   * The live replica plus the batches that {@code selector} finds applicable in it. The base is
   * empty.
   */
  record Replay(Supplier<List<Batch>> selector) implements StagedContents {
    @Override
    public List<Table> selectCopiedTables(MergeStores live, Database base) {
      return List.of();
    }

    @Override
    public MergeResult buildState(
        StagedReplica staged, SnapshotMerge join, List<Table> copiedTables) {
      MergeTransaction transaction = new MergeTransaction(staged.getStores());
      transaction.applyBatches(selector.get());
      return transaction.getResult();
    }
  }
}
