package io.syncline.storage.localtrigger;

import static io.syncline.core.sql.SqlText.foldCase;
import static io.syncline.core.sql.SqlText.isSameName;
import static io.syncline.core.sql.SqlText.quoteIdentifier;

import io.syncline.core.sql.SqlStatement;
import io.syncline.core.sql.SqlText;
import io.syncline.core.util.Text;
import io.syncline.pages.sqlite.Database;
import io.syncline.storage.localtrigger.ActionScope.Mode;
import io.syncline.storage.localtrigger.ReferenceTrace.Event;
import io.syncline.storage.schema.SchemaObject;
import io.syncline.storage.schema.TableInfo;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Runs the foreign-key actions of local tables through temporary triggers. SQLite cannot enable
 * foreign keys inside a transaction, or for only some tables. It checks no foreign key.
 */
public final class ActionTriggers {
  private static final String TRIGGER_PREFIX = "_syncline_foreign_key_";
  private static final String NO_ACTION = "NO ACTION";

  /** A foreign key whose {@code action} on {@code event} is CASCADE, SET NULL or SET DEFAULT. */
  private record Reference(
      String childName, long id, String parentName, String event, String action) {
    Reference withoutAction(String otherEvent) {
      return new Reference(childName, id, parentName, otherEvent, NO_ACTION);
    }
  }

  /** {@code collation} is that of the parent's key. */
  private record ColumnPair(
      String childColumn, String parentColumn, String defaultSql, String collation) {}

  private final Database database;

  /** The case-folded names of the tables that the writes, their actions and triggers can write. */
  private final List<String> tableNames;

  private final Map<Reference, List<ColumnPair>> references;

  /** The case-folded names of the tables that no action may write through a trigger. */
  private final Set<String> protectedNames;

  /** The name of each reference's temporary trigger, while the actions are enabled. */
  private final Map<Reference, String> triggerNames = new LinkedHashMap<>();

  private final List<SharedKeyChildren> sharedKeys = new ArrayList<>();
  private @Nullable RecursionGuards activeGuards;
  private String activeConditionSql = "1";
  private Mode activeMode = Mode.UNRESTRICTED;
  private boolean canWithholdActions;

  /** Finds the actions that writes of {@code writtenNames} can run. */
  public ActionTriggers(Database database, Collection<String> writtenNames) {
    this(database, writtenNames, Set.of());
  }

  /** A trigger that an action fires fails if it would write one of {@code protectedNames}. */
  ActionTriggers(Database database, Collection<String> writtenNames, Set<String> protectedNames) {
    this.database = database;
    this.protectedNames = protectedNames;
    tableNames = new ArrayList<>(writtenNames.stream().map(SqlText::foldCase).distinct().toList());
    references = readReferences(database, tableNames, protectedNames);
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

  /** Lets {@link ActionScope} withhold the ON DELETE actions of a firing. */
  void enableWithholding() {
    canWithholdActions = true;
  }

  List<String> listDeleteActionChildren() {
    return references.keySet().stream()
        .filter(reference -> reference.event().equals("DELETE"))
        .map(reference -> foldCase(reference.childName()))
        .toList();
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
    actions.runWithActions(guards, "1", Mode.UNRESTRICTED, () -> database.executeScript(sql));
  }

  /**
   * Runs {@code work}, with the actions enabled while {@code conditionSql} is true. Cycles and
   * REPLACE need recursive triggers. The caller rolls back after a failure.
   */
  void runWithActions(RecursionGuards guards, String conditionSql, Mode mode, Runnable work) {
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
            trigger
                .withSql(guards.guardApplicationTrigger(protectTables(trigger)))
                .replaceDefinition(database));
    triggerNames.clear();
    sharedKeys.clear();
    activeGuards = guards;
    activeConditionSql = conditionSql;
    activeMode = mode;
    List<String> traceTriggerNames = new ArrayList<>();
    try {
      references.forEach(
          (reference, columns) -> {
            if (mode == Mode.TRACING) {
              traceTriggerNames.addAll(createTraceTriggers(reference, columns));
            } else {
              createTrigger(reference, columns, null);
            }
          });
      database.executeScript("PRAGMA recursive_triggers = ON");
      work.run();
    } finally {
      activeGuards = null;
      database.executeScript("PRAGMA recursive_triggers = " + wasRecursive);
    }
    Stream.concat(triggerNames.values().stream(), traceTriggerNames.stream())
        .forEach(name -> database.executeScript("DROP TRIGGER temp." + name));
    sharedKeys.forEach(SharedKeyChildren::dropTable);
    guardedTriggers.forEach(trigger -> trigger.replaceDefinition(database));
  }

