package io.syncline.storage.sqlite;

import io.syncline.core.Clock;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Tells merges in any process that an application writes to the database, so that they keep their
 * transactions short. The signal is the modification time of an empty file beside the database. It
 * is only a hint: losing it costs latency, never correctness. Thread-safe.
 */
public final class WriterSignal {
  private static final Logger LOGGER = LoggerFactory.getLogger(WriterSignal.class);
  private static final long MIN_INTERVAL_MILLIS = 1_000;

  private final Path file;
  private final Clock clock;
  private volatile long lastSignalMillis = Long.MAX_VALUE;

  public WriterSignal(Path databaseFile, Clock clock) {
    this.file = databaseFile.resolveSibling(databaseFile.getFileName() + "-writer");
    this.clock = clock;
  }

  /** Call before each write transaction. Touches the file at most once a second. */
  public void signalWriter() {
    long nowMillis = clock.getEpochMillis();
    if (Math.abs(nowMillis - lastSignalMillis) < MIN_INTERVAL_MILLIS) {
      return;
    }
    lastSignalMillis = nowMillis;
    try {
      Files.setLastModifiedTime(Files.write(file, new byte[0]), FileTime.fromMillis(nowMillis));
    } catch (IOException e) {
      LOGGER.debug("cannot write {}", file, e);
    }
  }

  /** Returns the wall time of the latest signal, or 0. */
  public long getLastSignalMillis() {
    return file.toFile().lastModified();
  }
}
