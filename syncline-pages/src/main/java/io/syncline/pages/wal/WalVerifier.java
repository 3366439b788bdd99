package io.syncline.pages.wal;

import io.syncline.pages.file.WalInspector;
import java.nio.file.Path;

/**
 * Checks that recovery would keep the commits of an application's connections. SQLite before 3.50.2
 * can commit an invalid checksum, and recovery drops every later commit. Thread-safe.
 */
public final class WalVerifier implements AutoCloseable {
  private final Path file;
  private final WalInspector inspector;

  /** A connection of this process must have read {@code file}, and must outlive this object. */
  public WalVerifier(Path file) {
    this.file = file;
    inspector = new WalInspector(file);
  }

  /** Returns whether the WAL is valid. It reads each frame once. */
  public boolean verifyChecksums() {
    return inspector.verifyChecksums();
  }

  /** Moves every commit into the database file, unless another connection uses the WAL. */
  public void tryEmptyWal() {
    try (CheckpointConnection connection = new CheckpointConnection(file)) {
      connection.runTruncatingCheckpoint();
    }
  }

  @Override
  public void close() {
    inspector.close();
  }
}