  /**
   * Makes each enabled action of the table {@code parentName} reach only its row's own children,
   * also while two rows have one key. The caller records such keys in the results.
   */
  List<SharedKeyChildren> trackSharedKeys(String parentName) {
    Map<Reference, SharedKeyChildren> childrenByForeignKey = new LinkedHashMap<>();
    references.forEach(
        (reference, columns) -> {
          Reference foreignKey = reference.withoutAction("DELETE");
          if (activeGuards == null
              || activeMode == Mode.TRACING
              || !isSameName(reference.parentName(), parentName)) {
            return;
          }
          if (!childrenByForeignKey.containsKey(foreignKey)) {
            SharedKeyChildren children =
                new SharedKeyChildren(
                    database,
                    TRIGGER_PREFIX + "shared_" + sharedKeys.size(),
                    parentName,
                    columns.stream().map(ColumnPair::parentColumn).toList(),
                    reference.childName(),
                    columns.stream().map(ColumnPair::childColumn).toList());
            sharedKeys.add(children);
            childrenByForeignKey.put(foreignKey, children);
            createTrigger(foreignKey, columns, children);
            createTrigger(reference.withoutAction("UPDATE"), columns, children);
          }
          createTrigger(reference, columns, childrenByForeignKey.get(foreignKey));
        });
    return List.copyOf(childrenByForeignKey.values());
  }

  /** Replaces any trigger for the same foreign key and event. */
  private void createTrigger(
      Reference reference, List<ColumnPair> columns, @Nullable SharedKeyChildren children) {
    String name =
        triggerNames.computeIfAbsent(
            reference.withoutAction(reference.event()),
            unused -> TRIGGER_PREFIX + triggerNames.size());
    database.executeScript("DROP TRIGGER IF EXISTS temp." + name);
    database.executeScript(
        Objects.requireNonNull(activeGuards)
            .trackTrigger(
                "CREATE TEMP TRIGGER " + name + formatTrigger(reference, columns, children)));
  }

