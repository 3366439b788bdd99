package io.syncline.core.batch;

import io.syncline.core.codec.ByteSource;
import io.syncline.core.codec.ByteWriter;
import io.syncline.core.codec.Hash;
import io.syncline.core.row.Cell;
import io.syncline.core.row.RowState;
import io.syncline.core.row.Timestamp;
import io.syncline.core.schema.Catalog;
import io.syncline.core.schema.Table;
import java.security.MessageDigest;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Folds, sorts and encodes the edits of one batch in bounded memory. Not thread-safe. */
public final class BatchBuilder {
  static final int TARGET_CHUNK_BYTES = 4 << 20;
  private static final int TARGET_CHUNK_CELLS = Chunk.MAX_CELL_COUNT / 2;

  /** Below this size of keys and values, compression would gain less than a chunk's directory. */
  private static final int MAX_INLINE_BYTES = 2 << 10;

  /** A larger edit gets a chunk of its own. */
  private static final int MAX_SHARED_EDIT_BYTES = Chunk.MAX_DECODED_BYTES - 2 * TARGET_CHUNK_BYTES;

  /** Bounds the ids, lengths and timestamps of one edit with 1,024 cells. */
  private static final int MAX_EDIT_OVERHEAD_BYTES = 64 << 10;

  private final Catalog catalog;
  private final int schemaVersion;
  private final Consumer<byte[]> bodySink;
  private final RequiredVersion requiredVersion;
  private final MessageDigest digest = Hash.createDigest();
  private final SortedMap<Integer, List<RowState>> pendingRows = new TreeMap<>();
  private int pendingTimestampCount;
  private int pendingCellCount;
  private long pendingByteCount;
  private @Nullable SegmentLink segmentLink;
  private @Nullable PartitionGroup group;
  private long editCount;
  private long cellCount;
  private long decodedByteCount;
  private long minClock = Long.MAX_VALUE;
  private long maxClock;
  private RowAnnotator annotator = (table, rows) -> {};
  private final List<Timestamp> foldedTimes = new ArrayList<>();
  private boolean recordsFoldedTimes;
  private boolean needsLevel5;

  /** Supplies the replaced times of edits that do not have them yet. */
  public interface RowAnnotator {
    /** Replaces each of {@code rows}, which are the folded rows of one chunk in key order. */
    void annotateRows(Table table, List<RowState> rows);

    /** Returns whether a later edit of the row did not see this write, and so has not folded it. */
    default boolean isHidden(Timestamp writeTime) {
      return false;
    }
  }

  /**
   * Creates a builder.
   *
   * @param catalog the catalog at {@code schemaVersion} or later
   * @param bodySink receives consecutive parts of the body
   */
  public BatchBuilder(Catalog catalog, int schemaVersion, Consumer<byte[]> bodySink) {
    this.catalog = catalog;
    this.schemaVersion = schemaVersion;
    this.bodySink = bodySink;
    this.requiredVersion = new RequiredVersion(schemaVersion);
  }

  public void setAnnotator(RowAnnotator annotator) {
    this.annotator = annotator;
  }

  /**
   * Makes the batch list up to {@link Chunk#MAX_ROW_COUNT} timestamps: those of the edits of which
   * folding has removed a write, and those that remain in their rows.
   */
  public void enableFoldedTimes() {
    recordsFoldedTimes = true;
  }

  /** Makes a site on an older version hold the batch, even if its edits fit that version. */
  public void requireSchemaVersion() {
    requiredVersion.requireVersion(schemaVersion);
  }

  /** Sets {@link BatchHeader#needsLevel5}. */
  public void setNeedsLevel5(boolean needsLevel5) {
    this.needsLevel5 = needsLevel5;
  }

  public int getSchemaVersion() {
    return schemaVersion;
  }

  public long getEditCount() {
    return editCount;
  }

  /** Returns whether {@code edit} is small enough for a chunk that other sites accept. */
  public static boolean fitsChunk(RowState edit) {
    return countBytes(edit) <= Chunk.MAX_DECODED_BYTES - MAX_EDIT_OVERHEAD_BYTES;
  }

  private static long countBytes(RowState edit) {
    long byteCount = edit.key().getBytes().length;
    for (Cell cell : edit.cells()) {
      byteCount += cell.requireValue().getByteCount();
    }
    return byteCount;
  }

  /** Adds one edit, or a row that is folded from several. */
  public void addEdit(int tableId, RowState edit) {
    int timestampCount = TimestampDictionary.forEachTimestamp(edit, time -> {});
    long byteCount = countBytes(edit);
    if (pendingTimestampCount + timestampCount > Chunk.MAX_ROW_COUNT
        || byteCount > MAX_SHARED_EDIT_BYTES) {
      flushChunk(Chunk::encodeStreams);
    }
    pendingRows.computeIfAbsent(tableId, id -> new ArrayList<>()).add(edit);
    editCount++;
    pendingTimestampCount += timestampCount;
    pendingCellCount += edit.cells().size();
    pendingByteCount += byteCount;
    if (pendingCellCount >= TARGET_CHUNK_CELLS || pendingByteCount >= TARGET_CHUNK_BYTES) {
      flushChunk(Chunk::encodeStreams);
    }
  }

  /** Keeps the edits added so far from being folded into later ones. */
  public void finishChunk() {
    flushChunk(Chunk::encodeStreams);
  }

