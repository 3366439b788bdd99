package io.syncline.storage.schema.step;

import io.syncline.core.migration.Migration;
import io.syncline.core.migration.MigrationStep;
import io.syncline.core.migration.MigrationStep.RedefineTable;
import io.syncline.core.row.RowKey;
import io.syncline.core.schema.Catalog;
import io.syncline.core.schema.Column;
import io.syncline.core.schema.Table;
import io.syncline.storage.sqlite.Database;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/** Runs the steps of a migration on a replica without capture, or on any copy of its schema. */
public final class StepRunner {
  /** Receives each stored row on which the expression of {@code column} fails. */
  public interface FailureListener {
    void onFailure(Table table, Column column, RowKey key);
  }

  private StepRunner() {}

  /** Moves {@code database}, which has the schema of {@code previous}, to the next version. */
  public static void runSteps(Database database, Catalog previous, Migration migration) {
    runSteps(database, previous, migration, migration.getSteps(), (table, column, key) -> {});
  }

  /** Runs only {@code steps}, and reports failed expressions to {@code listener}. */
  public static void runSteps(
      Database database,
      Catalog previous,
      Migration migration,
      List<MigrationStep> steps,
      FailureListener listener) {
    Catalog catalog = migration.getCatalog();
    Map<Integer, TableRedefinition> redefinitions =
        TableRedefinition.prepareTables(database, previous, migration);
    for (MigrationStep step : steps) {
      if (step instanceof RedefineTable redefinition) {
        TableRedefinition table = Objects.requireNonNull(redefinitions.get(redefinition.tableId()));
        table.redefineTable(step.sql(), listener);
      } else {
        database.executeScript(step.sql());
      }
    }
    if (catalog.getUserVersion() != previous.getUserVersion()) {
      database.executeScript("PRAGMA user_version = " + catalog.getUserVersion());
    }
  }
}
