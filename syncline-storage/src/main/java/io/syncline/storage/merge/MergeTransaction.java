package io.syncline.storage.merge;

import io.syncline.core.Text;
import io.syncline.core.batch.Batch;
import io.syncline.core.batch.BatchHeader;
import io.syncline.core.codec.Hash;
import io.syncline.core.schema.Catalog;
import io.syncline.storage.sqlite.WalPreallocator;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Applies or holds received batches inside one transaction. */
final class MergeTransaction {

  /** From this size on, a transaction gains from its background threads. */
  private static final long MIN_LARGE_EDIT_COUNT = 50_000;

  private static final long MIN_PREALLOCATED_FRAME_COUNT = 4_000;
  private static final double FRAMES_PER_EDIT = 0.65;

  private final MergeStores stores;
  private final Catalog catalog;
  private final MergeResult result = new MergeResult();
  private final Map<Integer, Long> schemaHashes = new HashMap<>();

  /** Rolls a transaction back so that a waiting application can write. */
  static final class YieldException extends RuntimeException {
    private static final long serialVersionUID = 1;
  }

  MergeTransaction(MergeStores stores) {
    this.stores = stores;
    this.catalog = stores.schema.getCatalog();
  }

  MergeResult getResult() {
    return result;
  }

  /**
   * Skips duplicates, holds what cannot apply and returns the rest.
   *
   * @param batches each site's in chain order
   * @param blockedSiteListener receives the sites whose batch waits only for a predecessor
   */
  List<Batch> selectApplicableBatches(List<Batch> batches, Consumer<Integer> blockedSiteListener) {
    List<Batch> applicable = new ArrayList<>(batches.size());
    Set<Hash> selectedHashes = new HashSet<>();

    long acceptableClock = stores.getAcceptableClock();
    for (Batch batch : stores.applied.selectUnapplied(batches)) {
      BatchHeader header = batch.header();
      if (selectedHashes.contains(batch.hash())) {
        continue;
      }
      boolean isPredecessorSelected = selectedHashes.contains(header.predecessor());
      boolean isBlocked = !isPredecessorSelected && !stores.applied.isPredecessorApplied(header);
      boolean isEarly = header.maxClock() > acceptableClock;
      boolean isFit = !isEarly && header.requiredVersion() <= catalog.getVersion();
      if (isFit && !isBlocked) {
        applicable.add(batch);
        selectedHashes.add(batch.hash());
      } else if (stores.held.holdBatch(batch, isBlocked, isEarly)) {
        result.addHeldEdits(header.editCount());
        if (isFit) {
          blockedSiteListener.accept(header.siteId());
        }
      }
    }
    return applicable;
  }

  /** Holds an applicable batch that failed. */
  void holdFailedBatch(Batch batch, String error) {
    if (stores.applied.isApplied(batch)) {
      return;
    }
    if (stores.held.holdBatch(batch, !stores.applied.isPredecessorApplied(batch.header()), false)) {
      result.addHeldEdits(batch.header().editCount());
    }
    stores.held.recordError(batch.hash(), error);
    result.addFailedBatch();
  }

  /**
   * Merges whole batches and records them as applied.
   *
   * @throws YieldException if {@code shouldYield} turns true
   */
  void applyBatches(List<Batch> batches, BooleanSupplier shouldYield) {
    if (batches.isEmpty()) {
      return;
    }
    batches.forEach(batch -> checkSchemaHash(batch.header()));
    writeRows(batches, shouldYield);
    stores.missed.checkBatches(batches, stores.schema);
    stores.applied.recordApplied(batches);
    boolean hasHeldBatches = !stores.held.isEmpty();
    long maxClock = 0;
    for (Batch batch : batches) {

      if (hasHeldBatches) {
        stores.held.releaseBatch(batch.header().siteId(), batch.hash());
      }
      result.addAppliedEdits(batch.header().editCount());
      maxClock = Math.max(maxClock, batch.header().maxClock());
    }
    stores.advanceClock(maxClock);
  }

  private void writeRows(List<Batch> batches, BooleanSupplier shouldYield) {
    long editCount = batches.stream().mapToLong(batch -> batch.header().editCount()).sum();
    boolean isLarge = editCount >= MIN_LARGE_EDIT_COUNT;
    try (ChangeWriter writer = new ChangeWriter(stores, catalog);
        WalPreallocator unused = startPreallocator(editCount);
        PagePrefetcher prefetcher = new PagePrefetcher(stores.database.getFile(), stores.clock)) {
      writer.prepareMerge();
      BatchFolder.foldBatches(
          batches,
          catalog,
          changes -> {
            if (shouldYield.getAsBoolean()) {
              throw new YieldException();
            }
            prefetcher.removeBlock(changes);
            writer.writeReceivedRows(changes);
            result.addChangedKeys(changes);
          },
          isLarge ? prefetcher::addBlock : block -> {});
      writer.flushWrites();
    }
  }

  /**
   * A transaction below the large size fits the page cache, and writes all its frames at commit.
   */
  private @Nullable WalPreallocator startPreallocator(long editCount) {
    if (editCount >= MIN_LARGE_EDIT_COUNT) {
      return WalPreallocator.start(stores.database);
    }
    long frameCount =
        Math.min(
            (long) (editCount * FRAMES_PER_EDIT),
            stores.database.queryLong("PRAGMA page_count") / 2);
    return frameCount >= MIN_PREALLOCATED_FRAME_COUNT
        ? WalPreallocator.start(stores.database, frameCount)
        : null;
  }

  private void checkSchemaHash(BatchHeader header) {
    if (header.schemaVersion() <= catalog.getVersion()
        && header.schemaHash()
            != schemaHashes.computeIfAbsent(header.schemaVersion(), stores.schema::getSchemaHash)) {
      throw new ApplyException(
          Text.format(
              "siteId=%d has another definition of schemaVersion=%d",
              header.siteId(), header.schemaVersion()));
    }
  }
}
