package io.syncline.storage.schema;

import static io.syncline.core.sql.SqlText.quoteIdentifier;

import io.syncline.core.sql.SqlText;
import io.syncline.core.util.Text;
import io.syncline.storage.schema.definition.SchemaObject;
import io.syncline.storage.schema.definition.TableInfo;
import io.syncline.storage.schema.definition.TableOrder;
import io.syncline.storage.sqlite.Database;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * Fires new local triggers for the stored rows of a table by deleting and inserting one row at a
 * time. The original insertion order is unknown, so a trigger sees all other rows, except those of
 * child tables whose triggers later write the same local table, and the later rows for {@link
 * PeerQueries}.
 */
final class StoredRowReplay {
  private final Database database;
  private final String tableName;
  private final String copyName;
  private final List<String> columnNames = new ArrayList<>();
  private final List<String> keyConditions = new ArrayList<>(List.of("1"));
  private final Runnable sequenceRestorer;

  private StoredRowReplay(Database database, String tableName) {
    this.database = database;
    this.tableName = tableName;
    copyName = "temp." + quoteIdentifier("_syncline_replayed_" + tableName);
    TableInfo table = TableInfo.readTable(database, tableName);
    findHiddenRowidName(database, table).ifPresent(columnNames::add);
    if (columnNames.isEmpty()) {
      table
          .key()
          .forEach(
              column ->
                  keyConditions.add(
                      Text.format(
                          "%1$s = NEW.%1$s COLLATE %2$s",
                          quoteIdentifier(column.name()), quoteIdentifier(column.collation()))));
    } else {
      keyConditions.add(Text.format("%1$s = NEW.%1$s", columnNames.get(0)));
    }
    table.getStoredColumns().forEach(column -> columnNames.add(quoteIdentifier(column.name())));
    sequenceRestorer = saveSequence(database, tableName);
  }

