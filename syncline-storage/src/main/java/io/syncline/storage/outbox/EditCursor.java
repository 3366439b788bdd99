package io.syncline.storage.outbox;

import io.syncline.core.clock.EditStamper;
import io.syncline.core.row.Cell;
import io.syncline.core.row.RowKey;
import io.syncline.core.row.RowState;
import io.syncline.core.row.Timestamp;
import io.syncline.core.schema.Catalog;
import io.syncline.core.schema.Table;
import io.syncline.pages.sqlite.Database;
import io.syncline.storage.capture.OutboxRecordKind;
import io.syncline.storage.outbox.CapturedWrite.ColumnValue;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.NoSuchElementException;
import java.util.OptionalLong;
import java.util.Set;
import java.util.function.BiFunction;
import java.util.function.LongFunction;
import org.jspecify.annotations.Nullable;

/**
 * Unsealed edits in commit order, with strictly increasing timestamps. The exception is a site that
 * has a timestamp from the future: only the edits of rows with such a timestamp follow it. And
 * within a transaction, an edit that {@link RepairStamper} dates can precede edits of other rows.
 */
public final class EditCursor implements Iterator<UnsealedEdit>, AutoCloseable {
  private static final Comparator<Cell> COLUMN_ORDER = Comparator.comparingInt(Cell::columnId);

  private final Database database;
  private final Catalog catalog;
  private final WriteReader reader;
  private final CommitPoints.Cursor commitPoints;
  private final EditStamper stamper;
  private final ReadPosition position;
  private final int siteId;
  private BiFunction<Table, RowKey, @Nullable RowState> rowClocks = (table, key) -> null;
  private @Nullable CapturedWrite nextWrite;

  EditCursor(
      Database database, Catalog catalog, ReadPosition position, long maxSequence, int siteId) {
    this.database = database;
    this.catalog = catalog;
    commitPoints = new CommitPoints(database).openCursor(position.sequence);
    reader =
        new WriteReader(
            database, catalog, position.sequence, maxSequence, commitPoints.createCopy());
    this.position = position;
    stamper = new EditStamper(position.corrections);
    stamper.observeClock(position.clock);
    this.siteId = siteId;
    nextWrite = readEditWrite();
  }

  /** Sets how to find the stored clock of a row, and returns this cursor. */
  public EditCursor setRowClocks(BiFunction<Table, RowKey, @Nullable RowState> lookup) {
    rowClocks = lookup;
    return this;
  }

  @Override
  public boolean hasNext() {
    return nextWrite != null;
  }

  /** Returns whether there is a next edit and it was made at {@code schemaVersion}. */
  public boolean hasNextInVersion(int schemaVersion) {
    return nextWrite != null
        && commitPoints.findPrecedingPoint(nextWrite.sequence()).schemaVersion() == schemaVersion;
  }

  @Override
  public UnsealedEdit next() {
    CapturedWrite write = nextWrite;
    if (write == null) {
      throw new NoSuchElementException("no unsealed edit remains");
    }
    CommitPoints.Point point = commitPoints.findPrecedingPoint(write.sequence());
    RowState change =
        reader.getRepairedMillis().isPresent()
            ? stampRepair(write, point, reader.getRepairedMillis().getAsLong())
            : toChange(
                write, new Timestamp(stampWrite(write, point, OptionalLong.empty()), siteId));
    position.sequence = write.sequence();

    nextWrite = readEditWrite();
    boolean isCommitPoint =
        nextWrite == null
            || commitPoints.findPrecedingPoint(nextWrite.sequence()).sequence() != point.sequence();
    return new UnsealedEdit(
        write.sequence(), point.schemaVersion(), write.table().getId(), change, isCommitPoint);
  }

