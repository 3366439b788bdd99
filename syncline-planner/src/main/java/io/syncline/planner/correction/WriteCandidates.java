package io.syncline.planner.correction;

import io.syncline.core.migration.CorrectionRecipe;
import io.syncline.core.migration.Migration;
import io.syncline.core.row.Cell;
import io.syncline.core.row.RowKey;
import io.syncline.core.row.RowState;
import io.syncline.core.row.Timestamp;
import io.syncline.core.schema.Column;
import io.syncline.core.schema.Table;
import io.syncline.core.util.Text;
import io.syncline.core.value.Value;
import io.syncline.pages.sqlite.Database;
import io.syncline.storage.batch.LateEditQueue;
import io.syncline.storage.batch.LateEditQueue.Row;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * Collects in {@code temp.candidate} of a shadow the late writes that the same cell of the file's
 * result does not show, with the values by which {@link DependencyTester} replaces them. A write
 * has one row for each column that earlier migrations derive from it.
 */
final class WriteCandidates {
  /** The column id of an INSERT that has no value besides its key. */
  static final int WHOLE_ROW = 0;

  private static final int ROWS_PER_INTERRUPTION_CHECK = 1024;

  private final Migration migration;
  private final CorrectionRecipe recipe;
  private final RowReader shadow;
  private final Database database;
  private final LateEditQueue queue;
  private final ModificationTimes times;

  /**
   * Orders the candidates, independently of the shadow's other rows.
   *
   * @param groupId the table id, the written column's id, and whether the value is NULL
   */
  record Position(long groupId, long rowHash) {
    static final Position START = new Position(0, 0);

    static Position of(RowId row, int columnId, boolean isNull, long rowHash) {
      return new Position((long) row.tableId() << 32 | columnId << 1 | (isNull ? 1 : 0), rowHash);
    }

    static int getTableId(long groupId) {
      return (int) (groupId >> 32);
    }

    static int getColumnId(long groupId) {
      return (int) groupId >> 1;
    }

    static boolean isNullGroup(long groupId) {
      return (groupId & 1) == 1;
    }

    boolean isAfter(Position other) {
      return groupId != other.groupId ? groupId > other.groupId : rowHash > other.rowHash;
    }
  }

  WriteCandidates(
      Migration migration, CorrectionRecipe recipe, RowReader shadow, LateEditQueue queue) {
    this.migration = migration;
    this.recipe = recipe;
    this.shadow = shadow;
    this.queue = queue;
    database = shadow.getDatabase();
    times = new ModificationTimes(shadow);
    database.executeScript(
        """
        CREATE TEMP TABLE candidate(group_id INTEGER, row_hash INTEGER, row_key, column_id, clock, tracer, is_nullable, original);
        CREATE TEMP TABLE chunk(row_hash INTEGER PRIMARY KEY, state INTEGER, code INTEGER)""");
  }

  /** Collects those after {@code start}. {@code interruptionCheck} can throw. */
  void collectCandidates(RowReader result, Position start, Runnable interruptionCheck) {
    long[] rowCount = {0};
    database.executeScript("SAVEPOINT collection");
    database.forEachRow(
        "SELECT table_id, row_key, content, min(clock) FROM _syncline_previous_row WHERE table_id >= ? GROUP BY 1, 2",
        entry -> {
          if (++rowCount[0] % ROWS_PER_INTERRUPTION_CHECK == 0) {
            interruptionCheck.run();
          }
          RowId row = new RowId(entry.getInt(0), RowKey.fromBytes(entry.getBytes(1)));
          Map<Integer, Value> values = shadow.readValues(row);
          if (!values.isEmpty()) {
            new LateRow(
                    row,
                    values,
                    CauseFinder.decodeValues(entry.getBytes(2)),
                    result.readValues(row))
                .addCandidates(start);
          }
        },
        Position.getTableId(start.groupId));
    database.executeScript(
        "CREATE INDEX temp.candidate_position ON candidate(group_id, row_hash); RELEASE collection");
  }

