package io.syncline.storage.batch;

import io.syncline.core.batch.MissedWriteNotice;
import io.syncline.core.migration.Migration;
import io.syncline.core.row.Cell;
import io.syncline.core.row.RowState;
import io.syncline.core.row.Timestamp;
import io.syncline.core.schema.Table;
import io.syncline.core.util.Text;
import io.syncline.core.value.Value;
import io.syncline.pages.sqlite.Database;
import io.syncline.storage.component.MergeOutput;
import io.syncline.storage.sqlite.Metadata;
import io.syncline.storage.sqlite.RowPurger;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.IntPredicate;
import java.util.function.LongUnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Keeps the values that arrived for a column or table after it was dropped, and those of the late
 * edits that a migration missed.
 */
public final class DroppedValues {
  /** Added to is_insert for the reason {@code possibly_missed}. */
  private static final int POSSIBLY_MISSED_OFFSET = 4;

  /** The condition that a row's reason is not {@code possibly_missed}. */
  public static final String IS_CERTAIN_SQL = "is_insert <= 1";

  /** A SQL expression that is 1 for an INSERT, 0 for an UPDATE and -1 for a DELETE. */
  static final String OPERATION_SQL =
      "is_insert - iif(" + IS_CERTAIN_SQL + ", 0, " + POSSIBLY_MISSED_OFFSET + ")";

  /**
   * The FROM and WHERE clauses for the unacknowledged rows of both tables and their {@code reason}.
   */
  static final String LISTING_SQL =
      " (SELECT *, 'dropped' AS reason FROM _syncline_dropped"
          + " UNION ALL SELECT *, iif("
          + IS_CERTAIN_SQL
          + ", 'missed_migration', 'possibly_missed') FROM _syncline_missed) AS entry WHERE"
          + Acknowledgements.IS_OPEN_SQL;

  /** A SQL expression for {@link #getValueCount}. */
  public static final String VALUE_COUNT_SQL =
      "coalesce((SELECT value FROM _syncline_meta WHERE name = 'dropped_value_count'), 0) - "
          + Acknowledgements.formatCount("_syncline_dropped")
          + " - "
          + Acknowledgements.formatCount("_syncline_missed");

  static final String DROPPED_TABLE = "_syncline_dropped";
  static final String MISSED_TABLE = "_syncline_missed";

  /**
   * Has the rows of all notices. A snapshot carries them to an author that never merges the
   * notice's batch, and they mark the listed writes that no later merge can unlist.
   */
  static final String NOTICE_TABLE = "_syncline_notice";

  private static final List<String> TABLES = List.of(DROPPED_TABLE, MISSED_TABLE);
  static final String COUNTER_NAME = "dropped_value_count";
  private static final int SITE_ID_INDEX = 4;
  private static final int VERSION_INDEX = 6;
  private static final int RECEIVED_AT_INDEX = 7;
  private static final int MAX_NOTICE_BYTES = 1 << 20;

  private final Database database;
  private final Metadata metadata;

  public DroppedValues(Database database) {
    this.database = database;
    this.metadata = new Metadata(database);
  }

  /** Creates the tables that {@code database} lacks, as one of a format version below 5 does. */
  public static void createTables(Database database) {
    List.of(DROPPED_TABLE, MISSED_TABLE, NOTICE_TABLE).forEach(name -> createTable(database, name));
  }

  private static boolean hasNoticeTable(Database database) {
    return database.queryLong("SELECT 1 FROM sqlite_schema WHERE name = ?", NOTICE_TABLE) != 0;
  }

  /** column_id is 0 for an edit without values. {@link #OPERATION_SQL} decodes is_insert. */
  private static void createTable(Database database, String tableName) {
    database.executeScript(
        Text.format(
            """
        CREATE TABLE IF NOT EXISTS %s(table_id INTEGER NOT NULL, row_key BLOB NOT NULL,
          column_id INTEGER NOT NULL, clock INTEGER NOT NULL, site_id INTEGER NOT NULL, value,
          dropped_version INTEGER NOT NULL, received_at INTEGER NOT NULL, is_insert INTEGER NOT NULL,
          PRIMARY KEY(table_id, row_key, column_id, clock, site_id)) WITHOUT ROWID""",
            tableName));
  }

  /** Gives an INSERT without values the cell that stands for it in the list. */
  public static RowState addInsertCell(RowState row) {
    return row.cells().isEmpty() && row.isVisible()
        ? row.withCells(List.of(new Cell(0, Objects.requireNonNull(row.insertTime()), Value.NULL)))
        : row;
  }

  /** Returns one line for each missed write, without the time at which it was listed. */
  public List<String> describeMissedWrites() {
    return database.queryList(
        "SELECT concat_ws(' ', 'listed', table_id, hex(row_key), column_id, clock, site_id, is_insert, quote(value)) FROM "
            + MISSED_TABLE,
        row -> row.getString(0));
  }

  public long getValueCount() {
    return database.queryLong("SELECT " + VALUE_COUNT_SQL);
  }

