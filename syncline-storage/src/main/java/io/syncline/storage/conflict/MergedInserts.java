package io.syncline.storage.conflict;

import io.syncline.core.batch.Batch;
import io.syncline.core.batch.ChainHead;
import io.syncline.core.row.RowKey;
import io.syncline.core.row.RowState;
import io.syncline.core.row.Timestamp;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Finds the rows that an author has inserted during a period, in the batches of one merge. */
final class MergedInserts {
  private final List<Batch> batches;
  private @Nullable Map<Integer, List<Batch>> chainsBySiteId;

  /** {@code batches} can be in any order, and have duplicates. */
  MergedInserts(List<Batch> batches) {
    this.batches = batches;
  }

  /**
   * Returns the keys whose INSERT by {@code authorId} can lie after {@code afterClock} and up to
   * {@code lastClock}. Returns empty unless the batches have all its edits of that period.
   */
  Optional<SortedSet<RowKey>> findKeys(int tableId, int authorId, long afterClock, long lastClock) {
    List<Batch> selected = new ArrayList<>();
    long coveredClock = afterClock;
    for (Batch batch : getChain(authorId)) {
      ChainHead predecessor = batch.header().getPredecessorHead();
      if (coveredClock < lastClock
          && batch.header().maxClock() > coveredClock
          && predecessor.maxClock() <= coveredClock
          && predecessor.getForkClock() == 0) {
        selected.add(batch);
        coveredClock = batch.header().maxClock();
      }
    }
    if (coveredClock < lastClock) {
      return Optional.empty();
    }
    Predicate<@Nullable Timestamp> isInPeriod =
        time -> time != null && time.clock() > afterClock && time.clock() <= lastClock;
    SortedSet<RowKey> keys = new TreeSet<>();
    for (Batch batch : selected) {
      forEachRow(
          batch,
          tableId,
          row -> {
            if (isInPeriod.test(row.insertTime()) || isInPeriod.test(row.deletedRow().rowTime())) {
              keys.add(row.key());
            }
          });
    }
    return Optional.of(keys);
  }

  private List<Batch> getChain(int authorId) {
    if (chainsBySiteId == null) {
      chainsBySiteId =
          batches.stream()
              .sorted(Comparator.comparingLong(batch -> batch.header().sequence()))
              .collect(Collectors.groupingBy(batch -> batch.header().siteId()));
    }
    return chainsBySiteId.getOrDefault(authorId, List.of());
  }

  private static void forEachRow(Batch batch, int tableId, Consumer<RowState> consumer) {
    batch.forEachChunk(
        chunk ->
            chunk.decodeSections().stream()
                .filter(section -> section.getTableId() == tableId)
                .forEach(section -> section.forEachRow(consumer)));
  }
}
