package io.syncline.storage.collection;

import io.syncline.core.codec.ByteReader;
import io.syncline.core.codec.ByteWriter;
import io.syncline.core.codec.Hash;
import io.syncline.core.migration.Migration;
import io.syncline.core.partition.Subscription;
import io.syncline.pages.sqlite.Database;
import io.syncline.storage.batch.AppliedBatches;
import io.syncline.storage.batch.QuarantinedBatchStore;
import io.syncline.storage.log.VersionVector;
import io.syncline.storage.row.GarbageCollectionHorizon;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;

/**
 * What a replica has applied and collected, which decides whether its row clocks can stand in for
 * those that another has collected. The layout is the components in order.
 *
 * @param heldHeads the first batch of each held chain, which {@code applied} also covers
 */
record HistorySource(
    GarbageCollectionHorizon horizon,
    int schemaVersion,
    VersionVector applied,
    List<HeldHead> heldHeads) {
  record HeldHead(int siteId, long minClock, Hash hash) {}

  /** Call it on a read snapshot or in a transaction. */
  static HistorySource readSource(Database database) {
    return readSource(database, Subscription.ALL);
  }

  /** Describes only the partitions of {@code subscription}. */
  static HistorySource readSource(Database database, Subscription subscription) {
    return new HistorySource(
        GarbageCollectionHorizon.readHorizon(database),
        (int) database.queryLong("SELECT max(version) FROM _syncline_migration WHERE is_applied"),
        new AppliedBatches(database).getVector().restrictTo(subscription),
        new QuarantinedBatchStore(database)
            .listFirstBatches().stream()
                .map(
                    batch ->
                        new HeldHead(
                            batch.header().siteId(), batch.header().minClock(), batch.hash()))
                .toList());
  }

  /**
   * Returns whether this source has merged every edit whose clock {@code database} may have
   * collected.
   */
  boolean coversCut(Database database) {
    return coversCut(database, Subscription.ALL);
  }

  /** Considers only the partitions of {@code subscription}. */
  boolean coversCut(Database database, Subscription subscription) {
    GarbageCollectionHorizon collected = GarbageCollectionHorizon.readHorizon(database);
    if (schemaVersion < collected.schemaVersion()
        || lacksResidualBatch(database, collected)
        || !applied.covers(new CollectionCuts(database).readCut().restrictTo(subscription))) {
      return false;
    }
    if (new CollectionCuts(database).isCutCleared()) {
      return true; // The collected writes of the held batches have timestamps again too.
    }
    QuarantinedBatchStore held = new QuarantinedBatchStore(database);
    List<HeldHead> heads =
        heldHeads.stream()
            .filter(head -> head.minClock < collected.clock() && !held.contains(head.hash))
            .toList();
    Map<Integer, Long> maxClocks =
        heads.isEmpty() ? Map.of() : new AppliedBatches(database).getMaxClocks();
    return heads.stream()
        .allMatch(head -> head.minClock > maxClocks.getOrDefault(head.siteId, -1L));
  }

  boolean holdsLateBatch() {
    return heldHeads.stream().anyMatch(head -> head.minClock < horizon.clock());
  }

  /** No vector covers a residual batch; the schema version does. */
  private boolean lacksResidualBatch(Database database, GarbageCollectionHorizon collected) {
    return database
        .queryList(
            "SELECT content FROM _syncline_migration WHERE is_applied AND version > ?",
            row -> Migration.decode(row.getBytes(0)).getResidualEffects().batches(),
            schemaVersion)
        .stream()
        .flatMap(List::stream)
        .anyMatch(batch -> batch.header().minClock() < collected.clock());
  }

  void encodeSource(ByteWriter writer) {
    HistoryCodec.writeHorizon(horizon, writer);
    writer.writeVarint(schemaVersion);
    HistoryCodec.writeVector(applied, writer);
    writer.writeVarint(heldHeads.size());
    for (HeldHead head : heldHeads) {
      writer.writeVarint(head.siteId);
      writer.writeVarint(head.minClock);
      writer.writeBytes(head.hash.toBytes());
    }
  }

  static HistorySource decodeSource(ByteReader reader) {
    GarbageCollectionHorizon horizon = HistoryCodec.readHorizon(reader);
    int schemaVersion = reader.readInt("schemaVersion");
    VersionVector applied = HistoryCodec.readVector(reader);
    List<HeldHead> heldHeads = new ArrayList<>();
    for (int count = reader.readInt("heldHeadCount"); count > 0; count--) {
      heldHeads.add(new HeldHead(reader.readInt("siteId"), reader.readVarint(), Hash.read(reader)));
    }
    return new HistorySource(horizon, schemaVersion, applied, heldHeads);
  }
}