  /** Selects {@link BatchHeader#EXTENDED_FORMAT_VERSION}. */
  public void setSegmentLink(SegmentLink segmentLink) {
    this.segmentLink = segmentLink;
  }

  /**
   * Starts the body with offsets of the author's cut, the vector that covers the row clocks that it
   * has collected. Needs {@link #setSegmentLink}.
   */
  public void writeCutOffsets(Map<Long, Long> offsetsByStreamId) {
    if (!offsetsByStreamId.isEmpty()) {
      ByteWriter writer = new ByteWriter();
      writer.writeByte(Batch.CUT_CODE);
      for (Map.Entry<Long, Long> entry : offsetsByStreamId.entrySet()) {
        if (writer.getSize() > Batch.MAX_CUT_BYTES / 2) {
          break; // The next seal announces the rest.
        }
        writer.writeFixed(entry.getKey(), Long.BYTES);
        writer.writeVarint(entry.getValue());
      }
      writePart(writer.toByteArray());
    }
  }

  /** Places the batch in a partitioned fleet. Needs {@link #setSegmentLink}. */
  public void setGroup(PartitionGroup group) {
    this.group = group;
  }

  /** Encodes the remaining edits, so that {@link #getMaxClock} is final. Idempotent. */
  public void finishBody(int siteId) {
    flushChunk(
        pendingByteCount > MAX_INLINE_BYTES
            ? Chunk::encodeStreams
            : rows -> Chunk.encodeInline(rows, new Timestamp(maxClock, siteId)));
    foldedTimes.removeIf(annotator::isHidden);
    if (!foldedTimes.isEmpty()) {
      writeChunk(
          Chunk.encodeFoldedTimes(
              foldedTimes.subList(0, Math.min(foldedTimes.size(), Chunk.MAX_ROW_COUNT))));
    }
    foldedTimes.clear();
  }

  public long getMaxClock() {
    return maxClock;
  }

  /**
   * Ends the batch.
   *
   * @param bodySupplier returns what the sink received; called after its last part
   */
  public Batch buildBatch(
      int siteId, ChainHead predecessor, long schemaHash, Supplier<ByteSource> bodySupplier) {
    finishBody(siteId);
    BatchHeader header =
        new BatchHeader(
            segmentLink == null ? BatchHeader.FORMAT_VERSION : BatchHeader.EXTENDED_FORMAT_VERSION,
            siteId,
            predecessor.sequence() + 1,
            predecessor.hash(),
            predecessor.maxClock(),
            schemaVersion,
            schemaHash,
            requiredVersion.getVersion(),
            editCount,
            cellCount,
            decodedByteCount,
            Math.min(minClock, maxClock),
            maxClock,
            Objects.requireNonNullElse(segmentLink, SegmentLink.DETACHED),
            group,
            needsLevel5);
    return new Batch(header, Hash.fromBytes(digest.digest(header.encode())), bodySupplier.get());
  }

  private void flushChunk(Function<SortedMap<Integer, List<RowState>>, Chunk.Encoded> encoder) {
    if (pendingRows.isEmpty()) {
      return;
    }
    pendingRows.forEach(
        (tableId, rows) -> {
          Table table = catalog.getTable(tableId);
          foldRows(rows);
          annotator.annotateRows(table, rows);
          for (RowState row : rows) {
            requiredVersion.addRow(table, row);
            minClock = Math.min(minClock, row.getMinClock());
            maxClock = Math.max(maxClock, row.getMaxClock());
            cellCount += row.cells().size();
          }
        });
    writeChunk(encoder.apply(pendingRows));
    pendingRows.clear();
    pendingTimestampCount = 0;
    pendingCellCount = 0;
    pendingByteCount = 0;
  }

  private void foldRows(List<RowState> rows) {
    rows.sort(Comparator.comparing(RowState::key));
    List<RowState> edits = recordsFoldedTimes ? List.copyOf(rows) : List.of();
    RowState.sortAndFold(rows);
    int rowIndex = 0;
    int listedRowIndex = -1;
    for (RowState edit : edits) {
      rowIndex += edit.key().equals(rows.get(rowIndex).key()) ? 0 : 1;
      if (foldedTimes.size() < Chunk.MAX_ROW_COUNT && lacksWrite(rows.get(rowIndex), edit)) {
        TimestampDictionary.forEachTimestamp(edit, foldedTimes::add);
        if (listedRowIndex != rowIndex) {
          listedRowIndex = rowIndex;
          TimestampDictionary.forEachTimestamp(rows.get(rowIndex), foldedTimes::add);
        }
      }
    }
  }

  private static boolean lacksWrite(RowState folded, RowState edit) {
    if (folded.equals(edit)) {
      return false;
    }
    for (Cell cell : edit.cells()) {
      Cell foldedCell = folded.findCell(cell.columnId());
      if (foldedCell == null || !foldedCell.timestamp().equals(cell.timestamp())) {
        return true;
      }
    }
    return (edit.insertTime() != null && !edit.insertTime().equals(folded.insertTime()))
        || (edit.deleteTime() != null && !edit.deleteTime().equals(folded.deleteTime()));
  }

  private void writeChunk(Chunk.Encoded chunk) {
    decodedByteCount += chunk.decodedByteCount();
    writePart(chunk.bytes());
  }

  private void writePart(byte[] content) {
    ByteWriter part = new ByteWriter();
    part.writeSizedBytes(content);
    byte[] bytes = part.toByteArray();
    digest.update(bytes);
    bodySink.accept(bytes);
  }
}
