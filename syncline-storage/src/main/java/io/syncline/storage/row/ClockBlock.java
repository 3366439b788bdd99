package io.syncline.storage.row;

import io.syncline.core.codec.ByteReader;
import io.syncline.core.codec.ByteWriter;
import io.syncline.core.row.RowKey;
import io.syncline.core.row.RowState;
import io.syncline.core.schema.Table;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A block of row clocks, covering the keys from {@code firstKey} to the next block's. Per entry, in
 * key order: the length of the prefix shared with the previous key, the suffix's length, the
 * suffix, the record's length and the record. Immutable.
 */
final class ClockBlock {
  /**
   * Bounds a block and its key. A 4 KB index page then holds four without overflow: its limit is
   * 1,002 bytes, of which the row's header and table id and the last entry's lengths take 12.
   */
  private static final int MAX_BYTES = 990;

  /** A table's first block has the empty key. */
  static final ClockBlock EMPTY = new ClockBlock(RowKey.MINIMUM, new byte[0]);

  final RowKey firstKey;
  final byte[] bytes;

  ClockBlock(RowKey firstKey, byte[] bytes) {
    this.firstKey = firstKey;
    this.bytes = bytes;
  }

  /** A row's new clock, with its values if the table does not hold them. */
  record Replacement(RowState row, boolean hasValues) {}

  /**
   * Returns the blocks that succeed this one after {@code replacements}, which are in key order.
   */
  List<ClockBlock> replaceClocks(Table table, List<Replacement> replacements) {
    Writer writer = new Writer(firstKey, MAX_BYTES);
    Reader reader = new Reader(this);
    ByteWriter record = new ByteWriter();
    for (Replacement replacement : replacements) {
      RowKey key = replacement.row().key();
      copyEntriesBefore(key, reader, writer);
      if (key.equals(reader.key)) {
        reader.advance();
      }
      record.clear();
      RowClockCodec.writeRecord(table, replacement.row(), replacement.hasValues(), record);
      writer.appendEntry(key, record.toByteArray());
    }
    copyEntriesBefore(null, reader, writer);
    writer.endBlock();
    return writer.blocks;
  }

  /** Returns a block with the entries from {@code startKey} up to {@code limit}, exclusive. */
  ClockBlock selectRange(RowKey startKey, @Nullable RowKey limit) {
    Reader reader = new Reader(this);
    reader.skipEntriesBefore(startKey);
    Writer writer = new Writer(startKey, Integer.MAX_VALUE);
    copyEntriesBefore(limit, reader, writer);
    writer.endBlock();
    return writer.blocks.get(0);
  }

  private static void copyEntriesBefore(@Nullable RowKey limit, Reader reader, Writer writer) {
    while (reader.key != null && (limit == null || reader.key.compareTo(limit) < 0)) {
      writer.appendEntry(reader.key, reader.record.readBytes(reader.record.getRemaining()));
      reader.advance();
    }
  }

  /** Reads the entries in key order. */
  static final class Reader {
    private final ByteReader input;
    private @Nullable RowKey key = RowKey.MINIMUM;
    private ByteReader record;

    Reader(ClockBlock block) {
      input = new ByteReader(block.bytes);
      record = input;
      advance();
    }

    /** Returns the next clock, or null after the last one. */
    @Nullable RowState readClock(Table table) {
      RowState clock = key == null ? null : RowClockCodec.readRecord(table, key, record);
      advance();
      return clock;
    }

    /** Skips the entries before {@code target} and returns its clock, or null if it has none. */
    @Nullable RowState seekClock(Table table, RowKey target) {
      skipEntriesBefore(target);
      return target.equals(key) ? readClock(table) : null;
    }

    private void skipEntriesBefore(RowKey target) {
      while (key != null && key.compareTo(target) < 0) {
        advance();
      }
    }

    private void advance() {
      if (key == null || !input.hasRemaining()) {
        key = null;
        return;
      }
      key = key.readSuccessor(input.readInt("sharedLength"), input.readInt("suffixLength"), input);
      record = input.readSlice(input.readInt("recordLength"));
    }
  }

  private static final class Writer {
    private final List<ClockBlock> blocks = new ArrayList<>(2);
    private final ByteWriter output = new ByteWriter();
    private final int maxBytes;
    private RowKey firstKey;
    private RowKey previousKey = RowKey.MINIMUM;

    Writer(RowKey firstKey, int maxBytes) {
      this.maxBytes = maxBytes;
      this.firstKey = firstKey;
    }

    void appendEntry(RowKey key, byte[] record) {
      int entryBytes = key.getBytes().length - key.countSharedBytes(previousKey) + record.length;
      if (output.getSize() > 0
          && (long) firstKey.getBytes().length + output.getSize() + entryBytes > maxBytes) {
        endBlock();
        firstKey = key;
      }
      int sharedLength = key.countSharedBytes(previousKey);
      int suffixLength = key.getBytes().length - sharedLength;
      output.writeVarint(sharedLength);
      output.writeVarint(suffixLength);
      output.writeBytes(key.getBytes(), sharedLength, suffixLength);
      output.writeSizedBytes(record);
      previousKey = key;
    }

    void endBlock() {
      blocks.add(new ClockBlock(firstKey, output.toByteArray()));
      output.clear();
      previousKey = RowKey.MINIMUM;
    }
  }
}
