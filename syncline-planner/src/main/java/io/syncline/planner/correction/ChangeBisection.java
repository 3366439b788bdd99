package io.syncline.planner.correction;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Finds the single changes that alter the result of an experiment, by applying prefixes of a list
 * of changes. It reorders the list where the experiment fails on a prefix, as it can on a child row
 * without its parent.
 *
 * @param <R> the result, which is compared with {@code equals}
 */
final class ChangeBisection<R> {
  /** A group of up to this many changes is split by trying every subset: at most 254 runs. */
  static final int MAX_EXHAUSTIVE_GROUP_SIZE = 8;

  private final List<Integer> changeIds;
  private final Function<List<Integer>, Optional<R>> experiment;

  /** Gives the subsets of its argument that are likely to be independent of the rest. */
  private final Function<List<Integer>, List<List<Integer>>> groupProposer;

  /** By the length of the prefix. Everything before the first entry is searched. */
  private final NavigableMap<Integer, R> results = new TreeMap<>();

  /**
   * Changes that turn {@code before} into {@code after}.
   *
   * @param changeIds one change, or a group that the search cannot split
   * @param before null if the experiment fails without any change
   */
  record Cause<R>(List<Integer> changeIds, @Nullable R before, R after) {}

  /** {@code experiment} receives the changes to apply, and gives {@code finalResult} for all. */
  ChangeBisection(
      List<Integer> changeIds,
      Function<List<Integer>, Optional<R>> experiment,
      R finalResult,
      Function<List<Integer>, List<List<Integer>>> groupProposer) {
    this.groupProposer = groupProposer;
    this.changeIds = new ArrayList<>(changeIds);
    this.experiment = experiment;
    results.put(changeIds.size(), finalResult);
  }

  /**
   * Call it first. Returns the changes without which the experiment fails, if there are any.
   *
   * @param groupOffsets separate the likely causes from the others
   */
  Optional<Cause<R>> startSearch(Collection<Integer> groupOffsets) {
    int start = trySplit(0) ? 0 : isolateGroup(0, changeIds.size());
    groupOffsets.stream().filter(offset -> offset > start).forEach(this::trySplit);
    return start == 0
        ? Optional.empty()
        : Optional.of(
            new Cause<>(
                List.copyOf(changeIds.subList(0, start)), null, results.firstEntry().getValue()));
  }

  /** Returns the next cause that has a change outside {@code knownIds}; empty after the last. */
  Optional<Cause<R>> findNextCause(Set<Integer> knownIds) {
    while (results.size() > 1) {
      int start = results.firstKey();
      R before = results.firstEntry().getValue();
      Map.Entry<Integer, R> next = results.higherEntry(start);
      List<Integer> range = changeIds.subList(start, next.getKey());
      if (before.equals(next.getValue()) || knownIds.containsAll(range)) {
        results.remove(start);
      } else if (!splitRange(start, next.getKey())) {
        results.remove(start);
        return Optional.of(new Cause<>(List.copyOf(range), before, next.getValue()));
      }
    }
    return Optional.empty();
  }

  private boolean splitRange(int start, int end) {
    for (int length = (end - start) / 2; length > 0; length /= 2) {
      if (trySplit(start + length)) {
        return true;
      }
    }
    return end - start > 1 && (isolateGroup(start, end) < end || trySplitAtAnySubset(start, end));
  }

  /** {@link #isolateGroup} has already tried to remove each single change. */
  private boolean trySplitAtAnySubset(int start, int end) {
    List<Integer> ids = List.copyOf(changeIds.subList(start, end));
    if (ids.size() > MAX_EXHAUSTIVE_GROUP_SIZE) {
      return false;
    }
    for (long mask = 1; mask < (1L << ids.size()) - 1; mask++) {
      List<Integer> subset = BitSet.valueOf(new long[] {mask}).stream().mapToObj(ids::get).toList();
      if (subset.size() > 1 && tryRemove(subset, end)) {
        return trySplit(end - subset.size());
      }
    }
    return false;
  }

  /**
   * Moves a minimal group of changes with which the experiment succeeds to the start of the range,
   * and returns the group's end.
   */
  private int isolateGroup(int start, int end) {
    int groupEnd = end;
    for (int length = (end - start) / 2; length > 0; ) {
      int previousEnd = groupEnd;
      for (int index = groupEnd - length;
          index >= start && groupEnd - start > length;
          index -= length) {
        if (tryRemove(changeIds.subList(index, index + length), groupEnd)) {
          groupEnd -= length;
        }
      }
      if (groupEnd == previousEnd && length == 1) {
        groupEnd -= removeSubgroup(start, groupEnd);
      }
      length = groupEnd == previousEnd ? length / 2 : length;
    }
    return trySplit(groupEnd) ? groupEnd : end;
  }

  /**
   * Changes that exchange UNIQUE values can only be removed together. Tries the proposed groups,
   * and each pair and prefix with the first change, and returns the number of removed changes.
   */
  private int removeSubgroup(int start, int end) {
    List<Integer> ids = List.copyOf(changeIds.subList(start, end));
    if (ids.size() <= 2) {
      return 0;
    }
    List<List<Integer>> groups = new ArrayList<>(groupProposer.apply(ids));
    ids.stream().skip(1).forEach(id -> groups.add(List.of(ids.get(0), id)));
    IntStream.range(3, ids.size() - 1).forEach(length -> groups.add(ids.subList(0, length)));
    return groups.stream()
        .filter(group -> group.size() > 1 && group.size() < ids.size() && tryRemove(group, end))
        .findFirst()
        .map(List::size)
        .orElse(0);
  }

  /**
   * Moves {@code ids} to the end of the first {@code prefixLength} changes if the others succeed.
   */
  private boolean tryRemove(List<Integer> ids, int prefixLength) {
    Set<Integer> removedIds = Set.copyOf(ids);
    List<Integer> prefix = changeIds.subList(0, prefixLength);
    boolean hasSucceeded =
        experiment
            .apply(prefix.stream().filter(id -> !removedIds.contains(id)).toList())
            .isPresent();
    if (hasSucceeded) {
      prefix.sort(Comparator.comparing(removedIds::contains));
    }
    return hasSucceeded;
  }

  private boolean trySplit(int prefixLength) {
    return results.computeIfAbsent(
            prefixLength, length -> experiment.apply(changeIds.subList(0, length)).orElse(null))
        != null;
  }
}
