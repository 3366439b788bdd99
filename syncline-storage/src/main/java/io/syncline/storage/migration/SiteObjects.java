package io.syncline.storage.migration;

import static io.syncline.core.sql.SqlText.isSameName;
import static io.syncline.core.sql.SqlText.quoteIdentifier;

import io.syncline.core.SynclineException;
import io.syncline.core.migration.Migration;
import io.syncline.core.schema.Catalog;
import io.syncline.core.schema.Table;
import io.syncline.core.schema.ValidationError;
import io.syncline.core.sql.SqlStatement;
import io.syncline.core.sql.SqlText;
import io.syncline.core.sql.StatementKind;
import io.syncline.core.util.Text;
import io.syncline.pages.sqlite.Database;
import io.syncline.pages.sqlite.SchemaTable;
import io.syncline.pages.sqlite.StorageException;
import io.syncline.storage.batch.AppliedBatches;
import io.syncline.storage.schema.Diagnostics;
import io.syncline.storage.schema.ReferenceRules;
import io.syncline.storage.schema.ReusedNames;
import io.syncline.storage.schema.SchemaBaseline;
import io.syncline.storage.schema.SchemaObject;
import io.syncline.storage.schema.TableInfo;
import io.syncline.storage.schema.TextKeyProbe;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Adapts the objects that only one site has to a migration, in its transaction. */
final class SiteObjects {
  /**
   * Lists the objects that a migration removed, renamed or could not fire, until the user drops it.
   */
  private static final String REMOVED_OBJECT_TABLE = "local_removed_object";

  private static final String CREATE_TABLE_SQL =
      "CREATE TABLE " + REMOVED_OBJECT_TABLE + "(name TEXT, change TEXT, sql TEXT)";
  private static final String REMOVAL =
      "a migration removed it, because it does not compile on the new schema";
  private static final String NAME_CONFLICT = "a migration needed its name and removed it";
  private static final String MISSED_CHANGES =
      "a migration replaced the rows of its table without firing it, so the tables that it writes may need a refill";

  private final ReplicaSchema schema;
  private final Database database;

  SiteObjects(ReplicaSchema schema) {
    this.schema = schema;
    database = schema.getDatabase();
  }

  /** Returns the names that {@code migration} passes to a new table, as a key change does. */
  static List<String> listReplacedTables(Migration migration) {
    Catalog catalog = migration.getCatalog();
    return catalog.getTables().stream()
        .filter(table -> table.getDroppedVersion() == catalog.getVersion())
        .flatMap(table -> catalog.findLiveTable(table.getName()).stream())
        .filter(table -> table.getCreatedVersion() == catalog.getVersion())
        .map(Table::getName)
        .toList();
  }

  /** Returns the site's own indexes, views and triggers that {@code error} blames. */
  List<SchemaObject> listBlamedObjects(SynclineException error) {
    String message = String.valueOf(error.getMessage());
    return listOwnObjects().stream()
        .filter(object -> !object.isTable())
        .filter(
            object ->
                Pattern.compile(
                        "(error in|after it,| or) " + Pattern.quote(object.getKey()) + "[ :]")
                    .matcher(message)
                    .find())
        .toList();
  }