  static Optional<String> findHiddenRowidName(Database database, TableInfo table) {
    return table.hasRowidAlias()
            || database.queryLong("SELECT wr FROM pragma_table_list(?)", table.name()) != 0
        ? Optional.empty()
        : Stream.of("rowid", "_rowid_", "oid")
            .filter(name -> table.findColumn(name).isEmpty())
            .findFirst();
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
  static void createAndFireTriggers(Database database, List<SchemaObject> triggers) {
    List<String> tableNames =
        TableOrder.sortParentsFirst(
            database,
            triggers.stream()
                .filter(StoredRowReplay::isInsertTrigger)
                .map(trigger -> SqlText.foldCase(trigger.tableName()))
                .distinct()
                .toList(),
            name -> name);
    long ignoresChecks = database.queryLong("PRAGMA ignore_check_constraints");
    database.executeScript("PRAGMA ignore_check_constraints = ON"); // Merged rows may violate one.
    try {
      runWithoutTriggers(
          database,
          tableNames,
          () -> {
            for (int index = 0; index < tableNames.size(); index++) {
              new StoredRowReplay(database, tableNames.get(index))
                  .fireTriggers(triggers, tableNames.subList(index + 1, tableNames.size()));
            }
          });
    } finally {
      database.executeScript("PRAGMA ignore_check_constraints = " + ignoresChecks);
    }
    triggers.forEach(trigger -> database.executeScript(trigger.sql()));
  }

  /** Drops the triggers of {@code tableNames} during {@code work}. Needs a transaction. */
  static void runWithoutTriggers(Database database, List<String> tableNames, Runnable work) {
    List<SchemaObject> triggers =
        SchemaObject.readAll(database).stream()
            .filter(object -> object.isTrigger() && tableNames.stream().anyMatch(object::belongsTo))
            .toList();
    triggers.forEach(trigger -> trigger.drop(database));
    work.run();
    triggers.forEach(trigger -> database.executeScript(trigger.sql()));
  }

  private static boolean isInsertTrigger(SchemaObject trigger) {
    return trigger.hasTriggerEvent("INSERT");
  }

  private void fireTriggers(List<SchemaObject> allTriggers, List<String> laterTableNames) {
    List<SchemaObject> triggers =
        allTriggers.stream()
            .filter(trigger -> trigger.belongsTo(tableName) && isInsertTrigger(trigger))
            .toList();
    // Otherwise both the parent's trigger and the child's would count a child row.
    List<StoredRowReplay> children =
        laterTableNames.stream()
            .filter(
                name ->
                    isParentOf(name)
                        && triggers.stream().anyMatch(trigger -> trigger.containsName(name)))
            .filter(
                name ->
                    !Collections.disjoint(
                        listWrittenTables(allTriggers, name),
                        listWrittenTables(allTriggers, tableName)))
            .map(name -> new StoredRowReplay(database, name))
            .toList();
    for (StoredRowReplay child : children) {
      child.copyRows("");
      database.executeScript("DELETE FROM main." + quoteIdentifier(child.tableName));
    }
    Optional<String> orderClause = ParentFirstOrder.sortRows(database, tableName, triggers);
    copyRows(orderClause.orElse(""));
    ParentFirstOrder.dropTable(database);
    if (orderClause.isPresent() || PeerQueries.hasOnlyPeerQueries(triggers)) {
      database.executeScript("DELETE FROM main." + quoteIdentifier(tableName));
    }
    triggers.forEach(trigger -> database.executeScript(trigger.sql()));
    reinsertRows();
    triggers.forEach(trigger -> trigger.drop(database));
    finishReplay();
    children.forEach(StoredRowReplay::finishReplay);
  }

  private static List<String> listWrittenTables(List<SchemaObject> triggers, String tableName) {
    return triggers.stream()
        .filter(trigger -> trigger.belongsTo(tableName) && isInsertTrigger(trigger))
        .flatMap(trigger -> trigger.parseSql().findWrittenTables().stream())
        .map(SqlText::foldCase)
        .toList();
  }

  private boolean isParentOf(String childName) {
    return database.queryLong(
            "SELECT count(*) FROM pragma_foreign_key_list(?, 'main') WHERE \"table\" = ? COLLATE NOCASE",
            childName,
            tableName)
        != 0;
  }

  /** The columns of the copy have no affinity. */
  private void copyRows(String orderClause) {
    database.executeScript(
        Text.format(
            "CREATE TABLE %1$s(%2$s); INSERT INTO %1$s SELECT %2$s FROM main.%3$s NOT INDEXED %4$s",
            copyName, String.join(", ", columnNames), quoteIdentifier(tableName), orderClause));
  }

  private void reinsertRows() {
    database.executeScript(
        Text.format(
            """
            CREATE TEMP VIEW _syncline_replay AS SELECT * FROM %1$s;
            CREATE TEMP TRIGGER _syncline_replay_insert INSTEAD OF INSERT ON _syncline_replay BEGIN
              DELETE FROM %2$s WHERE %3$s;
              INSERT INTO %2$s(%4$s) VALUES (NEW.%5$s);
            END;
            INSERT INTO _syncline_replay SELECT * FROM %1$s;
            DROP VIEW _syncline_replay
            """,
            copyName,
            quoteIdentifier(tableName),
            String.join(" AND ", keyConditions),
            String.join(", ", columnNames),
            String.join(", NEW.", columnNames)));
  }

  /** Restores the rows that were hidden from a parent's trigger or skipped by RAISE(IGNORE). */
  private void finishReplay() {
    String qualifiedName = "main." + quoteIdentifier(tableName);
    if (database.queryLong("SELECT count(*) FROM " + qualifiedName)
        < database.queryLong("SELECT count(*) FROM " + copyName)) {
      database.executeScript(
          Text.format(
              "INSERT OR IGNORE INTO %s(%s) SELECT * FROM %s",
              qualifiedName, String.join(", ", columnNames), copyName));
    }
    database.executeScript("DROP TABLE " + copyName);
    sequenceRestorer.run();
  }
}
