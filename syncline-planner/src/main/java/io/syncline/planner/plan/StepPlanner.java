package io.syncline.planner.plan;

import static io.syncline.core.sql.SqlText.foldCase;

import io.syncline.core.migration.MigrationStep;
import io.syncline.core.schema.Catalog;
import io.syncline.core.schema.Table;
import io.syncline.core.schema.VirtualTableRules;
import io.syncline.core.sql.SqlStatement;
import io.syncline.core.sql.SqlText;
import io.syncline.core.sql.StatementKind;
import io.syncline.core.util.Text;
import io.syncline.pages.sqlite.Database;
import io.syncline.pages.sqlite.StorageException;
import io.syncline.storage.schema.Diagnostics;
import io.syncline.storage.schema.ReferenceRules;
import io.syncline.storage.schema.ReusedNames;
import io.syncline.storage.schema.SchemaObject;
import io.syncline.storage.schema.TableInfo;
import io.syncline.storage.schema.UpdateTrigger;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Finds the steps that take a site from one schema to the next, by comparing the two. However a
 * file reaches its result, a site renames, alters each table once, and keeps every unchanged index.
 */
public final class StepPlanner {
  private final Database database;
  private final Catalog previous;
  private final TargetSchema target;
  private final Diagnostics diagnostics;
  private final List<MigrationStep> steps = new ArrayList<>();
  private final Map<String, SchemaObject> targetsByKey = new HashMap<>();
  private final Set<String> suspendedKeys = new HashSet<>();
  private final Set<String> keptKeys = new HashSet<>();
  private final Map<String, SchemaObject> renamedObjectsByKey = new HashMap<>();
  private boolean isAfterResidualEdits;

  /** The steps run on {@code database}, which has the objects of {@code previous} and no rows. */
  public StepPlanner(
      Database database, Catalog previous, TargetSchema target, Diagnostics diagnostics) {
    this.database = database;
    this.previous = previous;
    this.target = target;
    this.diagnostics = diagnostics;
    target.objects().forEach(object -> targetsByKey.put(object.getKey(), object));
  }

  /** Returns the steps, and records their changes and the obstacles in the objects that change. */
  public List<MigrationStep> planSteps(SchemaDraft draft) {
    LocalStatements localStatements = draft.getLocalStatements();
    SchemaObject.readApplicationObjects(database).stream()
        .filter(draft.getRebuiltTableObjects()::isKept)
        .forEach(trigger -> keptKeys.add(trigger.getKey()));
    try {
      TableSteps tableSteps = new TableSteps(database, steps, diagnostics);
      ObjectRules rules = new ObjectRules(database, previous, target, diagnostics);
      SchemaObject.readApplicationObjects(database).stream()
          .filter(localStatements.getTransformTriggers()::isSuspended)
          .forEach(trigger -> suspendedKeys.add(trigger.getKey()));
      if (localStatements.getTransformTriggers().listResidualTriggers().stream()
          .anyMatch(version -> version.isDropped)) {
        recordRenamedObjects();
      }
      dropObsoleteObjects(SchemaObject::isLocal);
      localStatements.getLeadingEntries().forEach(this::runLocalStatement);
      diagnostics.setLocation("schema");
      ReusedNames reusedNames = draft.getRebuiltTableObjects().findReusedNames(target);
      List<SchemaObject> redirectedTriggers = dropRedirectedTriggers(reusedNames);
      int renameIndex = steps.size();
      tableSteps.renameTablesAndColumns(previous, target);
      steps.subList(renameIndex, steps.size()).replaceAll(reusedNames::markInferredRename);
      dropObsoleteObjects(object -> true);
      tableSteps.dropTables();
      Collection<SchemaObject> transformTriggers =
          localStatements.getTransformTriggers().listTriggers().stream()
              .filter(
                  trigger ->
                      redirectedTriggers.stream()
                          .noneMatch(other -> SqlText.isSameName(other.name(), trigger.name())))
              .toList();
      for (TargetSchema.TargetTable table : target.tables()) {
        diagnostics.setLocation(table.successor().lineage().getLocation());
        SchemaObject before =
            SchemaObject.find(database, "table", table.table().getName()).orElse(null);
        if (tableSteps.defineTable(table, before)) {
          rules.checkTable(table, before);
        }
        addTransformTriggers(table.table().getId(), transformTriggers);
      }
      List<MigrationScript.Entry> entries = localStatements.getTrailingEntries();
      createObjects(
          object -> !object.isTrigger() && findNameRelease(object, entries) == null, rules);
      restoreTriggers(redirectedTriggers);
      Consumer<MigrationScript.Entry> runner =
          entry -> {
            runLocalStatement(entry);
            if (entry.getKind().isDefinition()) {
              createObjects(object -> entry.equals(findNameRelease(object, entries)), rules);
            }
          };
      int residualIndex = localStatements.getResidualIndex().orElse(entries.size());
      entries.subList(0, residualIndex).forEach(runner);
      if (localStatements.getResidualIndex().isPresent()) {
        planResidualEdits(localStatements.getTransformTriggers().listResidualTriggers());
      }
      entries.subList(residualIndex, entries.size()).forEach(runner);
      createObjects(SchemaObject::isTrigger, rules);
      rules.checkSchema();
    } catch (StorageException e) {
      diagnostics.addObstacle(
          "on a site, " + Diagnostics.describeError(e),
          "move the statements on local tables to the start or the end of the file, or split the file");
    }
    return steps;
  }

