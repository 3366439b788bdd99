package io.syncline.storage.seal;

import io.syncline.core.batch.Batch;
import io.syncline.core.batch.BatchBuilder;
import io.syncline.core.batch.ChainHead;
import io.syncline.core.batch.SegmentLink;
import io.syncline.core.codec.ByteSource;
import io.syncline.core.codec.Hash;
import io.syncline.core.partition.Partitions;
import io.syncline.core.row.Cell;
import io.syncline.core.row.RowState;
import io.syncline.core.schema.Catalog;
import io.syncline.core.schema.Table;
import io.syncline.pages.sqlite.Database;
import io.syncline.storage.batch.AnnouncedCuts;
import io.syncline.storage.batch.AppliedBatches;
import io.syncline.storage.batch.BodySpool;
import io.syncline.storage.batch.GroupBuilder;
import io.syncline.storage.batch.GroupLinker;
import io.syncline.storage.batch.SealedBatches;
import io.syncline.storage.collection.CollectionCuts;
import io.syncline.storage.conflict.ReplacedTimeAnnotator;
import io.syncline.storage.log.VersionVector;
import io.syncline.storage.migration.ReplicaSchema;
import io.syncline.storage.outbox.EditCursor;
import io.syncline.storage.outbox.Outbox;
import io.syncline.storage.outbox.ReadPosition;
import io.syncline.storage.outbox.UnsealedEdit;
import io.syncline.storage.row.RowClocks;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CancellationException;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * The oldest unsealed edits as batches that are not stored yet. Encoding only reads the replica, so
 * it needs no write lock, and the timestamps are provisional until a {@link Sealer} commits them.
 */
public final class EncodedEdits implements AutoCloseable {
  /** A batch ends at the first commit point at or after this many edits. */
  private static final long TARGET_BATCH_EDIT_COUNT = 20_000;

  /**
   * A batch also ends at the first commit point after this many bytes of values, and before a
   * transaction with as many, so that earlier edits do not wait for its upload.
   */
  private static final long TARGET_BATCH_BYTES = 1 << 20;

  /** A seal transaction ends with the first batch at or after this many edits, or encoded bytes. */
  private static final long TARGET_TRANSACTION_EDIT_COUNT = 100_000;

  private static final long TARGET_TRANSACTION_BYTES = 8 << 20;

  /** Bounds the keys of the edits that are read but not yet added to a batch. */
  private static final long MAX_BUFFERED_KEY_BYTES = 4 << 20;

  /** The stores of one connection that encoding reads. */
  public record Source(Database database, Outbox outbox, ReplicaSchema schema, int siteId) {}

  private final List<Batch> batches = new ArrayList<>();
  private final Set<String> omittedTableNames = new TreeSet<>();
  private final BodySpool spool;
  private final ReadPosition position;
  private final ChainHead predecessor;
  private final long forkClock;
  private boolean continuesSegment;
  private SegmentLink headLink;
  private ChainHead head;
  private long lastSequence;
  private @Nullable GroupBuilder builder;
  private @Nullable GroupLinker linker;

  /** What remains to announce of the site's cut; null before the first batch. */
  private @Nullable Map<Integer, Map<Long, Long>> cutOffsetsByPartitionId;

  private long builderByteCount;

  /**
   * Starts at the oldest edit of the caller's transaction or snapshot.
   *
   * @param sealedPosition that of the seal committed just before, if any
   */
  public EncodedEdits(Source source, @Nullable ReadPosition sealedPosition) {
    spool = new BodySpool(source.database().getFile().toAbsolutePath().resolveSibling(""));
    position = source.outbox().createPosition(sealedPosition);
    predecessor = new SealedBatches(source.database()).getChainHead();
    head = predecessor;
    forkClock = new AppliedBatches(source.database()).findForkClock(source.siteId());
    headLink = new SealedBatches(source.database()).getHeadLink();
  }

