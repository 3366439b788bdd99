package io.syncline.pages.file;

import com.sun.management.OperatingSystemMXBean;
import java.io.FileOutputStream;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import org.slf4j.LoggerFactory;

/**
 * Loads a database into the operating system's page cache with sequential reads. A large merge
 * otherwise reads nearly all of a cold file in small dependent requests. See
 * journal/cold-laptop.md. Thread-safe.
 */
public final class FilePrefetcher {
  private static final long SEGMENT_BYTES = 64 << 20;

  /** Reading this much costs less than asking the JVM for the size of the memory. */
  private static final long UNCHECKED_BYTES = 4 * SEGMENT_BYTES;

  private final Path file;
  private boolean isRunning;
  private boolean isRequested;

  public FilePrefetcher(Path file) {
    this.file = file;
  }

  /** Reads the file on another thread, unless it is small or is being read. */
  public synchronized void startPrefetch() {
    isRequested = file.toFile().length() > SEGMENT_BYTES;
    if (isRequested && !isRunning) {
      isRunning = true;
      Thread thread =
          new Thread(this::runPrefetch, "syncline-prefetch") {
            /** An interrupt would close the channel, and so release SQLite's locks on the file. */
            @Override
            public void interrupt() {}
          };
      thread.setDaemon(true);
      thread.start();
    }
  }

  /** Stops after the present segment. */
  public synchronized void stopPrefetch() {
    isRequested = false;
  }

  private synchronized boolean isRequested() {
    return isRequested;
  }

  private void runPrefetch() {
    try (FileOutputStream nullDevice =
        new FileOutputStream(ProcessBuilder.Redirect.DISCARD.file())) {
      LockPreservingFile database = LockPreservingFile.openFile(file.toRealPath(), false);
      try {
        readSegments(database.getChannel(), nullDevice.getChannel());
      } finally {
        database.releaseFile();
      }
    } catch (IOException e) {
      LoggerFactory.getLogger(FilePrefetcher.class).debug("cannot prefetch {}", file, e);
    } finally {
      synchronized (this) {
        isRunning = false;
      }
    }
  }

  /** The newest pages come first, because a seal reads the outbox and recent row clocks. */
  private void readSegments(FileChannel source, FileChannel target) throws IOException {
    long size = source.size();
    long maxByteCount = Long.MAX_VALUE;
    for (long end = size; end > 0 && size - end < maxByteCount && isRequested(); ) {
      long start = Math.max(0, end - SEGMENT_BYTES);
      source.transferTo(start, end - start, target);
      end = start;
      if (size - end == UNCHECKED_BYTES) {
        maxByteCount =
            ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class).getTotalMemorySize()
                / 2;
      }
    }
  }
}
