package io.syncline.storage.integrity;

import io.syncline.core.partition.Subscription;
import io.syncline.core.row.RowKey;
import io.syncline.core.schema.Catalog;
import io.syncline.core.schema.Table;
import io.syncline.core.sql.SqlText;
import io.syncline.core.util.Text;
import io.syncline.core.value.Value;
import io.syncline.pages.sqlite.Database;
import io.syncline.storage.sqlite.PartitionStore;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.StringJoiner;
import java.util.TreeMap;
import java.util.function.BiPredicate;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The rows in which a comparison found this site to differ. Applications read {@code
 * syncline_differences}.
 */
public final class Differences {
  /** In a larger row, a long value is shown only if a repair has replaced it. */
  private static final int MAX_SHOWN_ROW_BYTES = 6 << 20;

  private static final int MAX_SHORT_VALUE_BYTES = 2 << 10;

  private static final long HELD_ROW_STATE = -3;
  private static final long REPAIRED_HELD_ROW_STATE = -4;

  private final Database database;

  public Differences(Database database) {
    this.database = database;
  }

  /**
   * {@code repaired_millis} is 0 while a difference is unresolved, and -1 if it is only suspected.
   * It is -2 in a record of {@link DisputedValueStore}, and -3 (unresolved) or -4 (repaired) in the
   * listing of their row.
   */
  public static void createTables(Database database) {
    database.executeScript(
        SqlText.joinLines(
            """
        CREATE TABLE _syncline_difference(repaired_millis INTEGER NOT NULL, table_id INTEGER NOT NULL, row_key BLOB NOT NULL,
          found_millis INTEGER NOT NULL, table_name TEXT NOT NULL, key_text TEXT NOT NULL,
          other_site TEXT NOT NULL, site_row TEXT, other_row TEXT);
        CREATE INDEX _syncline_difference_row ON _syncline_difference(repaired_millis, table_id, row_key)"""));
    createView(database);
  }

  /** Idempotent. */
  public static void createView(Database database) {
    database.executeScript(
        SqlText.joinLines(
            """
            DROP VIEW IF EXISTS syncline_differences;
            CREATE VIEW syncline_differences AS SELECT datetime(found_millis / 1000, 'unixepoch') AS found_time,
          table_name, key_text AS row_key, repaired_millis NOT IN (0, -3) AS is_repaired, other_site, site_row, other_row
        FROM _syncline_difference WHERE repaired_millis NOT IN (-1, -2)"""));
  }

  /** Lists the row of {@code repair}, in the caller's transaction. */
  public void addDifference(RowRepair repair, boolean isRepaired, long nowMillis) {
    putDifference(repair, isRepaired ? nowMillis : 0, nowMillis);
  }

  /** Makes the next comparison take the row of {@code repair} first, without listing it. */
  public void addSuspect(RowRepair repair, long nowMillis) {
    putDifference(repair, -1, nowMillis);
  }

  void addHeldRow(RowRepair listing, boolean isRepaired, long nowMillis) {
    insertDifference(listing, isRepaired ? REPAIRED_HELD_ROW_STATE : HELD_ROW_STATE, nowMillis);
  }

  boolean isListedAsHeld(RowReference row) {
    return database.queryLong(
            "SELECT 1 FROM _syncline_difference WHERE repaired_millis IN (?, ?) AND table_id = ? AND row_key = ?",
            HELD_ROW_STATE,
            REPAIRED_HELD_ROW_STATE,
            row.tableId(),
            row.key().getBytes())
        != 0;
  }

  void resolveHeldRow(RowReference row, long nowMillis) {
    database.execute(
        "UPDATE _syncline_difference SET repaired_millis = max(?, 1) WHERE repaired_millis IN (?, ?) AND table_id = ? AND row_key = ?",
        nowMillis,
        HELD_ROW_STATE,
        REPAIRED_HELD_ROW_STATE,
        row.tableId(),
        row.key().getBytes());
  }

  private void putDifference(RowRepair repair, long repairedMillis, long nowMillis) {
    removeUnresolved(repair.compared().getReference());
    insertDifference(repair, repairedMillis, nowMillis);
  }

  private void insertDifference(RowRepair repair, long repairedMillis, long nowMillis) {
    RowVersion row = repair.compared();
    database.execute(
        "INSERT INTO _syncline_difference VALUES (?, ?, ?, ?, ?, ?, ?, NULL, NULL)",
        repairedMillis,
        row.table().getId(),
        row.key().getBytes(),
        nowMillis,
        row.table().getName(),
        row.key().toString(),
        repair.otherSiteName());
    RowVersion other = repair.other();
    List<Value> otherValues = other == null ? null : other.values();
    storeValues(
        "site_row",
        row,
        (index, value) ->
            (repairedMillis > 0 || repairedMillis <= HELD_ROW_STATE)
                && (otherValues == null || !value.equals(otherValues.get(index))));
    storeValues("other_row", other, (index, value) -> false);
  }

