package io.syncline.storage;

import io.syncline.core.migration.Migration;
import io.syncline.core.row.Cell;
import io.syncline.core.row.RowKey;
import io.syncline.core.row.RowState;
import io.syncline.core.row.Timestamp;
import io.syncline.core.schema.Table;
import io.syncline.storage.batch.AppliedBatches;
import io.syncline.storage.batch.MissingWriteDetector;
import io.syncline.storage.collection.BatchReconstruction;
import io.syncline.storage.integrity.RowStateReader;
import io.syncline.storage.row.RowClocks;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Finds the writes of other authors that a site of an abandoned branch shows, and that the kept
 * branch lacks. Their authors' directories can be lost.
 */
final class ForeignWrites {
  private ForeignWrites() {}

  /**
   * Passes each such DELETE, UPDATE and INSERT to {@code consumer}. An INSERT has the row's present
   * values. Call it on a snapshot of {@code abandoned}.
   */
  static void forEachMissingWrite(
      Replica abandoned, Replica kept, BiConsumer<Table, RowState> consumer) {
    MissingWriteDetector detector =
        new MissingWriteDetector(kept.getDatabase(), kept.getSchema().getCatalog());
    AppliedBatches applied = new AppliedBatches(kept.getDatabase());
    Map<Integer, Long> appliedClocks = new HashMap<>();
    try (RowStateReader states = new RowStateReader(abandoned.getDatabase())) {
      for (Table table : abandoned.getSchema().getCatalog().getLiveTables()) {
        new RowClocks(abandoned.getDatabase())
            .forEachClock(
                table,
                clock -> {
                  List<Timestamp> missingTimes =
                      BatchReconstruction.listWriteTimes(
                          detector.selectMissingWrites(table.getId(), clock));
                  Predicate<@Nullable Timestamp> isMissing =
                      time ->
                          time != null
                              && time.siteId() != 0
                              && time.siteId() != Migration.RESIDUAL_SITE_ID
                              && time.siteId() != abandoned.getSiteId()
                              && (missingTimes.contains(time)
                                  || time.clock()
                                      > appliedClocks.computeIfAbsent(
                                          time.siteId(), applied::getMaxClock));
                  if (BatchReconstruction.listWriteTimes(clock).stream().anyMatch(isMissing)) {
                    listEdits(table, clock.key(), states, isMissing)
                        .forEach(edit -> consumer.accept(table, edit));
                  }
                });
      }
    }
  }

  private static List<RowState> listEdits(
      Table table, RowKey key, RowStateReader states, Predicate<@Nullable Timestamp> isMissing) {
    RowState row = states.readState(table, key);
    List<RowState> edits = new ArrayList<>();
    Timestamp deleteTime = row.deleteTime();
    if (deleteTime != null && isMissing.test(deleteTime)) {
      edits.add(RowState.ofDelete(key, deleteTime));
    }
    Timestamp insertTime = row.insertTime();
    if (insertTime == null || !row.isVisible() || !states.containsRow(table, key)) {
      return edits;
    }
    Stream<Cell> cells = row.cells().stream().filter(cell -> cell.value() != null);
    if (isMissing.test(insertTime)) {
      edits.add(
          new RowState(
              key,
              insertTime,
              null,
              cells
                  .filter(cell -> !table.getColumn(cell.columnId()).isDropped())
                  .map(
                      cell ->
                          cell.timestamp().isAfter(insertTime)
                              ? cell
                              : new Cell(cell.columnId(), insertTime, cell.value()))
                  .toList()));
    } else {
      cells
          .filter(cell -> isMissing.test(cell.timestamp()))
          .collect(Collectors.groupingBy(Cell::timestamp, LinkedHashMap::new, Collectors.toList()))
          .values()
          .forEach(update -> edits.add(RowState.ofUpdate(key, update)));
    }
    return edits;
  }
}
