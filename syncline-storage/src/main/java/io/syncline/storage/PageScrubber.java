package io.syncline.storage;

import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import io.syncline.core.SynclineException;
import io.syncline.core.util.Text;
import java.io.EOFException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;

/**
 * Zeroes the bytes of a SQLite file that hold no live content, and so the remnants of deleted rows
 * and dropped tables. Unlike VACUUM it keeps the page layout. It writes only the pages that change
 * and does not fsync. The offsets are those of SQLite's documented database file format.
 */
final class PageScrubber {
  private static final int FILE_HEADER_BYTES = 100;
  private static final int PAGE_SIZE_OFFSET = 16;
  private static final int RESERVED_BYTES_OFFSET = 20;
  private static final int FIRST_TRUNK_OFFSET = 32;
  private static final int MAX_PAGE_BYTES = 1 << 16;

  private static final int FIRST_FREEBLOCK_OFFSET = 1;
  private static final int CELL_COUNT_OFFSET = 3;
  private static final int CONTENT_START_OFFSET = 5;
  private static final int RIGHT_CHILD_OFFSET = 8;
  private static final int TABLE_FLAG = 1;
  private static final int LEAF_FLAG = 8;
  private static final byte[] ZEROS = new byte[MAX_PAGE_BYTES];

  private final FileChannel channel;
  private final int pageBytes;
  private final int usableBytes;
  private final int firstTrunkNumber;

  /** No valid file refers to a page twice, so this bounds the walk of a corrupt one. */
  private final AtomicLong remainingPageCount;

  private PageScrubber(FileChannel channel) throws IOException {
    this.channel = channel;
    ByteBuffer header = readBytes(0, FILE_HEADER_BYTES);
    int storedSize = header.getChar(PAGE_SIZE_OFFSET);
    pageBytes = storedSize == 1 ? MAX_PAGE_BYTES : storedSize;
    usableBytes = pageBytes - Byte.toUnsignedInt(header.get(RESERVED_BYTES_OFFSET));
    firstTrunkNumber = header.getInt(FIRST_TRUNK_OFFSET);
    remainingPageCount = new AtomicLong(channel.size() / pageBytes);
  }

  /**
   * Scrubs {@code file}, which no connection has open and which has no WAL or journal.
   *
   * @param rootPageNumbers the nonzero values of {@code sqlite_schema.rootpage}
   */
  static void eraseUnusedBytes(Path file, List<Integer> rootPageNumbers) {
    try (FileChannel channel = FileChannel.open(file, READ, WRITE)) {
      PageScrubber scrubber = new PageScrubber(channel);
      scrubber.scrubTrees(
          IntStream.concat(IntStream.of(1), rootPageNumbers.stream().mapToInt(number -> number))
              .toArray());
      scrubber.scrubFreelist();
    } catch (IOException | UncheckedIOException e) {
      throw new SynclineException(
          Text.format("cannot erase the unused bytes of %s: %s", file, e), e);
    } catch (IndexOutOfBoundsException | IllegalArgumentException e) {
      throw new SynclineException(
          Text.format(
              "%s is a copy of a corrupt database; run PRAGMA integrity_check on data.db", file),
          e);
    }
  }

  /** Visits one level of all b-trees at a time, in file order and on all cores. */
  private void scrubTrees(int[] rootNumbers) {
    int[] level = rootNumbers;
    while (level.length > 0) {
      Arrays.sort(level);
      level = IntStream.of(level).parallel().flatMap(this::scrubTreePage).toArray();
    }
  }

  /** Returns the page's children. */
  private IntStream scrubTreePage(int pageNumber) {
    Page page = new Page(pageNumber);
    ByteBuffer bytes = page.bytes;
    int header = pageNumber == 1 ? FILE_HEADER_BYTES : 0;
    boolean isLeaf = (bytes.get(header) & LEAF_FLAG) != 0;
    boolean isTable = (bytes.get(header) & TABLE_FLAG) != 0;
    int pointersStart = header + RIGHT_CHILD_OFFSET + (isLeaf ? 0 : Integer.BYTES);
    int pointersEnd = pointersStart + Character.BYTES * bytes.getChar(header + CELL_COUNT_OFFSET);
    IntStream.Builder children = IntStream.builder();
    for (int pointer = pointersStart; pointer < pointersEnd; pointer += Character.BYTES) {
      bytes.position(bytes.getChar(pointer));
      if (!isLeaf) {
        children.add(bytes.getInt());
      }
      if (isLeaf || !isTable) {
        scrubOverflow(bytes, isTable);
      }
    }
    if (!isLeaf) {
      children.add(bytes.getInt(header + RIGHT_CHILD_OFFSET));
    }
    int contentStart = bytes.getChar(header + CONTENT_START_OFFSET);
    page.eraseRange(pointersEnd, contentStart == 0 ? MAX_PAGE_BYTES : contentStart);
    eraseFreeblocks(page, bytes.getChar(header + FIRST_FREEBLOCK_OFFSET));
    page.writeIfChanged();
    return children.build();
  }

