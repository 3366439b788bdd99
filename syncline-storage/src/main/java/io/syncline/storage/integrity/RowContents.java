package io.syncline.storage.integrity;

import io.syncline.core.codec.ByteWriter;
import io.syncline.core.codec.ValueCodec;
import io.syncline.core.row.Cell;
import io.syncline.core.row.RowDeriver;
import io.syncline.core.row.RowState;
import io.syncline.core.row.Timestamp;
import io.syncline.core.schema.Column;
import io.syncline.core.schema.Table;
import io.syncline.core.value.Value;
import io.syncline.storage.row.RowValues;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * What all sites that have applied the same edits agree on about one row: its values, and those
 * timestamps of its live columns that no site has collected. A visible row has a cell for each
 * column. Immutable.
 */
public final class RowContents {
  private final Table table;
  private final long collectedClock;
  private final RowState state;
  private final boolean isConsistent;

  /** Timestamps before {@code collectedClock} count as zero. */
  RowContents(RowVersion version, long collectedClock) {
    table = version.table();
    this.collectedClock = collectedClock;
    isConsistent = version.isConsistent();
    RowState empty = RowState.ofUpdate(version.key(), List.of());
    RowState clock =
        version.clock() == null || !isConsistent
            ? empty
            : selectUncollected(table, version.clock(), collectedClock);
    List<Value> values = version.values();
    if (values == null || !isConsistent) {
      state = clock;
      return;
    }
    List<Cell> cells = new ArrayList<>();
    for (Column column : table.getCellColumns()) {
      Cell cell = clock.findCell(column.id());
      cells.add(
          new Cell(
              column.id(),
              cell == null ? Timestamp.ZERO : cell.timestamp(),
              values.get(cells.size())));
    }
    state =
        clock
            .withCells(cells)
            .withInsertTime(Objects.requireNonNullElse(clock.insertTime(), Timestamp.ZERO));
  }

  public long computeHash() {
    return hashState(state).finishHash(isConsistent ? 0 : 1);
  }

  /**
   * Returns the cells for which {@code other} has another value at the same timestamp. Damage and
   * an UPDATE with triggers disabled both cause that, and can leave identical files.
   */
  public List<Cell> listContradictedCells(RowContents other) {
    if (!isConsistent || !other.isConsistent || !state.isVisible() || !other.state.isVisible()) {
      return List.of();
    }
    return state.cells().stream()
        .filter(
            cell -> {
              Cell otherCell = other.state.findCell(cell.columnId());
              return otherCell != null
                  && hasSameTimestamp(cell, otherCell)
                  && !Objects.equals(cell.value(), otherCell.value());
            })
        .toList();
  }

  /**
   * Returns whether this version has every write of {@code other} and a further one, or only this
   * one is consistent.
   */
  private boolean supersedes(RowContents other) {
    if (!isConsistent || !other.isConsistent) {
      return isConsistent;
    }
    return !isSameState(removeValues(state), removeValues(other.state))
        && resultsFrom(other, state.withCells(selectCells(table, state, collectedClock)));
  }

  /**
   * Returns whether applying {@code writes}, which win ties, to {@code base} gives this version.
   */
  public boolean resultsFrom(RowContents base, RowState writes) {
    List<Cell> cells = selectCells(table, writes, collectedClock);
    writes.cells().stream().filter(cell -> cell.timestamp().clock() == 0).forEach(cells::add);
    cells.sort(Comparator.comparingInt(Cell::columnId));
    RowState uncollected = selectUncollected(table, writes, collectedClock).withCells(cells);
    List<Cell> untiedCells =
        base.state.cells().stream()
            .filter(cell -> !hasSameTimestamp(cell, uncollected.findCell(cell.columnId())))
            .toList();
    RowState joined = base.state.withCells(untiedCells).join(uncollected);
    return isConsistent
        && isSameState(
            state,
            joined.isVisible()
                ? joined.withCells(RowValues.addDefaults(table, joined))
                : joined.withInsertTime(null));
  }