  /** Stores the values, given per table in key order, inside the caller's transaction. */
  public void storeValues(Table table, List<RowState> rows, long nowMillis) {
    addToValueCount(
        formatRows(table, rows, nowMillis).stream()
            .mapToLong(values -> insertRow(DROPPED_TABLE, values))
            .sum());
  }

  private void addToValueCount(long count) {
    metadata.addToCounter(COUNTER_NAME, count);
  }

  static List<Object[]> formatRows(Table table, List<RowState> rows, long nowMillis) {
    List<Object[]> formattedRows = new ArrayList<>();
    for (RowState row : rows) {
      for (Cell cell : selectSetCells(table, row)) {
        formattedRows.add(
            formatRow(table, row, cell, getDroppedVersion(table, cell), nowMillis, 0));
      }
    }
    return formattedRows;
  }

  /** Omits the NULLs of an INSERT, which has a cell for every column. */
  private static List<Cell> selectSetCells(Table table, RowState row) {
    RowState selected =
        row.withCells(
            row.cells().stream()
                .filter(
                    cell ->
                        !Value.NULL.equals(cell.value())
                            || !cell.timestamp().equals(row.insertTime()))
                .toList());
    return (table.isDropped() && !row.cells().isEmpty() ? addInsertCell(selected) : selected)
        .cells();
  }

  static int getDroppedVersion(Table table, Cell cell) {
    return Math.min(table.getDroppedVersion(), table.getLineage().getEndVersion(cell.columnId()));
  }

  /** Stores the edits in {@code row} as missed by migration {@code version}. */
  void storeMissedEdits(Table table, RowState row, int version, long nowMillis) {
    insertMissedRows(table, row, version, nowMillis, 0);
  }

  /** Like {@link #storeMissedEdits}, for edits that can be in effect. */
  void storePossiblyMissedEdits(Table table, RowState row, int version, long nowMillis) {
    insertMissedRows(table, row, version, nowMillis, POSSIBLY_MISSED_OFFSET);
  }

  private void insertMissedRows(
      Table table, RowState row, int version, long nowMillis, int operationOffset) {
    for (Object[] values : formatMissedRows(table, row, version, nowMillis, operationOffset)) {
      addToValueCount(insertRow(MISSED_TABLE, values));
    }
  }

  static List<Object[]> formatMissedRows(
      Table table, RowState row, int version, long nowMillis, int operationOffset) {
    List<Cell> cells = new ArrayList<>(row.cells());
    Stream.of(row.isVisible() ? row.insertTime() : null, row.deleteTime())
        .filter(Objects::nonNull)
        .filter(time -> row.cells().stream().noneMatch(cell -> cell.timestamp().equals(time)))
        .forEach(time -> cells.add(new Cell(0, time, Value.NULL)));
    return cells.stream()
        .map(cell -> formatRow(table, row, cell, version, nowMillis, operationOffset))
        .toList();
  }

  /** Passes all missed writes to {@code consumer}, in notices of bounded size. */
  void forEachNotice(Consumer<MissedWriteNotice> consumer) {
    List<List<Value>> rows = new ArrayList<>();
    long[] byteCount = {0};
    database.forEachRow(
        "SELECT * FROM " + MISSED_TABLE,
        row -> {
          List<Value> values =
              IntStream.range(0, row.getColumnCount()).mapToObj(row::getValue).toList();
          rows.add(values);
          byteCount[0] +=
              values.stream().mapToLong(value -> value.getByteCount() + Long.BYTES).sum();
          if (byteCount[0] >= MAX_NOTICE_BYTES) {
            consumer.accept(new MissedWriteNotice(List.copyOf(rows)));
            rows.clear();
            byteCount[0] = 0;
          }
        });
    if (!rows.isEmpty()) {
      consumer.accept(new MissedWriteNotice(rows));
    }
  }

  /** An entry's retention starts at {@code nowMillis}, because the notice can be weeks old. */
  void storeNotice(MissedWriteNotice notice, IntPredicate isListedAuthor, long nowMillis) {
    notice
        .rows()
        .forEach(row -> storeNoticeRow(row, isListedAuthor, millis -> Math.max(millis, nowMillis)));
  }

  private void storeNoticeRow(
      List<Value> row, IntPredicate isListedAuthor, LongUnaryOperator timeAdjuster) {
    if (row.get(SITE_ID_INDEX) instanceof Value.IntegerValue siteId
        && isListedAuthor.test((int) siteId.value())) {
      addEntry(MISSED_TABLE, row, timeAdjuster);
    }
    insertRow(NOTICE_TABLE, row.toArray());
  }

  /** {@code timeAdjuster} maps the row's {@code received_at} to that of the entry. */
  private void addEntry(String tableName, List<Value> row, LongUnaryOperator timeAdjuster) {
    Object[] values = row.toArray();
    if (row.get(RECEIVED_AT_INDEX) instanceof Value.IntegerValue millis) {
      values[RECEIVED_AT_INDEX] = Value.ofInteger(timeAdjuster.applyAsLong(millis.value()));
    }
    addToValueCount(insertRow(tableName, values));
  }