  /** Keeps the values of an unresolved {@code row} that was listed before {@code beforeMillis}. */
  public void markRepairedIfFoundBefore(RowReference row, long beforeMillis, long nowMillis) {
    database.execute(
        "UPDATE _syncline_difference SET repaired_millis = max(?, 1) WHERE repaired_millis = 0 AND table_id = ? AND row_key = ? AND found_millis < ?",
        nowMillis,
        row.tableId(),
        row.key().getBytes(),
        beforeMillis);
  }

  public void removeUnresolved(RowReference row) {
    database.execute(
        "DELETE FROM _syncline_difference WHERE repaired_millis IN (-1, 0) AND table_id = ? AND row_key = ?",
        row.tableId(),
        row.key().getBytes());
  }

  /** Returns the unresolved and the suspected rows of the live tables after {@code previousRow}. */
  public DifferencePage readUnresolved(Catalog catalog, RowReference previousRow) {
    return DifferencePage.readPage(database, -1, 0, previousRow)
        .selectRows(createRowFilter(catalog.getLiveTables()));
  }

  /**
   * Returns up to {@code maxCount} rows of the live tables: the suspected ones, then the
   * unresolved.
   */
  public List<RowReference> listFirstUnresolved(Catalog catalog, int maxCount) {
    return Stream.concat(
            DifferencePage.streamRows(database, -1), DifferencePage.streamRows(database, 0))
        .filter(createRowFilter(catalog.getLiveTables()))
        .limit(maxCount)
        .toList();
  }

  /**
   * Returns the other site of each of {@code rows} that is unresolved, or an empty name if it is
   * suspected.
   */
  public Map<RowReference, String> readUnresolvedSiteNames(List<RowReference> rows) {
    Map<RowReference, String> names = new HashMap<>();
    for (RowReference row : rows) {
      database.forEachRow(
          "SELECT iif(repaired_millis = 0, other_site, '') FROM _syncline_difference WHERE repaired_millis IN (-1, 0) AND table_id = ? AND row_key = ?",
          found -> names.put(row, found.getString(0)),
          row.tableId(),
          row.key().getBytes());
    }
    return names;
  }

  /**
   * Returns the latest repaired rows of live tables that {@link #describeRepairs} counts, each with
   * the time of its finding.
   */
  public Map<RowReference, Long> readRepairTimes(
      Catalog catalog, long sinceMillis, int maxRowCount) {
    Map<RowReference, Long> times = new TreeMap<>();
    database.forEachRow(
        "SELECT table_id, row_key, found_millis FROM _syncline_difference WHERE repaired_millis >= max(?, 1) OR repaired_millis = ? ORDER BY found_millis DESC LIMIT ?",
        row ->
            times.putIfAbsent(
                new RowReference(row.getInt(0), RowKey.fromBytes(row.getBytes(1))), row.getLong(2)),
        sinceMillis,
        REPAIRED_HELD_ROW_STATE,
        maxRowCount);
    times
        .keySet()
        .removeIf(
            row ->
                catalog.getLiveTables().stream()
                    .noneMatch(table -> table.getId() == row.tableId()));
    return times;
  }

  /** Omits the partitions that the site has left, whose rows no comparison can resolve. */
  private Predicate<RowReference> createRowFilter(List<Table> tables) {
    Map<Integer, Table> tablesById =
        tables.stream().collect(Collectors.toMap(Table::getId, table -> table));
    Subscription subscription = new PartitionStore(database).getSubscription();
    return row ->
        tablesById.containsKey(row.tableId())
            && subscription.containsRow(tablesById.get(row.tableId()), row.key());
  }

  private record RowSummary(RowReference firstRow, long rowCount) {}

  /** Returns empty if no row of {@code tables} has {@code state} as its {@code repaired_millis}. */
  private Optional<RowSummary> summarizeRows(List<Table> tables, long state) {
    return DifferencePage.streamRows(database, state)
        .filter(createRowFilter(tables))
        .map(row -> new RowSummary(row, 1))
        .reduce((first, next) -> new RowSummary(first.firstRow, first.rowCount + next.rowCount));
  }

