package io.syncline.storage.schema;

import io.syncline.core.schema.Table;
import io.syncline.storage.page.BulkTransaction;
import io.syncline.storage.sqlite.Database;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/** The filled copies of an online migration, for use in its transaction. */
final class PreparedTables {
  private final Database database;
  private final List<TableRebuild> rebuilds;
  private final BulkTransaction copies;
  private final Map<Integer, Runnable> hiddenValueCompletions;

  PreparedTables(
      Database database,
      List<TableRebuild> rebuilds,
      BulkTransaction copies,
      Map<Integer, Runnable> hiddenValueCompletions) {
    this.hiddenValueCompletions = hiddenValueCompletions;
    this.database = database;
    this.rebuilds = rebuilds;
    this.copies = copies;
  }

  /** Returns what remains of saving the values that the migration hides in {@code table}. */
  Optional<Runnable> findHiddenValueCompletion(Table table) {
    return Optional.ofNullable(hiddenValueCompletions.get(table.getId()));
  }

  /** Runs {@code steps} while the tables are empty, and then gives them their new B-trees. */
  void runSteps(Runnable steps, StepRunner.FailureListener listener) {
    copies.refreshCopies(database);
    List<TransformedColumns.Failure> failures = new ArrayList<>();
    rebuilds.forEach(rebuild -> failures.addAll(rebuild.listFailures(database)));
    SchemaObject.editSchemaTable(
        database, () -> rebuilds.forEach(rebuild -> rebuild.removeRows(database)));
    steps.run();
    rebuilds.forEach(rebuild -> rebuild.checkPrediction(database));
    SchemaObject.editSchemaTable(
        database, () -> rebuilds.forEach(rebuild -> rebuild.restoreRows(database)));
    rebuilds.forEach(rebuild -> rebuild.dropObsoleteIndexes(database));
    failures.forEach(
        failure -> listener.onFailure(failure.table(), failure.column(), failure.key()));
  }
}
