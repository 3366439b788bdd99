package io.syncline.pages;

import io.syncline.core.codec.ByteWriter;
import io.syncline.pages.btree.EditCursor;
import io.syncline.pages.btree.EditSet;
import io.syncline.pages.btree.EditSet.Range;
import io.syncline.pages.btree.SearchKey;
import io.syncline.pages.file.PageWriteAbortedException;
import java.util.BitSet;
import java.util.List;

/**
 * Sorts the operations on a table whose key is not its rowid by rowid, in the form that {@link
 * OperationResolver} reads. New rows get consecutive rowids in key order.
 */
final class RowidSorter {
  /** Each range after the first reads its operations twice, and adds a run to merge. */
  private static final int RANGE_SIZE_FACTOR = 16;

  private final IndexStream index;
  private final StreamContext context;
  private final EditSet operations;
  private final EditSet target;

  RowidSorter(IndexStream index, StreamContext context, EditSet operations, EditSet target) {
    this.index = index;
    this.context = context;
    this.operations = operations;
    this.target = target;
  }

  /** Assigns the rowids after {@code maxRowid}, and returns the greatest. Call it from a task. */
  long sortOperations(long maxRowid) {
    List<Range> ranges =
        operations.splitRanges(RANGE_SIZE_FACTOR * context.tasks().getMinRangeSize());
    BitSet[] newRows = new BitSet[ranges.size()];
    long[] maxRowids = new long[ranges.size() + 1];
    maxRowids[0] = maxRowid;
    context
        .tasks()
        .runEach(
            ranges.size(),
            range -> newRows[range] = lookUpRows(ranges.get(range), range == 0, maxRowid));
    for (int range = 0; range < ranges.size(); range++) {
      maxRowids[range + 1] = addRowids(maxRowids[range], newRows[range].cardinality());
    }
    context
        .tasks()
        .runEach(
            ranges.size() - 1,
            range -> addNewRows(ranges.get(range + 1), newRows[range + 1], maxRowids[range + 1]));
    return maxRowids[ranges.size()];
  }

  /** Adds the rows that have a rowid, and returns the positions of the others in the range. */
  private BitSet lookUpRows(Range range, boolean addsNewRows, long maxRowid) {
    RowidLookup stored = new RowidLookup(index.layout, index.tree.openSnapshotCursor());
    RowidLookup planned =
        index.tree.isDetached()
            ? new RowidLookup(index.layout, index.tree.openPlannedCursor())
            : null;
    BitSet newRows = new BitSet();
    ByteWriter buffer = new ByteWriter();
    try (EditSet.Writer oldRowWriter = target.openWriter(context.bufferSize());
        EditSet.Writer newRowWriter = target.openWriter(context.bufferSize())) {
      EditCursor edit = operations.openCursor(range);
      long rowid = maxRowid;
      for (int position = 0; edit.advance(); position++) {
        boolean isStored = stored.tryLoadRowid(edit.getKey());
        if (isStored || (planned != null && planned.tryLoadRowid(edit.getKey()))) {
          addOperation(edit, isStored, buffer, oldRowWriter);
          continue;
        }
        newRows.set(position);
        if (addsNewRows) {
          rowid = addRowids(rowid, 1);
          edit.getKey().setRowid(rowid);
          addOperation(edit, false, buffer, newRowWriter);
        }
      }
    }
    return newRows;
  }

  private void addNewRows(Range range, BitSet newRows, long maxRowid) {
    ByteWriter buffer = new ByteWriter();
    try (EditSet.Writer writer = target.openWriter(context.bufferSize())) {
      EditCursor edit = operations.openCursor(range);
      long rowid = maxRowid;
      for (int position = 0, end = newRows.length(); position < end && edit.advance(); position++) {
        if (newRows.get(position)) {
          edit.getKey().setRowid(++rowid);
          addOperation(edit, false, buffer, writer);
        }
      }
    }
  }

  private void addOperation(
      EditCursor edit, boolean isStored, ByteWriter buffer, EditSet.Writer writer) {
    SearchKey key = edit.getKey();
    buffer.clear();
    buffer.writeByte(isStored ? 1 : 0);
    buffer.writeVarint(key.getRecordSize());
    buffer.writeBytes(key.getRecord(), 0, key.getRecordSize());
    buffer.writeBytes(edit.getOperation(), 0, edit.getOperationSize());
    writer.addEdit(key, buffer.getBuffer(), buffer.getSize());
  }

  private long addRowids(long rowid, int count) {
    if (rowid > Long.MAX_VALUE - count) {
      throw new PageWriteAbortedException(
          "the table of index " + index.layout.name() + " has the greatest rowid");
    }
    return rowid + count;
  }
}