  /**
   * Fills {@code temp.chunk} with up to {@code maxSize} candidates of the first group that has any
   * after {@code start}. Returns the position of the last one.
   */
  Optional<Position> selectChunk(Position start, int maxSize) {
    database.execute("DELETE FROM temp.chunk");
    return database
        .queryFirst(
            "SELECT group_id, row_hash FROM temp.candidate WHERE (group_id, row_hash) > (?, ?) ORDER BY 1, 2 LIMIT 1",
            row -> new Position(row.getLong(0), row.getLong(1)),
            start.groupId,
            start.rowHash)
        .map(
            first -> {
              database.execute(
                  "INSERT INTO temp.chunk SELECT DISTINCT row_hash, 0, 0 FROM temp.candidate WHERE group_id = ? AND row_hash >= ? ORDER BY 1 LIMIT ?",
                  first.groupId,
                  first.rowHash,
                  maxSize);
              return new Position(
                  first.groupId, database.queryLong("SELECT max(row_hash) FROM temp.chunk"));
            });
  }

  /** Lists the candidate at {@code position}, as {@code possibly_missed} if it is undecided. */
  void listWrite(Position position, boolean isUndecided, ListedRows listedRows) {
    RowId row =
        new RowId(
            Position.getTableId(position.groupId),
            database
                .queryFirst(
                    "SELECT row_key FROM temp.candidate WHERE group_id = ? AND row_hash = ?",
                    result -> RowKey.fromBytes(result.getBytes(0)),
                    position.groupId,
                    position.rowHash)
                .orElseThrow());
    RowState state = shadow.readRow(row);
    int columnId = Position.getColumnId(position.groupId);
    Cell write = state.findCell(columnId);
    Timestamp time = write == null ? Objects.requireNonNull(state.insertTime()) : write.timestamp();
    Row writes =
        new Row(
            row.tableId(),
            new RowState(
                row.key(),
                time.equals(state.insertTime()) ? time : null,
                null,
                write == null ? List.of() : List.of(write)));
    listedRows.addCase(row, formatCase(columnId, time));
    if (isUndecided) {
      listedRows.addPossiblyMissedWrites(writes);
    } else {
      listedRows.addWrites(writes);
    }
  }

  static String formatCase(int columnId, Timestamp time) {
    return Text.format("discarded %d %s", columnId, time);
  }

  /**
   * Returns a value of the storage class of {@code value} that no other cell has. A text is valid
   * JSON, and a sum of a chunk's integers does not overflow.
   */
  private static Value createTracer(Value value, long rowHash) {
    long number = 1L << 44 | rowHash >>> 20;
    String text = "[" + number + "]";
    return switch (value.getStorageClass()) {
      case INTEGER -> Value.ofInteger(number);
      case REAL -> Value.ofReal(number + 0.5);
      case BLOB -> Value.ofBlob(text.getBytes(StandardCharsets.UTF_8));
      default -> Value.ofText(text);
    };
  }

  /** A row of the shadow that has late edits. */
  private final class LateRow {
    private final RowId row;
    private final Map<Integer, Value> values;
    private final Map<Integer, Value> original;
    private final Map<Integer, Value> expected;
    private final Table table;
    private final Table previous;
    private final RowState state;
    private final long rowHash;

    /**
     * Reads the clocks of {@code row}.
     *
     * @param original its values before the first late edit
     * @param expected its values in the file's result
     */
    LateRow(
        RowId row,
        Map<Integer, Value> values,
        Map<Integer, Value> original,
        Map<Integer, Value> expected) {
      this.row = row;
      this.values = values;
      this.original = original;
      this.expected = expected;
      table = migration.getCatalog().getTable(row.tableId());
      previous = shadow.getCatalog().getTable(row.tableId());
      state = shadow.readClock(row);
      rowHash = row.computeHash("");
    }

