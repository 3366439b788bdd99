package io.syncline.storage.merge;

import io.syncline.core.batch.Section;
import io.syncline.core.codec.ByteReader;
import io.syncline.core.codec.ByteWriter;
import io.syncline.core.row.RowKey;
import io.syncline.core.schema.Table;
import io.syncline.storage.row.SpillBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Deque;
import java.util.List;
import java.util.function.Consumer;

/**
 * The changes of one merge to one table, decompressed and not yet folded. A block has, per section,
 * the index of its batch, and then its first key and its packed form, both preceded by their
 * length. Used by one thread at a time.
 */
final class TableInput {
  private final int tableId;
  private final BitSet selectedBatchIndexes;
  private final Deque<SpillBuffer.Block> blocks = new ArrayDeque<>();
  private long rowCount;
  private long byteCount;

  /** Collects the sections of one block. */
  static final class BlockBuilder {
    private final ByteWriter writer = new ByteWriter();
    private int rowCount;

    /** Overwrites {@code scratch}. */
    void addSection(int batchIndex, Section section, ByteWriter scratch) {
      if (section.getRowCount() > 0) {
        scratch.clear();
        section.pack(scratch);
        writer.writeVarint(batchIndex);
        writer.writeSizedBytes(section.readFirstKey().getBytes());
        writer.writeSizedBytes(scratch);
        rowCount += section.getRowCount();
      }
    }
  }

  TableInput(int tableId, BitSet selectedBatchIndexes) {
    this.selectedBatchIndexes = selectedBatchIndexes;
    this.tableId = tableId;
  }

  int getTableId() {
    return tableId;
  }

  /** Returns the number of rows before those of different batches are folded. */
  long getRowCount() {
    return rowCount;
  }

  long getByteCount() {
    return byteCount;
  }

  void addBlock(BlockBuilder builder, SpillBuffer buffer) {
    blocks.add(buffer.addBlock(builder.writer.toByteArray()));
    rowCount += builder.rowCount;
    byteCount += builder.writer.getSize();
  }

  /**
   * Passes the folded rows to {@code consumer}, and releases the blocks. The keys ascend within
   * each {@code maxPassBytes} of input.
   */
  void foldRows(Table table, long maxPassBytes, Consumer<TableChanges> consumer) {
    while (!blocks.isEmpty()) {
      TableFolder folder = new TableFolder(table, takeSections(maxPassBytes));
      while (folder.hasRows()) {
        consumer.accept(folder.foldNextBlock());
      }
    }
  }

  private List<TableFolder.Cursor> takeSections(long maxByteCount) {
    List<TableFolder.Cursor> sections = new ArrayList<>();
    for (long takenCount = 0; takenCount < maxByteCount && !blocks.isEmpty(); ) {
      ByteReader reader = new ByteReader(blocks.remove().takeBytes());
      takenCount += reader.getRemaining();
      while (reader.hasRemaining()) {
        boolean isSelected = selectedBatchIndexes.get(reader.readInt("batchIndex"));
        RowKey firstKey = RowKey.fromBytes(reader.readSizedBytes());
        ByteReader packedSection = reader.readSlice(reader.readInt("sectionLength"));
        if (isSelected) {
          sections.add(new TableFolder.Cursor(firstKey, packedSection));
        }
      }
    }
    return sections;
  }
}
