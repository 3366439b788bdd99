package io.syncline.storage.merge;

import io.syncline.core.batch.Section;
import io.syncline.core.schema.Table;
import java.util.Deque;
import java.util.List;

/**
 * All changes of one merge to one table, decompressed and not yet folded.
 *
 * @param packedBlocks the sections of small batches, as {@link SmallBatchRows} packs them
 */
record TableInput(Table table, List<Section> sections, Deque<byte[]> packedBlocks) {
  private static final int PACKED_BYTES_PER_ROW = 64;

  /** Call it once. The result takes the sections over. */
  TableFolder openFolder() {
    TableFolder folder =
        new TableFolder(
            table,
            sections,
            SmallBatchRows.takeSortedRows(table.getId(), packedBlocks, Long.MAX_VALUE));
    sections.clear();
    return folder;
  }

  long estimateRowCount() {
    return sections.stream().mapToLong(Section::getRowCount).sum()
        + packedBlocks.stream().mapToLong(block -> block.length / PACKED_BYTES_PER_ROW).sum();
  }
}
