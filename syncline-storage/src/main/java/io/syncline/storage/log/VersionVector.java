package io.syncline.storage.log;

import io.syncline.core.partition.Subscription;
import java.util.AbstractMap;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.SortedMap;
import java.util.StringJoiner;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * For each stream, the number of entries that a site has. An absent stream has offset 0. As a map
 * by stream id it is read-only. Mutable and not thread-safe: pass a copy to another thread.
 *
 * <p>Closed streams are in shared {@link VectorCheckpoint}s. Only an iteration visits them, and the
 * cost of every other operation follows the open streams and the differences.
 */
public final class VersionVector extends AbstractMap<Long, Long> {
  /** With this many partitions, a search of each costs more than an index of the streams. */
  private static final int MIN_INDEXED_PARTITION_COUNT = 8;

  private final SortedMap<Integer, PartitionVector> partitions = new TreeMap<>();

  /**
   * Built by the first lookup that needs it. Volatile, because threads share unmodified vectors.
   */
  private volatile @Nullable Map<Long, Integer> partitionIdsByStreamId;

  /** No checkpoint is due across the partitions below this number of changed streams. */
  private int minDueChangeCount = PartitionVector.MAX_TOTAL_CLOSED_STREAM_COUNT;

  public VersionVector() {}

  /** Copies a vector with its partitions. The streams of any other map belong to partition 0. */
  public VersionVector(Map<Long, Long> offsetsByStreamId) {
    if (offsetsByStreamId instanceof VersionVector vector) {
      replaceWith(vector);
    } else {
      offsetsByStreamId.forEach(this::setOffset);
    }
  }

  public VersionVector createCopy() {
    return new VersionVector(this);
  }

  public void replaceWith(VersionVector other) {
    partitions.clear();
    replacePartitions(other);
  }

  /** Replaces the streams of each partition that {@code other} has. */
  public void replacePartitions(VersionVector other) {
    partitionIdsByStreamId = null;
    other.partitions.forEach((id, partition) -> partitions.put(id, partition.createCopy()));
  }

  /** Returns a read-only view in ascending order, which can include partitions without a stream. */
  public Set<Integer> getPartitionIds() {
    return Collections.unmodifiableSet(partitions.keySet());
  }

  /** Returns a copy with only the streams of {@code partitionIds}. */
  public VersionVector restrictTo(Set<Integer> partitionIds) {
    VersionVector restricted = new VersionVector();
    partitionIds.forEach(id -> restricted.partitions.put(id, getPartition(id).createCopy()));
    return restricted;
  }

  /** Returns a copy with only the streams that a site with {@code subscription} holds. */
  public VersionVector restrictTo(Subscription subscription) {
    return subscription.isAll() ? createCopy() : restrictTo(subscription.getPartitionIds());
  }

  public long getOffset(long streamId) {
    return getHead(streamId).offset();
  }

  /** Returns partition 0 and offset 0 for an absent stream. */
  public StreamHead getHead(long streamId) {
    if (partitions.size() >= MIN_INDEXED_PARTITION_COUNT) {
      StreamHead head =
          getMatchingHead(
              new StreamHead(getPartitionIdsByStreamId().getOrDefault(streamId, 0), streamId, 0));
      return head.offset() != 0 ? head : new StreamHead(0, streamId, 0);
    }
    for (Map.Entry<Integer, PartitionVector> partition : partitions.entrySet()) {
      long offset = partition.getValue().getOffset(streamId);
      if (offset != 0) {
        return new StreamHead(partition.getKey(), streamId, offset);
      }
    }
    return new StreamHead(0, streamId, 0);
  }

  public void setHead(StreamHead head) {
    Map<Long, Integer> index = partitionIdsByStreamId;
    if (index != null && head.offset() != 0) {
      index.put(head.streamId(), head.partitionId());
    }
    partitions
        .computeIfAbsent(head.partitionId(), id -> new PartitionVector(VectorCheckpoint.EMPTY))
        .setOffset(head.streamId(), head.offset());
  }

  /** Like {@link #setHead}, in the partition that {@link #getHead} returns. */
  public void setOffset(long streamId, long offset) {
    setHead(getHead(streamId).withOffset(offset));
  }

  /**
   * Like {@link #setOffset}, but an absent stream gets the partition that it has in {@code known}.
   */
  public void setOffsets(Map<Long, Long> offsetsByStreamId, VersionVector known) {
    offsetsByStreamId.forEach(
        (streamId, offset) ->
            setHead((containsKey(streamId) ? this : known).getHead(streamId).withOffset(offset)));
  }

