package io.syncline.storage.migration;

import static io.syncline.core.sql.SqlText.foldCase;
import static io.syncline.core.sql.SqlText.quoteIdentifier;

import io.syncline.core.migration.Migration;
import io.syncline.core.migration.ResidualBatch;
import io.syncline.core.schema.Catalog;
import io.syncline.core.sql.SqlStatement;
import io.syncline.core.sql.SqlText;
import io.syncline.core.sql.StatementKind;
import io.syncline.core.util.Text;
import io.syncline.pages.sqlite.Database;
import io.syncline.storage.schema.ApplicationStubs;
import io.syncline.storage.schema.SchemaObject;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Stream;

/**
 * Finds the local and unreplicated tables from which a migration can remove rows or columns. Its
 * statements run on each site's own rows, so the result depends only on their text.
 */
public final class LocalRemovals {
  private final List<SqlStatement> statements;
  private final Catalog target;
  private final List<Integer> editedTableIds;

  public LocalRemovals(Migration migration) {
    statements = migration.getSteps().stream().map(step -> SqlStatement.parse(step.sql())).toList();
    target = migration.getCatalog();
    editedTableIds =
        migration.getResidualEffects().batches().stream().map(ResidualBatch::tableId).toList();
  }

  /** Considers only the steps of {@code migrations} that are not on a table of {@code previous}. */
  LocalRemovals(List<Migration> migrations, Catalog previous) {
    statements =
        migrations.stream()
            .flatMap(migration -> migration.getSteps().stream())
            .map(step -> SqlStatement.parse(step.sql()))
            .filter(step -> !isDrop(step) || previous.findLiveTable(step.getObjectName()).isEmpty())
            .toList();
    target = migrations.get(migrations.size() - 1).getCatalog();
    editedTableIds = List.of();
  }

  /** Returns whether a step can remove data. Residual edits are not considered. */
  boolean canRemoveData() {
    return statements.stream()
        .anyMatch(
            statement -> isDrop(statement) || statement.getKind() == StatementKind.DATA_CHANGE);
  }

  /** Returns a line of the plan for each of {@link #listTables}, which it scans. */
  public List<String> describeAmounts(ReplicaSchema schema) {
    return listTables(schema).stream()
        .map(
            name ->
                Text.format(
                    "%s %,d rows of table %s",
                    !target.hasLocalObject(name) && isDroppedTable(name)
                        ? "removes"
                        : "can remove data from the",
                    queryTable(schema.getDatabase(), "count(*)", name),
                    name))
        .toList();
  }

  /**
   * Returns the non-empty tables, under their names in {@code schema}, which precedes the
   * migration. For a virtual table it returns the shadow tables, unless that only indexes external
   * content.
   */
  List<String> listTables(ReplicaSchema schema) {
    if (!canRemoveData() && editedTableIds.isEmpty()) {
      return List.of();
    }
    Database database = schema.getDatabase();
    List<SchemaObject> allObjects = SchemaObject.readApplicationObjects(database);
    List<SqlStatement> firedTriggers =
        allObjects.stream()
            .filter(object -> object.isTrigger() && object.isLocal())
            .filter(
                object ->
                    schema
                        .getCatalog()
                        .findLiveTable(object.tableName())
                        .filter(table -> editedTableIds.contains(table.getId()))
                        .isPresent())
            .map(SchemaObject::parseSql)
            .toList();
    List<SchemaObject> objects =
        allObjects.stream()
            .filter(object -> schema.getCatalog().findLiveTable(object.tableName()).isEmpty())
            .toList();
    Set<String> names = findAffectedNames(objects, firedTriggers);
    objects.stream()
        .filter(object -> object.findContentTableName().isPresent())
        .forEach(object -> names.remove(foldCase(object.name())));
    Set<String> shadowNames =
        Set.copyOf(
            database.queryList(
                "SELECT name FROM pragma_table_list WHERE type = 'shadow'",
                row -> row.getString(0)));
    return objects.stream()
        .filter(object -> object.parseSql().getKind() == StatementKind.CREATE_TABLE)
        .map(SchemaObject::name)
        .filter(
            name ->
                names.contains(
                    foldCase(
                        shadowNames.contains(name)
                            ? name.substring(0, name.lastIndexOf('_'))
                            : name)))
        .filter(name -> queryTable(database, "1", name) != 0)
        .toList();
  }

