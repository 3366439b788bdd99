package io.syncline.storage.row;

import io.syncline.core.codec.ByteReader;
import io.syncline.core.codec.ByteWriter;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * Byte records packed into blocks of a {@link SpillBuffer}, so that the garbage collector does not
 * trace them. Any number of threads may read it after {@link #finishRecords}.
 */
final class RecordArena {
  private static final int BLOCK_BYTES = 64 << 10;

  private final SpillBuffer buffer;
  private final List<SpillBuffer.Block> blocks = new ArrayList<>();
  private ByteWriter writer = new ByteWriter();

  /** Per record, the index of its block times {@link #BLOCK_BYTES}, plus its offset. */
  private int[] addresses = new int[16];

  private int recordCount;

  RecordArena(SpillBuffer buffer) {
    this.buffer = buffer;
  }

  int getRecordCount() {
    return recordCount;
  }

  /** Returns the writer to which the caller appends the next record. */
  ByteWriter startRecord() {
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

  /** Makes all records readable. */
  void finishRecords() {
    if (writer.getSize() > 0) {
      blocks.add(buffer.addBlock(writer.toByteArray()));
      writer = new ByteWriter();
    }
  }

  ByteReader openRecord(int recordIndex) {
    int address = addresses[recordIndex];
    SpillBuffer.Block block = blocks.get(address / BLOCK_BYTES);
    int offset = address % BLOCK_BYTES;
    int nextOffset = recordIndex + 1 < recordCount ? addresses[recordIndex + 1] % BLOCK_BYTES : 0;
    return block.openRange(offset, (nextOffset > 0 ? nextOffset : block.getSize()) - offset);
  }
}
