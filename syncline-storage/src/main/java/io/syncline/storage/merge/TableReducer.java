package io.syncline.storage.merge;

import io.syncline.core.row.RowKey;
import io.syncline.core.row.RowState;
import io.syncline.core.schema.Table;
import io.syncline.storage.row.ValueSpool;
import java.nio.file.Path;
import java.util.Iterator;
import java.util.List;

/**
 * Merges the sorted sections of one table into blocks of folded rows. A section is opened only when
 * its first key is due. Used by one thread at a time.
 */
final class TableReducer {
  /** Small blocks stay in the CPU's cache, and a young collection copies little. */
  private static final long MAX_BLOCK_BYTES = 128 << 10;

  private final Table table;
  private final Path spillDirectory;
  private final KeyHeap<Cursor> cursors = new KeyHeap<>();

  private interface Cursor {
    /** Returns the row at the least key, and queues the cursors of the rows after it. */
    RowState takeRow();
  }

  /** The unopened sections of a block. */
  private final class BlockCursor implements Cursor {
    private final SectionBlock.Reader sections;

    BlockCursor(SectionBlock.Reader sections) {
      this.sections = sections;
    }

    @Override
    public RowState takeRow() {
      Iterator<RowState> rows = sections.readSection(table.getId()).readRowsWithSeenInserts();
      cursors.replaceLeastKey(sections.readFirstKey());
      RowState taken = rows.next();
      if (rows.hasNext()) {
        SectionCursor section = new SectionCursor(rows);
        cursors.addElement(section.row.key(), section);
      }
      return taken;
    }
  }

  private final class SectionCursor implements Cursor {
    private final Iterator<RowState> laterRows;
    private RowState row;

    SectionCursor(Iterator<RowState> rows) {
      row = rows.next();
      laterRows = rows;
    }

    @Override
    public RowState takeRow() {
      RowState taken = row;
      if (laterRows.hasNext()) {
        row = laterRows.next();
        cursors.replaceLeastKey(row.key());
      } else {
        cursors.replaceLeastKey(null);
      }
      return taken;
    }
  }

  TableReducer(Table table, List<SectionBlock.Reader> blocks, Path spillDirectory) {
    this.spillDirectory = spillDirectory;
    this.table = table;
    for (SectionBlock.Reader block : blocks) {
      RowKey firstKey = block.readFirstKey();
      if (firstKey != null) {
        cursors.addElement(firstKey, new BlockCursor(block));
      }
    }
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
        && (byteCount < MAX_BLOCK_BYTES || cursors.getLeastKey().equals(previousKey))) {
      RowState row = cursors.getLeastElement().takeRow();
      byteCount += row.estimateHeapBytes();
      previousKey = row.key();
      changes.addChange(byteCount < MAX_BLOCK_BYTES ? row : spool.addValues(row));
    }
    return changes;
  }
}
