package io.syncline.storage.schema.publish;

import static io.syncline.core.sql.SqlText.foldCase;
import static io.syncline.core.sql.SqlText.quoteIdentifier;

import io.syncline.core.migration.Migration;
import io.syncline.core.row.RowKey;
import io.syncline.core.row.Timestamp;
import io.syncline.core.schema.Table;
import io.syncline.core.util.Text;
import io.syncline.core.value.Value;
import io.syncline.storage.capture.KeyLayout;
import io.syncline.storage.row.RowClocks;
import io.syncline.storage.schema.ReplicaSchema;
import io.syncline.storage.schema.definition.TableInfo;
import io.syncline.storage.schema.plan.MigrationScript;
import io.syncline.storage.sqlite.Database;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.atomic.LongAccumulator;

/**
 * Finds the keys of deleted rows that SQLite would assign again. The AUTOINCREMENT counter lacks
 * adopted keys, and a rebuild resets it.
 */
final class DeletedKeys {
  private final ReplicaSchema replica;
  private final Database database;
  private final Map<String, Long> maxKeysByTable = new HashMap<>();
  private final Set<Integer> writtenTableIds = new HashSet<>();

  /** The case-folded names that the script's renames connect. Those of a group share one set. */
  private final Map<String, Set<String>> aliasesByName = new HashMap<>();

  /** {@code replica} has no unsealed edits. {@code script} writes {@code writtenTables}. */
  DeletedKeys(ReplicaSchema replica, MigrationScript script, List<Table> writtenTables) {
    this.replica = replica;
    database = replica.getDatabase();
    writtenTables.forEach(table -> writtenTableIds.add(table.getId()));
    script
        .streamEntries()
        .map(MigrationScript.Entry::parsed)
        .forEach(
            statement ->
                statement
                    .findNewTableName()
                    .ifPresent(name -> addRename(statement.getObjectName(), name)));
  }

  /**
   * Returns the largest deleted INTEGER PRIMARY KEY above the rows of the table that {@code
   * tableName} is or replaces at any point of the script, or 0.
   */
  long findMaxKey(String tableName) {
    return maxKeysByTable.computeIfAbsent(
        foldCase(tableName),
        name ->
            getAliases(name).stream()
                .flatMap(alias -> replica.getCatalog().findLiveTable(alias).stream())
                .filter(table -> writtenTableIds.contains(table.getId()))
                .filter(table -> TableInfo.readTable(database, table.getName()).hasRowidAlias())
                .mapToLong(table -> scanTombstones(table, /* skipsEmptiedTable= */ true))
                .max()
                .orElse(0L));
  }

  /** Returns the largest INTEGER PRIMARY KEY of the rows and tombstones of {@code table}, or 0. */
  long findMaxUsedKey(Table table) {
    return Math.max(
        scanTombstones(table, /* skipsEmptiedTable= */ false),
        database.queryLong(
            Text.format(
                "SELECT max(%1$s) FROM %2$s WHERE %1$s < ?",
                quoteIdentifier(table.getKeyColumns().get(0).name()),
                quoteIdentifier(table.getName())),
            KeyLayout.MIN_LARGE_KEY / 2));
  }

  /**
   * Records that the script assigns a key in the empty table {@code tableName}. If it has removed
   * the table's rows, it numbers them anew as SQLite does, and deleted keys no longer count.
   */
  void recordFirstKey(String tableName) {
    Set<String> aliases = getAliases(tableName);
    if (aliases.stream()
        .flatMap(alias -> replica.getCatalog().findLiveTable(alias).stream())
        .anyMatch(this::hasRows)) {
      releaseKeys(tableName);
    }
  }

  /** Lets the script assign the deleted keys of {@code tableName} again. */
  void releaseKeys(String tableName) {
    getAliases(tableName).forEach(alias -> maxKeysByTable.put(alias, 0L));
  }

  private void addRename(String oldName, String newName) {
    Set<String> aliases = new HashSet<>(getAliases(oldName));
    aliases.addAll(getAliases(newName));
    aliases.forEach(name -> aliasesByName.put(name, aliases));
  }

  private Set<String> getAliases(String name) {
    return aliasesByName.getOrDefault(foldCase(name), Set.of(foldCase(name)));
  }

  private boolean hasRows(Table table) {
    return database.queryLong("SELECT 1 FROM " + quoteIdentifier(table.getName()) + " LIMIT 1")
        != 0;
  }

  /** With {@code skipsEmptiedTable}, returns 0 if an earlier migration has emptied the table. */
  private long scanTombstones(Table table, boolean skipsEmptiedTable) {

    long maxRowid =
        database.queryLong("SELECT max(rowid) FROM " + quoteIdentifier(table.getName()));
    Timestamp[] lastDeleteTime = {Timestamp.ZERO};
    LongAccumulator maxKey = new LongAccumulator(Math::max, 0);
    new RowClocks(database)
        .forEachClock(
            table,
            RowKey.of(table, List.of(Value.ofInteger(maxRowid))),
            clock -> {
              Timestamp deleteTime = clock.deleteTime();
              if (deleteTime != null && deleteTime.isAfter(lastDeleteTime[0])) {
                lastDeleteTime[0] = deleteTime;
              }
              if (clock.key().getValues().get(0) instanceof Value.IntegerValue key
                  && key.value()
                      < KeyLayout.MIN_LARGE_KEY / 2) { // Deleting larger keys frees them.
                maxKey.accumulate(key.value());
              }
              return true;
            });
    return skipsEmptiedTable
            && table.getKeyReuseVersion() > 0
            && lastDeleteTime[0].siteId() == Migration.RESIDUAL_SITE_ID
            && !hasRows(table)
        ? 0
        : maxKey.get();
  }
}