  /**
   * Returns the last of {@code entries} that drops or renames a local table with the name of {@code
   * object}.
   */
  private static MigrationScript.@Nullable Entry findNameRelease(
      SchemaObject object, List<MigrationScript.Entry> entries) {
    return entries.stream()
        .filter(
            entry ->
                entry.getKind() == StatementKind.DROP_TABLE
                    || entry.getKind() == StatementKind.ALTER_TABLE)
        .filter(
            entry ->
                (object.isView() || object.isIndex())
                    && SqlText.isSameName(entry.parsed().getObjectName(), object.name()))
        .reduce((first, second) -> second)
        .orElse(null);
  }

  /** Drops and returns the kept triggers that the renames must not rewrite. */
  private List<SchemaObject> dropRedirectedTriggers(ReusedNames names) {
    List<SchemaObject> objects = SchemaObject.readApplicationObjects(database);
    List<SchemaObject> triggers =
        objects.stream()
            .filter(
                object -> keptKeys.contains(object.getKey()) && names.mustKeepText(object, objects))
            .map(trigger -> names.applyOtherRenames(database, trigger))
            .toList();
    triggers.forEach(trigger -> executeStep(trigger.getDropSql()));
    return triggers;
  }

  /** Creates {@code triggers}, whose names now mean other values, and refills their indexes. */
  private void restoreTriggers(List<SchemaObject> triggers) {
    List<SchemaObject> objects = SchemaObject.readApplicationObjects(database);
    for (SchemaObject trigger : triggers) {
      executeStep(trigger.sql());
      if (ReusedNames.writesOtherTable(trigger, objects)) {
        diagnostics.addWarning(
            Text.format(
                "The rebuild gives a name that %s uses to another table or column, without firing it. Refill the tables that it writes at the end of the file.",
                trigger.getKey()));
      }
    }
    triggers.stream()
        .flatMap(trigger -> ReusedNames.listWrittenIndexes(trigger, objects).stream())
        .map(index -> SqlText.quoteIdentifier(index.name()))
        .distinct()
        .forEach(
            name -> executeStep(Text.format("INSERT INTO %1$s(%1$s) VALUES ('rebuild')", name)));
  }

  /** Records the text that the renames would give the previous version's objects. */
  private void recordRenamedObjects() {
    database.executeScript("SAVEPOINT rename_objects");
    try {
      new TableSteps(database, new ArrayList<>(), new Diagnostics())
          .renameTablesAndColumns(previous, target);
      SchemaObject.readApplicationObjects(database)
          .forEach(object -> renamedObjectsByKey.put(object.getKey(), object));
    } catch (StorageException conflictingObject) {
      renamedObjectsByKey.clear(); // The renames need a DROP to run first.
    }
    database.executeScript("ROLLBACK TO rename_objects; RELEASE rename_objects");
  }