  /** Describes the unresolved differences, with the remedy. */
  public Optional<String> findProblem(Catalog catalog) {
    return Stream.of(
            describeDifferingRows(catalog),
            describeHeldRows(catalog),
            describeHeldRowsOfDroppedTables(catalog))
        .flatMap(Optional::stream)
        .reduce((first, second) -> first + "; " + second);
  }

  private Optional<String> describeHeldRows(Catalog catalog) {
    return summarizeRows(catalog.getLiveTables(), HELD_ROW_STATE)
        .map(
            summary ->
                Text.format(
                    "a snapshot has replaced this site's values in %s (first in table %s at key %.200s) without a later edit; see the view syncline_differences, then run 'syncline compare DIR --keep site' to send them as edits, or '--keep depot'",
                    formatRowCount(summary.rowCount),
                    catalog.getTable(summary.firstRow.tableId()).getName(),
                    summary.firstRow.key()));
  }

  private Optional<String> describeHeldRowsOfDroppedTables(Catalog catalog) {
    List<Table> droppedTables = catalog.getTables().stream().filter(Table::isDropped).toList();
    return summarizeRows(droppedTables, HELD_ROW_STATE)
        .map(
            summary ->
                Text.format(
                    "a snapshot has replaced this site's values in %s (first in table %s at key %.200s), and a migration has since changed that table's key or dropped it; write the values that you need from the view syncline_differences, then run 'syncline compare DIR --keep depot'",
                    formatRowCount(summary.rowCount),
                    catalog.getTable(summary.firstRow.tableId()).getName(),
                    summary.firstRow.key()));
  }

  private Optional<String> describeDifferingRows(Catalog catalog) {
    return summarizeRows(catalog.getLiveTables(), 0)
        .map(
            summary ->
                Text.format(
                    "this site differs from a depot in %s (first in table %s at key %.200s), and no log or other site shows which is right; see the view syncline_differences, then run 'syncline compare DIR --keep site' or '--keep depot', with --depot and the address of its other_site",
                    formatRowCount(summary.rowCount),
                    catalog.getTable(summary.firstRow.tableId()).getName(),
                    summary.firstRow.key()));
  }

  /** Describes the repairs at or after {@code sinceMillis}, and those whose values are held. */
  public Optional<String> describeRepairs(long sinceMillis) {
    return database.queryFirst(
        "SELECT count(*), group_concat(DISTINCT table_name), max(repaired_millis = ?2) FROM _syncline_difference WHERE repaired_millis >= max(?1, 1) OR repaired_millis = ?2 HAVING count(*) > 0",
        row ->
            Text.format(
                "repaired %s of %s that differed from other sites; the view syncline_differences has the replaced values%s",
                formatRowCount(row.getLong(0)),
                row.getString(1),
                row.getLong(2) == 0
                    ? ""
                    : ". If a client wrote them with triggers disabled, send them with 'syncline compare DIR --keep held'; '--keep depot' discards them"),
        sinceMillis,
        REPAIRED_HELD_ROW_STATE);
  }

  /** Deletes every record, for a copy of the file that becomes another site. */
  public void clear() {
    database.execute("DELETE FROM _syncline_difference");
  }

  private static String formatRowCount(long rowCount) {
    return rowCount + (rowCount == 1 ? " row" : " rows");
  }

  /** Writes a list of SQL assignments to the newest difference, in parts that fit in the heap. */
  private void storeValues(
      String columnName, @Nullable RowVersion row, BiPredicate<Integer, Value> isReplaced) {
    if (row == null || row.values() == null) {
      return;
    }
    String sql =
        Text.format(
            "UPDATE _syncline_difference SET %1$s = coalesce(%1$s, '') || ? WHERE rowid = last_insert_rowid()",
            columnName);
    boolean isLarge = row.countValueBytes() > MAX_SHOWN_ROW_BYTES;
    StringJoiner assignments = new StringJoiner("");
    for (int index = 0; index < row.values().size(); index++) {
      if (assignments.length() > MAX_SHOWN_ROW_BYTES) {
        database.execute(sql, assignments.toString());
        assignments = new StringJoiner("");
      }
      Value value = row.values().get(index);
      boolean isShown =
          !isLarge
              || value.getByteCount() <= MAX_SHORT_VALUE_BYTES
              || isReplaced.test(index, value);
      assignments
          .add(index == 0 ? "" : ", ")
          .add(SqlText.quoteIdentifier(row.table().getCellColumns().get(index).name()))
          .add(" = ")
          .add(isShown ? value.toString() : "(" + value.getByteCount() + " bytes)");
    }
    database.execute(sql, assignments.toString());
  }
}
