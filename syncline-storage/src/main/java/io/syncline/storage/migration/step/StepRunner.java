package io.syncline.storage.migration.step;

import io.syncline.core.migration.Migration;
import io.syncline.core.migration.MigrationStep;
import io.syncline.core.migration.MigrationStep.RedefineTable;
import io.syncline.core.row.RowKey;
import io.syncline.core.schema.Catalog;
import io.syncline.core.schema.Column;
import io.syncline.core.schema.ExpressionRewrites;
import io.syncline.core.schema.Table;
import io.syncline.core.sql.SqlStatement;
import io.syncline.core.sql.StatementKind;
import io.syncline.pages.sqlite.Database;
import io.syncline.storage.schema.MaskedIndexes;
import io.syncline.storage.schema.ObjectDependencies;
import io.syncline.storage.schema.SchemaObject;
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
        executeSql(database, step.sql());
      }
    }
    if (catalog.getUserVersion() != previous.getUserVersion()) {
      database.executeScript("PRAGMA user_version = " + catalog.getUserVersion());
    }
  }

  /** Runs the step {@code sql} so that no stored row fails a new index or an ADD COLUMN. */
  public static void executeSql(Database database, String sql) {
    SqlStatement statement = SqlStatement.parse(sql);
    if (statement.getKind() == StatementKind.DATA_CHANGE
        || sql.startsWith(ForeignKeyActions.STEP_PREFIX)
        || (statement.getKind() == StatementKind.CREATE_TABLE
            && statement.skipObjectName().isAt("AS"))) {
      ObjectDependencies.runWithStepLimit(
          database, List.of(statement), () -> dispatchSql(database, sql));
    } else {
      dispatchSql(database, sql);
    }
  }

  private static void dispatchSql(Database database, String sql) {
    if (sql.startsWith(ForeignKeyActions.STEP_PREFIX)) {
      ForeignKeyActions.executeStatement(database, sql);
    } else if (sql.startsWith("CREATE INDEX ")) {
      MaskedIndexes.createIndex(database, sql);
    } else if (!sql.startsWith("ALTER TABLE ") || !tryAddColumnUnchecked(database, sql)) {
      database.executeScript(sql);
    }
  }

  /**
   * ADD COLUMN checks each row of a STRICT table, and a merged one can violate a generated type.
   */
  private static boolean tryAddColumnUnchecked(Database database, String sql) {
    SqlStatement statement = SqlStatement.parse(sql);
    SchemaObject table =
        SchemaObject.find(database, "table", statement.getObjectName()).orElse(null);
    if (table == null
        || table.isLocal()
        || !statement.skipObjectName().isAt("ADD")
        || ExpressionRewrites.removeFallibleStrictOption(table.sql()).equals(table.sql())) {
      return false;
    }
    try (Database emptyCopy = Database.createInMemory()) {
      emptyCopy.executeScript(table.sql());
      emptyCopy.executeScript(sql);
      TableRedefinition.storeDefinition(
          database,
          table.name(),
          SchemaObject.find(emptyCopy, "table", table.name()).orElseThrow().sql());
    }
    return true;
  }

  /** Returns an in-memory database with the objects that {@code history} defines. */
  public static Database createEmptyCopy(List<Migration> history) {
    Database database = Database.createInMemory();
    database.runInTransaction(
        () -> {
          Catalog previous = Catalog.EMPTY;
          for (Migration migration : history) {
            runSteps(database, previous, migration);
            previous = migration.getCatalog();
          }
        });
    return database;
  }
}
