package io.syncline.storage.localtrigger;

import static io.syncline.core.sql.SqlText.foldCase;
import static io.syncline.core.sql.SqlText.isSameName;
import static io.syncline.core.sql.SqlText.quoteIdentifier;

import io.syncline.core.sql.SqlStatement;
import io.syncline.core.sql.SqlText;
import io.syncline.core.util.Text;
import io.syncline.pages.sqlite.Database;
import io.syncline.storage.schema.SchemaObject;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Runs the foreign-key actions of local tables through temporary triggers. SQLite cannot enable
 * foreign keys inside a transaction, or for only some tables. It checks no foreign key.
 */
public final class ActionTriggers {
  private static final String TRIGGER_PREFIX = "_syncline_foreign_key_";

  /** A foreign key whose {@code action} on {@code event} is CASCADE, SET NULL or SET DEFAULT. */
  private record Reference(
      String childName, long id, String parentName, String event, String action) {}

  private record ColumnPair(String childColumn, String parentColumn, String defaultSql) {}

  private final Database database;

  /** The case-folded names of the tables that the writes, their actions and triggers can write. */
  private final List<String> tableNames;

  private final Map<Reference, List<ColumnPair>> references;

  /** Finds the actions that writes of {@code writtenNames} can run. */
  public ActionTriggers(Database database, Collection<String> writtenNames) {
    this.database = database;
    tableNames = new ArrayList<>(writtenNames.stream().map(SqlText::foldCase).distinct().toList());
    references = readReferences(database, tableNames);
    references.entrySet().removeIf(entry -> !hasParentColumns(entry.getKey(), entry.getValue()));
  }

  /** Omits each ON DELETE action whose child is not one of the case-folded {@code childNames}. */
  void restrictDeleteActions(Set<String> childNames) {
    references
        .keySet()
        .removeIf(
            reference ->
                reference.event().equals("DELETE")
                    && !childNames.contains(foldCase(reference.childName())));
  }

  public boolean isEmpty() {
    return references.isEmpty();
  }

  /**
   * Runs the data statement {@code sql} with its actions. The caller rolls back after a failure.
   */
  public static void executeStatement(Database database, String sql) {
    SqlStatement statement = SqlStatement.parse(sql);
    ActionTriggers actions = new ActionTriggers(database, statement.findWrittenTables());
    if (actions.isEmpty()) {
      database.executeScript(sql);
      return;
    }
    RecursionGuards guards = new RecursionGuards(database, "");
    guards.startStatement(statement.containsSequence("DELETE", "FROM"));
    actions.runWithActions(guards, "1", () -> database.executeScript(sql));
  }

  /**
   * Runs {@code work}, with the actions enabled while {@code conditionSql} is true. Cycles and
   * REPLACE need recursive triggers. The caller rolls back after a failure.
   */
  void runWithActions(RecursionGuards guards, String conditionSql, Runnable work) {
    long wasRecursive = database.queryLong("PRAGMA recursive_triggers");
    List<SchemaObject> guardedTriggers =
        SchemaObject.readApplicationObjects(database).stream()
            .filter(
                object ->
                    wasRecursive == 0
                        && object.isTrigger()
                        && tableNames.contains(foldCase(object.tableName())))
            .toList();
    guardedTriggers.forEach(
        trigger ->
            trigger.withSql(guards.guardApplicationTrigger(trigger)).replaceDefinition(database));
    List<String> triggerNames = new ArrayList<>();
    references.forEach(
        (reference, columns) -> {
          String name = TRIGGER_PREFIX + triggerNames.size();
          database.executeScript(
              guards.trackTrigger(
                  "CREATE TEMP TRIGGER " + name + formatTrigger(reference, columns, conditionSql)));
          triggerNames.add(name);
        });
    database.executeScript("PRAGMA recursive_triggers = ON");
    try {
      work.run();
    } finally {
      database.executeScript("PRAGMA recursive_triggers = " + wasRecursive);
    }
    triggerNames.forEach(name -> database.executeScript("DROP TRIGGER temp." + name));
    guardedTriggers.forEach(trigger -> trigger.replaceDefinition(database));
  }

  /** SQLite accepts the definition of a foreign key whose parent table or column is missing. */
  private boolean hasParentColumns(Reference reference, List<ColumnPair> columns) {
    List<String> names =
        database.queryList(
            "SELECT name FROM pragma_table_xinfo(?, 'main')",
            row -> foldCase(quoteIdentifier(row.getString(0))),
            reference.parentName());
    return columns.stream().allMatch(pair -> names.contains(foldCase(pair.parentColumn())));
  }

