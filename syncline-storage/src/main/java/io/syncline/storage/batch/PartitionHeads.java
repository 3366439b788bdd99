package io.syncline.storage.batch;

import io.syncline.core.batch.PartitionGroup;
import io.syncline.core.batch.PartitionGroup.Link;
import io.syncline.core.codec.ByteReader;
import io.syncline.core.codec.ByteWriter;
import io.syncline.core.partition.Subscription;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.TreeMap;
import java.util.TreeSet;

/**
 * The latest applied batch of one site in each partition, and after a fork that of each branch.
 *
 * <p>Layout: pairs of a partition id and a {@code maxClock}, as varints.
 */
final class PartitionHeads {
  private static final int MAX_BRANCH_COUNT = 4;

  private final Map<Integer, NavigableSet<Long>> clocksByPartitionId = new TreeMap<>();

  PartitionHeads(byte[] encoded) {
    for (ByteReader reader = new ByteReader(encoded); reader.hasRemaining(); ) {
      addHead(new Link(reader.readInt("partitionId"), reader.readVarint()));
    }
  }

  byte[] encode() {
    ByteWriter writer = new ByteWriter();
    for (Link head : listHeads()) {
      writer.writeVarint(head.partitionId());
      writer.writeVarint(head.maxClock());
    }
    return writer.toByteArray();
  }

  List<Link> listHeads() {
    List<Link> heads = new ArrayList<>();
    clocksByPartitionId.forEach(
        (partitionId, clocks) -> clocks.forEach(clock -> heads.add(new Link(partitionId, clock))));
    return heads;
  }

  boolean containsHead(Link head) {
    NavigableSet<Long> clocks = clocksByPartitionId.get(head.partitionId());
    return clocks != null && clocks.contains(head.maxClock());
  }

  /** Returns 0 if {@code partitionId} has no head. */
  long getMaxClock(int partitionId) {
    NavigableSet<Long> clocks = clocksByPartitionId.get(partitionId);
    return clocks == null || clocks.isEmpty() ? 0 : clocks.last();
  }

  /** Replaces the heads of its own partition that the batch follows. */
  void addBatch(PartitionGroup group, long maxClock) {
    for (Link head : group.heads()) {
      if (head.partitionId() == group.partitionId()) {
        getClocks(head.partitionId()).remove(head.maxClock());
      }
    }
    addHead(new Link(group.partitionId(), maxClock));
  }

  void addHead(Link head) {
    NavigableSet<Long> clocks = getClocks(head.partitionId());
    clocks.add(head.maxClock());
    if (clocks.size() > MAX_BRANCH_COUNT) {
      clocks.pollFirst();
    }
  }

  /** Returns whether a head remains. */
  boolean retainHeads(Subscription subscription) {
    clocksByPartitionId.keySet().removeIf(partitionId -> !subscription.contains(partitionId));
    return !clocksByPartitionId.isEmpty();
  }

  private NavigableSet<Long> getClocks(int partitionId) {
    return clocksByPartitionId.computeIfAbsent(partitionId, unused -> new TreeSet<>());
  }
}