  /** Returns the first value of {@code expressionSql} over the table, or 0 without one. */
  private static long queryTable(Database database, String expressionSql, String tableName) {
    String sql =
        Text.format("SELECT %s FROM %s NOT INDEXED", expressionSql, quoteIdentifier(tableName));
    AtomicLong result = new AtomicLong();
    ApplicationStubs.scanTable(database, tableName, source -> result.set(source.queryLong(sql)));
    return result.get();
  }

  /** Returns case-folded names, including each earlier name of a renamed table. */
  private Set<String> findAffectedNames(
      List<SchemaObject> objects, List<SqlStatement> firedTriggers) {
    List<SqlStatement> definitions =
        Stream.concat(objects.stream().map(SchemaObject::parseSql), statements.stream())
            .filter(statement -> statement.getKind().isDefinition())
            .toList();
    Set<String> names = new HashSet<>();
    List<SqlStatement> renames =
        definitions.stream()
            .filter(definition -> definition.findNewTableName().isPresent())
            .toList();
    for (SqlStatement statement :
        Stream.concat(statements.stream(), firedTriggers.stream()).toList()) {
      if (isDrop(statement)) {
        // DROP COLUMN runs no trigger and no ON DELETE action.
        names.addAll(
            findReachableNames(
                List.of(statement.getObjectName()),
                statement.getKind() == StatementKind.DROP_TABLE ? definitions : renames));
      } else if (statement.getKind() == StatementKind.DATA_CHANGE
          || firedTriggers.contains(statement)) {
        Set<String> writtenNames = findReachableNames(statement.findWrittenTables(), definitions);
        if (canDeleteRows(statement)
            || definitions.stream()
                .anyMatch(
                    definition ->
                        writtenNames.contains(foldCase(definition.getTableName()))
                            && canDeleteRows(definition))) {
          names.addAll(writtenNames);
        }
      }
    }
    return names;
  }

  /** Returns the closure of {@code tableNames} under renames, triggers and ON DELETE actions. */
  private static Set<String> findReachableNames(
      List<String> tableNames, List<SqlStatement> definitions) {
    Set<String> names = new HashSet<>();
    Deque<String> queue = new ArrayDeque<>(tableNames);
    while (!queue.isEmpty()) {
      String name = queue.remove();
      if (!names.add(foldCase(name))) {
        continue;
      }
      for (SqlStatement definition : definitions) {
        if (definition.getKind() == StatementKind.CREATE_TRIGGER) {
          if (SqlText.isSameName(definition.getTableName(), name)) {
            queue.addAll(definition.findWrittenTables());
          }
        } else if (definition.containsName(name)
            && (definition.findNewTableName().isPresent()
                || definition.containsSequence("ON", "DELETE"))) {
          queue.add(definition.getObjectName());
        }
      }
    }
    return names;
  }

  private boolean isDroppedTable(String name) {
    return statements.stream()
        .anyMatch(
            statement ->
                statement.getKind() == StatementKind.DROP_TABLE
                    && SqlText.isSameName(statement.getObjectName(), name));
  }

  private static boolean isDrop(SqlStatement statement) {
    return statement.getKind() == StatementKind.DROP_TABLE
        || (statement.getKind() == StatementKind.ALTER_TABLE
            && statement.skipObjectName().isAt("DROP"));
  }

  private static boolean canDeleteRows(SqlStatement statement) {
    return statement.containsSequence("DELETE", "FROM")
        || statement.containsSequence("REPLACE", "INTO")
        || statement.containsSequence("OR", "REPLACE")
        || statement.containsSequence("CONFLICT", "REPLACE");
  }
}
