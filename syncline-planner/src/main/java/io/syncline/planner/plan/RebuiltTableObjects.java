package io.syncline.planner.plan;

import static io.syncline.core.sql.SqlText.foldCase;
import static io.syncline.core.sql.SqlText.isSameName;

import io.syncline.core.schema.Catalog;
import io.syncline.core.schema.Table;
import io.syncline.core.sql.SqlStatement;
import io.syncline.core.sql.StatementKind;
import io.syncline.core.sql.Token;
import io.syncline.core.sql.TokenCursor;
import io.syncline.core.util.Text;
import io.syncline.storage.schema.Diagnostics;
import io.syncline.storage.schema.ReferenceRules;
import io.syncline.storage.schema.ReusedNames;
import io.syncline.storage.schema.SchemaObject;
import io.syncline.storage.schema.TextKeyProbe;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Keeps the published local triggers and indexes that only the DROP TABLE of a rebuild removes. A
 * migration tool does not know of them, so it does not create them again.
 */
final class RebuiltTableObjects {
  private final DraftObjects draft;
  private final Catalog previous;
  private final Diagnostics diagnostics;

  /** The previous version's objects that the file has not dropped or replaced, by folded name. */
  private final Map<String, SchemaObject> objectsByName = new LinkedHashMap<>();

  private final Set<String> detachedNames = new HashSet<>();

  /**
   * The objects of tables whose name the file does not reuse, although a copy may continue them.
   */
  private final Set<String> orphanedNames = new HashSet<>();

  private final Set<String> keptKeys = new HashSet<>();
  private final Set<String> droppedNames = new HashSet<>();

  /** The names that the file gives to a table, by CREATE or RENAME. */
  private final Set<String> assignedNames = new HashSet<>();

  private final List<SqlStatement> definitions = new ArrayList<>();

  RebuiltTableObjects(DraftObjects draft, Catalog previous, Diagnostics diagnostics) {
    this.draft = draft;
    this.previous = previous;
    this.diagnostics = diagnostics;
    draft.getObjects().stream()
        .filter(object -> object.isLocal() && draft.findLineage(object.tableName()) != null)
        .forEach(object -> objectsByName.put(foldCase(object.name()), object));
  }

  /** Call for each definition, before the draft runs it. */
  void traceDefinition(MigrationScript.Entry entry) {
    SqlStatement statement = entry.parsed();
    definitions.add(statement);
    String name = foldCase(statement.getObjectName());
    switch (entry.getKind()) {
      case CREATE_TABLE -> assignedNames.add(name);
      case ALTER_TABLE ->
          statement.findNewTableName().ifPresent(newName -> assignedNames.add(foldCase(newName)));
      case DROP_TABLE, DROP_VIEW -> droppedNames.add(name);
      case DROP_TRIGGER, DROP_INDEX, CREATE_INDEX, CREATE_TRIGGER -> objectsByName.remove(name);
      default -> {}
    }
    if (entry.getKind() == StatementKind.DROP_TABLE) {
      Set<String> names = entry.isRebuildDrop() ? detachedNames : orphanedNames;
      draft.getObjects().stream()
          .filter(object -> object.belongsTo(name))
          .forEach(object -> names.add(foldCase(object.name())));
    } else if (entry.getKind() == StatementKind.CREATE_TRIGGER) {
      SchemaObject trigger =
          new SchemaObject("trigger", name, statement.getTableName(), entry.sql());
      objectsByName
          .values()
          .removeIf(
              object ->
                  isDetached(object)
                      && object.isTrigger()
                      && object.belongsTo(trigger.tableName())
                      && TransformTriggers.isReplacement(object, trigger));
    }
  }