  /**
   * Runs {@code work}, which applies {@code migrations}, without {@code blamedObjects}. Only a
   * single migration may replace tables.
   */
  void runPreservingObjects(
      List<Migration> migrations, Set<SchemaObject> blamedObjects, Runnable work) {
    new DropArchive(schema).writeLocalArchives(migrations);
    List<String> replacedTables = listReplacedTables(migrations.get(0));
    Catalog previous = schema.getCatalog();
    List<SchemaObject> preservedObjects = new ArrayList<>();
    List<SchemaObject> staleTriggers = new ArrayList<>();
    if (schema.getVersion() > 0 && !listOwnObjects().isEmpty() && schema.findDrift().isEmpty()) {
      List<SqlStatement> definitions =
          migrations.stream()
              .flatMap(migration -> migration.getSteps().stream())
              .map(step -> SqlStatement.parse(step.sql()))
              .filter(statement -> statement.getKind().isDefinition())
              .toList();
      listOwnObjects().forEach(object -> checkLocalTableName(object, definitions));
      listOwnObjects().stream()
          .filter(
              object -> definitions.stream().anyMatch(statement -> takesName(statement, object)))
          .forEach(this::releaseName);
      List<SchemaObject> ownObjects =
          listOwnObjects().stream().filter(object -> !object.isTable()).toList();
      List<SchemaObject> redirectedObjects = listRedirectedObjects(ownObjects, migrations);
      Map<SchemaObject, SchemaObject> nextDefinitions = new HashMap<>();
      for (SchemaObject object : ownObjects) {
        if (blamedObjects.contains(object) || redirectedObjects.contains(object)) {
          nextDefinitions.put(
              object,
              ReusedNames.ofMigration(previous, migrations.get(0))
                  .applyOtherRenames(database, object));
        }
      }
      for (SchemaObject object : ownObjects) {
        SchemaObject nextDefinition = nextDefinitions.getOrDefault(object, object);
        if (!tryYieldName(object, definitions)) {
          preservedObjects.add(nextDefinition);
        }
        if (nextDefinitions.containsKey(object)) {
          object.drop(database);
          if (object.isTrigger()
              && (redirectedObjects.contains(object) || usesReplacedColumn(object, migrations))) {
            staleTriggers.add(nextDefinition);
          }
        }
      }
    }
    List<ReplacedTableTriggers> replacedTriggers =
        replacedTables.stream()
            .map(name -> new ReplacedTableTriggers(database, previous, migrations.get(0), name))
            .toList();
    work.run();
    preservedObjects.removeIf(
        object -> SchemaObject.find(database, object.type(), object.name()).isPresent());
    preservedObjects.stream()
        .sorted(Comparator.comparing(SchemaObject::isTrigger))
        .forEachOrdered(this::restoreObject);
    removeIntegerKeyTriggers(previous);
    refillTables(staleTriggers);
    for (ReplacedTableTriggers triggers : replacedTriggers) {
      List<SchemaObject> skippedTriggers = triggers.fireTriggers();
      if (!skippedTriggers.isEmpty()
          && !new AppliedBatches(database).hasEarlierEdits(migrations.get(0))) {
        throw new EarlierEditsNeededException(migrations.get(0), skippedTriggers);
      }
      skippedTriggers.forEach(trigger -> recordChange(trigger, MISSED_CHANGES));
    }
    if (!preservedObjects.isEmpty()) {
      schema.getRunner().reinstallCapture(schema.getCatalog());
    }
    // The new table has other rowids, and lacks the late rows.
    replacedTables.forEach(schema::rebuildSearchIndexes);
  }

  /** Returns an obstacle for each row of {@link #REMOVED_OBJECT_TABLE}. */
  static List<ValidationError> listRemovedObjects(Database database) {
    return SchemaObject.find(database, "table", REMOVED_OBJECT_TABLE)
            .filter(table -> table.sql().equals(CREATE_TABLE_SQL))
            .isEmpty()
        ? List.of()
        : database.queryList(
            "SELECT name, change FROM " + REMOVED_OBJECT_TABLE,
            row ->
                new ValidationError(
                    row.getString(0),
                    row.getString(1),
                    "see its SQL in " + REMOVED_OBJECT_TABLE + ", then delete that row"));
  }

  private List<SchemaObject> listOwnObjects() {
    Set<String> publishedKeys = new SchemaBaseline(database).readEntries().keySet();
    Catalog catalog = schema.getCatalog();
    return SchemaObject.readApplicationObjects(database).stream()
        .filter(
            object ->
                !publishedKeys.contains(object.getKey()) && !catalog.hasLocalObject(object.name()))
        .toList();
  }

  /** A rename by Syncline would hide the table's rows from the application that created it. */
  private void checkLocalTableName(SchemaObject object, List<SqlStatement> definitions) {
    boolean isNameNeeded =
        definitions.stream()
            .filter(
                statement ->
                    isSameName(statement.getObjectName(), object.name())
                        || createsName(statement, object.name()))
            .limit(1)
            .anyMatch(statement -> createsName(statement, object.name()));
    if (object.isLocal() && isNameNeeded && object.findContentTableName().isPresent()) {
      throw new SynclineException(
          Text.format(
              "it creates %s, and this site has its own full-text index of that name, which stores no rows. To drop it, run `%s` with `syncline sql`",
              object.name(), formatIndexRemoval(object)));
    } else if (object.isTable() && object.isLocal() && isNameNeeded) {
      throw new SynclineException(
          Text.format(
              "it creates %s, and this site has its own table of that name. To keep its rows, run `ALTER TABLE %s RENAME TO %s` with `syncline sql`, and copy them back after the migration",
              object.name(),
              quoteIdentifier(object.name()),
              quoteIdentifier(SchemaObject.findUnusedName(database, object.name() + "_own"))));
    }
  }

