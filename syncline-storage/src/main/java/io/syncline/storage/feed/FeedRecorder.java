package io.syncline.storage.feed;

import io.syncline.core.row.RowKey;
import io.syncline.core.schema.Catalog;
import io.syncline.core.schema.Table;
import io.syncline.pages.sqlite.Database;
import io.syncline.storage.component.MergeObserver;
import io.syncline.storage.component.MergeOutput;
import io.syncline.storage.component.ObservedTable;
import io.syncline.storage.component.ResolvedRow;
import io.syncline.storage.component.RowObserver;
import io.syncline.storage.outbox.OutboxKeys;
import io.syncline.storage.sqlite.InternalRowWriter;
import io.syncline.storage.sqlite.SqlInternalRowWriter;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/** Adds the changed keys of one commit to the {@link FeedLog}. */
final class FeedRecorder implements MergeObserver {
  /** A commit has fewer blocks than this, since each counts for {@link FeedLog#ROW_BYTES}. */
  private static final int BLOCK_INDEX_BITS = 22;

  /** The tables that a feed selects. */
  private final Set<Integer> tableIds;

  private final boolean hasListeners;
  private final Map<Integer, Integer> keyCountsByTableId = new HashMap<>();
  private final long firstBlockId;
  private final LongSupplier timeSource;
  private final Set<Integer> reloadedTableIds = new HashSet<>();
  private long blockCount;
  private long byteCount;
  private long keyCount;

  private FeedRecorder(
      Set<Integer> tableIds, boolean hasListeners, long firstBlockId, LongSupplier timeSource) {
    this.hasListeners = hasListeners;
    this.tableIds = tableIds;
    this.firstBlockId = firstBlockId;
    this.timeSource = timeSource;
  }

  /** Returns empty, after two lookups, if the site has no feed or listener. */
  static Optional<FeedRecorder> createRecorder(Database database, LongSupplier timeSource) {
    Set<Integer> tableIds = FeedStore.readSelectedTableIds(database);
    boolean hasListeners = FeedStore.hasListeners(database);
    return tableIds.isEmpty() && !hasListeners
        ? Optional.empty()
        : Optional.of(
            new FeedRecorder(
                tableIds,
                hasListeners,
                database.queryLong("SELECT random()")
                    >>> (BLOCK_INDEX_BITS + 1)
                    << BLOCK_INDEX_BITS,
                timeSource));
  }

  @Override
  public RowObserver openTable(ObservedTable observed) {
    if (!needsKeys(observed.table())) {
      return row -> {};
    }
    return new RowObserver() {
      private KeyBlock block = new KeyBlock(observed.table());
      private boolean isRecording = true;

      @Override
      public void observeRow(ResolvedRow row) {
        if (isRecording && row.operation() != null) {
          block.addKey(row.change().key(), 0);
          if (block.isFull()) {
            finishRange();
          }
        }
      }

      @Override
      public void finishRange() {
        writeBlock(block, observed.output()::putRangeRow);
        isRecording = needsKeys(observed.table());
        block = new KeyBlock(observed.table());
      }
    };
  }

  @Override
  public void observeRepairedRow(Table table, RowKey key, MergeOutput output) {
    if (needsKeys(table)) {
      KeyBlock block = new KeyBlock(table);
      block.addKey(key, 0);
      writeBlock(block, output::putRow);
    }
  }

  /** Commits the keys of the outbox's writes up to {@code lastSequence}, with their sequences. */
  void recordOutbox(Database database, Catalog catalog, long lastSequence) {
    if (tableIds.isEmpty()) {
      return;
    }
    InternalRowWriter output = new SqlInternalRowWriter(database);
    Map<Integer, KeyBlock> blocksByTableId = new TreeMap<>();
    OutboxKeys.forEachKey(
        database,
        catalog,
        0,
        lastSequence,
        (table, key, sequence) -> {
          if (tableIds.contains(table.getId())) {
            KeyBlock block =
                blocksByTableId.computeIfAbsent(table.getId(), id -> new KeyBlock(table));
            block.addKey(key, sequence);
            if (block.isFull()) {
              blocksByTableId.remove(table.getId());
              writeBlock(block, output::putRow);
            }
          }
        });
    blocksByTableId.values().forEach(block -> writeBlock(block, output::putRow));
    finishCommit(database, output);
  }

  /** Commits that any row of {@code tables} can have changed. */
  void recordReloads(Database database, List<Table> tables, ReloadReason reason) {
    InternalRowWriter output = new SqlInternalRowWriter(database);
    tables.stream()
        .filter(this::needsKeys)
        .forEach(table -> writeReload(table, reason, output::putRow));
    finishCommit(database, output);
  }

  private synchronized boolean needsKeys(Table table) {
    return (hasListeners || tableIds.contains(table.getId()))
        && !reloadedTableIds.contains(table.getId());
  }

  /** Counts the keys of {@code block}, of which only a feed takes more than a listener does. */
  private boolean exceedsLimit(KeyBlock block) {
    int tableId = block.getTable().getId();
    long totalByteCount = byteCount + block.getByteCount();
    return tableIds.contains(tableId)
        ? totalByteCount > FeedLog.MAX_BYTES / 2
        : totalByteCount > 2 * ChangedKeys.MAX_KEY_BYTES
            || keyCountsByTableId.merge(tableId, block.getKeyCount(), Integer::sum)
                > ChangedKeys.MAX_KEY_COUNT;
  }

  private synchronized void writeBlock(
      KeyBlock block, BiConsumer<String, @Nullable Object[]> output) {
    Table table = block.getTable();
    if (block.getKeyCount() == 0) {
      return;
    } else if (exceedsLimit(block)) {
      writeReload(table, ReloadReason.SIZE_LIMIT, output);
      return;
    }
    keyCount += block.getKeyCount();
    byteCount += FeedLog.ROW_BYTES + block.getByteCount();
    output.accept(
        FeedLog.BLOCK_TABLE,
        new @Nullable Object[] {
          firstBlockId + blockCount++, table.getId(), null, block.encodeKeys(), block.formatJson()
        });
  }

  private synchronized void writeReload(
      Table table, ReloadReason reason, BiConsumer<String, @Nullable Object[]> output) {
    if (reloadedTableIds.add(table.getId())) {
      byteCount += FeedLog.ROW_BYTES;
      output.accept(
          FeedLog.BLOCK_TABLE,
          new @Nullable Object[] {
            firstBlockId + blockCount++, table.getId(), reason.getName(), null, "[null]"
          });
    }
  }

  @Override
  public synchronized void finishCommit(Database database, InternalRowWriter output) {
    if (blockCount > 0) {
      new FeedLog(database)
          .appendCommit(
              output,
              firstBlockId,
              firstBlockId + blockCount - 1,
              byteCount,
              keyCount,
              timeSource.getAsLong());
    }
  }
}
