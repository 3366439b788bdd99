package io.syncline.storage.inspect;

import io.syncline.core.batch.Chunk;
import io.syncline.core.batch.Section;
import io.syncline.core.row.RowKey;
import io.syncline.core.row.RowState;
import java.util.ArrayList;
import java.util.List;

/** Finds the states of one row in a sequence of chunks, decoding a bounded group on all cores. */
final class RowSearch {
  private static final long MAX_GROUP_BYTES = 64 << 20;
  private static final int MAX_GROUP_CHUNK_COUNT = 4096;

  private final int tableId;
  private final RowKey key;
  private final List<Chunk> group = new ArrayList<>();
  private final List<RowState> matches = new ArrayList<>();
  private long groupBytes;

  RowSearch(int tableId, RowKey key) {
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

  /** Returns the matches in the order of their chunks. */
  List<RowState> finishSearch() {
    searchGroup();
    return matches;
  }

  private void searchGroup() {
    group.parallelStream().map(this::searchChunk).toList().forEach(matches::addAll);
    group.clear();
    groupBytes = 0;
  }

  private List<RowState> searchChunk(Chunk chunk) {
    List<RowState> found = new ArrayList<>(1);
    for (Section section : chunk.decodeSections()) {
      if (section.getTableId() == tableId) {
        section.forEachRow(
            row -> {
              if (row.key().equals(key)) {
                found.add(row);
              }
            });
      }
    }
    return found;
  }
}