  /** Returns SQL that drops the full-text {@code index}, and the triggers that write only it. */
  private String formatIndexRemoval(SchemaObject index) {
    return Stream.concat(
            listOwnObjects().stream()
                .filter(
                    object ->
                        !ReusedNames.listWrittenIndexes(object, List.of(index)).isEmpty()
                            && !ReusedNames.writesOtherTable(object, List.of(index))),
            Stream.of(index))
        .map(SchemaObject::getDropSql)
        .collect(Collectors.joining("; "));
  }

  /** A name with the prefix local_ belongs to the site, and triggers have their own namespace. */
  private static boolean takesName(SqlStatement statement, SchemaObject object) {
    return !object.isTrigger()
        && !SqlText.isLocalName(object.name())
        && createsName(statement, object.name());
  }

  private static boolean createsName(SqlStatement statement, String objectName) {
    boolean isCreation =
        statement.getTokens().get(0).matches("CREATE")
            && statement.getKind() != StatementKind.CREATE_TRIGGER
            && !statement.containsSequence("IF", "NOT", "EXISTS");
    return (isCreation ? Optional.of(statement.getObjectName()) : statement.findNewTableName())
        .filter(name -> isSameName(name, objectName))
        .isPresent();
  }

  private void releaseName(SchemaObject object) {
    if (object.isTable()) {
      String newName = SchemaObject.findUnusedName(database, "local_" + object.name());
      database.executeScript(
          Text.format(
              "ALTER TABLE %s RENAME TO %s",
              quoteIdentifier(object.name()), quoteIdentifier(newName)));
      renameContentTable(object.name(), newName);
      recordChange(object, "a migration needed its name, so it is now " + newName);
    } else {
      listOwnObjects().stream()
          .filter(trigger -> trigger.isTrigger() && trigger.belongsTo(object.name()))
          .forEach(trigger -> recordChange(trigger, "a migration removed it with its view"));
      object.drop(database);
      if (!isPlainIndex(object)) {
        recordChange(object, NAME_CONFLICT);
      }
    }
  }

  /** ALTER TABLE does not update the {@code content} option of a full-text table. */
  private void renameContentTable(String oldName, String newName) {
    for (SchemaObject index : listOwnObjects()) {
      index
          .findContentToken()
          .filter(token -> isSameName(token.getName(), oldName))
          .map(
              token ->
                  index.sql().substring(0, token.start())
                      + SqlText.quoteString(newName)
                      + index.sql().substring(token.getEnd()))
          .ifPresent(
              sql ->
                  SchemaTable.editRows(
                      database,
                      () ->
                          database.execute(
                              "UPDATE sqlite_schema SET sql = ? WHERE type = 'table' AND name = ?",
                              sql,
                              index.name())));
    }
  }

  /** Returns those of {@code objects} that the renames of a migration must not rewrite. */
  private List<SchemaObject> listRedirectedObjects(
      List<SchemaObject> objects, List<Migration> migrations) {
    List<SchemaObject> allObjects = SchemaObject.readApplicationObjects(database);
    Catalog previous = schema.getCatalog();
    List<SchemaObject> redirectedObjects = List.of();
    for (Migration migration : migrations) {
      ReusedNames names = ReusedNames.ofMigration(previous, migration);
      if (migrations.size() > 1 && !objects.isEmpty() && !names.isEmpty()) {
        // The caller then applies one at a time.
        throw new SynclineException("migration " + migration + " needs its own transaction");
      }
      redirectedObjects =
          objects.stream().filter(object -> names.mustKeepText(object, allObjects)).toList();
      previous = migration.getCatalog();
    }
    return redirectedObjects;
  }

