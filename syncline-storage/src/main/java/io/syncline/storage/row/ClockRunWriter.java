package io.syncline.storage.row;

import io.syncline.core.codec.ByteSource;
import io.syncline.core.codec.ByteWriter;
import io.syncline.core.row.RowKey;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongFunction;
import java.util.function.ToLongFunction;

/** Builds a {@link ClockRun} from entries in ascending key order. */
final class ClockRunWriter {
  /**
   * The lowest level with large blocks. One entry of it covers about 500 kB of leaves, so a run is
   * higher only if its keys are very long.
   */
  static final int LARGE_BLOCK_LEVEL = 2;

  /** A large block exceeds it only to have two entries. */
  private static final int MAX_LARGE_BLOCK_BYTES = 2 << 20;

  /** Two blocks fill a 4 KiB page. See journal/row-clocks.md. */
  private static final int MAX_BLOCK_BYTES = 2_020;

  /** The parent repeats a block's last key, so a block may grow to this many times its length. */
  private static final long MIN_FANOUT = 16;

  private static final int MAX_LONG_KEY_BLOCK_BYTES = 384 << 10;

  private final ToLongFunction<StoredBlock> blockSink;
  private final List<ClockBlock.Writer> levels = new ArrayList<>();
  private int height;
  private long byteCount;

  /** {@code blockSink} stores a block and returns its id. */
  ClockRunWriter(ToLongFunction<StoredBlock> blockSink) {
    this.blockSink = blockSink;
  }

  /** Returns the size of the finished leaves. */
  long getByteCount() {
    return byteCount;
  }

  /**
   * Starts with the contents of an unfinished run. It rewrites the last large block of each level,
   * which {@code blockRemover} reads and deletes.
   */
  void continueRun(ClockRun run, LongFunction<StoredBlock> blockRemover) {
    continueBlock(run.rootBlockId(), run.height(), blockRemover);
    byteCount = run.byteCount();
  }

  private void continueBlock(long blockId, int level, LongFunction<StoredBlock> blockRemover) {
    ClockBlock.Reader children = ClockBlock.openReader(blockRemover.apply(blockId));
    boolean hasChild = children.advanceEntry();
    while (hasChild) {
      byte[] lastKey = children.copyKey().getBytes();
      long childId = children.openRecord().readVarint();
      hasChild = children.advanceEntry();
      if (hasChild || level == LARGE_BLOCK_LEVEL) {
        appendChild(level, lastKey, childId);
      } else {
        continueBlock(childId, level - 1, blockRemover);
      }
    }
  }

  void appendEntry(byte[] key, int keyLength, byte[] record, int recordStart, int recordLength) {
    reserveBytes(0, keyLength + recordLength);
    getWriter(0).appendEntry(key, keyLength, record, recordStart, recordLength);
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
    if (runId % 2 == 1) {
      height = Math.max(height, LARGE_BLOCK_LEVEL); // continueRun extends only large blocks.
    }
    for (int level = 0; level < height; level++) {
      finishBlock(level);
    }
    if (getWriter(height).getByteCount() == 0 && runId % 2 == 0) {
      return List.of();
    }
    long rootBlockId = storeBlock(height);
    return List.of(new ClockRun(runId, rootBlockId, height, byteCount, RowKey.MINIMUM));
  }

  private ClockBlock.Writer getWriter(int level) {
    while (levels.size() <= level) {
      levels.add(new ClockBlock.Writer());
    }
    return levels.get(level);
  }

  private void reserveBytes(int level, int entryBytes) {
    ClockBlock.Writer block = getWriter(level);
    long newByteCount = (long) block.getByteCount() + entryBytes;
    if (level < LARGE_BLOCK_LEVEL
        ? newByteCount > getMaxBlockBytes(level)
        : newByteCount > MAX_LARGE_BLOCK_BYTES && block.getEntryCount() > 1) {
      finishBlock(level);
    }
  }

  private long getMaxBlockBytes(int level) {
    long fanoutBytes = MIN_FANOUT * getWriter(level).getLastKeyLength();
    return Math.max(MAX_BLOCK_BYTES, Math.min(MAX_LONG_KEY_BLOCK_BYTES, fanoutBytes));
  }

  private void finishBlock(int level) {
    if (getWriter(level).getByteCount() > 0) {
      byte[] lastKey = getWriter(level).copyLastKey();
      appendChild(level + 1, lastKey, storeBlock(level));
    }
  }

  private long storeBlock(int level) {
    byteCount += level == 0 ? getWriter(0).getByteCount() : 0;
    return blockSink.applyAsLong(new StoredBlock(getWriter(level).finishBlock(), null));
  }

  private void appendChild(int level, byte[] lastKey, long blockId) {
    ByteWriter record = new ByteWriter();
    record.writeVarint(blockId);
    reserveBytes(level, lastKey.length + record.getSize());
    getWriter(level)
        .appendEntry(lastKey, lastKey.length, record.toByteArray(), 0, record.getSize());
    height = Math.max(height, level);
  }
}
