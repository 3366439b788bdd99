package io.syncline.storage.merge;

import io.syncline.core.batch.Section;
import io.syncline.core.row.RowKey;
import io.syncline.core.row.RowState;
import io.syncline.core.schema.Table;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.stream.Stream;

/**
 * Merges the sorted sections of one table into blocks of folded rows. Used by one thread at a time.
 */
final class TableFolder {
  /** Small blocks are unreachable by the next young collection, so it copies little. */
  private static final long MAX_BLOCK_BYTES = 1 << 20;

  private final Table table;
  private final PriorityQueue<Head> heads;

  private static final class Head implements Comparable<Head> {
    final Iterator<RowState> remainingRows;
    RowState row;
    RowKey key;

    Head(Iterator<RowState> rows) {
      row = rows.next();
      key = row.key();
      remainingRows = rows.hasNext() ? rows : Collections.emptyIterator();
    }

    @Override
    public int compareTo(Head other) {
      return key.compareTo(other.key);
    }
  }

  /** Takes rows in key order besides the sections. */
  TableFolder(Table table, List<Section> sections, List<RowState> sortedRows) {
    this.table = table;
    heads =
        new PriorityQueue<>(
            Stream.concat(
                    sections.stream().map(Section::readRows), Stream.of(sortedRows.iterator()))
                .filter(Iterator::hasNext)
                .map(Head::new)
                .toList());
  }

  boolean hasRows() {
    return !heads.isEmpty();
  }

  /** Returns the next rows in key order. All changes to one row are in one block. */
  TableChanges foldNextBlock() {
    TableChanges changes = new TableChanges(table);
    RowKey previousKey = RowKey.MINIMUM;
    long byteCount = 0;
    while (hasRows()) {
      if (byteCount >= MAX_BLOCK_BYTES && !heads.element().key.equals(previousKey)) {
        break;
      }
      Head head = heads.remove();
      previousKey = head.key;
      changes.addChange(head.row);
      byteCount += head.row.estimateHeapBytes();
      if (head.remainingRows.hasNext()) {
        head.row = head.remainingRows.next();
        head.key = head.row.key();
        heads.add(head);
      }
    }
    return changes;
  }
}
