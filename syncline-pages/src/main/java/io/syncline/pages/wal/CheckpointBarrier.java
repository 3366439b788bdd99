package io.syncline.pages.wal;

import io.syncline.core.time.Clock;
import io.syncline.pages.sqlite.Database;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;

/**
 * A read transaction that keeps every checkpoint from copying later frames. An application's
 * automatic checkpoint then returns at once instead of copying a merge inside its commit.
 * Thread-safe.
 */
final class CheckpointBarrier implements AutoCloseable {
  private final Path file;
  private @Nullable Database reader;
  private boolean isSet;

  CheckpointBarrier(Path file) {
    this.file = file;
  }

  /** Sets the barrier at the last commit, unless it is set already. */
  synchronized void setBarrier() {
    if (reader == null) {
      reader = Database.openWithoutSchema(file, Clock.SYSTEM);
    }
    if (!isSet) {
      reader.executeScript("BEGIN");
      isSet = true;
      reader.executeScript("PRAGMA data_version");
    }
  }

  synchronized void clearBarrier() {
    if (reader != null && isSet) {
      isSet = false;
      reader.executeScript("COMMIT");
    }
  }

  /** Moves the barrier to the last commit. */
  synchronized void advanceBarrier() {
    clearBarrier();
    setBarrier();
  }

  @Override
  public synchronized void close() {
    if (reader != null) {
      reader.close();
    }
  }
}
