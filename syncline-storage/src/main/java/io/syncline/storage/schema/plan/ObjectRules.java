package io.syncline.storage.schema.plan;

import static io.syncline.core.sql.SqlText.isSameName;

import io.syncline.core.schema.Catalog;
import io.syncline.core.schema.PortabilityRules;
import io.syncline.core.schema.Table;
import io.syncline.core.schema.UniqueConstraint;
import io.syncline.core.sql.ColumnDefinition;
import io.syncline.core.sql.Constraint;
import io.syncline.core.sql.CounterTriggers;
import io.syncline.core.sql.IndexDefinition;
import io.syncline.core.sql.SqlStatement;
import io.syncline.core.sql.SqlText;
import io.syncline.core.sql.StatementKind;
import io.syncline.core.sql.TableDefinition;
import io.syncline.core.util.Text;
import io.syncline.storage.schema.definition.Diagnostics;
import io.syncline.storage.schema.definition.LocalObjectRules;
import io.syncline.storage.schema.definition.ReferenceRules;
import io.syncline.storage.schema.definition.SchemaObject;
import io.syncline.storage.schema.definition.TableInfo;
import io.syncline.storage.schema.definition.TableInfo.IndexColumn;
import io.syncline.storage.sqlite.Database;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Checks the objects that a migration creates or changes, on a copy of a site's schema. */
final class ObjectRules {
  private final Database database;
  private final Catalog previous;
  private final TargetSchema target;
  private final Diagnostics diagnostics;
  private final Set<String> removedColumnNames = new LinkedHashSet<>();

  ObjectRules(Database database, Catalog previous, TargetSchema target, Diagnostics diagnostics) {
    this.database = database;
    this.previous = previous;
    this.target = target;
    this.diagnostics = diagnostics;
  }

  static void checkPortability(Database database, SqlStatement statement, Diagnostics diagnostics) {
    diagnostics.addObstacles(
        PortabilityRules.findObstacles(
            diagnostics.getLocation(), statement, name -> isFunction(database, statement, name)));
  }

  /** Checks a table whose definition was {@code before}, or that is new if that is null. */
  void checkTable(TargetSchema.TargetTable table, @Nullable SchemaObject before) {
    TableInfo info = table.successor().info();
    checkPortability(database, SqlStatement.parse(table.sql()), diagnostics);
    TableDefinition olderDefinition = before == null ? null : TableDefinition.parse(before.sql());
    new TableRules(database, info, diagnostics)
        .checkTable(olderDefinition == null ? null : renameGeneratedColumns(olderDefinition, info));
    if (olderDefinition != null) {
      olderDefinition.columns().stream()
          .map(ColumnDefinition::name)
          .filter(name -> info.findColumn(name).isEmpty())
          .forEach(removedColumnNames::add);
    } else if (table.successor().lineage().getInfo().key().isEmpty()) {
      diagnostics.addNote(
          Text.format(
              "%s has no primary key, so UNIQUE(%s) identifies its rows.",
              info.name(),
              info.key().stream().map(IndexColumn::name).collect(Collectors.joining(", "))));
    }
  }

  /**
   * Gives the removed generated columns of {@code older} the names of the added ones, in order.
   * They have no ids, and a renamed one must count as unchanged.
   */
  private static TableDefinition renameGeneratedColumns(TableDefinition older, TableInfo table) {
    List<String> removedNames =
        older.columns().stream()
            .filter(
                column ->
                    column.hasConstraint(Constraint.Kind.GENERATED)
                        && table.findColumn(column.name()).isEmpty())
            .map(ColumnDefinition::name)
            .toList();
    List<String> addedNames =
        table.columns().stream()
            .filter(column -> column.isGenerated() && older.findColumn(column.name()).isEmpty())
            .map(column -> column.name())
            .toList();
    if (removedNames.isEmpty() || addedNames.isEmpty()) {
      return older;
    }
    try (Database copy = Database.createInMemory()) {
      copy.executeScript(older.sql());
      for (int index = 0; index < Math.min(removedNames.size(), addedNames.size()); index++) {
        copy.executeScript(
            Text.format(
                "ALTER TABLE %s RENAME COLUMN %s TO %s",
                SqlText.quoteIdentifier(table.name()),
                SqlText.quoteIdentifier(removedNames.get(index)),
                SqlText.quoteIdentifier(addedNames.get(index))));
      }
      return TableDefinition.parse(
          SchemaObject.find(copy, "table", table.name()).orElseThrow().sql());
    }
  }

