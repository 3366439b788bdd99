package io.syncline.storage.migration;

import io.syncline.core.migration.Migration;
import io.syncline.core.schema.Table;
import io.syncline.pages.BulkTransaction;
import io.syncline.pages.sqlite.Database;
import io.syncline.pages.sqlite.SchemaTable;
import io.syncline.storage.capture.UniqueEnforcement;
import io.syncline.storage.migration.step.StepRunner;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Predicate;

/** The filled copies of an online migration, for use in its transaction. */
final class PreparedTables {
  private final Database database;
  private final List<TableRebuild> rebuilds;
  private final BulkTransaction copies;
  private final List<Migration> group;
  private final Predicate<String> isQuickToDrop;
  private final List<TransformedColumns.Failure> failures = new ArrayList<>();
  private final Map<Integer, Runnable> hiddenValueCompletions;

  PreparedTables(
      Database database,
      List<TableRebuild> rebuilds,
      BulkTransaction copies,
      Map<Integer, Runnable> hiddenValueCompletions,
      List<Migration> group,
      Predicate<String> isQuickToDrop) {
    this.group = group;
    this.isQuickToDrop = isQuickToDrop;
    this.hiddenValueCompletions = hiddenValueCompletions;
    this.database = database;
    this.rebuilds = rebuilds;
    this.copies = copies;
  }

  /** Returns what remains of saving the values that the migration hides in {@code table}. */
  Optional<Runnable> findHiddenValueCompletion(Table table) {
    return Optional.ofNullable(hiddenValueCompletions.get(table.getId()));
  }

  /** Empties the tables before the first migration's steps. */
  void startSteps(Migration migration) {
    if (migration.getVersion() != group.get(0).getVersion()) {
      return;
    }
    copies.refreshCopies(database);
    rebuilds.forEach(rebuild -> failures.addAll(rebuild.listFailures(database)));
    SchemaTable.editRows(database, () -> rebuilds.forEach(rebuild -> rebuild.removeRows(database)));
  }

  /** Gives the tables their new B-trees after the last migration's steps. */
  void finishSteps(Migration migration, StepRunner.FailureListener listener) {
    if (migration.getVersion() != group.get(group.size() - 1).getVersion()) {
      return;
    }
    UniqueEnforcement.createIndexes(
        database, migration.getCatalog(), rebuilds.stream().map(TableRebuild::getTable).toList());
    rebuilds.forEach(rebuild -> rebuild.checkPrediction(database));
    SchemaTable.editRows(
        database, () -> rebuilds.forEach(rebuild -> rebuild.restoreRows(database)));
    rebuilds.forEach(rebuild -> rebuild.dropObsoleteIndexes(database));
    rebuilds.forEach(rebuild -> rebuild.dropCopies(database, isQuickToDrop));
    failures.forEach(
        failure -> listener.onFailure(failure.table(), failure.column(), failure.key()));
  }
}