  /** Creates the triggers that fill a {@link ReferenceTrace}, and returns their names. */
  private List<String> createTraceTriggers(Reference reference, List<ColumnPair> columns) {
    int index = getReferenceIndex(reference);
    String parentName = "main." + quoteIdentifier(reference.parentName());
    String childName = "main." + quoteIdentifier(reference.childName());
    String oldChildSql = formatChildIdentity(reference, "OLD");
    String parentRelease =
        ActionScope.formatEvent(
            index, formatValue(columns, "OLD.%2$s"), Event.PARENT_RELEASES, "''");
    String parentTake =
        ActionScope.formatEvent(index, formatValue(columns, "NEW.%2$s"), Event.PARENT_TAKES, "''");
    String childLeave =
        ActionScope.formatEvent(
            index, formatValue(columns, "OLD.%1$s"), Event.CHILD_LEAVES, oldChildSql);
    String childTake =
        ActionScope.formatEvent(index, formatValue(columns, "NEW.%1$s"), Event.CHILD_TAKES, "''");
    String childRetake =
        ActionScope.formatEvent(
            index, formatValue(columns, "OLD.%1$s"), Event.CHILD_RETAKES, oldChildSql);
    Map<String, String> callsByEvent = new LinkedHashMap<>();
    callsByEvent.put(
        "BEFORE INSERT ON " + childName,
        ActionScope.formatEvent(
            index, formatValue(columns, "NEW.%1$s"), Event.CHILD_INSERTION_STARTS, "''"));
    callsByEvent.put("AFTER INSERT ON " + parentName, parentTake);
    callsByEvent.put("AFTER DELETE ON " + parentName, parentRelease);
    callsByEvent.put(
        "AFTER UPDATE ON " + parentName,
        Text.format(
            "%s, %s WHERE %s",
            parentRelease, parentTake, joinColumns(columns, "OLD.%2$s IS NOT NEW.%2$s", " OR ")));
    callsByEvent.merge(
        "AFTER INSERT ON " + childName, childTake, (first, second) -> first + ", " + second);
    if (reference.action().equals("CASCADE")) { // After SET NULL, that DELETE can miss the child.
      callsByEvent.merge(
          "AFTER DELETE ON " + childName, childLeave, (first, second) -> first + ", " + second);
    }
    callsByEvent.put(
        Text.format("AFTER UPDATE OF %s ON %s", joinColumns(columns, "%1$s", ", "), childName),
        Text.format(
            "iif(%s, %s + %s, %s)",
            joinColumns(columns, "OLD.%1$s IS NOT NEW.%1$s", " OR "),
            childLeave,
            childTake,
            childRetake));
    List<String> names = new ArrayList<>();
    callsByEvent.forEach(
        (event, calls) -> {
          String name = TRIGGER_PREFIX + "trace_" + index + "_" + names.size();
          names.add(name);
          database.executeScript(
              Text.format(
                  "CREATE TEMP TRIGGER %s %s WHEN %s BEGIN SELECT %s; END",
                  name, event, activeConditionSql, calls));
        });
    return names;
  }

  private int getReferenceIndex(Reference reference) {
    return List.copyOf(references.keySet()).indexOf(reference);
  }

  /** Returns the condition that an action reaches the child {@code rowName}, after an AND. */
  private String formatRestriction(Reference reference, List<ColumnPair> columns, String rowName) {
    return activeMode == Mode.RESTRICTED && reference.event().equals("DELETE")
        ? " AND NOT "
            + ActionScope.formatLeavingTest(
                getReferenceIndex(reference),
                formatValue(columns, rowName.replace("%", "%%") + ".%1$s"),
                formatChildIdentity(reference, rowName))
        : "";
  }

  private String formatChildIdentity(Reference reference, String rowName) {
    return DisplacedRows.listIdentityColumns(
            database, TableInfo.readTable(database, reference.childName()))
        .stream()
        .map(name -> Text.format("hex(%s.%s)", rowName, name))
        .collect(Collectors.joining(" || ',' || "));
  }

  /** Returns a text that is equal for a parent and its children. See {@link #joinColumns}. */
  private static String formatValue(List<ColumnPair> columns, String template) {
    return columns.stream()
        .map(
            pair -> {
              String valueSql = joinColumns(List.of(pair), template, "");
              return switch (pair.collation().toUpperCase(Locale.ROOT)) {
                case "NOCASE" -> "hex(lower(" + valueSql + "))";
                case "RTRIM" -> "hex(rtrim(" + valueSql + "))";
                default -> "hex(" + valueSql + ")";
              };
            })
        .collect(Collectors.joining(" || ',' || "));
  }

