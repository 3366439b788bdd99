package io.syncline.core.batch;

import io.syncline.core.codec.ByteSource;
import io.syncline.core.codec.ByteWriter;
import io.syncline.core.codec.Hash;
import io.syncline.core.row.Cell;
import io.syncline.core.row.RowState;
import io.syncline.core.schema.Catalog;
import io.syncline.core.schema.Table;
import java.security.MessageDigest;
import java.util.ArrayList;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Supplier;

/** Folds, sorts and encodes the edits of one batch in bounded memory. Not thread-safe. */
public final class BatchBuilder {
  static final int TARGET_CHUNK_BYTES = 4 << 20;
  private static final int TARGET_CHUNK_CELLS = Chunk.MAX_CELL_COUNT / 2;

  private final Catalog catalog;
  private final int schemaVersion;
  private final Consumer<byte[]> bodySink;
  private final RequiredVersion requiredVersion;
  private final MessageDigest digest = Hash.createDigest();
  private final SortedMap<Integer, List<RowState>> pendingRows = new TreeMap<>();
  private int pendingEditCount;
  private int pendingCellCount;
  private long pendingByteCount;
  private long editCount;
  private long cellCount;
  private long decodedByteCount;
  private long maxClock;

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

  public int getSchemaVersion() {
    return schemaVersion;
  }

  public long getEditCount() {
    return editCount;
  }

  public void addEdit(int tableId, RowState edit) {
    pendingRows.computeIfAbsent(tableId, id -> new ArrayList<>()).add(edit);
    editCount++;
    pendingEditCount++;
    pendingCellCount += edit.cells().size();
    pendingByteCount += edit.key().getBytes().length;
    for (Cell cell : edit.cells()) {
      pendingByteCount += cell.requireValue().getByteCount();
    }
    if (pendingEditCount == Chunk.MAX_ROW_COUNT
        || pendingCellCount >= TARGET_CHUNK_CELLS
        || pendingByteCount >= TARGET_CHUNK_BYTES) {
      flushChunk();
    }
  }

  /**
   * Ends the batch.
   *
   * @param bodySupplier returns what the sink received; called after its last part
   */
  public Batch buildBatch(
      int siteId, ChainHead predecessor, long schemaHash, Supplier<ByteSource> bodySupplier) {
    flushChunk();
    BatchHeader header =
        new BatchHeader(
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
            maxClock);
    return new Batch(header, Hash.fromBytes(digest.digest(header.encode())), bodySupplier.get());
  }

  private void flushChunk() {
    if (pendingRows.isEmpty()) {
      return;
    }
    pendingRows.forEach(
        (tableId, rows) -> {
          Table table = catalog.getTable(tableId);
          RowState.sortAndFold(rows);
          for (RowState row : rows) {
            requiredVersion.addRow(table, row);
            maxClock = Math.max(maxClock, row.getMaxClock());
          }
        });
    byte[] encoded = Chunk.encode(pendingRows);
    Chunk chunk = new Chunk(0, encoded);
    cellCount += chunk.getCellCount();
    decodedByteCount += chunk.getDecodedByteCount();
    ByteWriter part = new ByteWriter();
    part.writeSizedBytes(encoded);
    byte[] bytes = part.toByteArray();
    digest.update(bytes);
    bodySink.accept(bytes);
    pendingRows.clear();
    pendingEditCount = 0;
    pendingCellCount = 0;
    pendingByteCount = 0;
  }
}
