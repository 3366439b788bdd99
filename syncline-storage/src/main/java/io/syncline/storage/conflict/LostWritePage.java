package io.syncline.storage.conflict;

import io.syncline.core.codec.ByteReader;
import io.syncline.core.codec.ByteWriter;
import io.syncline.core.codec.ValueCodec;
import io.syncline.core.migration.SchemaHistory;
import io.syncline.core.row.Cell;
import io.syncline.core.row.RowKey;
import io.syncline.core.row.RowState;
import io.syncline.core.row.Timestamp;
import io.syncline.core.schema.Catalog;
import io.syncline.core.schema.Table;
import io.syncline.core.time.Clock;
import io.syncline.core.value.Value;
import io.syncline.pages.sqlite.Database;
import io.syncline.storage.batch.DroppedValues;
import io.syncline.storage.row.RowClockCodec;
import io.syncline.storage.row.SqlTableWriter;
import io.syncline.storage.sqlite.InternalRowWriter;
import io.syncline.storage.sqlite.SqlInternalRowWriter;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A part of the result of a {@link LostWriteSearch}, from which the site lists its conflicts by the
 * same rules as in a merge.
 *
 * <p>Layout: the varint {@code missingMillis} and the sized token of the next page; then per row
 * its {@link RowId}, the number of its changes with dropped values, each of those, the number of
 * its states, and each as a sized {@link RowClockCodec} record. The first state is the depot's row
 * clock, and the others are logged changes.
 */
public final class LostWritePage {
  private final ByteReader reader;
  private final long missingMillis;
  private final byte[] nextPageToken;

  /**
   * What a search has found of one row.
   *
   * @param history empty, or the row clock followed by the logged changes
   * @param droppedChanges the site's late writes of dropped columns
   */
  record Row(List<RowState> history, List<RowState> droppedChanges) {
    Row() {
      this(new ArrayList<>(), new ArrayList<>());
    }

    long estimateHeapBytes() {
      return Stream.concat(history.stream(), droppedChanges.stream())
          .mapToLong(RowState::estimateHeapBytes)
          .sum();
    }
  }

  public LostWritePage(byte[] encoded) {
    reader = new ByteReader(encoded);
    missingMillis = reader.readVarint();
    nextPageToken = reader.readSizedBytes();
  }

  static byte[] encodePage(
      Catalog catalog,
      long missingMillis,
      @Nullable RowId nextRow,
      SortedMap<RowId, Row> statesByRow) {
    ByteWriter writer = new ByteWriter();
    writer.writeVarint(missingMillis);
    writer.writeSizedBytes(nextRow == null ? new byte[0] : nextRow.encodeId());
    statesByRow.forEach(
        (row, states) -> {
          writer.writeBytes(row.encodeId());
          writer.writeVarint(states.droppedChanges().size());
          states.droppedChanges().forEach(change -> writeDroppedChange(change, writer));
          writer.writeVarint(states.history().size());
          for (RowState state : states.history()) {
            ByteWriter record = new ByteWriter();
            RowClockCodec.writeRecord(
                catalog.getTable(row.tableId()), state, /* hasValues= */ true, record);
            writer.writeSizedBytes(record);
          }
        });
    return writer.toByteArray();
  }

  /**
   * Layout: the INSERT's clock or 0, the cell count, and each cell's column id, clock and value.
   */
  private static void writeDroppedChange(RowState change, ByteWriter writer) {
    writer.writeVarint(change.insertTime() == null ? 0 : change.insertTime().clock());
    writer.writeVarint(change.cells().size());
    for (Cell cell : change.cells()) {
      writer.writeVarint(cell.columnId());
      writer.writeVarint(cell.timestamp().clock());
      ValueCodec.writeValue(cell.requireValue(), writer);
    }
  }

  private static RowState readDroppedChange(RowKey key, int siteId, ByteReader reader) {
    long insertClock = reader.readVarint();
    List<Cell> cells = new ArrayList<>();
    for (int count = reader.readInt("cellCount"); count > 0; count--) {
      cells.add(
          new Cell(
              reader.readInt("columnId"),
              new Timestamp(reader.readVarint(), siteId),
              ValueCodec.readValue(reader)));
    }
    return new RowState(
        key, insertClock == 0 ? null : new Timestamp(insertClock, siteId), null, cells);
  }

  /** Returns the time of the period's last batch that the depot's log lacks, or 0 if it has all. */
  public long getMissingMillis() {
    return missingMillis;
  }

  /** Returns an empty array for the last page. */
  public byte[] getNextPageToken() {
    return nextPageToken;
  }

