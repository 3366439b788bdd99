package io.syncline.storage.batch;

import io.syncline.core.batch.Batch;
import io.syncline.core.batch.PartitionGroup;
import io.syncline.core.batch.PartitionGroup.Link;
import io.syncline.core.batch.SegmentLink;
import io.syncline.core.partition.Partitions;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * Computes the {@link PartitionGroup} of each further batch of one author.
 *
 * <p>Invariant: for every subscription, the links that it includes lead from a batch to each
 * earlier batch that it includes. So every site applies a prefix of the chain, less the other
 * partitions, and an author's greatest applied clock bounds what the site has of it.
 */
public final class GroupLinker {
  private final PartitionHeads heads;
  private int predecessorPartitionId;

  GroupLinker(PartitionHeads heads, int predecessorPartitionId) {
    this.heads = heads;
    this.predecessorPartitionId = predecessorPartitionId;
  }

  /** Starts a chain. */
  public GroupLinker() {
    this(new PartitionHeads(new byte[0]), Partitions.SHARED_ID);
  }

  /** Returns the group of the batch {@code next}, which becomes the end of the chain. */
  public PartitionGroup appendLink(Link next, List<Link> laterSiblings) {
    int partitionId = next.partitionId();
    List<Link> links = heads.listHeads();
    // The previous batch of this partition has the links to all earlier heads.
    long minClock =
        links.stream()
            .filter(head -> head.partitionId() == partitionId)
            .mapToLong(Link::maxClock)
            .min()
            .orElse(0);
    links.removeIf(
        head -> head.maxClock() < minClock && head.partitionId() != Partitions.SHARED_ID);
    // A sibling commits with this batch, and links to the heads of its own partition.
    Set<Integer> siblingIds =
        laterSiblings.stream().map(Link::partitionId).collect(Collectors.toSet());
    links.removeIf(head -> siblingIds.contains(head.partitionId()));
    links.sort(Comparator.comparingLong(Link::maxClock).reversed());
    // Only a forked chain has more heads than a header can list.
    for (int index = links.size() - 1; links.size() > PartitionGroup.MAX_LINK_COUNT; index--) {
      int linkedId = links.get(index).partitionId();
      if (linkedId != partitionId && linkedId != Partitions.SHARED_ID) {
        links.remove(index);
      }
    }
    PartitionGroup group =
        new PartitionGroup(partitionId, predecessorPartitionId, links, laterSiblings);
    heads.addBatch(group, next.maxClock());
    predecessorPartitionId = partitionId;
    return group;
  }

  /** Returns {@code batch}, which has no siblings, as the next one of the chain. */
  public Batch linkBatch(Batch batch, int partitionId, SegmentLink segmentLink) {
    PartitionGroup group = appendLink(new Link(partitionId, batch.header().maxClock()), List.of());
    return batch.withHeader(batch.header().withGroup(segmentLink, group));
  }
}