  /**
   * Lets the batches continue the segment that ends with {@code headHash}, if they follow that
   * batch. Otherwise each starts one.
   */
  void continueSegment(@Nullable Hash headHash) {
    continuesSegment =
        predecessor.hash().equals(headHash)
            && headLink.predecessorSegmentId() != SegmentLink.UNKNOWN_ID;
  }

  public List<Batch> getBatches() {
    return batches;
  }

  /** Returns the tables of the edits that are omitted because no chunk can hold them. */
  Set<String> getOmittedTableNames() {
    return omittedTableNames;
  }

  ReadPosition getPosition() {
    return position;
  }

  /** Returns the chain head that the first batch follows. */
  ChainHead getPredecessor() {
    return predecessor;
  }

  /** Returns the clock value of the last edit. */
  public long getLastClock() {
    return head.maxClock();
  }

  /** Returns the commit point up to which the batches cover the outbox. */
  public long getLastSequence() {
    return lastSequence;
  }

  /**
   * Encodes the edits of one seal transaction. Call it once.
   *
   * @param maxSequence the end of the outbox directly after an {@link Outbox#reconcileRows}
   * @throws CancellationException if {@code isCancelled} turns true
   */
  public void encodeEdits(Source source, long maxSequence, BooleanSupplier isCancelled) {
    Catalog catalog = source.schema().getCatalog();
    ReplacedTimeAnnotator annotator = new ReplacedTimeAnnotator(source.database());
    annotator.enableSeenDeletes();
    if (catalog.isPartitioned()) {
      linker = new SealedBatches(source.database()).createLinker(source.siteId());
    }
    long editCount = 0;
    boolean isAtCommitPoint = true;
    try (EditCursor cursor =
        source
            .outbox()
            .readEdits(position, maxSequence, catalog)
            .setRowClocks(new RowClocks(source.database())::findClock)) {
      while (cursor.hasNext()
          && (builder != null
              || (editCount < TARGET_TRANSACTION_EDIT_COUNT
                  && spool.getSize() < TARGET_TRANSACTION_BYTES))) {
        List<UnsealedEdit> edits = new ArrayList<>();
        long byteCount = readTransaction(cursor, edits);
        if (isCancelled.getAsBoolean()) {
          throw new CancellationException();
        }
        if (builder != null && isAtCommitPoint && byteCount >= TARGET_BATCH_BYTES) {
          finishGroup(builder, source);
        }
        UnsealedEdit lastEdit = edits.get(edits.size() - 1);
        if (builder == null) {
          builder =
              new GroupBuilder(
                  catalog,
                  lastEdit.schemaVersion(),
                  spool,
                  (batchBuilder, partitionId) -> {
                    batchBuilder.setAnnotator(annotator);
                    batchBuilder.enableFoldedTimes();
                    batchBuilder.setNeedsLevel5(true);
                    batchBuilder.writeCutOffsets(takeCutOffsets(source, partitionId));
                  });
        }
        for (int index = 0; index < edits.size(); index++) {
          UnsealedEdit edit = edits.get(index);
          if (BatchBuilder.fitsChunk(edit.change())) {
            Table table = catalog.getTable(edit.tableId());
            if (annotator.followsHiddenWrite(table, edit)) {
              builder.finishChunks();
            }
            annotator.recordEdit(edit);
            builder.addEdit(
                edit.tableId(),
                index + 1 < edits.size()
                    ? markMove(table, edit, edits.get(index + 1))
                    : edit.change());
          } else {
            omittedTableNames.add(catalog.getTable(edit.tableId()).getName());
          }
        }
        editCount += edits.size();
        builderByteCount += byteCount;
        lastSequence = lastEdit.sequence();
        isAtCommitPoint = lastEdit.isCommitPoint();
        boolean isFull =
            builder.getEditCount() >= TARGET_BATCH_EDIT_COUNT
                || builderByteCount >= TARGET_BATCH_BYTES;
        if (!cursor.hasNextInVersion(lastEdit.schemaVersion()) || (isAtCommitPoint && isFull)) {
          finishGroup(builder, source);
        }
      }
      lastSequence = cursor.hasNext() ? lastSequence : maxSequence;
    }
  }

