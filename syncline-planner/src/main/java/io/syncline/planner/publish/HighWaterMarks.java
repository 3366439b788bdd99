package io.syncline.planner.publish;

import static io.syncline.core.sql.SqlText.isSameName;
import static io.syncline.core.sql.SqlText.quoteIdentifier;

import io.syncline.core.row.RowKey;
import io.syncline.core.row.RowState;
import io.syncline.core.schema.Table;
import io.syncline.core.sql.SqlStatement;
import io.syncline.core.value.Value;
import io.syncline.pages.sqlite.Database;
import io.syncline.planner.plan.MigrationScript;
import io.syncline.planner.plan.ScriptOptions;
import io.syncline.planner.plan.ScriptOptions.KeyPolicy;
import io.syncline.storage.capture.KeyLayout;
import io.syncline.storage.migration.ReplicaSchema;
import io.syncline.storage.report.WriteHistory;
import io.syncline.storage.row.GarbageCollectionHorizon;
import io.syncline.storage.row.RowClocks;
import io.syncline.storage.schema.TableInfo;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.atomic.LongAccumulator;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * The largest INTEGER PRIMARY KEY that each table has ever had, and what a file says about the keys
 * up to it. Sites identify a row by its key, so a late edit of a deleted row changes the row that
 * gets its key. Headquarters keeps every tombstone, so the marks need no record of their own.
 */
final class HighWaterMarks {
  static final long MAX_MARK = KeyLayout.MIN_LARGE_KEY / 2;

  private final ReplicaSchema replica;
  private final Database database;
  private final ScriptOptions options;

  /** The tables of both versions that the script writes, as the next version has them. */
  private final List<Table> remainingTables;

  private final Map<Integer, Long> marksByTableId = new HashMap<>();

  private final TableNameHistory nameHistory;

  /** {@code replica} has no unsealed edits. {@code script} writes {@code writtenTables}. */
  HighWaterMarks(ReplicaSchema replica, MigrationScript script, List<Table> writtenTables) {

    this.replica = replica;
    database = replica.getDatabase();
    options = ScriptOptions.parse(script);
    nameHistory = new TableNameHistory(script);
    remainingTables =
        writtenTables.stream()
            .filter(table -> replica.getCatalog().findTable(table.getId()) != null)
            .toList();
  }

  /** Call for each definition of the script, because it can change what a table name means. */
  void recordStatement(SqlStatement statement) {
    nameHistory.recordStatement(statement);
  }

  /** Returns false if headquarters has lost tombstones, by loading another site's snapshot. */
  boolean areKnown() {
    return GarbageCollectionHorizon.readHorizon(database).clock() == 0;
  }

  /**
   * Returns the mark of the table that {@code tableName} is or replaces at any point of the script,
   * or 0. An unknown mark covers every key that SQLite would assign.
   */
  long findMark(String tableName) {
    return findPreviousTable(tableName)
        .map(table -> Math.max(getKnownMark(table), areKnown() ? 0 : KeyLayout.MIN_ASSIGNED_KEY))
        .orElse(0L);
  }

  /**
   * A pragma can use any name of the table, unless another remaining table had it before the
   * script.
   */
  Optional<KeyPolicy> findPolicy(String tableName) {
    Optional<Table> previous = findPreviousTable(tableName);
    return Stream.concat(
            previous.stream()
                .flatMap(
                    table ->
                        Stream.concat(
                            Stream.of(table),
                            remainingTables.stream().filter(next -> next.getId() == table.getId())))
                .map(Table::getName),
            nameHistory.traceTable(tableName).names().stream())
        .filter(name -> findByPreviousName(name).or(() -> previous).equals(previous))
        .flatMap(name -> options.findKeyPolicy(name).stream())
        .findFirst();
  }

  /** Returns the name by which the previous version knows {@code tableName}. */
  String getPreviousName(String tableName) {
    return findPreviousTable(tableName).map(Table::getName).orElse(tableName);
  }

  /** Returns the largest key of the rows and tombstones of {@code table}, or 0. */
  long getKnownMark(Table table) {
    return marksByTableId.computeIfAbsent(table.getId(), id -> scanKeys(table));
  }

  /** Returns whether {@code table} has a row or a tombstone with the key {@code literalsSql}. */
  boolean isUsedKey(Table table, String literalsSql) {
    List<Value> values =
        database
            .queryFirst(
                "SELECT " + literalsSql,
                row -> IntStream.range(0, row.getColumnCount()).mapToObj(row::getValue).toList())
            .orElseThrow();
    if (values.contains(Value.NULL)) {
      return false;
    }
    RowState row =
        new WriteHistory(database, replica.getCatalog())
            .readCurrentRow(table, RowKey.of(table, values));
    return row.insertTime() != null || row.deleteTime() != null;
  }

  /** Omits very large keys, whose deletion is the way to get keys below 2^53 again. */
  private long scanKeys(Table table) {
    if (!TableInfo.readTable(database, table.getName()).hasRowidAlias()) {
      return 0;
    }
    long maxRowid =
        database.queryLong(
            "SELECT max(rowid) FROM " + quoteIdentifier(table.getName()) + " WHERE rowid < ?",
            MAX_MARK);
    LongAccumulator mark = new LongAccumulator(Math::max, Math.max(0, maxRowid));
    // The counter of an adopted table covers the rows that were deleted before the adoption.
    mark.accumulate(
        database.queryLong(
            "SELECT max(seq) FROM sqlite_sequence WHERE name = ? AND seq < ?",
            table.getName(),
            KeyLayout.MIN_ASSIGNED_KEY - 1));
    new RowClocks(database)
        .forEachClock(
            table,
            RowKey.of(table, List.of(Value.ofInteger(maxRowid))),
            clock -> {
              if (clock.key().getValues().get(0) instanceof Value.IntegerValue key
                  && key.value() < MAX_MARK) {
                mark.accumulate(key.value());
              }
              return true;
            });
    return mark.get();
  }

  /**
   * Returns the table of the previous version that gets the rows of the present {@code tableName}.
   */
  Optional<Table> findPreviousTable(String tableName) {
    TableNameHistory.TableNames table = nameHistory.traceTable(tableName);
    List<String> names = table.names();
    Optional<Table> original = findByPreviousName(names.get(0));
    if (original.isPresent() && !table.followsOtherTable()) {
      return original;
    } else if (!table.isDropped()) {
      return findByNextName(names.get(names.size() - 1));
    }
    // A table that is rebuilt twice has an intermediate copy, which holds its name for a while.
    return Stream.concat(
            names.stream().map(this::findByPreviousName), names.stream().map(this::findByNextName))
        .flatMap(Optional::stream)
        .findFirst();
  }

  private Optional<Table> findByPreviousName(String name) {
    return remainingTables.stream()
        .map(this::getPreviousVersion)
        .filter(table -> isSameName(table.getName(), name))
        .findFirst();
  }

  private Optional<Table> findByNextName(String name) {
    return remainingTables.stream()
        .filter(table -> isSameName(table.getName(), name))
        .map(this::getPreviousVersion)
        .findFirst();
  }

  private Table getPreviousVersion(Table table) {
    return replica.getCatalog().getTable(table.getId());
  }
}
