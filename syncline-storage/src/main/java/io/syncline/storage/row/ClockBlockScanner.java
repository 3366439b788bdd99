package io.syncline.storage.row;

import io.syncline.core.row.RowKey;
import io.syncline.storage.sqlite.Database;
import io.syncline.storage.sqlite.Statement;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Finds one table's stored clock blocks for ascending keys. The b-tree has about four blocks per
 * page and so is deep: a search costs as much as reading dozens of neighbours. Each query therefore
 * reads ahead, further while that pays. Blocks after the current one must not change meanwhile.
 */
final class ClockBlockScanner {
  private static final int MIN_READ_COUNT = 3;
  private static final int MAX_READ_COUNT = 192;

  /** A large block is not read ahead. A plain parameter as LIMIT would recompile the statement. */
  private static final String QUERY =
      """
      SELECT first_key, CASE WHEN first_key <= ?2 OR length(block) <= 4096 THEN block ELSE x'' END
      FROM _syncline_clock WHERE table_id = ?1 AND first_key >= coalesce(
        (SELECT max(first_key) FROM _syncline_clock WHERE table_id = ?1 AND first_key <= ?2), x'')
      ORDER BY first_key LIMIT ?3 + 0""";

  private final Database database;
  private final int tableId;
  private List<ClockBlock> blocks = List.of();
  private int blockIndex;
  private int readCount = MIN_READ_COUNT;
  private boolean wasReadAheadUsed;

  ClockBlockScanner(Database database, int tableId) {
    this.database = database;
    this.tableId = tableId;
  }

  /** Maps a result row of {@code first_key, block}. */
  static ClockBlock readBlock(Statement row) {
    return new ClockBlock(RowKey.fromBytes(row.getBytes(0)), row.getBytes(1));
  }

  /** Returns whether {@code key} is in the block that {@link #seekBlock} returned last. */
  boolean isInCurrentBlock(RowKey key) {
    ClockBlock next = findBlock(blockIndex + 1);
    return next == null || key.compareTo(next.firstKey) < 0;
  }

  /** Returns the block whose range has {@code key}. */
  ClockBlock seekBlock(RowKey key) {
    while (!isInCurrentBlock(key)) {
      blockIndex++;
    }
    ClockBlock block = findBlock(blockIndex);
    // The end of the last block of a full read is unknown.
    if (block != null && blockIndex < readCount - 1 && block.bytes.length > 0) {
      wasReadAheadUsed = true;
      return block;
    }
    readCount =
        wasReadAheadUsed
            ? Math.min(MAX_READ_COUNT, readCount * 2)
            : Math.max(MIN_READ_COUNT, readCount / 2);
    wasReadAheadUsed = false;
    blocks =
        database.queryList(QUERY, ClockBlockScanner::readBlock, tableId, key.getBytes(), readCount);
    blockIndex = 0;
    return blocks.isEmpty() ? ClockBlock.EMPTY : blocks.get(0);
  }

  private @Nullable ClockBlock findBlock(int index) {
    return index < blocks.size() ? blocks.get(index) : null;
  }
}
