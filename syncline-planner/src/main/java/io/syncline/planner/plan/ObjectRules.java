package io.syncline.planner.plan;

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
import io.syncline.pages.sqlite.Database;
import io.syncline.storage.schema.Diagnostics;
import io.syncline.storage.schema.LocalObjectRules;
import io.syncline.storage.schema.ReferenceRules;
import io.syncline.storage.schema.SchemaObject;
import io.syncline.storage.schema.TableInfo;
import io.syncline.storage.schema.TableInfo.IndexColumn;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Locale;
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
                    "UNIQUE %s on %s rejects local duplicates.",
                    constraint.indexName(), table.table().getName())
                + " Existing and merged duplicates stay, and `violations` lists them."
                + " A foreign key to it fails, and so does ON CONFLICT with its columns outside the JDBC driver.");
        checkDeclaredAction(constraint);
      }
    }
  }

  private void checkDeclaredAction(UniqueConstraint constraint) {
    if (!constraint.conflictAction().equals("abort")) {
      String action = constraint.conflictAction().toUpperCase(Locale.ROOT);
      diagnostics.addObstacle(
          Text.format(
              "UNIQUE %s declares ON CONFLICT %s, which an index that can hold merged duplicates cannot apply",
              constraint.indexName(), action),
          Text.format(
              "remove the clause, and write INSERT OR %1$s and UPDATE OR %1$s in the application",
              action));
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
