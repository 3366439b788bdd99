package io.syncline.storage.localtrigger;

import io.syncline.core.sql.SqlStatement;
import io.syncline.core.sql.SqlText;
import io.syncline.core.sql.Token;
import io.syncline.core.sql.TokenCursor;
import io.syncline.core.sql.TokenEditor;
import io.syncline.pages.sqlite.Database;
import io.syncline.pages.sqlite.SchemaTable;
import io.syncline.pages.sqlite.StorageException;
import io.syncline.storage.capture.Capture;
import io.syncline.storage.schema.ObjectDependencies;
import io.syncline.storage.schema.SchemaBaseline;
import io.syncline.storage.schema.SchemaObject;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Applies the CHECK constraints and foreign-key actions of the local tables that triggers write,
 * while sync writes replicated rows, to which neither applies.
 *
 * <p>A merged key change fires DELETE triggers, so an ON DELETE action reaches only the tables that
 * triggers fill. The rows of other tables are the application's, and nothing would recreate them.
 */
final class LocalConstraints {
  private final Database database;
  private final Runnable reloadListener;
  private final ActionTriggers actions;
  private final List<SchemaObject> checkedTables;
  private final Set<String> actionlessNames;

  /** {@code reloadListener} runs after each reload of the schema. */
  LocalConstraints(Database database, List<SchemaObject> triggers, Runnable reloadListener) {
    this.database = database;
    this.reloadListener = reloadListener;
    List<SchemaObject> objects = SchemaObject.readApplicationObjects(database);
    ObjectDependencies dependencies = new ObjectDependencies(objects);
    Set<String> writtenNames = new TreeSet<>();
    triggers.forEach(
        trigger -> writtenNames.addAll(dependencies.findWrittenNames(trigger.parseSql())));
    Set<String> replicatedNames = readReplicatedNames(database);
    writtenNames.removeAll(replicatedNames);
    actions = new ActionTriggers(database, writtenNames, replicatedNames);
    // A migration has detached the triggers that it fires from the schema.
    actions.restrictDeleteActions(
        listFilledNames(Stream.concat(objects.stream(), triggers.stream()).toList()));
    checkedTables = listCheckedTables(List.copyOf(writtenNames));
    actionlessNames = hasActions() ? ActionlessTriggers.readNames(database) : Set.of();
    if (!actionlessNames.isEmpty()) {
      actions.enableWithholding();
    }
  }

  /** Returns whether {@code triggerName} is one of the {@link ActionlessTriggers}. */
  boolean isActionless(String triggerName) {
    return actionlessNames.contains(SqlText.foldCase(triggerName));
  }

  /** Returns the case-folded names of the tables that an ON DELETE action can write. */
  List<String> listDeleteActionChildren() {
    return actions.listDeleteActionChildren();
  }

  /** Uses the baseline, because sync can have removed capture. An empty copy has no baseline. */
  private static Set<String> readReplicatedNames(Database database) {
    return SchemaObject.find(database, "table", "_syncline_schema_object").isEmpty()
        ? Set.of()
        : new SchemaBaseline(database)
            .readEntries().entrySet().stream()
                .filter(entry -> SchemaBaseline.isCaptureObject(entry.getKey()))
                .map(entry -> SqlText.foldCase(entry.getValue().tableName()))
                .collect(Collectors.toSet());
  }

  /** Returns the case-folded names of the tables into which a trigger inserts. */
  static Set<String> listFilledNames(List<SchemaObject> objects) {
    Set<String> names = new TreeSet<>();
    for (SchemaObject trigger : objects.stream().filter(SchemaObject::isTrigger).toList()) {
      for (TokenCursor cursor = new TokenCursor(trigger.parseSql().getTokens());
          cursor.hasNext(); ) {
        if (cursor.readToken().matches("INTO")) {
          names.add(SqlText.foldCase(cursor.readToken().getName()));
        }
      }
    }
    return names;
  }

