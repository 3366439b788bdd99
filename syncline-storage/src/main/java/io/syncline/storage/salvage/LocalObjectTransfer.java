package io.syncline.storage.salvage;

import io.syncline.core.SynclineException;
import io.syncline.core.schema.Table;
import io.syncline.core.sql.SqlStatement;
import io.syncline.core.sql.SqlText;
import io.syncline.core.util.Text;
import io.syncline.pages.sqlite.Database;
import io.syncline.storage.Replica;
import io.syncline.storage.localtrigger.ActionlessTriggers;
import io.syncline.storage.schema.ApplicationStubs;
import io.syncline.storage.schema.SchemaObject;
import io.syncline.storage.schema.TableInfo;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Carries the local and unreplicated objects, their rows, and the rowids of replicated rows over to
 * a replica that was created from a snapshot.
 */
final class LocalObjectTransfer {
  private final ReadableCopy copy;
  private final Replica target;
  private final Database database;
  private final SalvageReport report;

  /** The connection of {@code target} has {@code copy} attached as {@code source}. */
  LocalObjectTransfer(ReadableCopy copy, Replica target, SalvageReport report) {
    this.copy = copy;
    this.target = target;
    this.report = report;
    database = target.getDatabase();
  }

  /** Call it once the replicated rows of the target are final. */
  void copyObjects() {

    boolean hasSameSchema =
        copy.replica().getSchema().getVersion() == target.getSchema().getVersion();
    List<Table> incompleteTables =
        new ArrayList<>(new LocalTriggerReplay(copy, database).replayChanges(hasSameSchema));
    List<SchemaObject> objects =
        SchemaObject.readApplicationObjects(copy.getDatabase()).stream()
            .filter(this::isUnreplicated)
            .toList();
    database.executeScript("PRAGMA ignore_check_constraints = ON");
    database.runInTransaction(
        () -> {
          Set<String> keys = objects.stream().map(SchemaObject::getKey).collect(Collectors.toSet());
          List<SchemaObject> triggers = SchemaRows.removeTriggers(database, trigger -> true);
          for (Table table : target.getSchema().getCatalog().getLiveTables()) {
            runStep("the rowids of " + table.getName(), () -> copyRowids(table));
          }
          // Unless a definition is unreadable, the site has dropped the local objects that it
          // lacks.
          Predicate<SchemaObject> isDropped =
              object ->
                  object.isLocal()
                      && !keys.contains(object.getKey())
                      && !copy.isAnyDamaged(ReadableCopy.SCHEMA_TABLE)
                      && (hasSameSchema || isPublishedBeforeCopy(object));
          dropLocalObjects(isDropped);
          objects.forEach(object -> runStep(describeObject(object), () -> copyObject(object)));
          // The newest trigger fires first, and capture must precede the local ones.
          List<SchemaObject> otherTriggers =
              triggers.stream()
                  .filter(
                      trigger ->
                          !keys.contains(trigger.getKey())
                              && !isDropped.test(trigger)
                              && hasTable(trigger))
                  .toList();
          SchemaRows.declareObjects(database, otherTriggers);
          // The copy's local tables lack the effects of these.
          otherTriggers.stream()
              .filter(SchemaObject::isLocal)
              .flatMap(
                  trigger ->
                      target.getSchema().getCatalog().findLiveTable(trigger.tableName()).stream())
              .filter(
                  table ->
                      incompleteTables.stream()
                          .noneMatch(other -> other.getName().equals(table.getName())))
              .forEachOrdered(incompleteTables::add);
          ActionlessTriggers.copyNames(copy.getDatabase(), database);
          ReadableCopy.copyHeaderFields(copy.getDatabase(), database, "application_id");
          if (hasSameSchema) {
            ReadableCopy.copyHeaderFields(copy.getDatabase(), database, "user_version");
          }
        });
    objects.stream()
        .filter(object -> object.isTable() && SchemaRows.hasTree(object))
        .forEach(table -> copyStoredRecords(table, objects));
    reportDamagedTables();
    for (Table table : incompleteTables) {
      report.addLoss("the effects of local triggers for the latest changes of " + table.getName());
      target.getSchema().rebuildSearchIndexes(table.getName()).forEach(report::addLoss);
    }
  }

  /** Returns whether the copy's version publishes {@code object}, and no later one defines it. */
  private boolean isPublishedBeforeCopy(SchemaObject object) {
    return copy.replica().getSchema().getCatalog().hasLocalObject(object.name())
        && target.getSchema().getMigrations().stream()
            .limit(target.getSchema().getVersion())
            .skip(copy.replica().getSchema().getVersion())
            .flatMap(migration -> migration.getStatements().stream())
            .map(SqlStatement::parse)
            .noneMatch(
                statement ->
                    statement.getKind().isDefinition()
                        && SqlText.isSameName(statement.getObjectName(), object.name()));
  }

  private boolean hasTable(SchemaObject trigger) {
    return Stream.of("table", "view")
        .anyMatch(type -> SchemaObject.find(database, type, trigger.tableName()).isPresent());
  }

  /** Drops the target's objects that satisfy {@code filter}, except shadow tables. */
  private void dropLocalObjects(Predicate<SchemaObject> filter) {
    List<String> shadowNames =
        database.queryList(
            "SELECT name FROM pragma_table_list WHERE schema = 'main' AND type = 'shadow'",
            row -> row.getString(0));
    SchemaObject.readApplicationObjects(database).stream()
        .filter(filter)
        .filter(object -> !shadowNames.contains(object.name()))
        .forEach(
            object -> runStep("the removal of " + object.getKey(), () -> object.drop(database)));
  }

