package io.syncline.storage.merge;

import io.syncline.core.batch.Section;
import io.syncline.core.codec.ByteReader;
import io.syncline.core.row.RowKey;
import io.syncline.core.row.RowState;
import io.syncline.core.schema.Table;
import java.util.Collections;
import java.util.Comparator;
import java.util.Iterator;
import java.util.List;
import java.util.PriorityQueue;
import org.jspecify.annotations.Nullable;

/**
 * Merges the sorted sections of one table into blocks of folded rows. A section is opened only when
 * its first key is due, so many small ones cost no more than a sort. Used by one thread at a time.
 */
final class TableFolder {
  /** Small blocks stay in the CPU's cache, and a young collection copies little. */
  private static final long MAX_BLOCK_BYTES = 128 << 10;

  private final Table table;

  /** In descending order of their first keys. */
  private final List<Cursor> unopenedCursors;

  private final PriorityQueue<Cursor> openCursors = new PriorityQueue<>();

  /** The next row of one section. */
  static final class Cursor implements Comparable<Cursor> {
    private final ByteReader packedSection;
    private RowKey key;
    private Iterator<RowState> laterRows = Collections.emptyIterator();

    /** Null until the section is opened. */
    private @Nullable RowState row;

    Cursor(RowKey firstKey, ByteReader packedSection) {
      key = firstKey;
      this.packedSection = packedSection;
    }

    @Override
    public int compareTo(Cursor other) {
      return key.compareTo(other.key);
    }
  }

  /** Takes ownership of {@code cursors}. */
  TableFolder(Table table, List<Cursor> cursors) {
    this.table = table;
    unopenedCursors = cursors;
    cursors.sort(Comparator.reverseOrder());
  }

  boolean hasRows() {
    return !openCursors.isEmpty() || !unopenedCursors.isEmpty();
  }

  /** Returns the next rows in key order. All changes to one row are in one block. */
  TableChanges foldNextBlock() {
    TableChanges changes = new TableChanges(table);
    RowKey previousKey = RowKey.MINIMUM;
    long byteCount = 0;
    while (hasRows()) {
      Cursor cursor = findLeastCursor();
      if (byteCount >= MAX_BLOCK_BYTES && !cursor.key.equals(previousKey)) {
        break;
      }
      previousKey = cursor.key;
      RowState row = takeRow(cursor);
      changes.addChange(row);
      byteCount += row.estimateHeapBytes();
    }
    return changes;
  }

  private Cursor findLeastCursor() {
    if (unopenedCursors.isEmpty()) {
      return openCursors.element();
    }
    Cursor unopened = unopenedCursors.get(unopenedCursors.size() - 1);
    Cursor open = openCursors.peek();
    return open != null && open.compareTo(unopened) <= 0 ? open : unopened;
  }

  private RowState takeRow(Cursor leastCursor) {
    RowState row = leastCursor.row;
    if (row == null) {
      unopenedCursors.remove(unopenedCursors.size() - 1);
      leastCursor.laterRows = Section.unpack(table.getId(), leastCursor.packedSection).readRows();
      row = leastCursor.laterRows.next();
    } else {
      openCursors.remove();
    }
    if (leastCursor.laterRows.hasNext()) {
      leastCursor.row = leastCursor.laterRows.next();
      leastCursor.key = leastCursor.row.key();
      openCursors.add(leastCursor);
    }
    return row;
  }
}