  private RowState stampRepair(CapturedWrite repair, CommitPoints.Point point, long markerMillis) {
    if (!position.repairStamper.coversRepair(repair)) {
      position.repairStamper = replayEditsBefore(repair);
    }
    RepairTimes times = position.repairStamper.getTimes(repair, markerMillis);
    LongFunction<RowState> changeAtMillis =
        millis ->
            toChange(
                repair, new Timestamp(stampWrite(repair, point, OptionalLong.of(millis)), siteId));
    RowState change = changeAtMillis.apply(times.statementMillis());
    for (Map.Entry<Long, Set<Integer>> later : times.laterColumnIdsByMillis().entrySet()) {
      List<Cell> cells =
          changeAtMillis.apply(later.getKey()).cells().stream()
              .filter(cell -> later.getValue().contains(cell.columnId()))
              .toList();
      change = change.join(RowState.ofUpdate(repair.key(), cells));
    }
    return change;
  }

  /** Returns a stamper that covers {@code repair} and has seen the writes before it. */
  private RepairStamper replayEditsBefore(CapturedWrite repair) {
    ReadPosition start = new ReadPosition(position.firstSequence, position.editTimes);
    start.corrections = position.corrections;
    start.futureClock = position.futureClock;
    start.repairStamper = RepairStamper.loadRepairs(database, catalog);
    try (EditCursor edits = new EditCursor(database, catalog, start, repair.sequence(), siteId)) {
      while (edits.nextWrite != null && edits.nextWrite.sequence() < repair.sequence()) {
        edits.next();
      }
    }
    return start.repairStamper;
  }

  private long stampWrite(
      CapturedWrite write, CommitPoints.Point point, OptionalLong repairedMillis) {
    long seenClock = point.clock();
    boolean hasSeenFuture = seenClock >= position.futureClock;
    stamper.observeClock(hasSeenFuture ? 0 : seenClock);
    OptionalLong repairClock =
        repairedMillis.isPresent()
            ? position.repairStamper.stampRepair(
                repairedMillis.getAsLong(),
                position.corrections,
                point.sequence(),
                hasSeenFuture ? 0 : seenClock,
                position.clock)
            : OptionalLong.empty();
    long clock =
        repairClock.isPresent()
            ? repairClock.getAsLong()
            : Timestamp.selectClock(
                stamper.stampEdit(write.sequence(), write.wallMillis()), reader.isAtReplayMarker());
    stamper.observeClock(clock);
    position.clock = Math.max(position.clock, clock);
    position.repairStamper.addEdit(write, clock);
    RowState stored = hasSeenFuture ? rowClocks.apply(write.table(), write.key()) : null;
    // The distance in the outbox keeps several edits of one row in order.
    return stored == null
        ? clock
        : Math.max(clock, stored.getMaxClock() + 1 + write.sequence() - position.firstSequence);
  }

  private @Nullable CapturedWrite readEditWrite() {
    CapturedWrite write = reader.readWrite();
    while (write != null && !write.isEdit()) {
      CapturedWrite next = reader.readWrite();
      if (write.kind().isStart() && !Reconciler.isExactStart(write, next)) {
        position.repairStamper.addInexactStart(write, position.clock);
      }
      write = next;
    }
    return write;
  }

  private RowState toChange(CapturedWrite write, Timestamp timestamp) {
    if (write.kind() == OutboxRecordKind.DELETE_END) {
      return RowState.ofDelete(write.key(), timestamp);
    }
    List<Cell> cells = new ArrayList<>(write.values().size());
    int applicationVersion = reader.getApplicationVersion();
    for (ColumnValue value : write.values()) {
      if (applicationVersion == 0
          || !ResetColumns.isUnknown(
              write.table(), write.table().getColumn(value.columnId()), applicationVersion)) {
        cells.add(new Cell(value.columnId(), timestamp, value.value()));
      }
    }
    if (write.kind() == OutboxRecordKind.INSERT_END) {
      return RowState.ofInsert(write.key(), timestamp, cells);
    }
    cells.sort(COLUMN_ORDER);
    return RowState.ofUpdate(write.key(), cells);
  }

  @Override
  public void close() {
    reader.close();
  }
}