  /**
   * Returns whether a site that has {@code other} should store this version. A majority never
   * removes a write, nor a row that no DELETE explains: either can be work that exists nowhere
   * else.
   *
   * @param isConfirmed whether the log or a majority of sites has this version
   */
  public boolean shouldReplace(RowContents other, boolean isConfirmed) {
    boolean erasesRow = other.state.isVisible() && !state.isVisible() && state.deleteTime() == null;
    return supersedes(other)
        || (isConfirmed && isConsistent && !erasesRow && !other.supersedes(this));
  }

  /**
   * Returns the writes in {@code clock} that no site has collected; overridden ones and those of a
   * visible row without values.
   */
  static RowState selectUncollected(Table table, RowState clock, long collectedClock) {
    List<Cell> cells = selectCells(table, clock, collectedClock);
    if (clock.isVisible()) {
      cells.replaceAll(cell -> cell.value() == null ? cell : cell.withValue(null));
    } else if (table.getLineage().hasDerivedColumns()) {
      cells.replaceAll(
          cell ->
              RowDeriver.isOverridden(table.getLineage(), clock, cell)
                  ? cell.withValue(null)
                  : cell);
    }
    return new RowState(
        clock.key(),
        clock.isVisible() && isUncollected(clock.insertTime(), collectedClock)
            ? clock.insertTime()
            : null,
        isUncollected(clock.deleteTime(), collectedClock) ? clock.deleteTime() : null,
        cells);
  }

  static ContentHash hashState(RowState state) {
    ContentHash hash = new ContentHash();
    hash.drainWriter(encodeState(state, hash::drainWriter));
    return hash;
  }

  /** Omits the key and the replaced times, which depend on how batches were folded. */
  private static ByteWriter encodeState(RowState state, Consumer<ByteWriter> onValueWritten) {
    ByteWriter writer = new ByteWriter();
    writeTimestamp(state.insertTime(), null, writer);
    writeTimestamp(state.deleteTime(), null, writer);
    Timestamp previous = state.insertTime();
    for (Cell cell : state.cells()) {
      writer.writeVarint(cell.columnId());
      writeTimestamp(cell.timestamp(), previous, writer);
      previous = cell.timestamp();
      if (cell.value() != null) {
        ValueCodec.writeValue(cell.value(), writer);
        onValueWritten.accept(writer);
      }
    }
    return writer;
  }

  private static List<Cell> selectCells(Table table, RowState row, long collectedClock) {
    List<Cell> cells = new ArrayList<>(row.cells().size());
    for (Cell cell : row.cells()) {
      Column column = table.findColumn(cell.columnId());
      if (column != null
          && !column.isDropped()
          && isUncollected(cell.timestamp(), collectedClock)) {
        cells.add(cell);
      }
    }
    return cells;
  }

  private static boolean isUncollected(@Nullable Timestamp timestamp, long collectedClock) {
    return timestamp != null && timestamp.clock() >= Math.max(1, collectedClock);
  }

  private static boolean hasSameTimestamp(Cell cell, @Nullable Cell other) {
    return other != null && cell.timestamp().equals(other.timestamp());
  }

  private static RowState removeValues(RowState row) {
    return row.withCells(row.cells().stream().map(cell -> cell.withValue(null)).toList());
  }

  private static boolean isSameState(RowState left, RowState right) {
    return Arrays.equals(encodeTimestamps(left), encodeTimestamps(right))
        && listValues(left).equals(listValues(right));
  }

  private static byte[] encodeTimestamps(RowState state) {
    return encodeState(removeValues(state), writer -> {}).toByteArray();
  }

  private static List<Optional<Value>> listValues(RowState state) {
    return state.cells().stream().map(cell -> Optional.ofNullable(cell.value())).toList();
  }

  private static void writeTimestamp(
      @Nullable Timestamp timestamp, @Nullable Timestamp previous, ByteWriter writer) {
    if (timestamp == null || timestamp.equals(previous)) {
      writer.writeByte(0);
    } else {
      writer.writeVarint(timestamp.siteId() + 1L);
      writer.writeVarint(timestamp.clock());
    }
  }
}
