package io.syncline.sync.integrity;

import io.syncline.storage.integrity.ScanPosition;
import io.syncline.sync.runtime.Address;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;

/**
 * The depots with which a serving depot must compare every row, and the ranges that each has yet to
 * answer. It is not stored, because a depot begins a full pass at each start. Confined to the event
 * loop.
 */
final class PendingRanges {
  private static final int MAX_RANGE_COUNT = 256;
  private static final ScanRange ALL_ROWS = new ScanRange(ScanPosition.START, ScanPosition.END);

  private final Map<Address, Deque<ScanRange>> rangesByDepot = new LinkedHashMap<>();

  /** The positions after {@code start}, up to and including {@code end}. */
  record ScanRange(ScanPosition start, ScanPosition end) {}

  void setDepots(List<Address> depots) {
    rangesByDepot.keySet().retainAll(depots);
    depots.forEach(depot -> rangesByDepot.putIfAbsent(depot, new ArrayDeque<>()));
  }

  List<Address> listDepots() {
    return List.copyOf(rangesByDepot.keySet());
  }

  /** Makes {@code part} pending for every depot but {@code comparedDepot}. */
  void addPart(LocalPart part, Address comparedDepot) {
    rangesByDepot.forEach(
        (depot, ranges) -> {
          if (!depot.equals(comparedDepot) && !ranges.contains(ALL_ROWS)) {
            boolean isAdjacent = !ranges.isEmpty() && ranges.getLast().end().equals(part.start());
            ranges.add(
                new ScanRange(isAdjacent ? ranges.removeLast().start() : part.start(), part.end()));
            if (ranges.size() > MAX_RANGE_COUNT || ranges.contains(ALL_ROWS)) {
              ranges.clear();
              ranges.add(ALL_ROWS);
            }
          }
        });
  }

  Optional<ScanRange> findNextRange(Address depot) {
    return Optional.ofNullable(rangesByDepot.get(depot)).map(Deque::peekFirst);
  }

  /** Removes the positions up to {@code end} from the range of {@link #findNextRange}. */
  void advanceRange(Address depot, ScanPosition end) {
    Deque<ScanRange> ranges = Objects.requireNonNull(rangesByDepot.get(depot));
    ScanRange range = ranges.removeFirst();
    if (!range.end().equals(end)) {
      ranges.addFirst(new ScanRange(end, range.end()));
    }
  }
}
