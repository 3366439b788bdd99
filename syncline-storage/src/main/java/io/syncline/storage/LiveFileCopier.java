package io.syncline.storage;

import io.syncline.core.SynclineException;
import io.syncline.core.time.Clock;
import io.syncline.core.util.Text;
import io.syncline.pages.file.MainFileCopy;
import io.syncline.pages.sqlite.Database;
import io.syncline.pages.sqlite.DatabaseFiles;
import java.io.IOException;
import java.nio.file.Path;

/**
 * Copies a database that is in use as a plain file, which is four times as fast as SQLite's backup.
 */
public final class LiveFileCopier implements AutoCloseable {

  private final Clock clock;

  public LiveFileCopier(Clock clock) {
    this.clock = clock;
  }

  /** Copies one snapshot of {@code source}, without an fsync if it can. */
  public void copyDatabase(Database source, Path target) {
    source.callInSnapshot(
        () -> {
          source.queryLong("SELECT count(*) FROM sqlite_schema");
          try {
            if (tryCheckpointWholeWal(source.getFile())) {
              MainFileCopy.copyPages(
                  source.getFile(),
                  (int) source.queryLong("PRAGMA page_size"),
                  source.queryLong("PRAGMA page_count"),
                  target);
            } else {
              DatabaseFiles.copyPages(source, target);
            }
            return true;
          } catch (IOException e) {
            throw new SynclineException(
                Text.format("cannot copy %s to %s: %s", source.getFile(), target, e), e);
          }
        });
  }

  @Override
  public void close() {
    try {
      MainFileCopy.releaseDeletedFiles();
    } catch (IOException e) {
      throw new SynclineException("cannot close the database file: " + e, e);
    }
  }

  /**
   * No checkpoint passes an open read transaction. So if one reaches the end of the WAL, the main
   * file is that transaction's snapshot, and does not change until the transaction ends.
   */
  private boolean tryCheckpointWholeWal(Path file) {
    try (Database checkpointer = Database.open(file, clock)) {
      return checkpointer
          .queryFirst(
              "PRAGMA wal_checkpoint(PASSIVE)",
              row -> row.getLong(0) == 0 && row.getLong(1) == row.getLong(2))
          .orElseThrow();
    }
  }
}
