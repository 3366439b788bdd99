package io.syncline.storage.schema;

import io.syncline.core.schema.MigrationStep;
import io.syncline.core.sql.SqlStatement;
import io.syncline.core.sql.SqlText;
import io.syncline.core.sql.StatementKind;
import io.syncline.storage.page.file.PageWriteAbortedException;
import io.syncline.storage.sqlite.Database;
import io.syncline.storage.sqlite.StorageException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Predicts what a migration's steps make of its large tables, by running them on empty ones. */
final class OnlinePlanner {
  static final String NAME_PREFIX = "_syncline_copy_";

  private final Database emptyCopy;
  private final Map<String, TrackedTable> tablesByName = new LinkedHashMap<>();
  private final List<OnlineTable> results = new ArrayList<>();

  /**
   * A table whose rows are moved to the table {@code originalName} while the steps run.
   *
   * @param rebuild null if the steps drop the table
   */
  record OnlineTable(String name, String originalName, @Nullable TableRebuild rebuild) {}

  /** {@code keptColumns} has the first names of the remaining columns. Added ones follow them. */
  private record TrackedTable(
      RecordLayout source, List<String> keptColumns, List<String> newIndexes) {}

  private OnlinePlanner(Database emptyCopy) {
    this.emptyCopy = emptyCopy;
  }

  /** Plans those of {@code tableNames} that the steps drop, narrow or index. */
  static List<OnlineTable> planTables(
      Database database, List<String> tableNames, List<MigrationStep> steps) {
    try (Database emptyCopy = Database.createInMemory()) {
      for (SchemaObject object : SchemaObject.readApplicationObjects(database)) {
        if (object.isTable() && object.parseSql().getKind() == StatementKind.CREATE_TABLE) {
          emptyCopy.executeScript(object.sql());
        }
      }
      OnlinePlanner planner = new OnlinePlanner(emptyCopy);
      tableNames.forEach(planner::trackTable);
      steps.forEach(planner::runStep);
      planner.tablesByName.forEach(planner::planRebuild);
      return planner.results;
    } catch (StorageException e) {
      throw new PageWriteAbortedException("cannot predict the migration's result", e);
    }
  }

  private void trackTable(String name) {
    RecordLayout source = RecordLayout.readLayout(emptyCopy, name);
    tablesByName.put(
        SqlText.foldCase(name), new TrackedTable(source, readColumnNames(name), new ArrayList<>()));
  }

  private void runStep(MigrationStep step) {
    SqlStatement statement = SqlStatement.parse(step.sql());
    StatementKind kind = statement.getKind();
    if (!kind.isDefinition()
        || (kind == StatementKind.CREATE_TABLE && !statement.skipObjectName().isAt("("))) {
      throw new PageWriteAbortedException("the migration reads rows: " + step.sql());
    }
    String name = SqlText.foldCase(statement.getTableName());
    TrackedTable table = tablesByName.get(name);
    switch (kind) {
      case CREATE_TABLE -> {
        if (step instanceof MigrationStep.RedefineTable) {
          tablesByName.remove(name);
          emptyCopy.executeScript("DROP TABLE " + SqlText.quoteIdentifier(name));
        }
        emptyCopy.executeScript(step.sql());
      }
      case DROP_TABLE -> {
        emptyCopy.executeScript(step.sql());
        if (table != null) {
          tablesByName.remove(name);
          addResult(table, null);
        }
      }
      case ALTER_TABLE -> alterTable(statement, name, table);
      case CREATE_INDEX -> {
        if (statement.containsSequence("CREATE", "UNIQUE")) {
          tablesByName.remove(name);
        } else if (table != null) {
          emptyCopy.executeScript(step.sql());
          table.newIndexes().add(statement.getObjectName());
        }
      }
      default -> {}
    }
  }

  private void alterTable(SqlStatement statement, String name, @Nullable TrackedTable table) {
    List<String> oldColumns = readColumnNames(name);
    emptyCopy.executeScript(statement.getSql());
    if (table == null) {
      return;
    }
    String newName = SqlText.foldCase(statement.findNewTableName().orElse(name));
    tablesByName.remove(name);
    tablesByName.put(newName, table);
    List<String> newColumns = readColumnNames(newName);
    for (int index = table.keptColumns().size() - 1; index >= 0; index--) {
      if (newColumns.size() < oldColumns.size() && !newColumns.contains(oldColumns.get(index))) {
        table.keptColumns().remove(index);
      }
    }
  }

  private void planRebuild(String name, TrackedTable table) {
    RecordLayout target = RecordLayout.readLayout(emptyCopy, name);
    boolean keepsColumns = table.keptColumns().size() == table.source().table().columns().size();
    if ((keepsColumns && table.newIndexes().isEmpty())
        || target.findRowidName().isEmpty()
        || !target.findRowidName().equals(table.source().findRowidName())) {
      return;
    }
    Map<String, String> sourceColumns = new HashMap<>();
    for (int index = 0; index < table.keptColumns().size(); index++) {
      sourceColumns.put(target.table().columns().get(index).name(), table.keptColumns().get(index));
    }
    List<SchemaObject> indexes =
        table.newIndexes().stream()
            .map(indexName -> SchemaObject.find(emptyCopy, "index", indexName).orElseThrow())
            .toList();
    TableRebuild rebuild =
        new TableRebuild(
            NAME_PREFIX + "new_" + results.size(), table.source(), target, sourceColumns, indexes);
    rebuild.createCopy(emptyCopy);
    addResult(table, rebuild);
  }

  private void addResult(TrackedTable table, @Nullable TableRebuild rebuild) {
    results.add(
        new OnlineTable(
            table.source().table().name(), NAME_PREFIX + "old_" + results.size(), rebuild));
  }

  private List<String> readColumnNames(String tableName) {
    return emptyCopy.queryList(
        "SELECT name FROM pragma_table_xinfo(?)", row -> row.getString(0), tableName);
  }
}
