package io.syncline.storage.merge;

import io.syncline.core.Clock;
import io.syncline.core.Text;
import io.syncline.storage.row.UnsealedRows;
import io.syncline.storage.sqlite.Database;
import java.nio.file.Path;
import java.util.function.Supplier;

/**
 * The connection that merges write through. It checks no constraints, does not fsync unless asked,
 * and fires no trigger except those named {@code local_*}.
 */
final class MergeConnection implements AutoCloseable {
  /** Holds the pages that one large table dirties, so that none is spilled and changed again. */
  private static final int CACHE_KIBIBYTES = 128 << 10;

  static final long MMAP_BYTES = 1L << 40;

  private final Database database;
  private final TriggerFilter triggerFilter;
  private final Checkpointer checkpointer;

  MergeConnection(Path file, Clock clock, Checkpointer checkpointer) {
    database = Database.openWithoutSchema(file, clock);
    triggerFilter = new TriggerFilter(database);
    triggerFilter.refreshSchema();
    database.executeScript(
        Text.format(
            "PRAGMA ignore_check_constraints = ON; PRAGMA wal_autocheckpoint = 0; PRAGMA cache_size = -%d; PRAGMA mmap_size = %d",
            CACHE_KIBIBYTES, MMAP_BYTES));
    database.executeScript("PRAGMA journal_size_limit = -1"); // See Checkpointer.trimWal.
    UnsealedRows.createTemporaryTable(database);
    this.checkpointer = checkpointer;
  }

  /** Call before reading outside a transaction. See {@link TriggerFilter#refreshSchema}. */
  void refreshSchema() {
    triggerFilter.refreshSchema();
  }

  /**
   * SQLite unmaps the file whenever another connection has committed, so reads are then cheaper.
   */
  void setMapped(boolean isMapped) {
    database.executeScript("PRAGMA mmap_size = " + (isMapped ? MMAP_BYTES : 0));
  }

  Database getDatabase() {
    return database;
  }

  <T> T callInTransaction(boolean isDurable, Supplier<T> work) {
    checkpointer.limitWalSize();
    database.setDurable(isDurable);
    T result =
        database.callInTransaction(
            () -> {
              triggerFilter.hideTriggers();
              T value = work.get();
              triggerFilter.checkTriggersHidden();
              return value;
            });
    checkpointer.scheduleCheckpoint();
    return result;
  }

  @Override
  public void close() {

    database.close();
  }
}