  /** Appends the tables that actions and triggers write to the case-folded {@code tableNames}. */
  private static Map<Reference, List<ColumnPair>> readReferences(
      Database database, List<String> tableNames) {
    Map<Reference, List<ColumnPair>> references = new LinkedHashMap<>();
    List<SchemaObject> objects = SchemaObject.readApplicationObjects(database);
    for (int index = 0; index < tableNames.size(); index++) {
      String parentName = tableNames.get(index);
      database.forEachRow(
          """
          SELECT child.name, reference.id, column1, iif(column1 = 'DELETE', on_delete, on_update) AS action, reference."from",
            coalesce(reference."to", (SELECT name FROM pragma_table_info(?1) WHERE pk = reference.seq + 1)),
            coalesce((SELECT dflt_value FROM pragma_table_info(child.name) WHERE name = reference."from"), 'NULL')
          FROM sqlite_schema AS child, pragma_foreign_key_list(child.name) AS reference, (VALUES ('DELETE'), ('UPDATE'))
          WHERE child.type = 'table' AND reference."table" = ?1 COLLATE NOCASE AND action NOT IN ('NO ACTION', 'RESTRICT')
          """,
          row ->
              references
                  .computeIfAbsent(
                      new Reference(
                          row.getString(0),
                          row.getLong(1),
                          parentName,
                          row.getString(2),
                          row.getString(3)),
                      unused -> new ArrayList<>())
                  .add(
                      new ColumnPair(
                          quoteIdentifier(row.getString(4)),
                          quoteIdentifier(row.getString(5)),
                          row.getString(6))),
          parentName);
      Stream.concat(
              references.keySet().stream().map(Reference::childName),
              objects.stream()
                  .filter(object -> object.isTrigger() && object.belongsTo(parentName))
                  .flatMap(trigger -> trigger.parseSql().findWrittenTables().stream()))
          .map(SqlText::foldCase)
          .filter(name -> !tableNames.contains(name))
          .forEachOrdered(tableNames::add);
    }
    return references;
  }

  private static String formatTrigger(
      Reference reference, List<ColumnPair> columns, String conditionSql) {
    String childName = quoteIdentifier(reference.childName());
    boolean isDelete = reference.event().equals("DELETE");
    String isChild = joinColumns(columns, "OLD.%2$s = %1$s", " AND ");
    String body;
    if (!isDelete || !reference.action().equals("CASCADE")) {
      String assignment =
          switch (reference.action()) {
            case "CASCADE" -> "%1$s = NEW.%2$s";
            case "SET NULL" -> "%1$s = NULL";
            default -> "%1$s = (%3$s)";
          };
      body =
          Text.format(
              "UPDATE %s SET %s WHERE %s",
              childName, joinColumns(columns, assignment, ", "), isChild);
    } else if (isSameName(reference.childName(), reference.parentName())) {
      body =
          Text.format(
              "DELETE FROM %1$s WHERE (%2$s) IN (WITH RECURSIVE _syncline_ancestor AS (SELECT %3$s UNION SELECT %4$s FROM %1$s AS child JOIN _syncline_ancestor AS parent ON %5$s) SELECT * FROM _syncline_ancestor)",
              childName,
              joinColumns(columns, "%1$s", ", "),
              joinColumns(columns, "OLD.%2$s AS %2$s", ", "),
              joinColumns(columns, "child.%2$s", ", "),
              joinColumns(columns, "parent.%2$s = child.%1$s", " AND "));
    } else {
      body = Text.format("DELETE FROM %s WHERE %s", childName, isChild);
    }
    return Text.format(
        " AFTER %s ON main.%s WHEN %s AND (%s) BEGIN %s; END",
        reference.event(),
        quoteIdentifier(reference.parentName()),
        conditionSql,
        isDelete ? "1" : joinColumns(columns, "OLD.%2$s IS NOT NEW.%2$s", " OR "),
        body);
  }

  /** The arguments of {@code template} are the components of a {@link ColumnPair}. */
  private static String joinColumns(List<ColumnPair> columns, String template, String separator) {
    return columns.stream()
        .map(
            pair ->
                String.format(
                    Locale.ROOT,
                    template,
                    pair.childColumn(),
                    pair.parentColumn(),
                    pair.defaultSql()))
        .collect(Collectors.joining(separator));
  }
}