  /** Raises the offset of the stream of {@code head} to at least that of {@code head}. */
  public void advanceTo(StreamHead head) {
    if (head.offset() > getMatchingHead(head).offset()) {
      setHead(head);
    }
  }

  /** Raises one offset to at least {@code offset}. */
  public void advanceTo(long streamId, long offset) {
    if (offset > getOffset(streamId)) {
      setOffset(streamId, offset);
    }
  }

  /** Raises each offset to at least that of {@code other}. */
  public void advanceTo(VersionVector other) {
    other.listHeadsAhead(this).forEach(this::setHead);
  }

  /** Returns a new vector with the lower of the two offsets for each stream. */
  public VersionVector intersectWith(VersionVector other) {
    if (other.size() < size()) {
      return other.intersectWith(this);
    }
    VersionVector common = createCopy();
    listHeadsAhead(other).forEach(head -> common.setHead(other.getMatchingHead(head)));
    return common;
  }

  /** Returns whether no offset of {@code other} is higher than this vector's. */
  public boolean covers(VersionVector other) {
    return other.partitions.entrySet().stream()
        .allMatch(partition -> partition.getValue().isCoveredBy(getPartition(partition.getKey())));
  }

  /** Returns what {@code other} has and this vector lacks, by partition and stream id. */
  public List<Interval> listMissing(VersionVector other) {
    List<Interval> missing = new ArrayList<>();
    for (StreamHead head : other.listHeadsAhead(this)) {
      missing.add(new Interval(head.streamId(), getMatchingHead(head).offset(), head.offset()));
    }
    return missing;
  }

  /** Returns the number of entries that {@code other} has and this vector lacks. */
  public long countMissing(VersionVector other) {
    return isEmpty()
        ? other.computeDigest().offsetSum()
        : listMissing(other).stream().mapToLong(gap -> gap.endOffset() - gap.startOffset()).sum();
  }

  /** Returns the heads that exceed those of {@code other}, by partition and stream id. */
  public List<StreamHead> listHeadsAhead(VersionVector other) {
    List<StreamHead> heads = new ArrayList<>();
    partitions.forEach(
        (partitionId, partition) -> {
          for (long streamId : partition.listIdsAhead(other.getPartition(partitionId))) {
            heads.add(new StreamHead(partitionId, streamId, partition.getOffset(streamId)));
          }
        });
    return heads;
  }

  /** Returns the heads that turn this vector into {@code target}, zeros included, by stream id. */
  public List<StreamHead> listChanges(VersionVector target) {
    List<StreamHead> changes = target.listHeadsAhead(this);
    listHeadsAhead(target).forEach(head -> changes.add(target.getMatchingHead(head)));
    changes.sort(Comparator.comparingLong(StreamHead::streamId));
    return changes;
  }

  /** Returns every stream, including the closed ones. */
  public List<StreamHead> listHeads() {
    return listHeadsAhead(new VersionVector());
  }

  /** Returns the newest stream of each depot in each partition. */
  public VersionVector selectNewestStreams() {
    VersionVector newest = new VersionVector();
    partitions.forEach(
        (partitionId, partition) -> {
          for (long streamId = partition.findLowerId(Long.MAX_VALUE);
              streamId >= 0;
              streamId =
                  partition.findLowerId(StreamIds.getFirstId(StreamIds.getDepotId(streamId)))) {
            newest.setHead(new StreamHead(partitionId, streamId, partition.getOffset(streamId)));
          }
        });
    return newest;
  }

  /** Returns the streams that precede one of their depot and partition in {@code newer}. */
  public VersionVector selectOlderStreams(VersionVector newer) {
    VersionVector older = createCopy();
    for (StreamHead head : selectNewestStreams().listHeads()) {
      PartitionVector partition = getPartition(head.partitionId());
      int depotId = StreamIds.getDepotId(head.streamId());
      long minRemovedId =
          Math.max(
              StreamIds.getFirstId(depotId),
              newer
                  .getPartition(head.partitionId())
                  .findLowerId(StreamIds.getFirstId(depotId + 1)));
      for (long id = head.streamId(); id >= minRemovedId; id = partition.findLowerId(id)) {
        older.setHead(new StreamHead(head.partitionId(), id, 0));
      }
    }
    return older;
  }

