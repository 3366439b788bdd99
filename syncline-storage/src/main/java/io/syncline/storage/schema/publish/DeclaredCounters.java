package io.syncline.storage.schema.publish;

import io.syncline.core.migration.ResidualEffects.KeyState;
import io.syncline.core.schema.Table;
import io.syncline.core.sql.SqlStatement;
import io.syncline.storage.capture.KeyLayout;
import io.syncline.storage.schema.ReplicaSchema;
import io.syncline.storage.schema.definition.SchemaObject;
import io.syncline.storage.schema.plan.TableRewriter;
import io.syncline.storage.sqlite.Database;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/**
 * The declared AUTOINCREMENT counters of a {@link PlainScriptRun}. Neither merges nor migrations
 * change the replica's counters, so the run restores them first and records them afterwards.
 */
final class DeclaredCounters {
  /** In earlier migration formats, an added AUTOINCREMENT has the same text as a declared one. */
  private static final int MIN_MARKED_KEYWORD_FORMAT = 3;

  private final Database database;
  private final DeletedKeys deletedKeys;
  private final KeyStateHistory history;
  private final Map<Integer, Long> initialCountersByTableId = new HashMap<>();

  /** The tables whose restored counter an earlier migration has lowered. */
  private final Set<Integer> loweredTableIds = new HashSet<>();

  /** The tables whose unmarked keyword counts as added, because they have no counter. */
  private final Set<Integer> implicitTableIds = new HashSet<>();

  /** {@code database} is a copy of {@code replica} with the declared schema. */
  DeclaredCounters(
      Database database, ReplicaSchema replica, DeletedKeys deletedKeys, KeyStateHistory history) {
    this.database = database;
    this.deletedKeys = deletedKeys;
    this.history = history;
    for (Table table : replica.getCatalog().getLiveTables()) {
      long counter = readCounter(table);
      initialCountersByTableId.put(table.getId(), counter);
      if (counter == 0
          && replica
              .findMigration(table.getCreatedVersion())
              .filter(migration -> migration.getFormatVersion() >= MIN_MARKED_KEYWORD_FORMAT)
              .isEmpty()
          && hasDeclaredKeyword(table)) {
        implicitTableIds.add(table.getId());
      }
    }
  }

  /** Call before the script runs. A lowered counter holds only while the keys are released. */
  void restoreCounter(Table table) {
    if (!hasDeclaredKeyword(table)) {
      return;
    }
    Optional<KeyState> state = history.findState(table);
    long counter = state.map(KeyState::counter).orElse(0L);
    if (state.filter(KeyState::isCounterLowered).isEmpty() || !deletedKeys.hasReleasedKeys(table)) {
      counter = Math.max(counter, Math.max(readCounter(table), deletedKeys.findMaxUsedKey(table)));
    } else {
      loweredTableIds.add(table.getId());
    }
    initialCountersByTableId.put(table.getId(), counter);
    if (counter != readCounter(table)) {
      database.execute("DELETE FROM sqlite_sequence WHERE name = ?", table.getName());
      if (counter > 0) {
        database.execute("INSERT INTO sqlite_sequence VALUES (?, ?)", table.getName(), counter);
      }
    }
  }

  /**
   * Call after the script, for a {@code table} of its {@code version}. Returns empty if the script
   * has neither cleared the table nor changed its counter.
   */
  Optional<KeyState> findKeyState(Table table, int version) {
    boolean isCleared =
        deletedKeys.isClearedByScript(table.getName())
            && table.getKeyReuseVersion() == version
            && !DeletedKeys.hasRows(database, table);
    long initialCounter = initialCountersByTableId.getOrDefault(table.getId(), 0L);
    long counter = readCounter(table);
    if ((isCleared || counter != initialCounter)
        && counter < KeyLayout.MIN_LARGE_KEY / 2 // Deleting larger keys frees them.
        && hasDeclaredKeyword(table)) {
      boolean isLowered = counter < initialCounter || loweredTableIds.contains(table.getId());
      return Optional.of(new KeyState(table.getId(), isCleared, counter, isLowered));
    }
    return isCleared ? Optional.of(new KeyState(table.getId(), true, 0, false)) : Optional.empty();
  }

  private boolean hasDeclaredKeyword(Table table) {
    return !implicitTableIds.contains(table.getId())
        && SchemaObject.find(database, "table", table.getName())
            .map(object -> TableRewriter.removeImplicitAutoincrement(object.sql()))
            .filter(sql -> SqlStatement.parse(sql).containsSequence("AUTOINCREMENT"))
            .isPresent();
  }

  /** SQLite reads the first row of a name. */
  private long readCounter(Table table) {
    return database.queryLong(
        "SELECT max(CAST(seq AS INTEGER), 0) FROM main.sqlite_sequence WHERE name = ? ORDER BY rowid LIMIT 1",
        table.getName());
  }
}
