package io.syncline.storage.row;

import io.syncline.core.row.RowKey;
import io.syncline.core.row.RowState;
import io.syncline.core.schema.Table;
import io.syncline.pages.file.PageWriteAbortedException;
import io.syncline.pages.sqlite.Database;
import io.syncline.storage.sqlite.InternalRowWriter;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/**
 * The row clocks of one pass. Each cursor reads the stored clocks, and streams the blocks of one
 * new run without retaining them. A later cursor's run overrides an earlier one's. Thread-safe,
 * except that one thread at a time may use a table.
 */
public final class StreamedClocks {
  /** The typical size of a row's entry, for choosing the runs that a new one absorbs. */
  private static final long BYTES_PER_ROW = 20;

  /** The block ids that are left to other commits during the pass. */
  private static final long RESERVED_ID_COUNT = 1 << 20;

  /** Other commits may add or remove runs of this total size in a table. */
  private static final long MAX_OVERWRITTEN_BYTES = 16 << 20;

  private final long maxMergedBytes;
  private final long lastReservedBlockId;
  private final AtomicLong lastBlockId;
  private final Map<Integer, TableChange> changesByTableId = new ConcurrentSkipListMap<>();

  /** {@code addedRuns} has the oldest first, and their ids are not assigned yet. */
  private record TableChange(
      List<ClockRun> initialRuns, List<ClockRun> absorbedRuns, List<ClockRun> addedRuns) {}

  /**
   * {@code database} must show the snapshot of the pass. With {@code compactsLargeRuns}, the pass
   * takes longer, but no compaction has to write its clocks again.
   */
  public StreamedClocks(Database database, boolean compactsLargeRuns) {
    maxMergedBytes = compactsLargeRuns ? Long.MAX_VALUE : RowClocks.MAX_INLINE_COMPACTION_BYTES;
    lastReservedBlockId = TableRuns.readLastBlockId(database) + RESERVED_ID_COUNT;
    lastBlockId = new AtomicLong(lastReservedBlockId);
  }

  /**
   * Opens a cursor whose reads and writes together ascend. Its run also takes the clocks of the
   * stored runs that a compaction would merge with a run of {@code expectedRowCount} rows, which
   * must be 0 for each cursor but the table's first.
   */
  public RowClocks.Cursor openCursor(
      Table table, Database reader, InternalRowWriter output, long expectedRowCount) {
    TableRuns stored = new TableRuns(reader, table.getId(), lastBlockId);
    int absorbedCount =
        expectedRowCount == 0
            ? 0
            : new ClockCompactor(stored)
                .countDueRuns(expectedRowCount * BYTES_PER_ROW, maxMergedBytes);
    return new StreamingCursor(table, stored, absorbedCount, output);
  }

  /**
   * Passes the table id and key of each clock that other commits may have written since the
   * snapshot of the pass. Later cursors must write them all, because the pass's runs hide theirs.
   *
   * @throws PageWriteAbortedException if those commits have changed too many clocks
   */
  public void forEachOverwrittenKey(Database database, BiConsumer<Integer, RowKey> consumer) {
    if (TableRuns.readLastBlockId(database) > lastReservedBlockId) {
      throw new PageWriteAbortedException("other commits have used the ids of the pass's blocks");
    }
    changesByTableId.forEach(
        (tableId, change) -> {
          TableRuns stored = new TableRuns(database, tableId, lastBlockId);
          List<ClockRun> newRuns = subtractRuns(stored.getRuns(), change.initialRuns);
          subtractRuns(change.initialRuns, stored.getRuns());
          ClockScanner scanner = new ClockScanner(newRuns, RowKey.MINIMUM, stored::readBlock);
          for (var entry = scanner.readEntry(); entry != null; entry = scanner.readEntry()) {
            consumer.accept(tableId, entry.copyKey());
          }
        });
  }

  /** Aborts if the result is large. */
  private static List<ClockRun> subtractRuns(List<ClockRun> runs, List<ClockRun> removed) {
    List<ClockRun> remaining = runs.stream().filter(run -> !removed.contains(run)).toList();
    if (remaining.stream().mapToLong(ClockRun::byteCount).sum() > MAX_OVERWRITTEN_BYTES) {
      throw new PageWriteAbortedException(
          "other commits have replaced over " + MAX_OVERWRITTEN_BYTES + " bytes of row clocks");
    }
    return remaining;
  }

  /** Writes the list of runs, given the stored one in {@code database}. It can be repeated. */
  public void writeRuns(Database database, InternalRowWriter output) {
    changesByTableId.forEach(
        (tableId, change) -> {
          TableRuns runs = new TableRuns(database, tableId, lastBlockId);
          runs.getRuns().removeAll(change.absorbedRuns);
          change.addedRuns.forEach(runs::addRun);
          runs.writeChanges(output);
        });
  }

  private final class StreamingCursor extends RowClocks.Cursor {
    private final Table table;
    private final TableRuns stored;
    private final List<ClockRun> absorbedRuns;
    private final InternalRowWriter output;
    private final ClockRunWriter writer;
    private final ClockScanner absorbed;
    private ClockBlock.@Nullable Reader absorbedEntry;

    StreamingCursor(Table table, TableRuns stored, int absorbedCount, InternalRowWriter output) {
      super(table, stored, absorbedCount);
      this.table = table;
      this.stored = stored;
      this.output = output;
      absorbedRuns = List.copyOf(stored.getRuns().subList(0, absorbedCount));
      absorbed = new ClockScanner(absorbedRuns, RowKey.MINIMUM, stored::readBlock);
      absorbedEntry = absorbed.readEntry();
      writer =
          new ClockRunWriter(
              block -> {
                long blockId = lastBlockId.incrementAndGet();
                TableRuns.putBlock(output, blockId, block);
                return blockId;
              });
    }

    @Override
    public @Nullable RowState findClock(RowKey key) {
      ClockBlock.Reader entry = copyEntriesBefore(key);
      if (entry == null) {
        return super.findClock(key);
      }
      return entry.isRecordEmpty() ? null : entry.readClock(table, key);
    }

    @Override
    ClockRunWriter getWriter(RowKey key) {
      if (copyEntriesBefore(key) != null) {
        absorbedEntry = absorbed.readEntry();
      }
      return writer;
    }

    /** Returns the absorbed entry of {@code key}, if any. A null key copies all entries. */
    private ClockBlock.@Nullable Reader copyEntriesBefore(@Nullable RowKey key) {
      for (ClockBlock.Reader entry = absorbedEntry; entry != null; entry = absorbedEntry) {
        int order = key == null ? -1 : entry.compareKey(key.getBytes());
        if (order >= 0) {
          return order == 0 ? entry : null;
        } else if (!entry.isRecordEmpty() || absorbedRuns.size() < stored.getRuns().size()) {
          entry.copyEntry(writer);
        }
        absorbedEntry = absorbed.readEntry();
      }
      return null;
    }

    @Override
    public void finish() {
      copyEntriesBefore(null);
      TableChange change =
          changesByTableId.computeIfAbsent(
              table.getId(),
              id ->
                  new TableChange(List.copyOf(stored.getRuns()), absorbedRuns, new ArrayList<>()));
      change.addedRuns.addAll(writer.finishRun(0));
      absorbedRuns.forEach(run -> stored.deleteBlocks(run, null));
      stored.writeChanges(output);
    }
  }
}
