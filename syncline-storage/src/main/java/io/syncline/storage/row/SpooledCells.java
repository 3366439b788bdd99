package io.syncline.storage.row;

import io.syncline.core.codec.ByteReader;
import io.syncline.core.codec.ByteWriter;
import io.syncline.core.codec.ValueCodec;
import io.syncline.core.row.Cell;
import io.syncline.core.row.Timestamp;
import io.syncline.core.value.Value;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;

/** Encodes a list of cells as one value of a {@link ValueSpool}, so that short values spill too. */
public final class SpooledCells {
  /** A longer value is spooled separately, which bounds the encoding buffer. */
  private static final int MAX_INLINE_BYTES = 2 << 10;

  private final List<Cell> separateCells = new ArrayList<>();
  private final Value encoded;

  /** Adds {@code cells} to {@code spool}. */
  public SpooledCells(List<Cell> cells, ValueSpool spool) {
    ByteWriter writer = new ByteWriter();
    for (Cell cell : cells) {
      Value value = cell.value();
      if (value == null || value.getByteCount() > MAX_INLINE_BYTES) {
        writer.writeByte(0);
        separateCells.add(value == null ? cell : cell.withValue(spool.addValue(value)));
      } else {
        writer.writeByte(1);
        writer.writeVarint(cell.columnId());
        writeTime(cell.timestamp(), writer);
        ValueCodec.writeValue(value, writer);
        writeTime(cell.replacedTime(), writer);
      }
    }
    encoded = spool.addValue(Value.ofBlob(writer.toByteArray()));
  }

  /** Returns cells that equal the constructor's, in the same order. */
  public List<Cell> readCells() {
    List<Cell> cells = new ArrayList<>();
    Iterator<Cell> separate = separateCells.iterator();
    ByteReader reader = new ByteReader(((Value.BytesValue) encoded).getBytes());
    while (reader.hasRemaining()) {
      boolean isInline = reader.readByte() != 0;
      cells.add(
          isInline
              ? new Cell(reader.readInt("columnId"), readTime(reader), ValueCodec.readValue(reader))
                  .withReplacedTime(readTime(reader))
              : separate.next());
    }
    return cells;
  }

  private static void writeTime(Timestamp time, ByteWriter writer) {
    writer.writeVarint(time.clock());
    writer.writeVarint(time.siteId());
  }

  private static Timestamp readTime(ByteReader reader) {
    return new Timestamp(reader.readVarint(), reader.readInt("siteId"));
  }
}
