package io.syncline.storage.merge;

import io.syncline.core.schema.Table;
import io.syncline.storage.row.SpillBuffer;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Deque;
import java.util.List;
import java.util.function.Consumer;

/**
 * The changes of one merge to one table, decompressed and not yet folded. Used by one thread at a
 * time.
 */
final class TableInput {
  private final int tableId;
  private final Path spillDirectory;
  private final BitSet selectedBatchIndexes;
  private final Deque<SpillBuffer.Block> blocks = new ArrayDeque<>();
  private long rowCount;
  private long byteCount;

  TableInput(int tableId, BitSet selectedBatchIndexes, Path spillDirectory) {
    this.spillDirectory = spillDirectory;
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

  void addBlock(SectionBlock block, SpillBuffer buffer) {
    blocks.add(buffer.addBlock(block.getBytes()));
    rowCount += block.getRowCount();
    byteCount += block.getBytes().length;
  }

  /**
   * Passes the folded rows to {@code consumer}, and releases the blocks. The keys ascend within
   * each {@code maxPassBytes} of input.
   */
  void foldRows(Table table, long maxPassBytes, Consumer<TableChanges> consumer) {
    while (!blocks.isEmpty()) {
      TableReducer reducer = new TableReducer(table, takeBlocks(maxPassBytes), spillDirectory);
      while (reducer.hasRows()) {
        consumer.accept(reducer.foldNextBlock());
      }
    }
  }

  private List<SectionBlock.Reader> takeBlocks(long maxByteCount) {
    List<SectionBlock.Reader> readers = new ArrayList<>();
    for (long takenCount = 0; takenCount < maxByteCount && !blocks.isEmpty(); ) {
      byte[] bytes = blocks.remove().takeBytes();
      takenCount += bytes.length;
      readers.add(new SectionBlock.Reader(bytes, selectedBatchIndexes));
    }
    return readers;
  }
}
