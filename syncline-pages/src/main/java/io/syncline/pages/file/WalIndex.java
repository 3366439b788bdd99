package io.syncline.pages.file;

import java.io.IOException;
import java.lang.invoke.VarHandle;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Arrays;

/**
 * The {@code -shm} file, in little-endian integers. Every method requires the write lock.
 *
 * <p>A segment has 4,096 page numbers, one per frame, and a hash table of 8,192 two-byte slots that
 * refer to them, counting from 1. Two header copies, the checkpoint state and the lock bytes
 * replace the first 34 page numbers. The file is not mapped, because Java cannot unmap it promptly.
 */
final class WalIndex {
  private static final int VERSION = 3_007_000;
  private static final int CHANGE_COUNT_OFFSET = 8;
  private static final int IS_INITIALIZED_OFFSET = 12;
  private static final int IS_BIG_ENDIAN_OFFSET = 13;
  private static final int PAGE_SIZE_OFFSET = 14;
  private static final int FRAME_COUNT_OFFSET = 16;
  private static final int PAGE_COUNT_OFFSET = 20;
  private static final int FRAME_CHECKSUM_OFFSET = 24;
  private static final int SALTS_OFFSET = 32;
  private static final int CHECKSUM_OFFSET = 40;
  private static final int HEADER_SIZE = 48;
  private static final int BACKFILL_COUNT_OFFSET = 96;

  private static final int HEADER_ENTRY_COUNT = 34;
  private static final int ENTRY_COUNT = 4096;
  private static final int SLOT_COUNT = 8192;
  private static final int HASH_TABLE_OFFSET = ENTRY_COUNT * Integer.BYTES;
  private static final int SEGMENT_SIZE = HASH_TABLE_OFFSET + SLOT_COUNT * Short.BYTES;
  private static final int MAX_KERNEL_PAGE_SIZE = 1 << 16;
  private static final int HASH_MULTIPLIER = 383;

  private final PositionalFile file;

  WalIndex(PositionalFile file) {
    this.file = file;
  }

  WalState readState() throws IOException {
    byte[] bytes = readBytes(0, BACKFILL_COUNT_OFFSET + Integer.BYTES);
    ByteBuffer header = wrapBytes(bytes);
    if (header.getInt(0) != VERSION
        || bytes[IS_INITIALIZED_OFFSET] != 1
        || bytes[IS_BIG_ENDIAN_OFFSET] != 0
        || !Arrays.equals(bytes, 0, HEADER_SIZE, bytes, HEADER_SIZE, 2 * HEADER_SIZE)
        || header.getLong(CHECKSUM_OFFSET) != WalChecksum.addBytes(0, bytes, 0, CHECKSUM_OFFSET)) {
      throw new PageWriteAbortedException(
          "the wal-index has no valid little-endian header of version " + VERSION);
    }
    int pageSize = header.getChar(PAGE_SIZE_OFFSET);
    return new WalState(
        pageSize == 1 ? 1 << 16 : pageSize,
        header.getInt(FRAME_COUNT_OFFSET),
        header.getInt(PAGE_COUNT_OFFSET),
        header.getLong(FRAME_CHECKSUM_OFFSET),
        Long.reverseBytes(header.getLong(SALTS_OFFSET)),
        header.getInt(BACKFILL_COUNT_OFFSET));
  }

  /** Indexes the frames after {@code frameCount}. Readers ignore them until they are published. */
  void addFrames(int frameCount, int[] pageNumbers) throws IOException {
    int start = 0;
    while (start < pageNumbers.length) {
      int entryIndex = (frameCount + start + HEADER_ENTRY_COUNT) % ENTRY_COUNT;
      long position =
          (long) ((frameCount + start + HEADER_ENTRY_COUNT) / ENTRY_COUNT) * SEGMENT_SIZE;
      int committedCount = position == 0 ? frameCount : entryIndex;
      int end = Math.min(pageNumbers.length, start + ENTRY_COUNT - entryIndex);
      int[] entries = Arrays.copyOfRange(pageNumbers, start, end);

      // Page numbers come first: after a crash they make walIndexAppend call walCleanupHash.
      ByteBuffer entryBytes = wrapBytes(new byte[(ENTRY_COUNT - entryIndex) * Integer.BYTES]);
      entryBytes.asIntBuffer().put(entries);
      file.writeBytes(position + (long) entryIndex * Integer.BYTES, entryBytes);
      addSlots(position + HASH_TABLE_OFFSET, committedCount, entries);
      start = end;
    }
    // SQLite maps whole kernel pages, and a reader fails instead of extending the file.
    int lastSegmentIndex = (frameCount + pageNumbers.length - 1 + HEADER_ENTRY_COUNT) / ENTRY_COUNT;
    long usedSize = (lastSegmentIndex + 1L) * SEGMENT_SIZE;
    int paddingSize = Math.floorMod(-usedSize, MAX_KERNEL_PAGE_SIZE);
    if (paddingSize > 0) {
      file.writeBytes(usedSize, wrapBytes(new byte[paddingSize]));
    }
  }

