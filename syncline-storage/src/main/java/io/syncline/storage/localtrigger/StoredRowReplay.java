package io.syncline.storage.localtrigger;

import static io.syncline.core.sql.SqlText.quoteIdentifier;

import io.syncline.core.migration.Migration;
import io.syncline.core.row.RowKey;
import io.syncline.core.row.RowState;
import io.syncline.core.row.Timestamp;
import io.syncline.core.schema.Catalog;
import io.syncline.core.schema.Column;
import io.syncline.core.schema.Table;
import io.syncline.core.sql.SqlText;
import io.syncline.pages.sqlite.Database;
import io.syncline.storage.row.RowClocks;
import io.syncline.storage.schema.ObjectDependencies;
import io.syncline.storage.schema.SchemaObject;
import io.syncline.storage.schema.TableInfo;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;

/**
 * Fires new local triggers as if one merge inserted the stored rows into empty tables. Triggers
 * that share no local table are independent, so each group sees all rows of the tables on which it
 * has no trigger.
 */
public final class StoredRowReplay {
  private final Database database;
  private final Catalog catalog;
  private final List<SchemaObject> triggers;
  private final LocalTriggerSchema schema;

  private StoredRowReplay(Database database, Catalog catalog, List<SchemaObject> triggers) {
    this.database = database;
    this.catalog = catalog;
    this.triggers = triggers;
    schema =
        new LocalTriggerSchema(
            database,
            Stream.concat(SchemaObject.readApplicationObjects(database).stream(), triggers.stream())
                .toList());
  }

  /** Returns an action that restores the present key counter of {@code tableName}. */
  static Runnable saveSequence(Database database, String tableName) {
    if (SchemaObject.find(database, "table", "sqlite_sequence").isEmpty()) {
      return () -> {};
    }
    String condition = " WHERE name = ? COLLATE NOCASE";
    Optional<Long> sequence =
        database.queryFirst(
            "SELECT seq FROM main.sqlite_sequence" + condition, row -> row.getLong(0), tableName);
    return () ->
        sequence.ifPresentOrElse(
            value ->
                database.execute(
                    "UPDATE main.sqlite_sequence SET seq = ?" + condition, value, tableName),
            () -> database.execute("DELETE FROM main.sqlite_sequence" + condition, tableName));
  }

  /** Creates {@code triggers} and fires only them. Rows, rowids and key counters stay unchanged. */
  public static void createAndFireTriggers(
      Database database, Catalog catalog, List<SchemaObject> triggers) {
    List<SchemaObject> insertTriggers =
        triggers.stream().filter(trigger -> trigger.hasTriggerEvent("INSERT")).toList();
    // Groups with the same tables share a replay, which rewrites those tables.
    Map<Set<String>, List<SchemaObject>> triggersByTables = new LinkedHashMap<>();
    new ObjectDependencies(SchemaObject.readApplicationObjects(database))
        .groupBySharedTables(insertTriggers)
        .forEach(
            group ->
                triggersByTables
                    .computeIfAbsent(Set.copyOf(listTableNames(group)), names -> new ArrayList<>())
                    .addAll(group));
    long ignoresChecks = database.queryLong("PRAGMA ignore_check_constraints");
    database.executeScript("PRAGMA ignore_check_constraints = ON"); // Merged rows may violate one.
    try {
      runWithoutTriggers(
          database,
          listTableNames(insertTriggers),
          () ->
              triggersByTables
                  .values()
                  .forEach(group -> new StoredRowReplay(database, catalog, group).fireTriggers()));
    } finally {
      database.executeScript("PRAGMA ignore_check_constraints = " + ignoresChecks);
    }
    triggers.forEach(trigger -> database.executeScript(trigger.sql()));
  }

  /** Drops the triggers of {@code tableNames} during {@code work}. Needs a transaction. */
  public static void runWithoutTriggers(Database database, List<String> tableNames, Runnable work) {
    List<SchemaObject> triggers =
        SchemaObject.readAll(database).stream()
            .filter(object -> object.isTrigger() && tableNames.stream().anyMatch(object::belongsTo))
            .toList();
    triggers.forEach(trigger -> trigger.drop(database));
    work.run();
    triggers.forEach(trigger -> database.executeScript(trigger.sql()));
  }

  private static List<String> listTableNames(List<SchemaObject> triggers) {
    return triggers.stream()
        .map(trigger -> SqlText.foldCase(trigger.tableName()))
        .distinct()
        .toList();
  }

  private void fireTriggers() {
    TriggerMonitor monitor = new TriggerMonitor(database);
    RowChangeQueue queue = new RowChangeQueue(database, schema, monitor);
    List<Runnable> sequenceRestorers = new ArrayList<>();
    for (String tableName : listTableNames(triggers)) {
      sequenceRestorers.add(saveSequence(database, tableName));
      moveRowsToQueue(catalog.findLiveTable(tableName).orElseThrow(), queue);
    }
    monitor.instrumentTriggers(triggers).forEach(trigger -> database.executeScript(trigger.sql()));
    monitor.runMonitored(queue::applyChanges);
    triggers.forEach(trigger -> trigger.drop(database));
    sequenceRestorers.forEach(Runnable::run);
  }

  private void moveRowsToQueue(Table table, RowChangeQueue queue) {
    TableInfo info = TableInfo.readTable(database, table.getName());
    Optional<String> rowidName = info.findHiddenRowidName(database);
    StagedChanges changes =
        queue.addTable(
            new StagedChanges.Target(
                "main",
                table.getName(),
                Stream.concat(
                        rowidName.stream(),
                        info.getStoredColumns().stream().map(TableInfo.ColumnInfo::name))
                    .toList(),
                rowidName
                    .map(name -> List.of(new TableInfo.IndexColumn(name, "BINARY", false)))
                    .orElse(info.key()),
                List.of()));
    String qualifiedName = "main." + quoteIdentifier(table.getName());
    changes.addInserts(qualifiedName + " NOT INDEXED");
    if (schema.readsTable(table.getName(), table.getName())) {
      RowClocks clocks = new RowClocks(database);
      changes.assignClocks(
          table.getKeyColumns().stream().map(Column::name).toList(),
          key -> {
            RowState state = clocks.findClock(table, RowKey.of(table, key));
            Timestamp insertTime = state == null ? null : state.insertTime();
            // A migration stamps its rows in the order of their keys.
            return insertTime == null || insertTime.siteId() == Migration.RESIDUAL_SITE_ID
                ? 0
                : insertTime.clock();
          });
    }
    database.executeScript("DELETE FROM " + qualifiedName);
  }
}
