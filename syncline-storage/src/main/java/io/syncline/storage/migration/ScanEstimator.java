package io.syncline.storage.migration;

import io.syncline.core.migration.Migration;
import io.syncline.core.migration.MigrationStep;
import io.syncline.core.schema.Catalog;
import io.syncline.core.schema.Table;
import io.syncline.core.sql.SqlStatement;
import io.syncline.core.sql.SqlText;
import io.syncline.core.sql.StatementKind;
import io.syncline.core.sql.TokenCursor;
import io.syncline.pages.sqlite.Database;
import io.syncline.pages.sqlite.Statement;
import io.syncline.storage.schema.SchemaObject;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;

/** Estimates the work of a migration's steps, in bytes that SQLite would scan or rewrite. */
final class ScanEstimator {
  /** SQLite frees pages this many times as fast as it rewrites them. */
  private static final int FREEING_SPEEDUP = 8;

  private static final int SAMPLE_PAGE_COUNT = 64;

  private final Database database;

  ScanEstimator(Database database) {
    this.database = database;
  }

  /** Returns the work by id for the tables of {@code catalog} that {@code migrations} scan. */
  Map<Integer, Long> estimateMigrations(Catalog catalog, List<Migration> migrations) {
    Map<Integer, Long> sizesByTableId = new TreeMap<>();
    migrations.forEach(migration -> addSteps(catalog, migration, sizesByTableId));
    return sizesByTableId;
  }

  private void addSteps(Catalog catalog, Migration migration, Map<Integer, Long> sizesByTableId) {
    for (MigrationStep step : migration.getSteps()) {
      SqlStatement statement = SqlStatement.parse(step.sql());
      String name =
          statement.getKind() == StatementKind.DROP_INDEX
              ? SchemaObject.find(database, "index", statement.getObjectName())
                  .map(SchemaObject::tableName)
                  .orElse("")
              : statement.getKind().isDefinition() ? statement.getTableName() : "";
      for (Table table : catalog.getLiveTables()) {
        if (SqlText.isSameName(name, table.getName())
            || SqlText.isSameName(name, migration.getCatalog().getTable(table.getId()).getName())) {
          long size =
              step instanceof MigrationStep.RedefineTable
                  ? 4
                      * estimateSize(
                          table.getName()) // With hidden values, expressions and indexes.
                  : estimateStatement(statement, table.getName());
          if (size > 0) {
            sizesByTableId.merge(table.getId(), size, Long::sum);
          }
        }
      }
    }
  }

  /** Returns the work of dropping a table or index. */
  long estimateDrop(String name) {
    return estimateSize(name) / FREEING_SPEEDUP;
  }

  private long estimateStatement(SqlStatement statement, String tableName) {
    return switch (statement.getKind()) {
      case CREATE_INDEX -> estimateSize(tableName);
      case DROP_TABLE -> 2 * estimateDrop(tableName); // With its indexes.
      case DROP_INDEX -> estimateDrop(statement.getObjectName());
      case ALTER_TABLE -> altersRows(statement, tableName) ? estimateSize(tableName) : 0;
      default -> 0;
    };
  }

  /** sqlite3AlterFinishAddColumn runs quick_check for a new CHECK and for a STRICT table. */
  private boolean altersRows(SqlStatement statement, String tableName) {
    TokenCursor action = statement.skipObjectName();
    return action.isAt("DROP")
        || (action.isAt("ADD")
            && (statement.containsSequence("CHECK")
                || database.queryLong("SELECT strict FROM pragma_table_list(?)", tableName) != 0));
  }

  /** Extrapolates from the first pages of a B-tree, which dbstat lists depth-first. */
  private long estimateSize(String name) {
    Optional<String> storedName =
        database.queryFirst(
            "SELECT name FROM sqlite_schema WHERE rootpage > 0 AND name = ? COLLATE NOCASE",
            row -> row.getString(0),
            name);
    if (storedName.isEmpty()) {
      return 0;
    }
    double size = database.queryLong("PRAGMA page_size");
    int leafCount = 0;
    int overflowCount = 0;
    try (Statement pages =
        database.prepare("SELECT pagetype, ncell FROM dbstat WHERE name = ? LIMIT ?")) {
      pages.bindAll(storedName.get(), SAMPLE_PAGE_COUNT);
      while (pages.step()) {
        switch (pages.getString(0)) {
          case "internal" -> size *= leafCount == 0 ? pages.getInt(1) + 1 : 1;
          case "leaf" -> leafCount++;
          default -> overflowCount++;
        }
      }
    }
    return (long) (size * (leafCount + overflowCount) / Math.max(1, leafCount));
  }
}
