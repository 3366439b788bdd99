package io.syncline.pages.file;

import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * Copies a SQLite file of which the disk cannot read every page. A repeated marker replaces each
 * such page. It is no valid b-tree page, and identifies the values of an overflow page.
 *
 * <p>Closing an instance releases this process's POSIX locks on the file.
 */
public final class UnreadablePages implements AutoCloseable {
  private static final String MARKER = (char) 0xff + "syncline:eio:v1";
  private static final int READ_ATTEMPT_COUNT = 3;
  private static final int DEFAULT_PAGE_BYTES = 4096;
  private static final int PAGE_SIZE_POSITION = 16;

  /** SQLite stores nothing in this page. It locks bytes there, which Windows then cannot read. */
  private static final long LOCK_PAGE_POSITION = 1L << 30;

  private final RandomAccessFile file;
  private final int pageSize;
  private final List<Long> unreadablePositions = new ArrayList<>();

  public UnreadablePages(Path path) throws IOException {
    file = new RandomAccessFile(path.toFile(), "rw");
    byte[] field = new byte[Short.BYTES];
    int size = tryReadBytes(PAGE_SIZE_POSITION, field) ? ByteBuffer.wrap(field).getChar() : 0;
    size = size == 1 ? 1 << 16 : size;
    pageSize = size >= 512 && Integer.bitCount(size) == 1 ? size : DEFAULT_PAGE_BYTES;
  }

  /** Returns whether a part of {@code value} was on an unreadable page. */
  public static boolean containsMarker(byte[] value) {
    return new String(value, StandardCharsets.ISO_8859_1).contains(MARKER);
  }

  /** Overwrites {@code target} with a copy, without an fsync. Returns whether it read all pages. */
  public boolean copyFile(Path target) throws IOException {
    try (RandomAccessFile output = new RandomAccessFile(target.toFile(), "rw")) {
      for (long position = 0; position < file.length(); position += pageSize) {
        byte[] page = createMarkerPage(position);
        if (position == LOCK_PAGE_POSITION) {
          Arrays.fill(page, (byte) 0);
        } else if (!tryReadBytes(position, page)) {
          unreadablePositions.add(position);
          page = createMarkerPage(position);
        }
        output.write(page);
      }
    }
    return unreadablePositions.isEmpty();
  }

  /**
   * Writes the marker to the pages that {@link #copyFile} could not read, so that the disk remaps
   * their sectors. SQLite reads each page before it overwrites it.
   */
  public void overwritePages() throws IOException {
    for (long position : unreadablePositions) {
      if (tryReadBytes(position, createMarkerPage(position))) {
        throw new IOException("the read error at position=" + position + " has ended; try again");
      }
      for (ByteBuffer page = ByteBuffer.wrap(createMarkerPage(position)); page.hasRemaining(); ) {
        file.getChannel().write(page, position + page.position());
      }
    }
  }

  private byte[] createMarkerPage(long position) throws IOException {
    return Arrays.copyOf(
        MARKER.repeat(pageSize / MARKER.length()).getBytes(StandardCharsets.ISO_8859_1),
        (int) Math.min(pageSize, file.length() - position));
  }

  private boolean tryReadBytes(long position, byte[] target) {
    for (int attempt = 1; ; attempt++) {
      try {
        file.seek(position);
        file.readFully(target);
        return true;
      } catch (IOException e) {
        if (attempt == READ_ATTEMPT_COUNT) {
          return false;
        }
      }
    }
  }

  @Override
  public void close() throws IOException {
    file.close();
  }
}
