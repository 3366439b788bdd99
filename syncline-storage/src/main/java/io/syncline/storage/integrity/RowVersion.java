package io.syncline.storage.integrity;

import io.syncline.core.codec.ByteReader;
import io.syncline.core.codec.ByteWriter;
import io.syncline.core.codec.ValueCodec;
import io.syncline.core.row.Cell;
import io.syncline.core.row.RowDeriver;
import io.syncline.core.row.RowKey;
import io.syncline.core.row.RowState;
import io.syncline.core.row.Timestamp;
import io.syncline.core.schema.Table;
import io.syncline.core.value.Value;
import io.syncline.pages.sqlite.Database;
import io.syncline.storage.row.RowClockRecords;
import io.syncline.storage.row.RowClocks;
import io.syncline.storage.row.TableRows;
import io.syncline.storage.row.ValueSpool;
import io.syncline.storage.sqlite.Metadata;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * One row as a site stores it.
 *
 * @param clock null if the row was never edited
 * @param values those of the table's cell columns, or null if the table has no such row
 */
public record RowVersion(
    Table table, RowKey key, @Nullable RowState clock, @Nullable List<Value> values) {
  /** Call it on a read snapshot or in a transaction. */
  public static RowVersion readVersion(Database database, Table table, RowKey key) {
    try (TableRows rows = new TableRows(database, table)) {
      return new RowVersion(
          table, key, new RowClocks(database).findClock(table, key), rows.findValues(key));
    }
  }

  /** Returns the clock before which the replica may have collected timestamps. */
  public static long readCollectedClock(Database database) {
    return new Metadata(database).getLong("collected_clock");
  }

  public static RowVersion decode(Table table, RowKey key, byte[] encoded) {
    ByteReader reader = new ByteReader(encoded);
    byte[] clock = reader.readSizedBytes();
    List<Value> values =
        reader.readByte() == 0
            ? null
            : table.getCellColumns().stream().map(column -> ValueCodec.readValue(reader)).toList();
    return new RowVersion(
        table,
        key,
        clock.length == 0 ? null : RowClockRecords.decodeClock(table, key, clock),
        values);
  }

  /** Layout: the sized clock record, which is empty without a clock; 1 and the values, or 0. */
  public byte[] encode() {
    ByteWriter writer = new ByteWriter();
    writer.writeSizedBytes(clock == null ? new byte[0] : RowClockRecords.encodeClock(table, clock));
    writer.writeByte(values == null ? 0 : 1);
    if (values != null) {
      values.forEach(value -> ValueCodec.writeValue(value, writer));
    }
    return writer.toByteArray();
  }

  /** Returns the size of the values in the table and in the clock. */
  public long countValueBytes() {
    return (clock == null ? 0 : ValueSpool.countValueBytes(clock))
        + (values == null ? 0 : values.stream().mapToLong(Value::getByteCount).sum());
  }

  /** Returns whether {@code other} has an equal clock and equal values. */
  public boolean hasSameContents(RowVersion other) {
    return Objects.equals(clock, other.clock) && Objects.equals(values, other.values);
  }

  public RowReference getReference() {
    return new RowReference(table.getId(), key);
  }

  /** Returns false if the clock and the table disagree about whether the row exists. */
  public boolean isConsistent() {
    return clock == null || clock.isVisible() == (values != null);
  }

  /**
   * Returns this version with the clock of {@code replaced} if only their values differ. That clock
   * can have timestamps before {@code collectedClock} which this version's site has collected.
   */
  public RowVersion keepEqualClock(RowVersion replaced, long collectedClock) {
    RowVersion combined = new RowVersion(table, key, replaced.clock, values);
    return combined.toContents(collectedClock).computeHash()
            == toContents(collectedClock).computeHash()
        ? combined
        : this;
  }

  /**
   * Returns what is compared, given that timestamps before {@code collectedClock} count as zero.
   */
  public RowContents toContents(long collectedClock) {
    return new RowContents(this, collectedClock);
  }

  /**
   * Returns {@code writes} with time zero in each cell before {@code collectedClock} that this
   * version shows, so that its value still counts as evidence.
   */
  public RowState zeroShownWrites(RowState writes, long collectedClock) {
    List<Cell> cells = new ArrayList<>(writes.cells());
    cells.replaceAll(
        cell ->
            cell.timestamp().clock() < collectedClock && isShown(cell)
                ? new Cell(cell.columnId(), Timestamp.ZERO, cell.value())
                : cell);
    return writes.withCells(cells);
  }

  /** Returns this version with the values of those {@code writes} that its clock says it shows. */
  public RowVersion withWrittenValues(RowState writes) {
    if (values == null) {
      return this;
    }
    List<Value> written = new ArrayList<>(values);
    writes.cells().stream()
        .filter(this::isShown)
        .forEach(
            cell ->
                written.set(
                    table.getCellColumns().indexOf(table.getColumn(cell.columnId())),
                    cell.requireValue()));
    return new RowVersion(table, key, clock, written);
  }

  /** Returns whether the row shows a greater value at the timestamp of {@code write}. */
  public boolean winsTie(Cell write) {
    return values != null
        && isShown(write)
        && values
                .get(table.getCellColumns().indexOf(table.getColumn(write.columnId())))
                .compareTo(write.requireValue())
            > 0;
  }

  /** Returns whether the clock says that the row has the value of {@code write}. */
  public boolean isShown(Cell write) {
    if (clock == null) {
      return false;
    }
    Cell cell = clock.findCell(write.columnId());
    return cell != null
        && cell.timestamp().equals(write.timestamp())
        && clock.isVisible()
        && !table.getColumn(cell.columnId()).isDropped()
        && !RowDeriver.isOverridden(table.getLineage(), clock, cell);
  }
}