  /** If the last step redefines the table, makes its missing {@code triggers} exist during it. */
  private void addTransformTriggers(int tableId, Collection<SchemaObject> triggers) {
    if (steps.isEmpty()
        || !(steps.get(steps.size() - 1) instanceof MigrationStep.RedefineTable redefinition)
        || redefinition.tableId() != tableId) {
      return;
    }
    for (SchemaObject traced : triggers) {
      if (SchemaObject.find(database, "trigger", traced.name()).isEmpty()
          && traced.parseSql().findWrittenTables().stream()
              .anyMatch(target.catalog()::hasLocalObject)) {
        findCompilableTrigger(streamDefinitions(traced), table -> table.getId() == tableId)
            .ifPresent(
                trigger -> {
                  MigrationStep drop = new MigrationStep.ExecuteSql(trigger.getDropSql());
                  steps.addAll(
                      steps.indexOf(redefinition),
                      List.of(drop, new MigrationStep.ExecuteSql(trigger.sql())));
                  steps.add(drop);
                });
      }
    }
  }

  /**
   * Makes {@code versions} exist while sites merge the residual edits, and later steps follow that
   * merge. If a trigger that stays cannot compile without those steps, the merge comes last.
   */
  private void planResidualEdits(List<TransformTriggers.TriggerVersion> versions) {
    List<SchemaObject> localTriggers =
        SchemaObject.readApplicationObjects(database).stream()
            .filter(object -> object.isTrigger() && object.isLocal())
            .toList();
    if (!ReferenceRules.findBrokenObjects(database, localTriggers).isEmpty()) {
      return;
    }
    List<SchemaObject> missingTriggers = new ArrayList<>();
    for (TransformTriggers.TriggerVersion version : versions) {
      if (SchemaObject.find(database, "trigger", version.trigger.name()).isEmpty()) {
        Optional<SchemaObject> trigger =
            version.isDropped
                ? findDroppedTrigger(version, versions)
                : findCompilableTrigger(streamDefinitions(version.trigger), table -> true);
        if (trigger.isEmpty() && !version.isDropped) {
          return;
        }
        trigger.filter(found -> !missingTriggers.contains(found)).ifPresent(missingTriggers::add);
      }
    }
    for (SchemaObject trigger : missingTriggers) {
      executeStep(trigger.getDropSql());
      executeStep(trigger.sql());
    }
    isAfterResidualEdits = true;
    missingTriggers.forEach(trigger -> executeStep(trigger.getDropSql()));
  }

  /**
   * Returns a definition of {@code version} that fits the next schema, or else a new trigger that
   * replaces it and is not among {@code versions}.
   */
  private Optional<SchemaObject> findDroppedTrigger(
      TransformTriggers.TriggerVersion version, List<TransformTriggers.TriggerVersion> versions) {
    SchemaObject renamed =
        version.isCreatedByFile ? null : renamedObjectsByKey.get(version.trigger.getKey());
    Stream<SchemaObject> replacements =
        target.objects().stream()
            .filter(
                object -> object.isTrigger() && object.isLocal() && version.isReplacedBy(object))
            .filter(trigger -> SchemaObject.find(database, "trigger", trigger.name()).isEmpty())
            .filter(
                trigger ->
                    versions.stream()
                        .noneMatch(
                            other -> SqlText.isSameName(other.trigger.name(), trigger.name())));
    return findCompilableTrigger(
        Stream.concat(
            Stream.concat(Stream.ofNullable(renamed), streamDefinitions(version.trigger)),
            replacements),
        table -> version.originId == 0 || table.getId() == version.originId);
  }

  /** Returns {@code traced}, and then the final trigger of its name. */
  private Stream<SchemaObject> streamDefinitions(SchemaObject traced) {
    return Stream.concat(Stream.of(traced), Stream.ofNullable(targetsByKey.get(traced.getKey())));
  }

  /** Returns the first of {@code candidates} that compiles on a table in {@code tableFilter}. */
  private Optional<SchemaObject> findCompilableTrigger(
      Stream<SchemaObject> candidates, Predicate<Table> tableFilter) {
    return candidates
        .filter(
            trigger ->
                target.catalog().findLiveTable(trigger.tableName()).filter(tableFilter).isPresent())
        .filter(this::canCompileTrigger)
        .findFirst();
  }