  /** Call after the last statement, before the target schema is built. */
  void restoreObjects(List<TableSuccession.Successor> successors) {
    droppedNames.removeIf(
        name -> draft.getObjects().stream().anyMatch(object -> isSameName(object.name(), name)));
    for (TableSuccession.Successor successor : successors) {
      Table continued = successor.previous();
      if (continued != null && droppedNames.remove(foldCase(continued.getName()))) {
        objectsByName.values().stream()
            .filter(object -> object.belongsTo(continued.getName()))
            .filter(object -> !hasReplacement(object, successor.info().name()))
            .map(object -> foldCase(object.name()))
            .filter(orphanedNames::contains)
            .forEach(detachedNames::add);
      }
    }
    TableSuccession.listKeyChanges(successors).forEach(this::checkRenamedCopy);
    for (SchemaObject object : objectsByName.values()) {
      if (!isDetached(object) || droppedNames.stream().anyMatch(name -> usesTable(object, name))) {
        continue;
      }
      Table table = previous.findLiveTable(object.tableName()).orElseThrow();
      if (object.isTrigger()) {
        checkKeyType(object, table, successors);
      }
      if (object.isTrigger()
          && successors.stream().anyMatch(successor -> table.equals(successor.previous()))) {
        keptKeys.add(object.getKey());
      } else if (!ReferenceRules.tryCreateObject(draft.getDatabase(), object, previous)) {
        diagnostics.addWarning(
            Text.format(
                "The rebuild drops %s, which does not compile on the new table.", object.getKey()));
      }
    }
    draft.invalidateObjects();
  }

  /** Returns whether sites keep {@code object} throughout, although the draft lacks it. */
  boolean isKept(SchemaObject object) {
    return keptKeys.contains(object.getKey());
  }

  /** Returns the names that the file reuses, whose result is {@code target}. */
  ReusedNames findReusedNames(TargetSchema target) {
    return new ReusedNames(previous, target.catalog(), definitions, target::isRenamed);
  }

  /** Returns the kept triggers on {@code table} that write {@code localTableName}. */
  List<SchemaObject> listKeptTriggers(@Nullable Table table, String localTableName) {
    return objectsByName.values().stream()
        .filter(object -> table != null && isKept(object) && object.belongsTo(table.getName()))
        .filter(
            trigger ->
                trigger.parseSql().findWrittenTables().stream()
                    .anyMatch(name -> isSameName(name, localTableName)))
        .toList();
  }

  List<String> listKeptNames() {
    return objectsByName.values().stream().filter(this::isKept).map(SchemaObject::name).toList();
  }

  /** Sites find the table that replaces another by its name. */
  private void checkRenamedCopy(TableSuccession.Successor copy) {
    String oldName = Objects.requireNonNull(copy.lineage().getOrigin()).getName();
    String newName = copy.info().name();
    for (SchemaObject object : objectsByName.values()) {
      if (object.isTrigger()
          && object.belongsTo(oldName)
          && (isDetached(object) || assignedNames.contains(foldCase(oldName)))
          && draft.findObject("table", oldName).isEmpty()
          && draft.findObject("trigger", object.name()).isEmpty()
          && !hasReplacement(object, newName)) {
        diagnostics.setLocation(object.getKey());
        diagnostics.addObstacle(
            Text.format(
                "sites would lose this trigger, because the file both changes the key of %s and renames that table to %s",
                oldName, newName),
            "rename the table in the next file, or drop or replace the trigger in this one");
      }
    }
  }

  private boolean hasReplacement(SchemaObject object, String tableName) {
    return object.isTrigger()
        && draft.getObjects().stream()
            .anyMatch(
                other ->
                    other.isTrigger()
                        && other.belongsTo(tableName)
                        && TransformTriggers.isReplacement(object, other));
  }

  private void checkKeyType(
      SchemaObject trigger, Table table, List<TableSuccession.Successor> successors) {
    if (successors.stream()
        .filter(
            successor ->
                table.equals(successor.previous()) || trigger.belongsTo(successor.info().name()))
        .anyMatch(
            successor ->
                TextKeyProbe.rejectsKey(draft.getDatabase(), trigger, table, successor.info()))) {
      diagnostics.setLocation(trigger.getKey());
      diagnostics.addObstacle(
          Text.format(
              "it stores the key of %s as an integer, and the rebuild makes that key text",
              table.getName()),
          "drop or replace the trigger in this file");
    }
  }

  private boolean isDetached(SchemaObject object) {
    return detachedNames.contains(foldCase(object.name()));
  }

  /** Ignores qualifiers, because a rebuild can name its temporary table old or new. */
  private static boolean usesTable(SchemaObject object, String tableName) {
    for (TokenCursor cursor = object.parseSql().skipObjectName(); cursor.hasNext(); ) {
      Token token = cursor.readToken();
      if (token.isIdentifier() && isSameName(token.getName(), tableName) && !cursor.isAt(".")) {
        return true;
      }
    }
    return false;
  }
}
