package io.syncline.storage.merge;

import io.syncline.core.time.Clock;
import io.syncline.core.util.Text;
import io.syncline.storage.row.RowClockStore;
import io.syncline.storage.row.UnsealedRows;
import io.syncline.storage.sqlite.Database;
import io.syncline.storage.sqlite.Metadata;
import java.nio.file.Path;
import java.util.List;
import java.util.function.Supplier;

/**
 * The connection that merges write through. It checks no constraints, does not fsync unless asked,
 * and fires no trigger except those named {@code local_*}.
 */
final class MergeConnection implements AutoCloseable {
  /**
   * Holds the pages that a batch of 20,000 edits dirties, so that none is spilled and changed
   * again.
   */
  private static final int CACHE_KIBIBYTES = 64 << 10;

  private static final String TRANSACTION_COUNT = "merge_transaction_count";

  private final Database database;
  private final TriggerFilter triggerFilter;

  MergeConnection(Path file, Clock clock) {
    database = Database.openWithoutSchema(file, clock);
    triggerFilter = new TriggerFilter(database, /* hidesAutoincrement= */ true);
    triggerFilter.refreshSchema();
    database.executeScript(
        "PRAGMA ignore_check_constraints = ON; PRAGMA cache_size = -" + CACHE_KIBIBYTES);
    UnsealedRows.createTemporaryTable(database);
  }

  private MergeConnection(Database database) {
    this.database = database;
    // The counters must cover a migration's rows, or a later migration could reuse their keys.
    triggerFilter = new TriggerFilter(database, /* hidesAutoincrement= */ false);
  }

  /**
   * Hides the triggers of {@code database}, which is in a write transaction, until it reloads its
   * schema.
   */
  static MergeConnection joinTransaction(Database database) {
    UnsealedRows.createTemporaryTable(database);
    MergeConnection connection = new MergeConnection(database);
    connection.triggerFilter.hideTriggers();
    return connection;
  }

  /** Call after a rollback to a savepoint, which can reload the schema. */
  void hideTriggers() {
    triggerFilter.hideTriggers();
  }

  void checkTriggersHidden() {
    triggerFilter.checkTriggersHidden();
  }

  /** Call before reading outside a transaction. See {@link TriggerFilter#refreshSchema}. */
  void refreshSchema() {
    triggerFilter.refreshSchema();
  }

  Database getDatabase() {
    return database;
  }

  /** Returns a value that changes with the schema, the row clocks and each merge or seal. */
  String readChangeToken() {
    return readChangeToken(0);
  }

  /** Returns the token that the next transaction starts with, unless another one precedes it. */
  String predictChangeToken() {
    return readChangeToken(1);
  }

  private String readChangeToken(int addedTransactionCount) {
    return database.callInSnapshot(
        () ->
            Text.format(
                "%d %d %s",
                database.readSchemaCookie(),
                readTransactionCount(database) + addedTransactionCount,
                new RowClockStore(database).readChangeToken()));
  }

  static long readTransactionCount(Database database) {
    return new Metadata(database).getLong(TRANSACTION_COUNT);
  }

  /** Returns the tables with a trigger named {@code local_*}. */
  List<String> listTablesWithTriggers() {
    return database.queryList(
        "SELECT tbl_name FROM main.sqlite_schema WHERE type = 'trigger' AND name LIKE 'local!_%' ESCAPE '!'",
        row -> row.getString(0));
  }

  <T> T callInTransaction(boolean isDurable, Supplier<T> work) {
    database.setDurable(isDurable);
    return database.callInTransaction(
        () -> {
          triggerFilter.hideTriggers();
          new Metadata(database).addToCounter(TRANSACTION_COUNT, 1);
          T value = triggerFilter.callIgnoringMissingEntries(work);
          triggerFilter.checkTriggersHidden();
          return value;
        });
  }

  @Override
  public void close() {

    database.close();
  }
}
