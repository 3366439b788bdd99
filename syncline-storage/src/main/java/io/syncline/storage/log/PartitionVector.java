package io.syncline.storage.log;

import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.LongPredicate;

/** The part of a {@link VersionVector} for one partition: a checkpoint, and the changes since. */
final class PartitionVector {
  /**
   * A checkpoint is due when this many changed streams are not the newest changed one of their
   * depot.
   */
  static final int MAX_CLOSED_STREAM_COUNT = 32;

  /** With this many such streams in all partitions together, each partition that has one is due. */
  static final int MAX_TOTAL_CLOSED_STREAM_COUNT = 256;

  /** The offsets that differ from the checkpoint's, zeros included. */
  private final TreeMap<Long, Long> changes = new TreeMap<>();

  private VectorCheckpoint checkpoint;

  /** No checkpoint is due below this number of changes. */
  private int minDueChangeCount = MAX_CLOSED_STREAM_COUNT;

  PartitionVector(VectorCheckpoint checkpoint) {
    this.checkpoint = checkpoint;
  }

  /** Takes the streams of each partition that have changed since its checkpoint. */
  static List<Integer> listDuePartitionIds(
      Map<Integer, ? extends Collection<Long>> changedStreamIds) {
    Map<Integer, Integer> closedCounts = new TreeMap<>();
    changedStreamIds.forEach(
        (partitionId, streamIds) ->
            closedCounts.put(partitionId, streamIds.size() - countDepots(streamIds)));
    int minClosedCount =
        closedCounts.values().stream().mapToInt(count -> count).sum()
                >= MAX_TOTAL_CLOSED_STREAM_COUNT
            ? 1
            : MAX_CLOSED_STREAM_COUNT;
    closedCounts.values().removeIf(count -> count < minClosedCount);
    return List.copyOf(closedCounts.keySet());
  }

  private static boolean isCheckpointDue(Collection<Long> changedStreamIds) {
    return changedStreamIds.size() > MAX_CLOSED_STREAM_COUNT
        && changedStreamIds.size() - countDepots(changedStreamIds) >= MAX_CLOSED_STREAM_COUNT;
  }

  private static int countDepots(Collection<Long> streamIds) {
    return (int) streamIds.stream().map(StreamIds::getDepotId).distinct().count();
  }

  /** Returns a live view. */
  Set<Long> getChangedStreamIds() {
    return changes.keySet();
  }

  PartitionVector createCopy() {
    PartitionVector copy = new PartitionVector(checkpoint);
    copy.changes.putAll(changes);
    return copy;
  }

  long getOffset(long streamId) {
    Long offset = changes.get(streamId);
    return offset != null ? offset : checkpoint.getOffset(streamId);
  }

  void setOffset(long streamId, long offset) {
    if (offset == checkpoint.getOffset(streamId)) {
      changes.remove(streamId);
    } else {
      changes.put(streamId, offset);
    }
  }

  /** Returns the greatest id below {@code streamId} that has an offset, or a negative number. */
  long findLowerId(long streamId) {
    long lowerId = streamId;
    do {
      lowerId =
          Math.max(
              checkpoint.findLowerId(lowerId),
              Objects.requireNonNullElse(changes.lowerKey(lowerId), -1L));
    } while (lowerId >= 0 && getOffset(lowerId) == 0);
    return lowerId;
  }

  /** Returns the streams whose offset exceeds that in {@code other}. */
  SortedSet<Long> listIdsAhead(PartitionVector other) {
    SortedSet<Long> streamIds = new TreeSet<>();
    testDifferingIds(
        other,
        streamId -> {
          if (getOffset(streamId) > other.getOffset(streamId)) {
            streamIds.add(streamId);
          }
          return true;
        });
    return streamIds;
  }

  boolean isCoveredBy(PartitionVector other) {
    return testDifferingIds(other, streamId -> getOffset(streamId) <= other.getOffset(streamId));
  }

  private boolean testDifferingIds(PartitionVector other, LongPredicate predicate) {
    return changes.keySet().stream().allMatch(predicate::test)
        && (checkpoint.getDigest().streamCount() == 0
            || (other.changes.keySet().stream().allMatch(predicate::test)
                && checkpoint.testDifferingIds(other.checkpoint, predicate)));
  }

  /** Covers the streams from {@code startId} up to, but not including, {@code endId}. */
  VectorDigest computeDigest(long startId, long endId) {
    VectorDigest digest = checkpoint.digestIds(startId, endId);
    for (Map.Entry<Long, Long> change : changes.subMap(startId, endId).entrySet()) {
      long streamId = change.getKey();
      digest =
          digest
              .add(VectorDigest.ofEntry(streamId, change.getValue()))
              .subtract(VectorDigest.ofEntry(streamId, checkpoint.getOffset(streamId)));
    }
    return digest;
  }

  void createCheckpointIfDue() {
    if (changes.size() >= minDueChangeCount) {
      minDueChangeCount = countDepots(changes.keySet()) + MAX_CLOSED_STREAM_COUNT;
      if (isCheckpointDue(changes.keySet())) {
        createCheckpoint();
      }
    }
  }

  /** Moves all changes into the checkpoint, and returns it. */
  VectorCheckpoint createCheckpoint() {
    if (!changes.isEmpty()) {
      checkpoint = checkpoint.applyChanges(changes);
      changes.clear();
      minDueChangeCount = MAX_CLOSED_STREAM_COUNT;
    }
    return checkpoint;
  }
}
