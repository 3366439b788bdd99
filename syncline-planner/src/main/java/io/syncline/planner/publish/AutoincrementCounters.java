package io.syncline.planner.publish;

import io.syncline.core.migration.Migration;
import io.syncline.core.migration.ResidualEffects.KeyState;
import io.syncline.core.schema.Catalog;
import io.syncline.core.schema.Table;
import io.syncline.core.sql.SqlStatement;
import io.syncline.pages.sqlite.Database;
import io.syncline.planner.plan.TableRewriter;
import io.syncline.storage.schema.SchemaObject;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * The counters of the tables that declare AUTOINCREMENT, in a {@link PlainScriptRun}. A counter is
 * the table's high-water mark, unless a file has set another value, which its migration then
 * records.
 */
final class AutoincrementCounters {
  private final Database database;
  private final HighWaterMarks marks;
  private final Map<Integer, KeyState> statesByTableId = new HashMap<>();
  private final Map<Integer, Long> initialCountersByTableId = new HashMap<>();

  /** {@code database} has the declared schema, and {@code history} every earlier migration. */
  AutoincrementCounters(Database database, HighWaterMarks marks, List<Migration> history) {
    this.database = database;
    this.marks = marks;
    history.stream()
        .flatMap(migration -> migration.getResidualEffects().keyStates().stream())
        .forEach(state -> statesByTableId.put(state.tableId(), state));
  }

  /** Call before the script runs. */
  void restoreCounters(Catalog previous) {
    for (Table table : previous.getLiveTables().stream().filter(this::hasKeyword).toList()) {
      KeyState state =
          statesByTableId.getOrDefault(table.getId(), new KeyState(table.getId(), 0, false));
      long counter =
          state.isCounterLowered()
              ? state.counter()
              : Math.max(state.counter(), Math.max(readCounter(table), marks.getKnownMark(table)));
      initialCountersByTableId.put(table.getId(), counter);
      database.execute("DELETE FROM sqlite_sequence WHERE name = ?", table.getName());
      database.execute(
          "INSERT INTO sqlite_sequence SELECT ?1, ?2 WHERE ?2 > 0", table.getName(), counter);
    }
  }

  /** Call after the script. Returns the counters that it has changed. */
  List<KeyState> listKeyStates(Catalog previous, Catalog catalog) {
    List<KeyState> states = new ArrayList<>();
    for (Table table : catalog.getLiveTables().stream().filter(this::hasKeyword).toList()) {
      long counter = readCounter(table);
      if (counter != initialCountersByTableId.getOrDefault(table.getId(), 0L)
          && counter < HighWaterMarks.MAX_MARK) {
        Table origin = previous.findTable(table.getId());
        states.add(
            new KeyState(
                table.getId(), counter, origin != null && counter < marks.getKnownMark(origin)));
      }
    }
    return states;
  }

  private boolean hasKeyword(Table table) {
    return SchemaObject.find(database, "table", table.getName())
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