  /** SQLite would accept an OF clause that names a missing column. */
  private boolean canCompileTrigger(SchemaObject trigger) {
    TableInfo table = TableInfo.readTable(database, trigger.tableName());
    database.executeScript(trigger.sql());
    boolean canCompile = ReferenceRules.findBrokenObjects(database, List.of(trigger)).isEmpty();
    trigger.drop(database);
    return canCompile
        && UpdateTrigger.parseTrigger(trigger).stream()
            .flatMap(update -> update.columnNames().stream())
            .allMatch(name -> table.findColumn(name).isPresent());
  }

  private void dropObsoleteObjects(Predicate<SchemaObject> filter) {
    List<SchemaObject> objects = new ArrayList<>(SchemaObject.readApplicationObjects(database));
    Set<SchemaObject> reorderedTriggers = findReorderedTriggers(objects);
    Collections.reverse(objects);
    for (SchemaObject object : objects) {
      boolean isOnLocalTable =
          (previous.hasLocalObject(object.tableName())
                  || target.catalog().hasLocalObject(object.tableName()))
              && SchemaObject.find(database, "table", object.tableName()).isPresent();
      if (!object.isTable()
          && !isOnLocalTable
          && !keptKeys.contains(object.getKey())
          && filter.test(object)
          && (!isCurrent(object) || reorderedTriggers.contains(object))) {
        executeStep(object.getDropSql());
        diagnostics.addChange("drop " + object.getKey());
      }
    }
  }

  private boolean isCurrent(SchemaObject object) {
    SchemaObject expected = targetsByKey.get(object.getKey());
    return expected != null
        && !suspendedKeys.contains(object.getKey())
        && object.hasSameDefinition(expected.sql());
  }

  /** Creation order decides the firing order, so only the oldest triggers of a table can stay. */
  private Set<SchemaObject> findReorderedTriggers(List<SchemaObject> objects) {
    Map<String, Deque<String>> expectedNamesByTable = new HashMap<>();
    for (SchemaObject object : target.objects()) {
      if (object.isTrigger()) {
        expectedNamesByTable
            .computeIfAbsent(foldCase(object.tableName()), name -> new ArrayDeque<>())
            .add(object.name());
      }
    }
    Set<SchemaObject> reordered = new HashSet<>();
    for (SchemaObject object : objects) {
      Deque<String> expectedNames = expectedNamesByTable.get(foldCase(object.tableName()));
      if (expectedNames != null && object.isTrigger() && isCurrent(object)) {
        if (object.name().equals(expectedNames.peek())) {
          expectedNames.remove();
        } else {
          reordered.add(object);
        }
      }
    }
    return reordered;
  }

  private void createObjects(Predicate<SchemaObject> filter, ObjectRules rules) {
    Set<String> presentKeys =
        SchemaObject.readApplicationObjects(database).stream()
            .map(SchemaObject::getKey)
            .collect(Collectors.toSet());
    for (SchemaObject object : target.objects()) {
      if (filter.test(object) && !presentKeys.contains(object.getKey())) {
        diagnostics.setLocation(target.getLocation(object));
        if (object.isLocal()) {
          executeStep(object.getDropSql()); // A site may have created its own under this name.
        }
        executeStep(object.sql());
        diagnostics.addChange("create " + object.getKey());
        rules.checkObject(object);
      }
    }
  }

  private void runLocalStatement(MigrationScript.Entry entry) {
    diagnostics.setLocation("line " + entry.line());
    executeStep(entry.sql());
    if (entry.getKind().isDefinition()) {
      SqlStatement statement = entry.parsed();
      diagnostics.addChange(
          Text.format(
              "%s %s, which is not replicated",
              foldCase(statement.getTokens().get(0).text()), statement.getObjectName()));
      ObjectRules.checkPortability(database, statement, diagnostics);
      if ((entry.getKind() == StatementKind.CREATE_TABLE
              || entry.getKind() == StatementKind.CREATE_VIRTUAL_TABLE)
          && !SqlText.isLocalName(statement.getObjectName())) {
        diagnostics.addWarning(
            Text.format(
                "Table %s is not replicated: each site has its own rows.",
                statement.getObjectName()));
      }
    } else {
      diagnostics.addObstacles(
          VirtualTableRules.findObstacles(diagnostics.getLocation(), entry.parsed()));
    }
  }

  private void executeStep(String sql) {
    database.executeScript(sql);
    steps.add(
        isAfterResidualEdits
            ? new MigrationStep.ExecuteTrailingSql(sql)
            : new MigrationStep.ExecuteSql(sql));
  }
}