  /** Returns the digest of {@link #selectOlderStreams}, without visiting the omitted streams. */
  public VectorDigest digestOlderStreams(VersionVector newer) {
    VectorDigest digest = VectorDigest.EMPTY;
    for (StreamHead head : newer.selectNewestStreams().listHeads()) {
      digest =
          digest.add(
              getPartition(head.partitionId())
                  .computeDigest(
                      StreamIds.getFirstId(StreamIds.getDepotId(head.streamId())),
                      head.streamId()));
    }
    return digest;
  }

  /** Returns the streams of {@code depotId}, and visits its closed ones. */
  public VersionVector selectDepotStreams(int depotId) {
    VersionVector selected = new VersionVector();
    partitions.forEach(
        (partitionId, partition) -> {
          for (long streamId = partition.findLowerId(StreamIds.getFirstId(depotId + 1));
              streamId >= StreamIds.getFirstId(depotId);
              streamId = partition.findLowerId(streamId)) {
            selected.setHead(new StreamHead(partitionId, streamId, partition.getOffset(streamId)));
          }
        });
    return selected;
  }

  public VectorDigest computeDigest() {
    VectorDigest digest = VectorDigest.EMPTY;
    for (PartitionVector partition : partitions.values()) {
      digest = digest.add(partition.computeDigest(Long.MIN_VALUE, Long.MAX_VALUE));
    }
    return digest;
  }

  /** Call it after adding streams to a vector that is long-lived. No offset changes. */
  public void createCheckpointsIfDue() {
    partitions.values().forEach(PartitionVector::createCheckpointIfDue);
    if (partitions.size() > 1 && countChangedStreams() >= minDueChangeCount) {
      Map<Integer, Set<Long>> changedStreamIds = new TreeMap<>();
      partitions.forEach(
          (id, partition) -> changedStreamIds.put(id, partition.getChangedStreamIds()));
      PartitionVector.listDuePartitionIds(changedStreamIds)
          .forEach(id -> getPartition(id).createCheckpoint());
      minDueChangeCount = countChangedStreams() + PartitionVector.MAX_TOTAL_CLOSED_STREAM_COUNT;
    }
  }

  /** Returns the number of streams outside the checkpoints, which a copy or a comparison visits. */
  int countChangedStreams() {
    return partitions.values().stream()
        .mapToInt(partition -> partition.getChangedStreamIds().size())
        .sum();
  }

  /** Returns the streams with an offset above 0, in ascending order, including the closed ones. */
  public Set<Long> getStreamIds() {
    return keySet();
  }

  /** Returns a read-only view. */
  public Map<Long, Long> getOffsets() {
    return this;
  }

  /** Returns the live parts by partition id. */
  SortedMap<Integer, PartitionVector> getPartitions() {
    partitionIdsByStreamId = null;
    return partitions;
  }

  private Map<Long, Integer> getPartitionIdsByStreamId() {
    Map<Long, Integer> index = partitionIdsByStreamId;
    if (index == null) {
      index = new HashMap<>();
      for (StreamHead head : listHeads()) {
        index.putIfAbsent(head.streamId(), head.partitionId());
      }
      partitionIdsByStreamId = index;
    }
    return index;
  }

  private PartitionVector getPartition(int partitionId) {
    return Objects.requireNonNullElseGet(
        partitions.get(partitionId), () -> new PartitionVector(VectorCheckpoint.EMPTY));
  }

  private StreamHead getMatchingHead(StreamHead other) {
    return other.withOffset(getPartition(other.partitionId()).getOffset(other.streamId()));
  }

  @Override
  public @Nullable Long get(Object key) {
    long offset = key instanceof Long streamId ? getOffset(streamId) : 0;
    return offset == 0 ? null : offset;
  }

  @Override
  public boolean containsKey(Object key) {
    return get(key) != null;
  }

  @Override
  public int size() {
    return (int) computeDigest().streamCount();
  }

  /** Returns a copy in ascending order, including the closed streams. */
  @Override
  public Set<Map.Entry<Long, Long>> entrySet() {
    SortedMap<Long, Long> offsets = new TreeMap<>();
    listHeads().forEach(head -> offsets.put(head.streamId(), head.offset()));
    return Collections.unmodifiableSortedMap(offsets).entrySet();
  }

  @Override
  public boolean equals(Object other) {
    return other instanceof VersionVector vector
        ? covers(vector) && vector.covers(this)
        : super.equals(other);
  }

  @Override
  public int hashCode() {
    return entrySet().hashCode();
  }

  @Override
  public String toString() {
    StringJoiner text = new StringJoiner(", ", "{", "}");
    forEach((id, offset) -> text.add(StreamIds.formatStreamId(id) + "=" + offset));
    return text.toString();
  }
}
