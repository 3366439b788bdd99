package io.syncline.storage.row;

import io.syncline.core.codec.MalformedDataException;
import io.syncline.core.row.RowKey;
import io.syncline.core.schema.Catalog;
import io.syncline.core.schema.Table;
import io.syncline.pages.sqlite.Database;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Finds the corrupt blocks of all row clocks. An intact checksum does not suffice: release 0.2.0
 * could give one block id to two runs.
 */
final class ClockValidation {
  private final Map<Long, Table> tablesByBlockId = new HashMap<>();
  private final Set<Long> corruptBlockIds = new HashSet<>();
  private final Map<Integer, Table> corruptTablesById = new TreeMap<>();
  private final List<DamagedRange> damagedRanges = new ArrayList<>();

  /** Reads every block, in the caller's transaction or snapshot. */
  ClockValidation(Database database, Catalog catalog) {
    for (Table table : catalog.getTables()) {
      TableRuns runs = new RowClocks(database).getRuns(table.getId(), database);
      for (ClockRun run : runs.getRuns()) {
        new RunValidator(table, runs, run.afterKey())
            .validateBlock(run.rootBlockId(), run.height(), RowKey.MINIMUM, null);
      }
    }
  }

  List<Table> getCorruptTables() {
    return List.copyOf(corruptTablesById.values());
  }

  List<DamagedRange> getDamagedRanges() {
    return damagedRanges;
  }

  boolean isCorrupt(long blockId) {
    return corruptBlockIds.contains(blockId);
  }

  boolean belongsToIntactTable(long blockId) {
    Table table = tablesByBlockId.get(blockId);
    return table != null && !corruptTablesById.containsKey(table.getId());
  }

  private final class RunValidator {
    private final Table table;
    private final TableRuns runs;
    private final RowKey afterKey;

    RunValidator(Table table, TableRuns runs, RowKey afterKey) {
      this.table = table;
      this.runs = runs;
      this.afterKey = afterKey;
    }

    /** The keys must follow {@code previousKey}, and end with {@code lastKey} except in a root. */
    void validateBlock(long blockId, int height, RowKey previousKey, @Nullable RowKey lastKey) {
      Table otherOwner = tablesByBlockId.putIfAbsent(blockId, table);
      if (otherOwner != null) {
        corruptTablesById.put(otherOwner.getId(), otherOwner);
      }
      if (otherOwner != null || !hasValidEntries(blockId, height, previousKey, lastKey)) {
        corruptBlockIds.add(blockId);
        damagedRanges.add(new DamagedRange(table.getId(), previousKey, lastKey));
        corruptTablesById.put(table.getId(), table);
      }
    }

    private boolean hasValidEntries(
        long blockId, int height, RowKey previousKey, @Nullable RowKey lastKey) {
      try {
        RowKey lowerBound = previousKey;
        for (ClockBlock.Reader entry = ClockBlock.openReader(runs.readBlock(blockId));
            entry.advanceEntry(); ) {
          RowKey key = entry.copyKey();
          if (key.compareTo(lowerBound) <= 0) {
            return false;
          } else if (height > 0 && key.compareTo(afterKey) > 0) {
            validateBlock(entry.openRecord().readVarint(), height - 1, lowerBound, key);
          } else if (height == 0 && !table.isDropped() && !entry.isRecordEmpty()) {
            entry.readClock(table, key);
          }
          lowerBound = key;
        }
        return lastKey == null || lastKey.equals(lowerBound);
      } catch (MalformedDataException e) {
        return false;
      }
    }
  }
}