  private SchemaObject protectTables(SchemaObject trigger) {
    return trigger.parseSql().findWrittenTables().stream()
        .filter(name -> protectedNames.contains(foldCase(name)))
        .findFirst()
        .map(
            name ->
                TriggerInstrumentation.replaceBodyWithError(
                    trigger,
                    Text.format(
                        "a foreign-key action fires trigger %s, which writes the replicated table %s",
                        trigger.name(), name)))
        .orElse(trigger);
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
      Database database, List<String> tableNames, Set<String> protectedNames) {
    Map<Reference, List<ColumnPair>> references = new LinkedHashMap<>();
    List<SchemaObject> objects = SchemaObject.readApplicationObjects(database);
    for (int index = 0; index < tableNames.size(); index++) {
      String parentName = tableNames.get(index);
      database.forEachRow(
          """
          SELECT child.name, reference.id, column1, iif(column1 = 'DELETE', on_delete, on_update) AS action, reference."from",
            coalesce(reference."to", (SELECT name FROM pragma_table_info(?1) WHERE pk = reference.seq + 1)),
            coalesce((SELECT dflt_value FROM pragma_table_info(child.name) WHERE name = reference."from"), 'NULL'),
            coalesce((SELECT coll FROM pragma_index_list(?1) AS list, pragma_index_xinfo(list.name) AS term
              WHERE list."unique" AND term.key AND iif(reference."to" ISNULL, list.origin = 'pk' AND term.seqno = reference.seq, term.name = reference."to" COLLATE NOCASE)), 'BINARY')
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
                          row.getString(6),
                          row.getString(7))),
          parentName);
      Stream.concat(
              references.keySet().stream().map(Reference::childName),
              objects.stream()
                  .filter(object -> object.isTrigger() && object.belongsTo(parentName))
                  .flatMap(trigger -> trigger.parseSql().findWrittenTables().stream()))
          .map(SqlText::foldCase)
          .filter(name -> !tableNames.contains(name) && !protectedNames.contains(name))
          .forEachOrdered(tableNames::add);
    }
    return references;
  }

  private String formatTrigger(
      Reference reference, List<ColumnPair> columns, @Nullable SharedKeyChildren children) {
    String childName = quoteIdentifier(reference.childName());
    boolean isDelete = reference.event().equals("DELETE");
    String isChild =
        joinColumns(columns, "OLD.%2$s = %1$s", " AND ")
            + (children == null ? "" : " AND " + children.formatOwnership());
    String restriction =
        reference.action().equals(NO_ACTION)
            ? ""
            : formatRestriction(reference, columns, childName);
    String reportSql = "";
    if (canWithholdActions && isDelete && !reference.action().equals(NO_ACTION)) {
      restriction += " AND NOT " + ActionScope.IS_WITHHELD_SQL;
      reportSql =
          ActionScope.formatWithholdingReport(
                  Text.format("SELECT 1 FROM %s WHERE %s", childName, isChild))
              + "; ";
    }
    String body;
    if (reference.action().equals(NO_ACTION)) {
      body = "SELECT 0";
    } else if (!isDelete || !reference.action().equals("CASCADE")) {
      String assignment =
          switch (reference.action()) {
            case "CASCADE" -> "%1$s = NEW.%2$s";
            case "SET NULL" -> "%1$s = NULL";
            default -> "%1$s = (%3$s)";
          };
      body =
          Text.format(
              "UPDATE %s SET %s WHERE %s",
              childName, joinColumns(columns, assignment, ", "), isChild + restriction);
    } else if (children == null && isSameName(reference.childName(), reference.parentName())) {
      body =
          Text.format(
              "DELETE FROM %1$s WHERE (%2$s) IN (WITH RECURSIVE _syncline_ancestor AS (SELECT %3$s UNION SELECT %4$s FROM %1$s AS child JOIN _syncline_ancestor AS parent ON %5$s) SELECT * FROM _syncline_ancestor)%6$s",
              childName,
              joinColumns(columns, "%1$s", ", "),
              joinColumns(columns, "OLD.%2$s AS %2$s", ", "),
              joinColumns(columns, "child.%2$s", ", "),
              joinColumns(columns, "parent.%2$s = child.%1$s", " AND ")
                  + formatRestriction(reference, columns, "child"),
              restriction);
    } else {
      body = Text.format("DELETE FROM %s WHERE %s", childName, isChild + restriction);
    }
    if (activeMode == Mode.DETECTING && !reference.action().equals(NO_ACTION)) {
      body += "; " + ActionScope.DETECTION_SQL;
    }
    return Text.format(
        " AFTER %s ON main.%s WHEN %s AND (%s) BEGIN %s; END",
        reference.event(),
        quoteIdentifier(reference.parentName()),
        activeConditionSql,
        isDelete ? "1" : joinColumns(columns, "OLD.%2$s IS NOT NEW.%2$s", " OR "),
        reportSql + (children == null ? body : body + "; " + children.formatRelease()));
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
