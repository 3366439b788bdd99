package io.syncline.storage.merge;

import io.syncline.core.batch.Section;
import io.syncline.core.codec.ByteReader;
import io.syncline.core.codec.ByteWriter;
import io.syncline.core.row.RowKey;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Sections of one table in the order of their first keys. Each has the index of its batch, and then
 * its first key and its packed form, both preceded by their length.
 */
final class SectionBlock {
  private final byte[] bytes;
  private int rowCount;

  record Entry(int batchIndex, RowKey firstKey, Section section) {}

  /** Reads the sections of selected batches. */
  static final class Reader {
    private final ByteReader reader;
    private final BitSet selectedBatchIndexes;

    Reader(byte[] bytes, BitSet selectedBatchIndexes) {
      reader = new ByteReader(bytes);
      this.selectedBatchIndexes = selectedBatchIndexes;
    }

    /**
     * Returns the next section's first key, or null at the end. {@link #readSection} must follow.
     */
    @Nullable RowKey readFirstKey() {
      while (reader.hasRemaining()) {
        boolean isSelected = selectedBatchIndexes.get(reader.readInt("batchIndex"));
        byte[] key = reader.readSizedBytes();
        if (isSelected) {
          return RowKey.fromBytes(key);
        }
        reader.skipBytes(reader.readInt("sectionLength"));
      }
      return null;
    }

    Section readSection(int tableId) {
      return Section.unpack(tableId, reader.readSlice(reader.readInt("sectionLength")));
    }
  }

  /** Sorts {@code entries}, and overwrites {@code scratch} and {@code packed}. */
  SectionBlock(List<Entry> entries, ByteWriter scratch, ByteWriter packed) {
    entries.sort((left, right) -> left.firstKey.compareTo(right.firstKey));
    scratch.clear();

    for (Entry entry : entries) {
      packed.clear();
      entry.section.pack(packed);
      scratch.writeVarint(entry.batchIndex);
      scratch.writeSizedBytes(entry.firstKey.getBytes());
      scratch.writeSizedBytes(packed);
      rowCount += entry.section.getRowCount();
    }
    bytes = scratch.toByteArray();
  }

  byte[] getBytes() {
    return bytes;
  }

  int getRowCount() {
    return rowCount;
  }
}