  /** Returns the change of {@code edit}, with its target if it is the DELETE of a move. */
  private static RowState markMove(Table table, UnsealedEdit edit, UnsealedEdit nextEdit) {
    RowState change = edit.change();
    RowState next = nextEdit.change();
    return table.getPartitionColumn() != null
            && change.deleteTime() != null
            && next.insertTime() != null
            && nextEdit.tableId() == edit.tableId()
            && Partitions.differOnlyInPartition(table, change.key(), next.key())
        ? change.withDeletedRow(
            change.deletedRow().withTargetPartitionId(Partitions.computeId(table, next.key())))
        : change;
  }

  /**
   * Reads {@code edits} up to the next commit point or {@link #TARGET_BATCH_BYTES}, and returns the
   * size of their values. It reads one more edit after a DELETE, which can start a move. It also
   * stops at {@link #MAX_BUFFERED_KEY_BYTES}, and the result then includes the keys.
   */
  private static long readTransaction(EditCursor cursor, List<UnsealedEdit> edits) {
    long byteCount = 0;
    long keyByteCount = 0;
    UnsealedEdit edit;
    do {
      edit = cursor.next();
      edits.add(edit);
      for (Cell cell : edit.change().cells()) {
        byteCount += cell.requireValue().getByteCount();
      }
      keyByteCount += edit.change().key().getBytes().length;
      if (keyByteCount >= MAX_BUFFERED_KEY_BYTES) {
        return byteCount + keyByteCount;
      }
    } while (!edit.isCommitPoint()
        && byteCount < TARGET_BATCH_BYTES
        && edits.size() < TARGET_BATCH_EDIT_COUNT + (edit.change().deleteTime() != null ? 1 : 0));
    return byteCount;
  }

  /** A batch announces only the streams of its partition, which each of its receivers has. */
  private Map<Long, Long> takeCutOffsets(Source source, int partitionId) {
    if (cutOffsetsByPartitionId == null) {
      Map<Integer, Map<Long, Long>> offsets = new HashMap<>();
      VersionVector cut = new CollectionCuts(source.database()).readCut();
      new AnnouncedCuts(source.database())
          .selectUnannouncedOffsets(source.siteId(), cut.getOffsets())
          .forEach(
              (streamId, offset) ->
                  offsets
                      .computeIfAbsent(
                          cut.getHead(streamId).partitionId(), unused -> new TreeMap<>())
                      .put(streamId, offset));
      cutOffsetsByPartitionId = offsets;
    }
    return Objects.requireNonNullElse(cutOffsetsByPartitionId.remove(partitionId), Map.of());
  }

  private void finishGroup(GroupBuilder finished, Source source) {
    builder = null;
    builderByteCount = 0;
    finished.buildBatches(
        source.siteId(),
        (batchBuilder, link, laterSiblings, body) -> {
          if (linker != null) {
            batchBuilder.setGroup(linker.appendLink(link, laterSiblings));
          }
          return appendBatch(batchBuilder, body, source);
        });
  }

  private Batch appendBatch(BatchBuilder finished, ByteSource body, Source source) {
    finished.setSegmentLink(
        continuesSegment ? new SegmentLink(headLink.predecessorSegmentId(), false) : headLink);
    long schemaHash = source.schema().getSchemaHash(finished.getSchemaVersion());
    Batch batch =
        finished.buildBatch(
            source.siteId(),
            batches.isEmpty() ? head.withForkClock(forkClock) : head,
            schemaHash,
            () -> body);
    batches.add(batch);
    head = batch.toChainHead();
    headLink = new SegmentLink(batch.getSegmentId(), true);
    return batch;
  }

  /** Releases the bodies of the batches. */
  @Override
  public void close() {
    spool.close();
  }
}