  /**
   * Deletes the entry of the missed {@code write}, unless a notice has listed it too.
   *
   * @param version if present, only an entry of that migration is deleted
   */
  void unlistWrite(
      Table table, RowState row, Cell write, Optional<Integer> version, MergeOutput output) {
    Timestamp time = write.timestamp();
    Object[] key = {
      table.getId(), row.key().getBytes(), write.columnId(), time.clock(), time.siteId()
    };
    String sql =
        Text.format(
            "SELECT 1 FROM %1$s WHERE %3$s AND dropped_version != %4$s UNION ALL SELECT 1 FROM %2$s WHERE %3$s",
            MISSED_TABLE,
            NOTICE_TABLE,
            "(table_id, row_key, column_id, clock, site_id) = (?1, ?2, ?3, ?4, ?5)",
            version.map(String::valueOf).orElse("dropped_version"));
    if (database.queryLong(sql, key) == 0) {
      output.removeRow(LateEditComponent.MISSED_TABLE, key);
    }
  }

  /** Deletes the values received before {@code beforeMillis} and returns their count. */
  public long purgeValues(long beforeMillis) {
    List<String> keyColumns = List.of("table_id", "row_key", "column_id", "clock", "site_id");
    RowPurger.purgeRows(
        database, NOTICE_TABLE, keyColumns, "received_at", beforeMillis, rowCount -> {});
    long purgedCount = 0;
    for (String tableName : TABLES) {
      purgedCount +=
          RowPurger.purgeRows(
              database,
              tableName,
              keyColumns,
              "received_at",
              beforeMillis,
              rowCount -> addToValueCount(-rowCount));
    }
    return purgedCount;
  }

  /** Deletes the values that {@code schemaVersion} or an earlier one has dropped or missed. */
  public void deleteValuesThrough(int schemaVersion) {
    database.execute("DELETE FROM " + NOTICE_TABLE + " WHERE dropped_version <= ?", schemaVersion);
    for (String tableName : TABLES) {
      addToValueCount(
          -database.execute(
              "DELETE FROM " + tableName + " WHERE dropped_version <= ?", schemaVersion));
    }
  }

  /** Returns whether {@link #deleteValuesThrough} deletes a value of {@code notice}. */
  public static boolean hasValueThrough(MissedWriteNotice notice, int schemaVersion) {
    return notice.rows().stream()
        .anyMatch(
            row ->
                row.get(VERSION_INDEX) instanceof Value.IntegerValue version
                    && version.value() <= schemaVersion);
  }

  /** Adds the values that an earlier file of this site keeps. */
  void copyFrom(Database source) {
    copyEntries(source, "true", LongUnaryOperator.identity());
  }

  /**
   * Adds the dropped values of {@code snapshot}, and its missed writes that this site lists. The
   * retention of one that follows {@code completeMillis} starts at {@code nowMillis}; the site can
   * have purged an earlier one.
   */
  public void copyFromSnapshot(Database snapshot, long completeMillis, long nowMillis) {
    long siteId = metadata.getLong("site_id");
    String isListedSql = siteId == Migration.AUTHOR_SITE_ID ? "true" : "site_id = " + siteId;
    copyEntries(
        snapshot,
        isListedSql,
        millis -> millis > completeMillis ? Math.max(millis, nowMillis) : millis);
  }

  private void copyEntries(
      Database source, String missedConditionSql, LongUnaryOperator timeAdjuster) {
    if (hasNoticeTable(source)) { // The internal tables of release 0.4.0 lack it.
      long siteId = metadata.getLong("site_id");
      forEachRow(
          source,
          NOTICE_TABLE,
          "true",
          row -> storeNoticeRow(row, authorId -> authorId == siteId, timeAdjuster));
    }
    forEachRow(source, DROPPED_TABLE, "true", row -> addEntry(DROPPED_TABLE, row, timeAdjuster));
    forEachRow(
        source, MISSED_TABLE, missedConditionSql, row -> addEntry(MISSED_TABLE, row, timeAdjuster));
  }

  private static void forEachRow(
      Database source, String tableName, String conditionSql, Consumer<List<Value>> consumer) {
    source.forEachRow(
        "SELECT * FROM " + tableName + " WHERE " + conditionSql,
        row ->
            consumer.accept(
                IntStream.range(0, row.getColumnCount()).mapToObj(row::getValue).toList()));
  }

  private static Object[] formatRow(
      Table table, RowState row, Cell cell, int version, long nowMillis, int operationOffset) {
    Timestamp time = cell.timestamp();
    int operation = time.equals(row.deleteTime()) ? -1 : time.equals(row.insertTime()) ? 1 : 0;
    return new Object[] {
      table.getId(),
      row.key().getBytes(),
      cell.columnId(),
      time.clock(),
      time.siteId(),
      cell.requireValue(),
      version,
      nowMillis,
      operation + operationOffset
    };
  }

  private long insertRow(String tableName, Object[] values) {
    return database.execute(
        "INSERT OR IGNORE INTO " + tableName + " VALUES (?, ?, ?, ?, ?, ?, ?, ?, ?)", values);
  }
}
