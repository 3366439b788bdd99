package io.syncline.storage.schema.publish;

import static io.syncline.core.sql.SqlText.quoteIdentifier;

import io.syncline.core.SynclineException;
import io.syncline.core.sql.StatementKind;
import io.syncline.core.sql.TableDefinition;
import io.syncline.core.util.Text;
import io.syncline.storage.capture.KeyLayout;
import io.syncline.storage.schema.definition.SchemaObject;
import io.syncline.storage.schema.definition.TableInfo;
import io.syncline.storage.schema.plan.MigrationScript;
import io.syncline.storage.schema.plan.TableRewriter;
import io.syncline.storage.sqlite.Database;
import io.syncline.storage.sqlite.SchemaTable;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * Keeps the rowids that a script assigns on a plain database within the key runs of one site. Below
 * {@link KeyLayout#MIN_ASSIGNED_KEY}, where no site assigns keys, SQLite's own choice stands.
 */
final class KeyRunAllocator {
  private final Database database;
  private final int siteId;
  private final Map<List<String>, List<TableInfo>> tablesByTargetNames = new HashMap<>();

  /** The AUTOINCREMENT counter after this script's last assignment, and the end of its run. */
  private final Map<String, Counter> countersByTable = new HashMap<>();

  private record Counter(long lastUsedKey, long lastKeyOfRun) {}

  KeyRunAllocator(Database database, int siteId) {
    this.database = database;
    this.siteId = siteId;
  }

  /** Runs {@code execution}, which executes {@code entry}. */
  void runStatement(MigrationScript.Entry entry, Runnable execution) {
    if (entry.getKind() != StatementKind.DATA_CHANGE) {
      tablesByTargetNames.clear();
      countersByTable.clear();
      execution.run();
      return;
    }
    Map<TableInfo, Counter> counters = new LinkedHashMap<>();
    for (TableInfo table :
        tablesByTargetNames.computeIfAbsent(
            entry.parsed().findWrittenTables(), this::findRowidTables)) {
      prepareCounter(table).ifPresent(counter -> counters.put(table, counter));
    }
    execution.run();
    counters.forEach(
        (table, counter) -> countersByTable.put(table.name(), moveExcessKeys(table, counter)));
  }

  /**
   * Returns the tables with a rowid alias that are {@code targetNames} or that a trigger writes.
   */
  private List<TableInfo> findRowidTables(List<String> targetNames) {
    return Stream.concat(
            targetNames.stream(),
            SchemaObject.readApplicationObjects(database).stream()
                .filter(object -> object.isTrigger() && !object.isLocal())
                .flatMap(trigger -> trigger.parseSql().findWrittenTables().stream()))
        .flatMap(name -> SchemaObject.find(database, "table", name).stream())
        .distinct()
        .map(table -> TableInfo.readTable(database, table.name()))
        .filter(TableInfo::hasRowidAlias)
        .toList();
  }

  private Optional<Counter> prepareCounter(TableInfo table) {
    long maxKey =
        database.queryLong(
            Text.format(
                "SELECT max(coalesce((SELECT max(rowid) FROM %s), 0), coalesce((SELECT seq FROM sqlite_sequence WHERE name = ?), 0))",
                quoteIdentifier(table.name())),
            table.name());
    Counter counter = countersByTable.get(table.name());
    if (maxKey < KeyLayout.MIN_ASSIGNED_KEY) {
      return Optional.empty();
    } else if (counter != null
        && counter.lastUsedKey() == maxKey
        && maxKey < counter.lastKeyOfRun()) {
      return Optional.of(counter);
    }
    KeyLayout.Run run = findRunAbove(maxKey, table);
    setCounter(table, run.firstKey() - 1);
    return Optional.of(new Counter(run.firstKey() - 1, run.lastKey()));
  }

  private void setCounter(TableInfo table, long lastUsedKey) {
    String sql = SchemaObject.find(database, "table", table.name()).orElseThrow().sql();
    String newSql = TableRewriter.addAutoincrement(TableDefinition.parse(sql));
    if (!newSql.equals(sql)) {
      SchemaTable.editRows(
          database,
          () ->
              database.execute(
                  "UPDATE sqlite_schema SET sql = ? WHERE type = 'table' AND name = ?",
                  newSql,
                  table.name()));
    }
    database.execute("DELETE FROM sqlite_sequence WHERE name = ?", table.name());
    database.execute("INSERT INTO sqlite_sequence VALUES (?, ?)", table.name(), lastUsedKey);
  }

  /** Moves the consecutive keys that SQLite assigned past the end of the run into later runs. */
  private Counter moveExcessKeys(TableInfo table, Counter start) {
    String tableName = quoteIdentifier(table.name());
    long lastKey = start.lastUsedKey();
    while (database.queryLong("SELECT 1 FROM " + tableName + " WHERE rowid = ?", lastKey + 1)
        != 0) {
      lastKey++;
    }
    Counter counter = new Counter(lastKey, start.lastKeyOfRun());
    for (long key = start.lastKeyOfRun() + 1; key <= lastKey; key++) {
      if (counter.lastUsedKey() < counter.lastKeyOfRun()) {
        counter = new Counter(counter.lastUsedKey() + 1, counter.lastKeyOfRun());
      } else {
        KeyLayout.Run run = findRunAbove(counter.lastUsedKey(), table);
        counter = new Counter(run.firstKey(), run.lastKey());
      }
      database.execute(
          "UPDATE " + tableName + " SET rowid = ? WHERE rowid = ?", counter.lastUsedKey(), key);
    }
    return counter;
  }

  private KeyLayout.Run findRunAbove(long key, TableInfo table) {
    return KeyLayout.findRunAbove(key, siteId)
        .orElseThrow(
            () ->
                new SynclineException(
                    Text.format("no key above %d is left in %s", key, table.name())));
  }
}
