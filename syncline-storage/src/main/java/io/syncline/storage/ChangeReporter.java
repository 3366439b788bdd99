package io.syncline.storage;

import io.syncline.core.schema.Catalog;
import io.syncline.core.schema.Column;
import io.syncline.pages.sqlite.StorageException;
import io.syncline.storage.localtrigger.TriggerRetry;
import io.syncline.storage.merge.MergeResult;
import io.syncline.storage.migration.ReplicaSchema;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Reports a replica's changed rows on the thread that committed them, so that no later failure or
 * cancellation can lose the report.
 */
public final class ChangeReporter {
  private final ReplicaSchema schema;
  private @Nullable Consumer<MergeResult> listener;

  ChangeReporter(ReplicaSchema schema) {
    this.schema = schema;
  }

  /** {@code listener} must not block. */
  public void setListener(@Nullable Consumer<MergeResult> listener) {
    this.listener = listener;
  }

  /** Returns a result in which any row can have changed. */
  public static MergeResult createAllTablesResult(Catalog catalog) {
    MergeResult result = new MergeResult();
    catalog.getLiveTables().forEach(table -> result.onTableReset(table));
    return result;
  }

  /**
   * Runs {@code merge}, which writes through the merge connection and can fail after a commit. It
   * is repeated if a local trigger fails it.
   */
  public MergeResult callAndReport(Supplier<MergeResult> merge) {
    if (listener == null) {
      return TriggerRetry.callWithRetries(merge);
    }
    Catalog catalog = schema.getCatalog();
    long dataVersion = readDataVersion();
    MergeResult result = null;
    try {
      result = TriggerRetry.callWithRetries(merge);
      return result;
    } finally {
      if (result != null) {
        reportChanges(result);
      } else if (mayHaveCommitted(dataVersion)) {
        reportChanges(createAllTablesResult(catalog));
      }
    }
  }

  /** Runs {@code migrations}. Their cascades and triggers can change any table. */
  void runAndReportMigrations(Runnable migrations) {
    if (listener == null) {
      migrations.run();
      return;
    }
    int version = schema.getVersion();
    try {
      migrations.run();
    } finally {
      if (schema.getVersion() != version) {
        reportChanges(createAllTablesResult(schema.getCatalog()));
      }
    }
  }

  void reportChanges(MergeResult result) {
    if (listener != null && !result.getChangedTables().isEmpty()) {
      for (String tableName : List.copyOf(result.getChangedTables())) {
        boolean hasCompositeKeys =
            result
                .findChangedKeys(tableName)
                .filter(keys -> !keys.isEmpty() && keys.get(0).size() > 1)
                .isPresent();
        if (hasCompositeKeys && !hasDeclaredKeyOrder(tableName)) {
          result.addReplacedTable(tableName);
        }
      }
      listener.accept(result);
    }
  }

  /** The catalog keeps the original order of key columns across rebuilds. False if unknown. */
  private boolean hasDeclaredKeyOrder(String tableName) {
    try {
      List<String> declaredNames =
          schema
              .getDatabase()
              .queryList(
                  "SELECT name FROM pragma_table_info(?) WHERE pk ORDER BY pk",
                  row -> row.getString(0),
                  tableName);
      List<String> catalogNames =
          schema.getCatalog().findLiveTable(tableName).stream()
              .flatMap(table -> table.getKeyColumns().stream())
              .map(Column::name)
              .toList();
      return declaredNames.isEmpty() || declaredNames.equals(catalogNames);
    } catch (StorageException e) {
      return false;
    }
  }

  private boolean mayHaveCommitted(long dataVersion) {
    try {
      return readDataVersion() != dataVersion;
    } catch (StorageException e) {
      return true;
    }
  }

  private long readDataVersion() {
    return schema.getDatabase().queryLong("PRAGMA data_version");
  }
}
