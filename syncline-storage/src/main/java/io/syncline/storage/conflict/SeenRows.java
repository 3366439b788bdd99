package io.syncline.storage.conflict;

import io.syncline.core.codec.ByteReader;
import io.syncline.core.codec.ByteWriter;
import io.syncline.core.row.Cell;
import io.syncline.core.row.ReplacedTime;
import io.syncline.core.row.RowKey;
import io.syncline.core.row.RowState;
import io.syncline.core.row.Timestamp;
import io.syncline.core.schema.Table;
import io.syncline.core.value.Value;
import io.syncline.pages.sqlite.Database;
import io.syncline.storage.row.RowClockCodec;
import io.syncline.storage.sqlite.InternalRowWriter;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * For each shadowed row, the timestamps that its table showed before and after each merge. The
 * row's clock cannot serve: it lacks the values that earlier unsealed edits replaced, and has the
 * writes that those edits hid when they arrived.
 *
 * <p>Layout of a record: per {@link Version}, the varint {@code sequence} and a sized {@link
 * RowClockCodec} record. The first sequence is 0. A bare row clock record is a single version.
 */
final class SeenRows {
  static final String TABLE = "_syncline_seen";

  private final Database database;

  /** The sealed writes that the table showed to the edits after the outbox's {@code sequence}. */
  record Version(long sequence, RowState row) {}

  SeenRows(Database database) {
    this.database = database;
  }

  static void createTable(Database database) {
    database.executeScript(
        """
        CREATE TABLE _syncline_seen(table_id INTEGER, row_key BLOB, record BLOB NOT NULL,
          PRIMARY KEY(table_id, row_key)) WITHOUT ROWID""");
  }

  /** Returns the parts of {@code clock} that the table shows despite {@code unsealedEdits}. */
  static RowState selectShownState(
      Table table, RowKey key, @Nullable RowState clock, @Nullable RowState unsealedEdits) {
    if (clock == null) {
      return RowState.ofUpdate(key, List.of());
    } else if (unsealedEdits == null) {
      return clock.isVisible() ? markCollected(clock) : markInvisible(clock);
    }
    RowState shown = joinTimestamps(clock, unsealedEdits);
    RowState state =
        clock
            .withInsertTime(
                Objects.equals(shown.insertTime(), clock.insertTime()) ? clock.insertTime() : null)
            .withCells(
                clock.cells().stream()
                    .filter(
                        cell ->
                            hasTimestamp(shown, cell)
                                && !ConflictRules.isSuperseded(table, cell, shown))
                    .toList());
    return shown.isVisible() ? markCollected(state) : markInvisible(state);
  }

  /**
   * Clears the counter of each lower bound that stands for a collected timestamp. With a counter,
   * {@link ReplacedTime#isMissingRow} would read it as the write of an invisible row.
   */
  private static RowState markCollected(RowState row) {
    RowState marked = row;
    for (int index = 0; index < row.cells().size(); index++) {
      Cell cell = row.cells().get(index);
      if (cell.timestamp().siteId() == 0 && ReplacedTime.isMissingRow(cell.timestamp())) {
        List<Cell> cells = new ArrayList<>(marked.cells());
        Timestamp bound = new Timestamp((cell.timestamp().clock() | Timestamp.MAX_COUNTER) + 1, 0);
        cells.set(index, new Cell(cell.columnId(), bound, null));
        marked = marked.withCells(cells);
      }
    }
    return marked;
  }

  /** Returns whether {@code time} comes from {@link #markCollected}. */
  static boolean isMarkedCollected(Timestamp time) {
    return time.siteId() == 0 && time.clock() != 0 && !ReplacedTime.isMissingRow(time);
  }

  /**
   * Gives each cell of {@code row} the time that an INSERT of the missing row names as replaced.
   */
  static RowState markInvisible(RowState row) {
    List<Cell> cells = new ArrayList<>(row.cells());
    cells.replaceAll(
        cell -> new Cell(cell.columnId(), ReplacedTime.ofInvisibleWrite(cell.timestamp()), null));
    return row.withInsertTime(null).withCells(cells);
  }

  /** Adds this site's {@code edits}. An UPDATE proves that a row without a clock was adopted. */
  static RowState addEdits(RowState seen, RowState edits) {
    RowState edited = joinTimestamps(seen, edits);
    return edited.insertTime() == null ? edited.withInsertTime(Timestamp.ZERO) : edited;
  }

  /** Joins two rows without regard to their values, which either may lack. */
  static RowState joinTimestamps(RowState left, RowState right) {
    return clearValues(left).join(clearValues(right));
  }

  static boolean hasTimestamp(RowState row, Cell cell) {
    Cell other = row.findCell(cell.columnId());
    return other != null && other.timestamp().equals(cell.timestamp());
  }

  boolean hasRows(int tableId) {
    return database.queryLong("SELECT 1 FROM _syncline_seen WHERE table_id = ?", tableId) != 0;
  }

  /** Returns a modifiable list in sequence order, which is empty if the row has no record. */
  List<Version> listVersions(Table table, RowKey key) {
    List<Version> versions = new ArrayList<>();
    database.forEachRow(
        "SELECT record FROM _syncline_seen WHERE table_id = ? AND row_key = ?",
        row -> {
          ByteReader reader = new ByteReader(row.getBytes(0));
          if (reader.peekByte() != 0) {
            versions.add(new Version(0, RowClockCodec.readRecord(table, key, reader)));
          }
          while (reader.hasRemaining()) {
            versions.add(
                new Version(
                    reader.readVarint(),
                    RowClockCodec.readRecord(table, key, new ByteReader(reader.readSizedBytes()))));
          }
        },
        table.getId(),
        key.getBytes());
    return versions;
  }

  /** Like {@link #listVersions(Table, RowKey)}; a row without a record shows its {@code clock}. */
  List<Version> listVersions(Table table, RowKey key, @Nullable RowState clock) {
    List<Version> versions = listVersions(table, key);
    if (versions.isEmpty()) {
      versions.add(new Version(0, selectShownState(table, key, clock, null)));
    }
    return versions;
  }

  /** Omits each version that equals its predecessor. */
  static void putVersions(
      InternalRowWriter writer, Table table, RowKey key, List<Version> versions) {
    ByteWriter record = new ByteWriter();
    byte[] previousBytes = {};
    for (Version version : versions) {
      byte[] bytes = encodeRow(table, version.row);
      if (!Arrays.equals(bytes, previousBytes)) {
        record.writeVarint(version.sequence);
        record.writeSizedBytes(bytes);
      }
      previousBytes = bytes;
    }
    writer.putRow(TABLE, table.getId(), key.getBytes(), record.toByteArray());
  }

  static boolean hasSameRecord(Table table, RowState row, RowState other) {
    return Arrays.equals(encodeRow(table, row), encodeRow(table, other));
  }

  private static byte[] encodeRow(Table table, RowState row) {
    ByteWriter record = new ByteWriter();
    RowClockCodec.writeRecord(table, clearValues(row), false, record);
    return record.toByteArray();
  }

  static void deleteRow(InternalRowWriter writer, Table table, RowKey key) {
    writer.deleteRow(TABLE, table.getId(), key.getBytes());
  }

  private static RowState clearValues(RowState row) {
    List<Cell> cells = new ArrayList<>(row.cells());
    cells.replaceAll(cell -> cell.withValue(Value.NULL));
    return row.withCells(cells);
  }
}
