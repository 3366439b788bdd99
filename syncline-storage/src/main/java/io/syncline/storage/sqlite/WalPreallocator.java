package io.syncline.storage.sqlite;

import java.io.FileOutputStream;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.concurrent.locks.LockSupport;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Extends the WAL with zeros ahead of a large transaction, on another core. SQLite appends each
 * frame with two small writes, and the kernel's allocation for them costs twice as much as the
 * copy.
 *
 * <p>The zeros are written in append mode, which the operating system makes atomic, so they never
 * replace a frame. SQLite ignores everything after the last valid frame, and holds no file lock on
 * the WAL that closing these descriptors could release.
 */
public final class WalPreallocator implements AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(WalPreallocator.class);
  private static final int WRITE_BYTES = 64 << 10;
  private static final long LEAD_FRAME_COUNT = 4_096;
  private static final int WAL_HEADER_BYTES = 32;
  private static final int FRAME_HEADER_BYTES = 24;
  private static final long POLL_NANOS = 1_000_000;

  private final Path walFile;
  private final long frameBytes;
  private final long leadBytes;
  private final Thread thread = new Thread(this::extendUntilClosed, "syncline-wal-preallocator");
  private volatile boolean isClosed;

  private WalPreallocator(Database database, long leadFrameCount) {
    walFile = database.getWalFile();
    frameBytes = FRAME_HEADER_BYTES + database.queryLong("PRAGMA page_size");
    leadBytes = leadFrameCount * frameBytes;
  }

  /** Call inside a write transaction, and close the result before the transaction ends. */
  public static WalPreallocator start(Database database) {
    return start(database, LEAD_FRAME_COUNT);
  }

  /** For a transaction that writes about {@code frameCount} frames at once, when it commits. */
  public static WalPreallocator start(Database database, long frameCount) {
    WalPreallocator preallocator = new WalPreallocator(database, frameCount);
    preallocator.thread.start();
    return preallocator;
  }

  private void extendUntilClosed() {
    byte[] zeros = new byte[WRITE_BYTES];
    try (RandomAccessFile reader = new RandomAccessFile(walFile.toFile(), "r");
        FileOutputStream appender = new FileOutputStream(walFile.toFile(), true)) {
      while (!isClosed) {
        if (isWriterNear(reader)) {
          appender.write(zeros);
        } else {
          LockSupport.parkNanos(POLL_NANOS);
        }
      }
    } catch (IOException e) {
      LOGGER.debug("cannot preallocate {}", walFile, e); // SQLite reports what concerns the merge.
    }
  }

  /** A frame starts with its page number, which is never zero. */
  private boolean isWriterNear(RandomAccessFile reader) throws IOException {
    long frameIndex = (reader.length() - leadBytes) / frameBytes;
    if (frameIndex <= 0) {
      return true;
    }
    byte[] pageNumber = new byte[Integer.BYTES];
    reader.seek(WAL_HEADER_BYTES + frameIndex * frameBytes);
    reader.readFully(pageNumber);
    return ByteBuffer.wrap(pageNumber).getInt() != 0;
  }

  @Override
  public void close() {
    isClosed = true;
    LockSupport.unpark(thread);
    try {
      thread.join();
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }
}