  /** Returns whether {@code trigger} names a column of its table that {@code migrations} drop. */
  private boolean usesReplacedColumn(SchemaObject trigger, List<Migration> migrations) {
    Catalog next = migrations.get(migrations.size() - 1).getCatalog();
    return schema.getCatalog().findLiveTable(trigger.tableName()).stream()
        .anyMatch(
            table ->
                table.getLiveColumns().stream()
                    .filter(column -> trigger.containsName(column.name()))
                    .anyMatch(
                        column -> next.getTable(table.getId()).getColumn(column.id()).isDropped()));
  }

  /** Refills or reports the tables of {@code triggers}, which were absent while values changed. */
  private void refillTables(List<SchemaObject> triggers) {
    List<SchemaObject> objects = SchemaObject.readApplicationObjects(database);
    List<SchemaObject> restoredTriggers = triggers.stream().filter(objects::contains).toList();
    restoredTriggers.stream()
        .filter(trigger -> ReusedNames.writesOtherTable(trigger, objects))
        .forEach(trigger -> recordChange(trigger, MISSED_CHANGES));
    restoredTriggers.stream()
        .map(SchemaObject::tableName)
        .distinct()
        .forEach(schema::rebuildSearchIndexes);
  }

  /**
   * Returns whether {@code definitions} drop or replace {@code object}, which is not a table, and
   * then reports the loss of its definition.
   */
  private boolean tryYieldName(SchemaObject object, List<SqlStatement> definitions) {
    List<SqlStatement> statements =
        definitions.stream()
            .filter(
                statement ->
                    isSameName(statement.getObjectName(), object.name())
                        && (statement.getKind() == StatementKind.CREATE_TRIGGER
                                || statement.getKind() == StatementKind.DROP_TRIGGER)
                            == object.isTrigger()
                        && !statement.containsSequence("IF", "NOT", "EXISTS"))
            .toList();
    if (statements.isEmpty()) {
      return false;
    }
    if (statements.stream().noneMatch(statement -> object.hasSameDefinition(statement.getSql()))
        && !isPlainIndex(object)) {
      recordChange(object, NAME_CONFLICT);
    }
    if (statements.get(0).getTokens().get(0).matches("CREATE")) {
      object.drop(database);
    }
    return true;
  }

  /** A plain index holds no data and affects no result. */
  private static boolean isPlainIndex(SchemaObject object) {
    return object.isIndex() && !object.parseSql().containsSequence("CREATE", "UNIQUE");
  }

  /** Removes the own triggers that would fail every write, because a key has become text. */
  private void removeIntegerKeyTriggers(Catalog previous) {
    Catalog catalog = schema.getCatalog();
    for (Table table : previous.getLiveTables()) {
      Table successor = catalog.getTable(table.getId());
      if (!successor.isDropped() && successor.hasKeyValuesOf(table)) {
        continue;
      }
      for (SchemaObject object : listOwnObjects()) {
        if (object.isTrigger()
            && object.belongsTo(successor.getName())
            && TextKeyProbe.rejectsKey(
                database, object, table, TableInfo.readTable(database, successor.getName()))) {
          object.drop(database);
          recordChange(
              object, "a migration removed it, because it stores the new text key as an integer");
        }
      }
    }
  }

  private void restoreObject(SchemaObject object) {
    if (isPlainIndex(object)
        && SchemaObject.find(database, "table", object.tableName()).isEmpty()) {
      return;
    }
    try {
      if (!ReferenceRules.tryCreateObject(database, object, schema.getCatalog())) {
        recordChange(object, REMOVAL);
      }
    } catch (StorageException e) {
      if (!object.isIndex() || !e.isStatementError()) {
        throw e;
      }
      recordChange(
          object,
          "a migration removed it, because the new rows fail it: " + Diagnostics.describeError(e));
    }
  }

  private void recordChange(SchemaObject object, String change) {
    if (SchemaObject.find(database, "table", REMOVED_OBJECT_TABLE).isEmpty()) {
      database.executeScript(CREATE_TABLE_SQL);
    }
    database.execute(
        "INSERT INTO " + REMOVED_OBJECT_TABLE + "(name, change, sql) VALUES (?, ?, ?)",
        object.name(),
        change,
        object.sql());
  }
}
