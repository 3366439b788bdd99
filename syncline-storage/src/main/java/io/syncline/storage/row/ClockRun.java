package io.syncline.storage.row;

import io.syncline.core.row.RowKey;

/**
 * An immutable tree of {@link ClockBlock}s with row clocks of one table. A leaf maps row keys to
 * {@link RowClockCodec} records; an empty record removes the clock. A higher block maps the last
 * key of each child to its varint block id. The run with the greatest id that has a key decides.
 *
 * @param runId odd for the output of an unfinished compaction, and otherwise even
 * @param height the number of levels above the leaves
 * @param byteCount the size of the leaves
 * @param afterKey a compaction has moved the keys up to this one, and deleted their blocks
 */
record ClockRun(long runId, long rootBlockId, int height, long byteCount, RowKey afterKey) {
  boolean isUnfinished() {
    return runId % 2 == 1;
  }

  boolean isPartlyCompacted() {
    return !afterKey.equals(RowKey.MINIMUM);
  }

  ClockRun withAfterKey(RowKey key) {
    return new ClockRun(runId, rootBlockId, height, byteCount, key);
  }
}