  /** Replaces the slots above {@code committedCount}, which a failed writer may have left. */
  private void addSlots(long position, int committedCount, int[] pageNumbers) throws IOException {
    byte[] newTable = new byte[SLOT_COUNT * Short.BYTES];
    byte[] oldTable = committedCount == 0 ? newTable : readBytes(position, newTable.length);
    char[] slots = new char[SLOT_COUNT];
    wrapBytes(oldTable).asCharBuffer().get(slots);
    int usedCount = 0;
    for (int slot = 0; committedCount > 0 && slot < SLOT_COUNT; slot++) {
      if (slots[slot] > committedCount) {
        slots[slot] = 0;
      } else if (slots[slot] != 0) {
        usedCount++;
      }
    }
    if (usedCount != committedCount) {
      throw new PageWriteAbortedException("corrupt wal-index hash table at position=" + position);
    }
    for (int pageNumber : pageNumbers) {
      int slot = (pageNumber * HASH_MULTIPLIER) & (SLOT_COUNT - 1);
      while (slots[slot] != 0) {
        slot = (slot + 1) & (SLOT_COUNT - 1);
      }
      slots[slot] = (char) ++usedCount;
    }
    wrapBytes(newTable).asCharBuffer().put(slots);
    if (committedCount > 0) {
      prepareLiveTable(position, oldTable, newTable);
    }
    file.writeBytes(position, ByteBuffer.wrap(newTable));
  }

  /**
   * A write call need not store a slot's two bytes together, and half a slot could refer to a
   * committed frame. So each write changes one byte per slot, by way of a value of at least 4,096,
   * which walFindFrame skips.
   */
  private void prepareLiveTable(long position, byte[] oldTable, byte[] newTable)
      throws IOException {
    byte[] table = oldTable.clone();
    for (int offset = 0; offset < table.length; offset += Short.BYTES) {
      if (oldTable[offset] != newTable[offset] || oldTable[offset + 1] != newTable[offset + 1]) {
        table[offset + 1] = ENTRY_COUNT >> 8;
      }
    }
    file.writeBytes(position, ByteBuffer.wrap(table));
    for (int offset = 0; offset < table.length; offset += Short.BYTES) {
      table[offset] = newTable[offset];
    }
    file.writeBytes(position, ByteBuffer.wrap(table));
  }

  /** Makes a commit visible, in the order of walIndexWriteHdr: the second copy, then the first. */
  void publishCommit(int frameCount, int pageCount, long checksum) throws IOException {
    byte[] bytes = readBytes(0, HEADER_SIZE);
    ByteBuffer header = wrapBytes(bytes);
    header.putInt(CHANGE_COUNT_OFFSET, header.getInt(CHANGE_COUNT_OFFSET) + 1);
    header.putInt(FRAME_COUNT_OFFSET, frameCount);
    header.putInt(PAGE_COUNT_OFFSET, pageCount);
    header.putLong(FRAME_CHECKSUM_OFFSET, checksum);
    header.putLong(CHECKSUM_OFFSET, WalChecksum.addBytes(0, bytes, 0, CHECKSUM_OFFSET));
    VarHandle.fullFence();
    file.writeBytes(HEADER_SIZE, ByteBuffer.wrap(bytes));
    VarHandle.fullFence();
    file.writeBytes(0, ByteBuffer.wrap(bytes));
  }

  private byte[] readBytes(long position, int length) throws IOException {
    byte[] bytes = new byte[length];
    if (!file.readBytes(position, bytes)) {
      throw new PageWriteAbortedException("the wal-index is truncated at position=" + position);
    }
    return bytes;
  }

  private static ByteBuffer wrapBytes(byte[] bytes) {
    return ByteBuffer.wrap(bytes).order(ByteOrder.LITTLE_ENDIAN);
  }
}
