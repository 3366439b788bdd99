package io.syncline.storage.row;

import io.syncline.core.codec.ByteReader;
import io.syncline.core.codec.ByteWriter;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * Byte records packed into blocks of a {@link SpillBuffer}, so that the garbage collector does not
 * trace them. Any number of threads may read it once the last record is added.
 */
public final class RecordArena {
  private static final int BLOCK_BYTES = 64 << 10;

  private final SpillBuffer buffer;
  private final List<SpillBuffer.Block> blocks = new ArrayList<>();
  private ByteWriter writer = new ByteWriter();

  /** Per record, the index of its block times {@link #BLOCK_BYTES}, plus its offset. */
  private int[] addresses = new int[16];

  private int recordCount;

  public RecordArena(SpillBuffer buffer) {
    this.buffer = buffer;
  }

  public int getRecordCount() {
    return recordCount;
  }

  /** Returns the writer to which the caller appends the next record. */
  public ByteWriter startRecord() {
    if (writer.getSize() >= BLOCK_BYTES) {
      blocks.add(buffer.addBlock(writer.toByteArray()));
      writer.clear();
    }
    if (recordCount == addresses.length) {
      addresses = Arrays.copyOf(addresses, 2 * recordCount);
    }
    addresses[recordCount++] =
        Math.toIntExact((long) blocks.size() * BLOCK_BYTES + writer.getSize());
    return writer;
  }

  /** Releases the writer, and passes the last records to the buffer. */
  void finishRecords() {
    if (writer.getSize() > 0) {
      blocks.add(buffer.addBlock(writer.toByteArray()));
      writer = new ByteWriter();
    }
  }

  ByteReader openRecord(int recordIndex) {
    int blockIndex = addresses[recordIndex] / BLOCK_BYTES;
    int end = recordIndex + 1 < recordCount ? addresses[recordIndex + 1] % BLOCK_BYTES : 0;
    if (end == 0) {
      end = blockIndex < blocks.size() ? blocks.get(blockIndex).getSize() : writer.getSize();
    }
    return openRange(recordIndex, 0, end - addresses[recordIndex] % BLOCK_BYTES);
  }

  /** Returns a reader of a range that lies within one record. */
  public ByteReader openRange(int recordIndex, int offset, int length) {
    int blockIndex = addresses[recordIndex] / BLOCK_BYTES;
    int start = addresses[recordIndex] % BLOCK_BYTES + offset;
    return blockIndex < blocks.size()
        ? blocks.get(blockIndex).openRange(start, length)
        : writer.openRange(start, length);
  }
}
