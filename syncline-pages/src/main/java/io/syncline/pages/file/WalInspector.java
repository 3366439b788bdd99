package io.syncline.pages.file;

import io.syncline.core.SynclineException;
import io.syncline.core.time.Clock;
import io.syncline.pages.sqlite.Database;
import java.io.File;
import java.io.IOException;
import java.nio.file.Path;
import java.util.BitSet;
import org.jspecify.annotations.Nullable;

/**
 * Reads the state of a live database's WAL without a lock. A SQLite connection of this process must
 * have read the database before the first call, and must outlive this object. Thread-safe.
 */
public final class WalInspector implements AutoCloseable {
  /** A read can overlap another connection's write of the wal-index header. */
  private static final int MAX_READ_ATTEMPT_COUNT = 100;

  private final Path file;
  private final CommittedFrames verifiedFrames = new CommittedFrames();
  private @Nullable PositionalFile indexFile;
  private @Nullable WalState verifiedState;

  public WalInspector(Path file) {
    this.file = file;
  }

  public WalPosition readPosition() {
    try {
      WalState state = readState();
      return new WalPosition(state.frameCount(), state.backfillCount(), state.pageCount());
    } catch (IOException e) {
      throw createError(e);
    }
  }

  /**
   * Returns whether recovery would accept every commit. It reads each frame once. Without the write
   * lock, a concurrent restart of the WAL can also make it return false.
   */
  public synchronized boolean verifyChecksums() {
    try {
      WalState state = readState();
      if (state.frameCount() == 0 || state.equals(verifiedState)) {
        return true;
      }
      PositionalFile wal = LockPreservingFile.openUnlockedFile(resolveSibling("-wal"));
      try {
        verifiedState = verifiedFrames.verifyFrames(wal, state, new BitSet()) ? state : null;
        return verifiedState != null;
      } finally {
        wal.releaseFile();
      }
    } catch (IOException e) {
      throw createError(e);
    }
  }

  /** Exempts the first {@code frameCount} frames, which Syncline has verified or written. */
  public synchronized void trustFrames(int frameCount) {
    try {
      WalState state = readState();
      if (frameCount > 0 && frameCount <= state.frameCount() && !state.equals(verifiedState)) {
        PositionalFile wal = LockPreservingFile.openUnlockedFile(resolveSibling("-wal"));
        try {
          verifiedFrames.skipFrames(wal, state, frameCount);
          verifiedState = frameCount == state.frameCount() ? state : null;
        } finally {
          wal.releaseFile();
        }
      }
    } catch (IOException e) {
      throw createError(e);
    }
  }

  public void syncDatabaseFile() {
    try {
      boolean needsWriteAccess = File.separatorChar == '\\'; // For FlushFileBuffers on Windows.
      PositionalFile mainFile = LockPreservingFile.openFile(file.toRealPath(), needsWriteAccess);
      try {
        mainFile.syncFile();
      } finally {
        mainFile.releaseFile();
      }
    } catch (IOException e) {
      throw new SynclineException("cannot fsync " + file + ": " + e, e);
    }
  }

  private WalState readState() throws IOException {
    WalIndex index = new WalIndex(getIndexFile());
    for (int attemptCount = 1; ; attemptCount++) {
      try {
        return index.readState();
      } catch (PageWriteAbortedException e) {
        if (attemptCount == MAX_READ_ATTEMPT_COUNT) {
          throw new IOException(e.getMessage(), e);
        }
        // SQLite waits for that write, or recovers the index if its writer has crashed.
        try (Database reader = Database.openWithoutSchema(file, Clock.SYSTEM)) {
          reader.readSchemaCookie();
        }
      }
    }
  }

  private synchronized PositionalFile getIndexFile() throws IOException {
    if (indexFile == null) {
      indexFile = LockPreservingFile.openFile(resolveSibling("-shm"), true);
    }
    return indexFile;
  }

  private Path resolveSibling(String suffix) throws IOException {
    Path realFile = file.toRealPath();
    return realFile.resolveSibling(realFile.getFileName() + suffix);
  }

  private SynclineException createError(IOException cause) {
    return new SynclineException("cannot read the WAL of " + file + ": " + cause, cause);
  }

  @Override
  public synchronized void close() {
    try {
      if (indexFile != null) {
        indexFile.releaseFile();
      }
    } catch (IOException e) {
      throw createError(e);
    }
  }
}
