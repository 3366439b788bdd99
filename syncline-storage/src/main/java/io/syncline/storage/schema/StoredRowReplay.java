package io.syncline.storage.schema;

import static io.syncline.core.sql.SqlText.quoteIdentifier;

import io.syncline.core.sql.SqlText;
import io.syncline.core.sql.TokenCursor;
import io.syncline.core.util.Text;
import io.syncline.storage.schema.definition.SchemaObject;
import io.syncline.storage.schema.definition.TableInfo;
import io.syncline.storage.schema.definition.TableOrder;
import io.syncline.storage.sqlite.Database;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * Fires new local triggers for the stored rows of a table by removing the rows and inserting them
 * again. As in a merge, a trigger then sees only the rows that precede its own.
 */
final class StoredRowReplay {
  private final Database database;
  private final String tableName;
  private final String copyName;
  private final List<String> columnNames = new ArrayList<>();
  private final boolean hasSequenceTable;
  private final Optional<Long> sequence;
  private long missingRowCount;

  private StoredRowReplay(Database database, String tableName) {
    this.database = database;
    this.tableName = tableName;
    copyName = "temp." + quoteIdentifier("_syncline_replayed_" + tableName);
    TableInfo table = TableInfo.readTable(database, tableName);
    if (!table.hasRowidAlias()
        && database.queryLong("SELECT wr FROM pragma_table_list(?)", tableName) == 0) {
      Stream.of("rowid", "_rowid_", "oid")
          .filter(name -> table.findColumn(name).isEmpty())
          .findFirst()
          .ifPresent(columnNames::add);
    }
    table.getStoredColumns().forEach(column -> columnNames.add(quoteIdentifier(column.name())));
    hasSequenceTable = SchemaObject.find(database, "table", "sqlite_sequence").isPresent();
    sequence =
        hasSequenceTable
            ? database.queryFirst(
                "SELECT seq FROM main.sqlite_sequence WHERE name = ? COLLATE NOCASE",
                row -> row.getLong(0),
                tableName)
            : Optional.empty();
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
            List<StoredRowReplay> replays =
                tableNames.stream().map(name -> new StoredRowReplay(database, name)).toList();
            replays.forEach(StoredRowReplay::removeRows);
            triggers.forEach(trigger -> database.executeScript(trigger.sql()));
            replays.forEach(replay -> replay.insertMissingRows("INSERT"));
            triggers.forEach(trigger -> trigger.drop(database));
            replays.forEach(StoredRowReplay::finishReplay);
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
    TokenCursor cursor = trigger.parseSql().skipObjectName();
    cursor.readUntil("INSERT", "UPDATE", "DELETE");
    return cursor.skipIfAt("INSERT", "ON");
  }

  /** The unary plus gives the columns of the copy no affinity. */
  private void removeRows() {
    database.executeScript(
        Text.format(
            "CREATE TABLE %1$s AS SELECT +%2$s FROM main.%3$s NOT INDEXED; DELETE FROM main.%3$s",
            copyName, String.join(", +", columnNames), quoteIdentifier(tableName)));
    missingRowCount = database.queryLong("SELECT count(*) FROM " + copyName);
  }

  private void insertMissingRows(String command) {
    if (missingRowCount > 0) {
      missingRowCount -=
          database.execute(
              Text.format(
                  "%s INTO main.%s(%s) SELECT * FROM %s",
                  command, quoteIdentifier(tableName), String.join(", ", columnNames), copyName));
    }
  }

  private void finishReplay() {
    insertMissingRows("INSERT OR IGNORE"); // A trigger can skip a row with RAISE(IGNORE).
    database.executeScript("DROP TABLE " + copyName);
    if (sequence.isPresent()) {
      database.execute(
          "UPDATE main.sqlite_sequence SET seq = ? WHERE name = ? COLLATE NOCASE",
          sequence.get(),
          tableName);
    } else if (hasSequenceTable) {
      database.execute("DELETE FROM main.sqlite_sequence WHERE name = ? COLLATE NOCASE", tableName);
    }
  }
}