  /** Takes a table from the original file if the copy lacks its rows or an index. */
  private void copyStoredRecords(SchemaObject table, List<SchemaObject> objects) {
    String name = table.name();
    if (!copy.isAnyDamaged(name, ReadableCopy.SCHEMA_TABLE)) {
      return;
    }
    // Triggers and migrations have run only in the copy.
    boolean canHaveChanged =
        objects.stream()
                .anyMatch(
                    object ->
                        object.isTrigger() && !object.belongsTo(name) && object.containsName(name))
            || target.getSchema().getMigrations().stream()
                .skip(copy.sourceVersion())
                .flatMap(migration -> migration.getStatements().stream())
                .anyMatch(sql -> SqlText.foldCase(sql).contains(SqlText.foldCase(name)));
    if ((copy.isAnyDamaged(name) || !canHaveChanged)
        && StoredRecordTransfer.tryCopyTable(copy.sourceFile(), database, name, report)) {
      copy.damagedTables().remove(name);
      if (canHaveChanged) {
        report.addLoss("the latest effects of local triggers and migrations on " + name);
      }
    } else if (copy.isAnyDamaged(name)) {
      StoredRecordTransfer.copyValues(copy.sourceFile(), database, name, report);
    }
  }

  /** Only the application can build an index that needs its collation or function. */
  private static String describeObject(SchemaObject object) {
    return object.type().equals("index")
        ? Text.format("%s (%s)", object.getKey(), object.sql())
        : object.getKey();
  }

  private void runStep(String description, Runnable step) {
    report.tryStep(description, () -> database.runInTransaction(step));
  }

  private void reportDamagedTables() {
    for (String name : copy.damagedTables()) {
      if (name.equals(ReadableCopy.SCHEMA_TABLE)) {
        report.addLoss("any local object whose definition is unreadable");
      } else if (name.equals(ReadableCopy.SEQUENCE_TABLE)
          || (!SqlText.isReservedName(name) && !isReplicatedTable(name))) {
        report.addLoss("the unreadable rows of " + name);
      }
    }
  }

  private boolean isUnreplicated(SchemaObject object) {
    if (object.isTable()) {
      return !isReplicatedTable(object.name());
    }
    boolean isDrift =
        isReplicatedTable(object.tableName())
            && (object.isTrigger() || object.sql().startsWith("CREATE UNIQUE"));
    return object.isLocal() || (!isDrift && !isPublished(copy.getDatabase(), object));
  }

  private static boolean isPublished(Database replica, SchemaObject object) {
    return replica.queryLong(
            "SELECT 1 FROM main._syncline_schema_object WHERE key = ?", object.getKey())
        != 0;
  }

  private boolean isReplicatedTable(String name) {
    return copy.replica().getSchema().getCatalog().findLiveTable(name).isPresent();
  }

  private void copyObject(SchemaObject object) {
    SchemaObject existing = SchemaObject.find(database, object.type(), object.name()).orElse(null);
    boolean isDefined = existing != null && existing.hasSameDefinition(object.sql());
    if ((!isDefined && !object.isLocal() && isPublished(database, object))
        || (object.isTable()
            && target.getSchema().getCatalog().findLiveTable(object.name()).isPresent())) {
      throw new SynclineException("a migration defines another " + object.getKey());
    }
    if (!isDefined && SchemaRows.hasTree(object)) {
      object.drop(database);
      ApplicationStubs.createObject(database, object);
    } else if (!isDefined) {
      SchemaRows.removeObjects(database, List.of(object));
      SchemaRows.declareObjects(database, List.of(object));
      database.executeScript("SELECT 1 FROM sqlite_schema LIMIT 1"); // Fails if it is malformed.
    }
    if (object.isTable() && SchemaRows.hasTree(object)) {
      database.execute("DELETE FROM main." + SqlText.quoteIdentifier(object.name()));
      if (!ReadableRows.copyRows(copy.getDatabase(), database, object.name())
          && !copy.isAnyDamaged(object.name())) {
        report.addLoss("the unreadable rows of " + object.name());
      }
      if (object.parseSql().containsSequence("AUTOINCREMENT")) {
        database.execute("DELETE FROM main.sqlite_sequence WHERE name = ?", object.name());
        database.execute(
            "INSERT INTO main.sqlite_sequence SELECT * FROM source.sqlite_sequence WHERE name = ?",
            object.name());
      }
    }
  }

  /**
   * Local tables can refer to a rowid that is not the key. Rows that the copy lacks get new ones.
   */
  private void copyRowids(Table table) {
    TableInfo info = TableInfo.readTable(database, table.getName());
    Optional<String> rowidName = ReadableRows.findRowidName(database, table.getName());
    if (info.hasRowidAlias() || rowidName.isEmpty()) {
      return;
    }
    List<String> names =
        info.getStoredColumns().stream()
            .map(column -> SqlText.quoteIdentifier(column.name()))
            .toList();
    database.executeScript(
        Text.format(
            """
            CREATE TEMP TABLE _syncline_renumbered AS
              SELECT (SELECT other.%2$s FROM source.%1$s AS other WHERE %3$s), +%4$s FROM main.%1$s AS own;
            DELETE FROM main.%1$s;
            INSERT INTO main.%1$s(%2$s, %5$s) SELECT * FROM temp._syncline_renumbered ORDER BY 1 NULLS LAST;
            DROP TABLE temp._syncline_renumbered""",
            SqlText.quoteIdentifier(table.getName()),
            rowidName.get(),
            table.getKeyColumns().stream()
                .map(
                    column ->
                        Text.format(
                            "other.%1$s = own.%1$s COLLATE %2$s",
                            SqlText.quoteIdentifier(column.name()), column.keyCollation()))
                .collect(Collectors.joining(" AND ")),
            String.join(", +", names),
            String.join(", ", names)));
  }
}