  /** A freeblock starts with the offset of the next, higher one and with its own size. */
  private static void eraseFreeblocks(Page page, int firstOffset) {
    int previousOffset = 0;
    for (int offset = firstOffset; offset > previousOffset; offset = page.bytes.getChar(offset)) {
      page.eraseRange(
          offset + Integer.BYTES, offset + page.bytes.getChar(offset + Character.BYTES));
      previousOffset = offset;
    }
  }

  /** Erases the end of a cell's last overflow page. {@code cell} is at the payload's size. */
  private void scrubOverflow(ByteBuffer cell, boolean isTable) {
    long payloadBytes = readVarint(cell);
    int maxLocalBytes = isTable ? usableBytes - 35 : (usableBytes - 12) * 64 / 255 - 23;
    if (payloadBytes <= maxLocalBytes) {
      return;
    }
    if (isTable) {
      readVarint(cell); // The rowid.
    }
    int capacityBytes = usableBytes - Integer.BYTES;
    int minLocalBytes = (usableBytes - 12) * 32 / 255 - 23;
    int localBytes = minLocalBytes + (int) ((payloadBytes - minLocalBytes) % capacityBytes);
    if (localBytes <= maxLocalBytes) {
      return; // The remainder stays in the cell, so every overflow page is full.
    }
    Page page = new Page(cell.getInt(cell.position() + minLocalBytes));
    long remainingBytes = payloadBytes - minLocalBytes;
    for (; remainingBytes > capacityBytes; remainingBytes -= capacityBytes) {
      page = new Page(page.bytes.getInt(0));
    }
    page.eraseRange(Integer.BYTES + (int) remainingBytes, usableBytes);
    page.writeIfChanged();
  }

  /** A trunk page holds the next trunk's number, a count, and that many numbers of free pages. */
  private void scrubFreelist() {
    for (int trunkNumber = firstTrunkNumber; trunkNumber != 0; ) {
      Page trunk = new Page(trunkNumber);
      trunkNumber = trunk.bytes.getInt();
      for (int leafCount = trunk.bytes.getInt(); leafCount > 0; leafCount--) {
        Page leaf = new Page(trunk.bytes.getInt());
        leaf.eraseRange(0, usableBytes);
        leaf.writeIfChanged();
      }
      trunk.eraseRange(trunk.bytes.position(), usableBytes);
      trunk.writeIfChanged();
    }
  }

  /** SQLite's varint is big-endian, and its ninth byte has eight bits. */
  private static long readVarint(ByteBuffer bytes) {
    long value = 0;
    for (int index = 0; index < Long.BYTES; index++) {
      byte group = bytes.get();
      value = value << 7 | (group & 0x7F);
      if (group >= 0) {
        return value;
      }
    }
    return value << 8 | Byte.toUnsignedInt(bytes.get());
  }

  private ByteBuffer readBytes(long position, int length) throws IOException {
    ByteBuffer bytes = ByteBuffer.allocate(length);
    while (bytes.hasRemaining()) {
      if (channel.read(bytes, position + bytes.position()) < 0) {
        throw new EOFException("position=" + position);
      }
    }
    return bytes.flip();
  }

  private final class Page {
    private final long position;
    private final ByteBuffer bytes;
    private boolean isChanged;

    Page(int pageNumber) {
      if (remainingPageCount.decrementAndGet() < 0) {
        throw new IllegalArgumentException("a cycle includes pageNumber=" + pageNumber);
      }
      position = (Integer.toUnsignedLong(pageNumber) - 1) * pageBytes;
      try {
        bytes = readBytes(position, pageBytes);
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    }

    void eraseRange(int start, int end) {
      int length = end - start;
      if (!bytes.slice(start, length).equals(ByteBuffer.wrap(ZEROS, 0, length))) {
        bytes.put(start, ZEROS, 0, length);
        isChanged = true;
      }
    }

    void writeIfChanged() {
      try {
        for (bytes.rewind(); isChanged && bytes.hasRemaining(); ) {
          channel.write(bytes, position + bytes.position());
        }
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    }
  }
}
