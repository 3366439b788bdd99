package io.syncline.storage.outbox;

import io.syncline.core.schema.ConvertedKeys;
import io.syncline.core.schema.Table;
import io.syncline.core.value.Value;
import io.syncline.storage.capture.OutboxRecordKind;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Iterator;
import java.util.List;

/**
 * Restores the {@link ConvertedKeys} of end records from their start records, which have the text.
 */
final class TextKeys {
  /** Twice SQLite's trigger depth, because a key change has two starts. Older starts never end. */
  private static final int MAX_START_COUNT = 2_000;

  /** Bounds the keys of starts that never end. The two starts of a key change may exceed it. */
  private static final long MAX_KEY_BYTES = 16 << 20;

  record Start(OutboxRecordKind kind, int tableId, List<Value> key) {
    long countKeyBytes() {
      long byteCount = 0;
      for (Value value : key) {
        byteCount += value.getByteCount();
      }
      return byteCount;
    }
  }

  /** Innermost first. */
  private final Deque<Start> openStarts = new ArrayDeque<>();

  private long keyByteCount;

  void addStart(OutboxRecordKind kind, Table table, List<Value> key) {
    openStarts.addFirst(new Start(kind, table.getId(), key));
    keyByteCount += openStarts.getFirst().countKeyBytes();
    while (openStarts.size() > MAX_START_COUNT
        || (keyByteCount > MAX_KEY_BYTES && openStarts.size() > 2)) {
      keyByteCount -= openStarts.removeLast().countKeyBytes();
    }
  }

  /** Returns the start of an end record, with the stored form of its {@code key}. */
  Start takeStart(OutboxRecordKind endKind, Table table, List<Value> key) {
    if (!ConvertedKeys.isConverted(table, key)) {
      if (!openStarts.isEmpty() && openStarts.getFirst().key.equals(key)) {
        keyByteCount -= openStarts.removeFirst().countKeyBytes();
      }
      return new Start(endKind.getStartKind(), table.getId(), key);
    }
    for (Iterator<Start> starts = openStarts.iterator(); starts.hasNext(); ) {
      Start start = starts.next();
      // The conversion can make an update look like a key change, which has two ends.
      boolean isUpdate =
          start.kind == OutboxRecordKind.UPDATE_START
              && endKind == OutboxRecordKind.DELETE_END
              && !start.key.equals(key);
      if (start.tableId == table.getId()
          && (isUpdate || start.kind == endKind.getStartKind())
          && ConvertedKeys.isConversionOf(table, key, start.key)) {
        starts.remove();
        keyByteCount -= start.countKeyBytes();
        return start;
      }
    }
    return new Start(endKind.getStartKind(), table.getId(), ConvertedKeys.formatKey(table, key));
  }
}
