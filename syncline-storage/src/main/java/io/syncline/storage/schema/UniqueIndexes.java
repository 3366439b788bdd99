package io.syncline.storage.schema;

import static io.syncline.core.sql.SqlText.quoteIdentifier;

import io.syncline.core.Text;
import io.syncline.core.schema.Catalog;
import io.syncline.core.schema.Table;
import io.syncline.core.schema.UniqueConstraint;
import io.syncline.core.sql.ColumnDefinition;
import io.syncline.core.sql.Constraint;
import io.syncline.core.sql.Expressions;
import io.syncline.core.sql.SqlText;
import io.syncline.core.sql.TableDefinition;
import io.syncline.storage.schema.TableInfo.IndexColumn;
import io.syncline.storage.sqlite.Database;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * Tracks which plain indexes of a draft stand for UNIQUE constraints. An index cannot be renamed,
 * so its name is its identity, and SQLite keeps its SQL current across column renames.
 */
final class UniqueIndexes {
  static final String DEFAULT_ACTION = "abort";

  private final Database database;
  private final Map<String, String> actionsByIndexName = new LinkedHashMap<>();

  UniqueIndexes(Database database, Catalog catalog) {
    this.database = database;
    catalog.getLiveTables().stream()
        .flatMap(table -> table.getUniqueConstraints().stream())
        .forEach(constraint -> addIndex(constraint.indexName(), constraint.conflictAction()));
  }

  void addIndex(String indexName, String action) {
    actionsByIndexName.put(indexName, action);
  }

  void removeDroppedIndexes() {
    actionsByIndexName
        .keySet()
        .removeIf(name -> SchemaObject.find(database, "index", name).isEmpty());
  }

  /** Returns CREATE UNIQUE INDEX for a constraint, under a name that is not in use. */
  String createIndexSql(String tableName, List<IndexColumn> columns) {
    String baseName =
        columns.stream()
            .map(IndexColumn::name)
            .collect(Collectors.joining("_", "unique_" + tableName + "_", ""));
    String name = SchemaObject.findUnusedName(database, baseName);
    return Text.format(
        "CREATE UNIQUE INDEX %s ON %s(%s)",
        quoteIdentifier(name),
        quoteIdentifier(tableName),
        columns.stream().map(UniqueIndexes::formatColumn).collect(Collectors.joining(", ")));
  }

  /** Returns the ON CONFLICT action that {@code table} declares for UNIQUE on {@code columns}. */
  static String findConflictAction(TableDefinition table, List<IndexColumn> columns) {
    Set<String> names =
        columns.stream().map(column -> SqlText.foldCase(column.name())).collect(Collectors.toSet());
    List<Constraint> candidates = new ArrayList<>();
    for (ColumnDefinition column : table.columns()) {
      if (names.equals(Set.of(SqlText.foldCase(column.name())))) {
        candidates.addAll(column.constraints());
      }
    }
    table.tableConstraints().stream()
        .filter(constraint -> listColumnNames(table, constraint).equals(names))
        .forEach(candidates::add);
    return candidates.stream()
        .filter(constraint -> constraint.kind() == Constraint.Kind.UNIQUE)
        .map(Constraint::conflictAction)
        .max(String::compareTo)
        .orElse(DEFAULT_ACTION);
  }

  /** Returns the constraints on {@code table} . */
  List<UniqueConstraint> readConstraints(Table table, List<SchemaObject> objects) {
    List<UniqueConstraint> constraints = new ArrayList<>();
    for (SchemaObject object : objects) {
      String action = object.isIndex() ? actionsByIndexName.get(object.name()) : null;
      if (action != null && object.belongsTo(table.getName())) {
        constraints.add(new UniqueConstraint(object.name(), action));
      }
    }
    return constraints;
  }

  /** Omits the words of the column list that are not columns, such as DESC. */
  private static Set<String> listColumnNames(TableDefinition table, Constraint constraint) {
    return Expressions.findColumnNames(constraint.operand()).stream()
        .filter(name -> table.findColumn(name).isPresent())
        .collect(Collectors.toSet());
  }

  private static String formatColumn(IndexColumn column) {
    return Text.format(
        "%s COLLATE %s%s",
        quoteIdentifier(column.name()), column.collation(), column.isDescending() ? " DESC" : "");
  }
}