  /** Checks a new index, view or trigger. */
  void checkObject(SchemaObject object) {
    checkPortability(database, object.parseSql(), diagnostics);
    if (object.type().equals("trigger") && !SqlText.isLocalName(object.name())) {
      CounterTriggers.listWarnings(object.name(), object.sql()).forEach(diagnostics::addWarning);
    }
    if (object.isIndex()) {
      boolean hasOlderRows =
          target
              .catalog()
              .findLiveTable(object.tableName())
              .filter(table -> table.existsAt(previous.getVersion()))
              .isPresent();
      new TableRules(database, TableInfo.readTable(database, object.tableName()), diagnostics)
          .checkIndex(IndexDefinition.parse(object.parseSql()), hasOlderRows);
    }
  }

  /** Checks the references between the objects of the finished schema. */
  void checkSchema() {
    diagnostics.addObstacles(
        ReferenceRules.findBrokenObjects(database, SchemaObject.readApplicationObjects(database)));
    removedColumnNames.forEach(
        name -> diagnostics.addObstacles(ReferenceRules.findQuotedReferences(database, name)));
    diagnostics.addObstacles(
        List.copyOf(
            LocalObjectRules.findHarmfulObjects(
                    SchemaObject.readApplicationObjects(database), target.catalog())
                .values()));
    for (TargetSchema.TargetTable table : target.tables()) {
      diagnostics.setLocation("table " + table.table().getName());
      ReferenceRules.checkForeignKeys(
          database, table.table().getName(), target.catalog(), diagnostics);
      describeUniqueConstraints(table);
    }
    if (!target.catalog().getLocalObjectNames().isEmpty()) {
      checkWithoutLocalObjects();
    }
  }

  /**
   * A replicated trigger runs only at the author, so it cannot maintain a local_* or virtual table.
   * An unreplicated table holds just its own site's writes.
   */
  private void checkWithoutLocalObjects() {
    database.executeScript("SAVEPOINT without_local_objects");
    SchemaObject.readApplicationObjects(database).stream()
        .filter(object -> object.isLocal() || object.sql().startsWith("CREATE VIRTUAL"))
        .forEach(object -> object.drop(database));
    diagnostics.addObstacles(
        ReferenceRules.findBrokenObjects(database, SchemaObject.readApplicationObjects(database)));
    database.executeScript("ROLLBACK TO without_local_objects; RELEASE without_local_objects");
  }

  private void describeUniqueConstraints(TargetSchema.TargetTable table) {
    Table older = table.successor().previous();
    for (UniqueConstraint constraint : table.table().getUniqueConstraints()) {
      if (older == null || !older.getUniqueConstraints().contains(constraint)) {
        diagnostics.addWarning(
            Text.format(
                    "UNIQUE %s on %s is enforced by triggers.",
                    constraint.indexName(), table.table().getName())
                + " OR IGNORE and OR REPLACE work; ON CONFLICT, with or without a target, and foreign keys"
                + " to it fail. Existing and merged duplicates stay, and `violations` lists them.");
        describeKeyConflicts(table);
      }
    }
  }

  /** A trigger sees no upsert clause, so it can misjudge a row that also duplicates the key. */
  private void describeKeyConflicts(TargetSchema.TargetTable table) {
    String name = table.table().getName();
    if (table
        .successor()
        .lineage()
        .getDefinition()
        .getConstraints(Constraint.Kind.PRIMARY_KEY)
        .stream()
        .anyMatch(key -> key.conflictAction().matches("ignore|replace"))) {
      diagnostics.addWarning(
          Text.format(
              "The primary key of %s declares ON CONFLICT. A row that duplicates both it and a UNIQUE value can be skipped where SQLite would fail or run an upsert; use an OR clause in the statement instead.",
              name));
    }
    if (table.successor().info().hasRowidAlias()) {
      diagnostics.addWarning(
          "Those triggers read the INTEGER PRIMARY KEY -1 as an omitted key, so IGNORE can skip an upsert of row -1.");
    }
  }

  /** A table may have the name of a function, and is then also followed by a parenthesis. */
  private static boolean isFunction(Database database, SqlStatement statement, String name) {
    return statement.getKind() != StatementKind.CREATE_VIRTUAL_TABLE
        && !isSameName(name, statement.getTableName())
        && database.queryLong(
                """
                SELECT (EXISTS (SELECT 1 FROM pragma_function_list WHERE name = ?1)
                        OR ?1 IN ('jsonb_each', 'jsonb_tree'))
                  AND NOT EXISTS (SELECT 1 FROM sqlite_schema WHERE name = ?1 COLLATE NOCASE)
                """,
                name)
            != 0;
  }
}
