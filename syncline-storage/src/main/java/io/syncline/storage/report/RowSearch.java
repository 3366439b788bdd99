package io.syncline.storage.report;

import io.syncline.core.batch.Chunk;
import io.syncline.core.batch.Section;
import io.syncline.core.row.RowKey;
import io.syncline.core.row.RowState;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.stream.Stream;

/** Finds the states of one row in a sequence of chunks, decoding a bounded group on all cores. */
final class RowSearch {
  private static final long MAX_GROUP_BYTES = 64 << 20;
  private static final int MAX_GROUP_CHUNK_COUNT = 4096;

  private final int tableId;
  private final RowKey key;
  private final List<Chunk> group = new ArrayList<>();
  private final Consumer<RowState> consumer;
  private long groupBytes;

  /** {@code consumer} gets the matches in the order of their chunks, on the calling thread. */
  RowSearch(int tableId, RowKey key, Consumer<RowState> consumer) {
    this.consumer = consumer;
    this.tableId = tableId;
    this.key = key;
  }

  void addChunk(Chunk chunk) {
    group.add(chunk);
    groupBytes += chunk.estimateSectionBytes();
    if (groupBytes >= MAX_GROUP_BYTES || group.size() >= MAX_GROUP_CHUNK_COUNT) {
      searchGroup();
    }
  }

  void finishSearch() {
    searchGroup();
  }

  private void searchGroup() {
    group.parallelStream().flatMap(this::searchChunk).toList().forEach(consumer);
    group.clear();
    groupBytes = 0;
  }

  private Stream<RowState> searchChunk(Chunk chunk) {
    return chunk.decodeSections().stream()
        .filter(section -> section.getTableId() == tableId)
        .flatMap(section -> findRow(section).stream());
  }

  /** The keys of a section ascend, so the search ends at the first one that is not smaller. */
  private Optional<RowState> findRow(Section section) {
    for (Iterator<RowState> rows = section.readRows(); rows.hasNext(); ) {
      RowState row = rows.next();
      if (row.key().compareTo(key) >= 0) {
        return row.key().equals(key) ? Optional.of(row) : Optional.empty();
      }
    }
    return Optional.empty();
  }
}
