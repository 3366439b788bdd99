package io.syncline.storage.merge;

import io.syncline.core.Clock;
import io.syncline.storage.sqlite.WriterSignal;
import java.nio.file.Path;
import java.util.function.LongSupplier;

/**
 * Detects an application that writes. A plain SQLite client gives no sign while it waits for the
 * lock, so the signs are its previous commit and the JDBC driver's {@link WriterSignal}.
 */
public final class WriterActivity {
  static final long WINDOW_MILLIS = 2_000;

  private final Clock clock;
  private final WriterSignal signal;
  private final LongSupplier lastEditReader;
  private long lastEditMillis;

  /** {@code lastEditReader} returns the wall time of the newest unsealed edit, or 0. */
  public WriterActivity(Path databaseFile, Clock clock, LongSupplier lastEditReader) {
    this.clock = clock;
    this.signal = new WriterSignal(databaseFile, clock);
    this.lastEditReader = lastEditReader;
  }

  boolean isActive() {
    return getQuietMillis() < WINDOW_MILLIS;
  }

  /** Returns the time since the latest sign. It remembers an edit that it saw before its seal. */
  long getQuietMillis() {
    long editMillis = lastEditReader.getAsLong();
    if (editMillis > 0) {
      lastEditMillis = editMillis;
    }
    return Math.min(getMillisSince(lastEditMillis), getMillisSince(signal.getLastSignalMillis()));
  }

  private long getMillisSince(long epochMillis) {
    return epochMillis > 0 ? Math.abs(clock.getEpochMillis() - epochMillis) : Long.MAX_VALUE;
  }
}
