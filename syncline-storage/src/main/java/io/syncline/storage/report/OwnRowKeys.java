package io.syncline.storage.report;

import io.syncline.core.batch.Batch;
import io.syncline.core.batch.ChainHead;
import io.syncline.core.row.RowKey;
import io.syncline.storage.batch.SealedBatches;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import org.jspecify.annotations.Nullable;

/**
 * A superset of the keys of the rows that a site has written, for the tables whose row clocks one
 * scan has searched. The site's later batches extend it, so that further checks need no scan. Not
 * thread-safe.
 */
public final class OwnRowKeys {
  /** Bounds the heap at about 10 MB. Tables that do not fit are scanned by each check. */
  private static final int MAX_KEY_COUNT = 100_000;

  /** Bounds the time for which own rows that no seal wrote are missed, such as restored ones. */
  private static final int MAX_REFRESH_COUNT = 240;

  private final Map<Integer, NavigableSet<RowKey>> keysByTableId = new HashMap<>();
  private ChainHead head = ChainHead.EMPTY;
  private int schemaVersion;
  private int refreshCount;

  /** Adds the keys of the batches that were sealed since the last call. Call it in a snapshot. */
  void refreshKeys(SealedBatches sealed, int version) {
    ChainHead newHead = sealed.getChainHead();
    if (version != schemaVersion
        || ++refreshCount == MAX_REFRESH_COUNT
        || !sealed.canContain(head)) {
      clearKeys();
    }
    schemaVersion = version;
    for (long sequence = head.sequence();
        sequence < newHead.sequence() && !keysByTableId.isEmpty();
        sequence++) {
      List<Batch> next = sealed.listBatches(sequence, 1);
      if (next.isEmpty()
          || next.get(0).header().sequence() != sequence + 1
          || next.get(0).header().schemaVersion() != version
          || next.get(0).header().editCount() > countFreeKeys()) {
        clearKeys();
      } else {
        next.get(0).forEachRow((tableId, row) -> addKey(tableId, row.key()));
      }
    }
    head = newHead;
  }

  /** Returns the modifiable keys of a table; null if it needs a scan. */
  @Nullable NavigableSet<RowKey> findKeys(int tableId) {
    return keysByTableId.get(tableId);
  }

  int countFreeKeys() {
    return MAX_KEY_COUNT - keysByTableId.values().stream().mapToInt(NavigableSet::size).sum();
  }

  void putKeys(int tableId, NavigableSet<RowKey> keys) {
    keysByTableId.put(tableId, keys);
  }

  private void addKey(int tableId, RowKey key) {
    NavigableSet<RowKey> keys = keysByTableId.get(tableId);
    if (keys != null) {
      keys.add(key);
    }
  }

  private void clearKeys() {
    keysByTableId.clear();
    refreshCount = 0;
  }
}
