package io.syncline.storage.batch;

import io.syncline.core.batch.Batch;
import io.syncline.core.batch.BatchHeader;
import io.syncline.core.batch.PartitionGroup;
import io.syncline.core.batch.PartitionGroup.Link;
import io.syncline.core.codec.Hash;
import io.syncline.core.partition.Subscription;
import io.syncline.core.row.Timestamp;
import io.syncline.pages.sqlite.Database;
import io.syncline.storage.sqlite.PartitionStore;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * Tells which links of a {@link PartitionGroup} a replica lacks. Use an instance on one snapshot.
 */
public final class AppliedLinks {
  private final AppliedBatches applied;
  private final Subscription subscription;
  private final Map<Integer, AppliedChain> chains = new HashMap<>();

  public AppliedLinks(Database database) {
    applied = new AppliedBatches(database);
    subscription = new PartitionStore(database).getSubscription();
  }

  /** Omits the heads below the floor if the predecessor implies them. */
  public Stream<Link> streamUnappliedHeads(Batch batch) {
    BatchHeader header = batch.header();
    return streamUnrecordedHeads(batch)
        .filter(link -> !(isBelowFloor(header.siteId(), link) && followsPredecessor(header)));
  }

  /** Returns whether the replica awaits the predecessor, or has passed it on the same branch. */
  private boolean followsPredecessor(BatchHeader header) {
    return subscription.contains(Objects.requireNonNull(header.group()).predecessorPartitionId())
        || getChain(header.siteId()).containsPredecessorSegment(header);
  }

  /** Returns none at a site with all partitions, where the predecessor implies the heads. */
  Stream<Link> streamUnrecordedHeads(Batch batch) {
    PartitionGroup group = batch.header().group();
    return group == null || subscription.isAll()
        ? Stream.empty()
        : selectUnapplied(batch, group.heads());
  }

  public Stream<Link> streamUnappliedSiblings(Batch batch) {
    PartitionGroup group = batch.header().group();
    return group == null ? Stream.empty() : selectUnapplied(batch, group.laterSiblings());
  }

  public boolean isSkipped(int authorId, Link link) {
    return applied.isSkipped(authorId, encodeLink(authorId, link));
  }

  boolean isBelowFloor(int authorId, Link link) {
    return link.maxClock() <= getChain(authorId).getFloorClock();
  }

  /**
   * Returns what stands for the linked batch in the quarantine and in a skip record: an {@link
   * AwaitedWrites#encodeWriteTime} with the sign bit of the clock set.
   */
  public static Hash encodeLink(int authorId, Link link) {
    return new Hash(authorId, link.maxClock() | Long.MIN_VALUE);
  }

  /**
   * Returns the author and the {@code maxClock} in {@code hash}, if it is an {@link #encodeLink}.
   */
  static Optional<Timestamp> decodeLink(Hash hash) {
    return AwaitedWrites.isWriteTime(hash) && hash.low() < 0
        ? Optional.of(new Timestamp(hash.low() & Long.MAX_VALUE, (int) hash.high()))
        : Optional.empty();
  }

  /**
   * A link below the floor is applied if {@code batch} is a duplicate in a remembered segment, and
   * can be a fork's otherwise.
   */
  private Stream<Link> selectUnapplied(Batch batch, List<Link> links) {
    int authorId = batch.header().siteId();
    return links.stream()
        .filter(link -> subscription.contains(link.partitionId()))
        .filter(link -> !getChain(authorId).containsLink(link))
        .filter(
            link -> !isBelowFloor(authorId, link) || !getChain(authorId).containsSegmentOf(batch));
  }

  private AppliedChain getChain(int authorId) {
    return chains.computeIfAbsent(authorId, applied::readChain);
  }
}
