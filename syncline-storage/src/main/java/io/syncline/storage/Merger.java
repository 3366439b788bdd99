package io.syncline.storage;

import io.syncline.core.batch.Batch;
import io.syncline.core.batch.BatchHeader;
import io.syncline.pages.sqlite.Database;
import io.syncline.storage.localtrigger.TriggerFilter;
import io.syncline.storage.log.Interval;
import io.syncline.storage.merge.ApplyPipeline;
import io.syncline.storage.merge.Durability;
import io.syncline.storage.merge.MergeResult;
import io.syncline.storage.merge.MergeStart;
import io.syncline.storage.merge.MergeStores;
import io.syncline.storage.merge.PhaseRunner;
import io.syncline.storage.merge.RowRepairer;
import io.syncline.storage.rebuild.load.SnapshotLoader;
import io.syncline.storage.rebuild.load.StagedReplay;
import io.syncline.storage.row.RowClockStore;
import io.syncline.storage.row.ShadowedRows;
import io.syncline.storage.seal.SealPreparer;
import io.syncline.storage.seal.Sealer;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;

/** Runs a replica's seals, merges and replays on the merge connection. Not thread-safe. */
public final class Merger implements AutoCloseable {
  private final MergeStores stores;
  private final ApplyPipeline pipeline;

  public Merger(Path file, MergeStores.Settings settings) {
    stores = new MergeStores(file, settings);
    pipeline = new ApplyPipeline(stores, StagedReplay::tryReplay);
  }

  public static void createTables(Database database) {
    TriggerFilter.createProbe(database);
    ShadowedRows.createTables(database);
    RowClockStore.createTables(database);
  }

  /** Loads a changed schema faster than the next query would. */
  public void refreshSchema() {
    stores.connection.refreshSchema();
  }

  public RowRepairer getRepairer() {
    return new RowRepairer(stores);
  }

  public SnapshotLoader getSnapshotLoader() {
    return new SnapshotLoader(stores);
  }

  public long getMaxEditCount() {
    return pipeline.getMaxEditCount();
  }

  public List<BatchHeader> sealEdits(SealPreparer preparer, Runnable clockCheck) {
    return new Sealer(stores, preparer, clockCheck).sealEdits();
  }

  public MergeResult mergeBatches(
      List<Batch> batches, MergeStart start, Map<Long, Long> streamOffsets, PhaseRunner phases) {
    return pipeline.mergeBatches(batches, start, streamOffsets, phases);
  }

  public MergeResult mergeEarly(List<Batch> batches, MergeStart start) {
    return pipeline.mergeEarly(batches, start);
  }

  public MergeResult replayBatches() {
    return pipeline.replayBatches();
  }

  public boolean compactRowClocks() {
    stores.scheduler.getWalManager().limitSize(0);
    return stores.connection.callInTransaction(
        Durability.DEFERRED,
        () -> new RowClockStore(stores.database).runCompactionStep(stores.schema.getCatalog()));
  }

  public MergeResult mergeSnapshot(Path snapshotFile) {
    return new SnapshotLoader(stores).mergeSnapshot(snapshotFile);
  }

  public MergeResult rebuildFromSnapshot(
      Path snapshotFile, Runnable sealEdits, Consumer<Interval> removalCheck) {
    return new SnapshotLoader(stores, removalCheck).replaceWithSnapshot(snapshotFile, sealEdits);
  }

  @Override
  public void close() {
    try (stores.connection) {
      pipeline.close();
    }
  }
}
