package io.syncline.storage.capture;

import io.syncline.core.clock.EditStamper;
import io.syncline.core.row.Cell;
import io.syncline.core.row.RowState;
import io.syncline.core.row.Timestamp;
import io.syncline.storage.capture.CapturedWrite.ColumnValue;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Iterator;
import java.util.List;
import java.util.NoSuchElementException;
import org.jspecify.annotations.Nullable;

/** Unsealed edits in commit order, with strictly increasing timestamps. */
public final class EditCursor implements Iterator<UnsealedEdit>, AutoCloseable {
  private static final Comparator<Cell> COLUMN_ORDER = Comparator.comparingInt(Cell::columnId);

  private final WriteReader reader;
  private final CommitPoints.Cursor commitPoints;
  private final EditStamper stamper;
  private final ReadPosition position;
  private final int siteId;
  private @Nullable CapturedWrite nextWrite;

  EditCursor(
      WriteReader reader, CommitPoints.Cursor commitPoints, ReadPosition position, int siteId) {
    this.reader = reader;
    this.commitPoints = commitPoints;
    this.position = position;
    stamper = new EditStamper(position.corrections);
    stamper.observeClock(position.clock);
    this.siteId = siteId;
    nextWrite = readEditWrite(reader);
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
    stamper.observeClock(point.clock());
    Timestamp timestamp =
        new Timestamp(stamper.stampEdit(write.sequence(), write.wallMillis()), siteId);
    position.sequence = write.sequence();
    position.clock = timestamp.clock();
    nextWrite = readEditWrite(reader);
    boolean isCommitPoint =
        nextWrite == null
            || commitPoints.findPrecedingPoint(nextWrite.sequence()).sequence() != point.sequence();
    return new UnsealedEdit(
        write.sequence(),
        point.schemaVersion(),
        write.table().getId(),
        toChange(write, timestamp),
        isCommitPoint);
  }

  private static @Nullable CapturedWrite readEditWrite(WriteReader reader) {
    CapturedWrite write = reader.readWrite();
    while (write != null && !write.isEdit()) {
      write = reader.readWrite();
    }
    return write;
  }

  private static RowState toChange(CapturedWrite write, Timestamp timestamp) {
    if (write.kind() == RecordKind.DELETE_END) {
      return RowState.ofDelete(write.key(), timestamp);
    }
    List<Cell> cells = new ArrayList<>(write.values().size());
    for (ColumnValue value : write.values()) {
      cells.add(new Cell(value.columnId(), timestamp, value.value()));
    }
    if (write.kind() == RecordKind.INSERT_END) {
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