  /** Returns whether each row of the triggers' tables is known to satisfy its CHECKs. */
  boolean areChecksSatisfied() {
    try {
      return checkedTables.stream()
          .allMatch(
              table ->
                  database
                      .queryList(
                          "PRAGMA quick_check(" + SqlText.quoteIdentifier(table.name()) + ")",
                          row -> row.getString(0))
                      .equals(List.of("ok")));
    } catch (StorageException e) {
      if (!e.isStatementError()) {
        throw e;
      }
      return false; // A table needs a function or collation of the application.
    }
  }

  /** See {@link ActionTriggers#trackSharedKeys}. */
  List<SharedKeyChildren> trackSharedKeys(String parentName) {
    return actions.trackSharedKeys(parentName);
  }

  boolean hasActions() {
    return !actions.isEmpty();
  }

  boolean isEmpty() {
    return checkedTables.isEmpty() && !hasActions();
  }

  /**
   * Runs {@code work}, which writes the replicated tables {@code tableNames}. The caller rolls back
   * after a failure.
   *
   * @param actionConditionSql false while no action may run
   */
  void runEnforced(
      List<String> tableNames,
      RecursionGuards guards,
      String actionConditionSql,
      ActionScope.Mode mode,
      Runnable work) {
    Runnable workWithActions =
        hasActions() ? () -> actions.runWithActions(guards, actionConditionSql, mode, work) : work;
    if (!checkedTables.isEmpty()) {
      runWithChecks(listCheckedTables(tableNames), workWithActions);
    } else {
      workWithActions.run();
    }
  }

  /** The pragma covers a statement and its triggers, so {@code tables} lose their CHECKs. */
  private void runWithChecks(List<SchemaObject> tables, Runnable work) {
    storeDefinitions(tables.stream().map(LocalConstraints::removeChecks).toList());
    long ignoresChecks = database.queryLong("PRAGMA ignore_check_constraints");
    database.executeScript("PRAGMA ignore_check_constraints = OFF");
    try {
      work.run();
    } catch (RuntimeException | Error e) {
      if (!tables.isEmpty()) {
        SchemaTable.reloadSchema(database); // The rollback restores the definitions.
      }
      throw e;
    } finally {
      database.executeScript("PRAGMA ignore_check_constraints = " + ignoresChecks);
    }
    storeDefinitions(tables);
  }

  /** Keeps the schema cookie, because no other connection sees a changed definition. */
  private void storeDefinitions(List<SchemaObject> tables) {
    if (tables.isEmpty()) {
      return;
    }
    long isSchemaWritable = database.queryLong("PRAGMA writable_schema");
    database.executeScript("PRAGMA writable_schema = ON");
    try {
      tables.forEach(
          table ->
              database.execute(
                  "UPDATE main.sqlite_schema SET sql = ? WHERE type = 'table' AND name = ?",
                  table.sql(),
                  table.name()));
    } finally {
      SchemaTable.reloadSchema(database);
    }
    reloadListener.run();
    database.executeScript("PRAGMA writable_schema = " + isSchemaWritable);
  }

  private List<SchemaObject> listCheckedTables(List<String> names) {
    return names.stream()
        .flatMap(name -> SchemaObject.find(database, "table", name).stream())
        .filter(table -> table.sql().startsWith("CREATE TABLE"))
        .filter(
            table ->
                SqlStatement.parse(table.sql().replace(Capture.KEY_MARKER_CHECK, ""))
                    .containsSequence("CHECK", "("))
        .toList();
  }

  private static SchemaObject removeChecks(SchemaObject table) {
    SqlStatement statement = table.parseSql();
    TokenEditor editor = new TokenEditor(statement);
    for (TokenCursor cursor = new TokenCursor(statement.getTokens()); cursor.hasNext(); ) {
      if (cursor.readToken().matches("CHECK")) {
        List<Token> expression = cursor.readGroup();
        expression.forEach(token -> editor.replaceToken(token, ""));
        editor.replaceToken(expression.get(0), "1");
      }
    }
    return table.withSql(editor.getSql());
  }
}
