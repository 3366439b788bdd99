package io.syncline.storage.row;

import io.syncline.core.codec.ByteSource;
import io.syncline.core.codec.ByteWriter;
import io.syncline.core.row.RowKey;
import java.util.Arrays;
import java.util.List;
import java.util.function.ToLongFunction;

/** Builds a {@link ClockRun} from entries in ascending key order. */
final class ClockRunWriter {
  /** The root of this height has no size limit. One entry of it covers about 500 kB of leaves. */
  static final int MAX_HEIGHT = 2;

  /** Two blocks fill a 4 KiB page. See journal/row-clocks.md. */
  private static final int MAX_BLOCK_BYTES = 2_020;

  /** The parent repeats a block's last key, so a block may grow to this many times its length. */
  private static final long MIN_FANOUT = 16;

  private static final int MAX_LONG_KEY_BLOCK_BYTES = 384 << 10;

  private final ToLongFunction<StoredBlock> blockSink;
  private final ClockBlock.Writer[] levels = new ClockBlock.Writer[MAX_HEIGHT + 1];
  private int height;
  private long byteCount;

  /** {@code blockSink} stores a block and returns its id. */
  ClockRunWriter(ToLongFunction<StoredBlock> blockSink) {
    this.blockSink = blockSink;
    Arrays.setAll(levels, index -> new ClockBlock.Writer());
  }

  /** Returns the size of the finished leaves. */
  long getByteCount() {
    return byteCount;
  }

  /** Starts with the contents of an unfinished run, whose root block the caller deletes. */
  void continueRun(ClockRun run, ClockBlock.Reader root) {
    while (root.advanceEntry()) {
      appendChild(MAX_HEIGHT, root.copyKey().getBytes(), root.openRecord().readVarint());
    }
    byteCount = run.byteCount();
  }

  void appendEntry(byte[] key, int keyLength, byte[] record, int recordStart, int recordLength) {
    reserveBytes(0, keyLength + recordLength);
    levels[0].appendEntry(key, keyLength, record, recordStart, recordLength);
  }

  void appendEntry(byte[] key, ByteSource record) {
    if (record.getSize() <= StoredBlock.MAX_HEAP_BYTES) {
      appendEntry(key, key.length, record.readAll(), 0, (int) record.getSize());
      return;
    }
    finishBlock(0);
    StoredBlock block = new StoredBlock(key, record);
    byteCount += block.getByteCount();
    appendChild(1, key, blockSink.applyAsLong(block));
  }

  /** Returns the run, or nothing if it has no entry and is finished. */
  List<ClockRun> finishRun(long runId) {
    height = runId % 2 == 1 ? MAX_HEIGHT : height; // continueRun extends only the root.
    for (int level = 0; level < height; level++) {
      finishBlock(level);
    }
    if (levels[height].getByteCount() == 0 && runId % 2 == 0) {
      return List.of();
    }
    long rootBlockId = storeBlock(height);
    return List.of(new ClockRun(runId, rootBlockId, height, byteCount, RowKey.MINIMUM));
  }

  private void reserveBytes(int level, int entryBytes) {
    if (level < MAX_HEIGHT && levels[level].getByteCount() + entryBytes > getMaxBlockBytes(level)) {
      finishBlock(level);
    }
  }

  private long getMaxBlockBytes(int level) {
    long fanoutBytes = MIN_FANOUT * levels[level].getLastKeyLength();
    return Math.max(MAX_BLOCK_BYTES, Math.min(MAX_LONG_KEY_BLOCK_BYTES, fanoutBytes));
  }

  private void finishBlock(int level) {
    if (levels[level].getByteCount() > 0) {
      byte[] lastKey = levels[level].copyLastKey();
      appendChild(level + 1, lastKey, storeBlock(level));
    }
  }

  private long storeBlock(int level) {
    byteCount += level == 0 ? levels[0].getByteCount() : 0;
    return blockSink.applyAsLong(new StoredBlock(levels[level].finishBlock(), null));
  }

  private void appendChild(int level, byte[] lastKey, long blockId) {
    ByteWriter record = new ByteWriter();
    record.writeVarint(blockId);
    reserveBytes(level, lastKey.length + record.getSize());
    levels[level].appendEntry(lastKey, lastKey.length, record.toByteArray(), 0, record.getSize());
    height = Math.max(height, level);
  }
}