    void addCandidates(Position start) {
      List<Cell> lateCells =
          shadow.readRow(row).cells().stream().filter(cell -> isLate(cell.timestamp())).toList();
      boolean hasCandidate = false;
      for (Cell write :
          times.removeCells(new Row(row.tableId(), state.withCells(lateCells))).state().cells()) {
        List<Column> columns =
            previous.getCellColumns().stream()
                .filter(
                    column ->
                        column.id() == write.columnId()
                            || previous.getLineage().dependsOn(column.id(), write.columnId()))
                .toList();
        if (!columns.isEmpty() && columns.stream().allMatch(this::needsTest)) {
          hasCandidate = true;
          boolean isNull =
              columns.stream().map(Column::id).map(values::get).allMatch(Value.NULL::equals);
          Position position = Position.of(row, write.columnId(), isNull, rowHash);
          if (position.isAfter(start) && !isListed(write.columnId(), write.timestamp())) {
            columns.forEach(column -> addColumn(position, column));
          }
        }
      }
      Timestamp insertTime = state.insertTime();
      Position position = Position.of(row, WHOLE_ROW, false, rowHash);
      if (!hasCandidate
          && insertTime != null
          && isLate(insertTime)
          && original.isEmpty()
          && expected.isEmpty()
          && (!table.isDropped() || table.isConsumed(WHOLE_ROW))
          && position.isAfter(start)
          && !isListed(WHOLE_ROW, insertTime)) {
        insertCandidate(position, WHOLE_ROW, Value.NULL, /* isNullable= */ true, Value.NULL);
      }
    }

    private boolean isLate(@Nullable Timestamp time) {
      return time != null
          && time.siteId() != 0
          && migration.getResidualEffects().isLate(time.siteId(), time.clock());
    }

    private boolean isListed(int columnId, Timestamp time) {
      return queue.isExamined(migration.getVersion(), row.computeHash(formatCase(columnId, time)));
    }

    /** Returns false if the same row of the result shows the value, or if sites list it. */
    private boolean needsTest(Column column) {
      Value value = Objects.requireNonNull(values.get(column.id()));
      if (previous.getKeyColumns().contains(column)
          || (value.equals(Value.NULL) && value.equals(getOriginal(column)))) {
        return false;
      } else if (expected.isEmpty() && !table.isDropped()) {
        return true;
      } else if (value.equals(original.getOrDefault(column.id(), column.defaultValue()))) {
        return false;
      } else if (expected.containsKey(column.id())) {
        return !value.equals(expected.get(column.id()));
      }
      return table.isConsumed(column.id())
          && expected.entrySet().stream()
              .noneMatch(
                  cell ->
                      value.equals(cell.getValue()) && isSuccessor(cell.getKey(), column, value));
    }

    /** The NULL that the file computes from a NULL is in effect, whatever the previous value. */
    private boolean isSuccessor(int targetId, Column column, Value value) {
      return table.getLineage().replaces(targetId, column.id())
          || (value.equals(Value.NULL)
              && recipe.assignments().stream()
                  .anyMatch(
                      assignment ->
                          assignment.tableId() == table.getId()
                              && assignment.columnId() == targetId
                              && assignment.inputIds().contains(column.id())));
    }

    private Value getOriginal(Column column) {
      return original.getOrDefault(column.id(), Value.NULL);
    }

    private void addColumn(Position position, Column column) {
      Value value = Objects.requireNonNull(values.get(column.id()));
      boolean isNull = value.equals(Value.NULL);
      insertCandidate(
          position,
          column.id(),
          createTracer(isNull ? getOriginal(column) : value, rowHash),
          !isNull && !column.isNotNull(),
          value.equals(getOriginal(column)) ? Value.NULL : getOriginal(column));
    }

    private void insertCandidate(
        Position position, int columnId, Value tracer, boolean isNullable, Value originalValue) {
      database.execute(
          "INSERT INTO temp.candidate VALUES (?, ?, ?, ?, ?, ?, ?, ?)",
          position.groupId,
          position.rowHash,
          row.key().getBytes(),
          columnId,
          Math.max(state.getMaxClock(), migration.getResidualEffects().clock()) + 1,
          tracer,
          isNullable,
          originalValue);
    }
  }
}
