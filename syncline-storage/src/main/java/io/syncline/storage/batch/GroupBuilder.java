package io.syncline.storage.batch;

import io.syncline.core.batch.Batch;
import io.syncline.core.batch.BatchBuilder;
import io.syncline.core.batch.ChainHead;
import io.syncline.core.batch.PartitionGroup.Link;
import io.syncline.core.batch.SegmentLink;
import io.syncline.core.codec.ByteSource;
import io.syncline.core.partition.Partitions;
import io.syncline.core.row.RowState;
import io.syncline.core.schema.Catalog;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.ObjIntConsumer;

/**
 * Encodes edits as a {@link PartitionGroup group} of one batch per partition, in bounded memory. In
 * a fleet without partitions a group is one batch. Not thread-safe.
 */
public final class GroupBuilder {
  /** Bounds the edits that the builders of all partitions have not encoded yet. */
  private static final long MAX_PENDING_BYTES = 32 << 20;

  private final Catalog catalog;
  private final int schemaVersion;
  private final BodySpool spool;
  private final ObjIntConsumer<BatchBuilder> initializer;
  private final Map<Integer, OpenBatch> batchesByPartitionId = new TreeMap<>();
  private long editCount;
  private long pendingByteCount;

  private record OpenBatch(int partitionId, BatchBuilder builder, List<ByteSource> bodyParts) {}

  /** {@code initializer} receives each new builder and its partition id, before any edit. */
  public GroupBuilder(
      Catalog catalog,
      int schemaVersion,
      BodySpool spool,
      ObjIntConsumer<BatchBuilder> initializer) {
    this.catalog = catalog;
    this.schemaVersion = schemaVersion;
    this.spool = spool;
    this.initializer = initializer;
  }

  public int getSchemaVersion() {
    return schemaVersion;
  }

  public long getEditCount() {
    return editCount;
  }

  public void addEdit(int tableId, RowState edit) {
    int partitionId =
        catalog.isPartitioned()
            ? Partitions.computeId(catalog.getTable(tableId), edit.key())
            : Partitions.SHARED_ID;
    OpenBatch batch = batchesByPartitionId.get(partitionId);
    (batch != null ? batch : openBatch(partitionId)).builder.addEdit(tableId, edit);
    editCount++;
    if (batchesByPartitionId.size() > 1) {
      pendingByteCount += edit.estimateHeapBytes();
      if (pendingByteCount > MAX_PENDING_BYTES) {
        finishChunks();
      }
    }
  }

  /** Runs {@link BatchBuilder#finishChunk} in every partition. */
  public void finishChunks() {
    batchesByPartitionId.values().forEach(batch -> batch.builder.finishChunk());
    pendingByteCount = 0;
  }

  /** Builds one batch of a group, which follows the one that it has built before. */
  public interface BatchFinisher {
    Batch finishBatch(BatchBuilder builder, Link link, List<Link> laterSiblings, ByteSource body);
  }

  /** Ends the group, and returns its batches in chain order. */
  public List<Batch> buildBatches(int siteId, BatchFinisher finisher) {
    List<OpenBatch> openBatches = new ArrayList<>(batchesByPartitionId.values());
    openBatches.forEach(batch -> batch.builder.finishBody(siteId));
    openBatches.sort(Comparator.comparingLong(batch -> batch.builder.getMaxClock()));
    List<Link> links =
        openBatches.stream()
            .map(batch -> new Link(batch.partitionId, batch.builder.getMaxClock()))
            .toList();
    List<Batch> batches = new ArrayList<>();
    for (OpenBatch batch : openBatches) {
      int index = batches.size();
      ByteSource body =
          batch.bodyParts.size() == 1
              ? batch.bodyParts.get(0)
              : ByteSource.concatenate(batch.bodyParts);
      batches.add(
          finisher.finishBatch(
              batch.builder, links.get(index), links.subList(index + 1, links.size()), body));
    }
    return batches;
  }

  /** Ends a group that follows {@code predecessor} and continues no segment. */
  public List<Batch> buildBatches(
      int siteId, ChainHead predecessor, long schemaHash, GroupLinker linker) {
    ChainHead[] head = {predecessor};
    SegmentLink[] headLink = {SegmentLink.DETACHED};
    return buildBatches(
        siteId,
        (builder, link, laterSiblings, body) -> {
          if (catalog.isPartitioned()) {
            builder.setSegmentLink(headLink[0]);
            builder.setGroup(linker.appendLink(link, laterSiblings));
          }
          Batch batch = builder.buildBatch(siteId, head[0], schemaHash, () -> body);
          head[0] = batch.toChainHead();
          headLink[0] = new SegmentLink(batch.getSegmentId(), true);
          return batch;
        });
  }

  private OpenBatch openBatch(int partitionId) {
    List<ByteSource> bodyParts = new ArrayList<>();
    BatchBuilder builder =
        new BatchBuilder(
            catalog,
            schemaVersion,
            bytes -> {
              long start = spool.getSize();
              spool.appendBytes(bytes);
              bodyParts.add(spool.openRange(start));
            });
    initializer.accept(builder, partitionId);
    OpenBatch batch = new OpenBatch(partitionId, builder, bodyParts);
    batchesByPartitionId.put(partitionId, batch);
    return batch;
  }
}