  /**
   * Lists the conflicts and dropped values in the caller's transaction. Repeating it changes
   * nothing.
   */
  public void storeLostWrites(Database database, SchemaHistory schema, int siteId, Clock clock) {
    Catalog catalog = schema.getCatalog();
    Map<Integer, List<List<RowState>>> rowsByTableId = new TreeMap<>();
    for (ByteReader rows = reader.createCopy(); rows.hasRemaining(); ) {
      RowId row = RowId.readId(rows);
      Table table = catalog.getTable(row.tableId());
      for (int count = rows.readInt("droppedChangeCount"); count > 0; count--) {
        new DroppedValues(database)
            .storeValues(
                table, List.of(readDroppedChange(row.key(), siteId, rows)), clock.getEpochMillis());
      }
      List<RowState> states = new ArrayList<>();
      for (int count = rows.readInt("stateCount"); count > 0; count--) {
        ByteReader record = new ByteReader(rows.readSizedBytes());
        states.add(RowClockCodec.readRecordWithDroppedCells(table, row.key(), record));
      }
      if (!table.isDropped() && !states.isEmpty()) {
        rowsByTableId.computeIfAbsent(table.getId(), id -> new ArrayList<>()).add(states);
      }
    }

    ConflictDetector.Context context =
        new ConflictDetector.Context(siteId, clock, (table, key) -> 0);
    rowsByTableId.forEach(
        (tableId, rows) -> {
          Table table = catalog.getTable(tableId);
          LateChanges lateChanges = new LateChanges(table, schema, siteId);
          try (SqlTableWriter storedRows = new SqlTableWriter(database, table)) {
            InternalRowWriter writer = new SqlInternalRowWriter(database);
            ConflictDetector logDetector =
                new ConflictDetector(database, table, storedRows, writer, context);
            ConflictDetector clockDetector =
                new ConflictDetector(
                    database, table, storedRows, writer, context.toSnapshotContext());
            for (List<RowState> states : rows) {
              RowState logged =
                  replayChanges(
                      logDetector,
                      lateChanges,
                      omitListedDroppedCells(database, table, siteId, states));
              // The row clock can have a winner that the log lacks, but none of a dropped column.
              RowState rowClock = states.get(0);
              List<Cell> unloggedCells =
                  rowClock.cells().stream()
                      .filter(cell -> !SeenRows.hasTimestamp(logged, cell))
                      .toList();
              if (!unloggedCells.isEmpty()
                  || !Objects.equals(rowClock.deleteTime(), logged.deleteTime())) {
                List<Cell> clockedCells =
                    logged.cells().stream()
                        .filter(cell -> RowClockCodec.hasClock(table, cell.columnId()))
                        .toList();
                examineChange(
                    clockDetector,
                    logged.withCells(clockedCells),
                    rowClock.withCells(unloggedCells));
              }
            }
          }
        });
  }

  /**
   * The replay would remove the entry of such a cell if the log lacks its winner, and no row clock
   * has that winner.
   */
  private static List<RowState> omitListedDroppedCells(
      Database database, Table table, int siteId, List<RowState> states) {
    List<SiteWrite> listed = new Conflicts(database).listWrites(table, states.get(0).key(), siteId);
    Predicate<Cell> isKept =
        cell ->
            RowClockCodec.hasClock(table, cell.columnId())
                || listed.stream().noneMatch(write -> write.isSameWrite(cell));
    return states.stream()
        .map(state -> state.withCells(state.cells().stream().filter(isKept).toList()))
        .toList();
  }

  /** Examines the logged changes in their order of arrival, and returns their join. */
  private static RowState replayChanges(
      ConflictDetector detector, LateChanges lateChanges, List<RowState> states) {
    List<RowState> changes = states.stream().skip(1).distinct().toList();
    RowKey key = states.get(0).key();
    RowState row =
        changes.isEmpty() || changes.get(0).insertTime() != null
            ? RowState.ofUpdate(key, List.of())
            : RowState.ofInsert(key, Timestamp.ZERO, List.of()); // Its INSERT precedes the log.
    for (RowState change : changes) {
      row =
          examineChange(
              detector,
              lateChanges.omitCellsDroppedBefore(row, change),
              lateChanges.omitLateCells(change));
    }
    return row;
  }

  private static RowState examineChange(ConflictDetector detector, RowState row, RowState change) {
    RowState complete =
        change.withCells(
            change.cells().stream()
                .map(cell -> cell.value() == null ? cell.withValue(Value.NULL) : cell)
                .toList());
    RowState merged = row.join(complete);
    detector.resetCursor();
    detector.examineReceivedRow(List.of(complete), row, merged, null);
    return merged;
  }
}
