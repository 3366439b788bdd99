package io.syncline.storage.merge;

import io.syncline.core.row.RowKey;
import io.syncline.core.row.RowState;
import io.syncline.core.schema.Table;
import io.syncline.storage.row.ValueSpool;
import java.nio.file.Path;
import java.util.Iterator;
import java.util.List;
import java.util.PriorityQueue;
import org.jspecify.annotations.Nullable;

/**
 * Merges the sorted sections of one table into blocks of folded rows. A section is opened only when
 * its first key is due. Used by one thread at a time.
 */
final class TableReducer {
  /** Small blocks stay in the CPU's cache, and a young collection copies little. */
  private static final long MAX_BLOCK_BYTES = 128 << 10;

  private final Table table;
  private final Path spillDirectory;
  private final PriorityQueue<Cursor> cursors = new PriorityQueue<>();

  private abstract class Cursor implements Comparable<Cursor> {
    RowKey key = RowKey.MINIMUM;

    /** Returns the row at {@code key}, and queues the cursors of the rows after it. */
    abstract RowState takeRow();

    final void queueAt(@Nullable RowKey nextKey) {
      if (nextKey != null) {
        key = nextKey;
        cursors.add(this);
      }
    }

    @Override
    public final int compareTo(Cursor other) {
      return key.compareTo(other.key);
    }
  }

  /** The unopened sections of a block. */
  private final class BlockCursor extends Cursor {
    private final SectionBlock.Reader sections;

    BlockCursor(SectionBlock.Reader sections) {
      this.sections = sections;
    }

    @Override
    RowState takeRow() {
      SectionCursor section = new SectionCursor(sections.readSection(table.getId()).readRows());
      queueAt(sections.readFirstKey());
      return section.takeRow();
    }
  }

  private final class SectionCursor extends Cursor {
    private final Iterator<RowState> laterRows;
    private RowState row;

    SectionCursor(Iterator<RowState> rows) {
      row = rows.next();
      laterRows = rows;
    }

    @Override
    RowState takeRow() {
      RowState taken = row;
      if (laterRows.hasNext()) {
        row = laterRows.next();
        queueAt(row.key());
      }
      return taken;
    }
  }

  TableReducer(Table table, List<SectionBlock.Reader> blocks, Path spillDirectory) {
    this.spillDirectory = spillDirectory;
    this.table = table;
    blocks.forEach(block -> new BlockCursor(block).queueAt(block.readFirstKey()));
  }

  boolean hasRows() {
    return !cursors.isEmpty();
  }

  /** Returns the next rows in key order. All changes to one row are in one block. */
  TableChanges foldNextBlock() {
    TableChanges changes = new TableChanges(table);
    RowKey previousKey = RowKey.MINIMUM;
    long byteCount = 0;
    ValueSpool spool = new ValueSpool(spillDirectory);
    while (hasRows()
        && (byteCount < MAX_BLOCK_BYTES || cursors.element().key.equals(previousKey))) {
      RowState row = spool.addValues(cursors.remove().takeRow());
      previousKey = row.key();
      changes.addChange(row);
      byteCount += row.estimateHeapBytes();
    }
    return changes;
  }
}
