package io.syncline.storage.schema.publish;

import static io.syncline.core.sql.SqlText.foldCase;
import static io.syncline.core.sql.SqlText.quoteIdentifier;

import io.syncline.core.migration.Migration;
import io.syncline.core.migration.ResidualEffects;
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
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.LongAccumulator;

/**
 * Finds the keys of deleted rows that SQLite would assign again. The AUTOINCREMENT counter lacks
 * adopted keys, and a rebuild resets it.
 */
final class DeletedKeys {
  private final ReplicaSchema replica;
  private final Database database;
  private final KeyStateHistory history;
  private final Set<String> clearedNames = new HashSet<>();
  private final Map<String, Long> maxKeysByTable = new HashMap<>();
  private final Set<Integer> writtenTableIds = new HashSet<>();

  /** The case-folded names that the script's renames connect. Those of a group share one set. */
  private final Map<String, Set<String>> aliasesByName = new HashMap<>();

  /** {@code replica} has no unsealed edits. {@code script} writes {@code writtenTables}. */
  DeletedKeys(
      ReplicaSchema replica,
      MigrationScript script,
      List<Table> writtenTables,
      KeyStateHistory history) {
    this.history = history;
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
                .filter(table -> !hasReleasedKeys(table))
                .mapToLong(this::scanTombstones)
                .max()
                .orElse(0L));
  }

  /** Returns the largest INTEGER PRIMARY KEY of the rows and tombstones of {@code table}, or 0. */
  long findMaxUsedKey(Table table) {
    return Math.max(
        scanTombstones(table),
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
        .anyMatch(table -> hasRows(database, table))) {
      releaseKeys(tableName);
    }
  }

  /** Records a DELETE without a condition on {@code tableName}. */
  void recordClearing(String tableName) {
    clearedNames.addAll(getAliases(tableName));
    releaseKeys(tableName);
  }

  boolean isClearedByScript(String tableName) {
    return clearedNames.contains(foldCase(tableName));
  }

  /**
   * Returns whether an earlier migration cleared {@code table}, and the table has neither a row nor
   * a tombstone that headquarters lacked then, which can hide a later row of its key.
   */
  boolean hasReleasedKeys(Table table) {
    Migration migration = history.findClearingMigration(table).orElse(null);
    if (migration == null || hasRows(database, table)) {
      return false;
    }
    ResidualEffects effects = migration.getResidualEffects();
    AtomicBoolean hasLateDelete = new AtomicBoolean();
    new RowClocks(database)
        .forEachClock(
            table,
            clock -> {
              Timestamp time = clock.deleteTime();
              if (time != null && effects.isLate(time.siteId(), time.clock())) {
                hasLateDelete.set(true);
              }
            });
    return !hasLateDelete.get();
  }

  /** Lets the script assign the deleted keys of {@code tableName} again. */
  private void releaseKeys(String tableName) {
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

  static boolean hasRows(Database database, Table table) {
    return database.queryLong("SELECT 1 FROM " + quoteIdentifier(table.getName()) + " LIMIT 1")
        != 0;
  }

  private long scanTombstones(Table table) {
    long maxRowid =
        database.queryLong("SELECT max(rowid) FROM " + quoteIdentifier(table.getName()));
    LongAccumulator maxKey = new LongAccumulator(Math::max, 0);
    new RowClocks(database)
        .forEachClock(
            table,
            RowKey.of(table, List.of(Value.ofInteger(maxRowid))),
            clock -> {
              if (clock.key().getValues().get(0) instanceof Value.IntegerValue key
                  && key.value()
                      < KeyLayout.MIN_LARGE_KEY / 2) { // Deleting larger keys frees them.
                maxKey.accumulate(key.value());
              }
              return true;
            });
    return maxKey.get();
  }
}
