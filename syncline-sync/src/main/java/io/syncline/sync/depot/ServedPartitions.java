package io.syncline.sync.depot;

import io.syncline.core.partition.Subscription;
import io.syncline.storage.log.StreamHead;
import io.syncline.storage.log.VersionVector;
import io.syncline.sync.control.PartitionIdSet;
import io.syncline.sync.control.PartitionRecords;
import io.syncline.sync.protocol.NodeServices;
import io.syncline.sync.protocol.wire.CompactVector;
import io.syncline.sync.protocol.wire.Hello;
import io.syncline.sync.security.SiteIdentity;
import io.syncline.sync.wire.VectorCodec;
import java.util.Set;
import java.util.TreeSet;

/**
 * The partitions that a depot sends on one connection: those that the peer both holds and may
 * receive.
 */
final class ServedPartitions {
  private final NodeServices services;
  private final SiteIdentity peer;
  private final Subscription signed;
  private final Subscription served;
  private final Set<Long> receiptStreamIds;

  /** The partitions of which the session says what this depot has or lacks. */
  private final PartitionIdSet reportedPartitions;

  private boolean isOutdated;

  /** Fails unless this depot holds every partition that {@code peer} may receive. */
  ServedPartitions(NodeServices services, SiteIdentity peer, Hello hello) {
    this.services = services;
    this.peer = peer;
    signed = services.requireServedPartitions(peer);
    Subscription peerHeld = PartitionRecords.decodeSubscription(hello.getPartitionNamesList());
    served = signed.intersectWith(peerHeld);
    // Only the Hello of a round names the partitions of the peer's replica.
    boolean isRound = hello.getMode() == Hello.Mode.ROUND || hello.getMode() == Hello.Mode.WATCH;
    reportedPartitions =
        PartitionIdSet.of(isRound ? signed.unionWith(peerHeld) : signed)
            .intersectWith(services.getLogPartitions());
    receiptStreamIds = new TreeSet<>(hello.getReceiptStreamIdsList());
  }

  /**
   * Adds the streams of {@code peerVector} whose partition the peer holds but no longer receives.
   * Its Hello does not name them, and without their heads it would push its batches again.
   */
  void addRemovedStreams(VersionVector peerVector) {
    Subscription writable = services.getControl().getView().getWritablePartitions(peer);
    for (StreamHead peerHead : peerVector.listHeadsAhead(restrictVector(peerVector))) {
      StreamHead head = services.getLog().getHeads().getHead(peerHead.streamId());
      if (head.offset() > 0 && writable.contains(head.partitionId())) {
        receiptStreamIds.add(head.streamId());
      }
    }
  }

  boolean isAll() {
    return served.isAll();
  }

  boolean isIsolated(Gossip gossip) {
    return gossip.isIsolated(reportedPartitions);
  }

  /** Returns whether headquarters has changed the peer's subscription since the handshake. */
  boolean isOutdated() {
    // It stays set if the change is undone, because the session has omitted entries meanwhile.
    isOutdated |=
        !signed.equals(services.getSite().getControlStore().getView().getSubscription(peer));
    return isOutdated;
  }

  VersionVector restrictVector(VersionVector vector) {
    return vector.restrictTo(served);
  }

  /**
   * Also keeps the partitions that the peer has yet to remove, because it can have the only copy of
   * their entries, unless this depot does not hold them.
   */
  VersionVector restrictPeerVector(VersionVector peerVector) {
    return services
        .getLogPartitions()
        .restrictVector(
            peerVector.restrictTo(services.getControl().getView().getWritablePartitions(peer)));
  }

  /** A stream that the log's heads lack has no known partition, and is not served. */
  boolean containsStream(long streamId) {
    if (served.isAll()) {
      return true;
    }
    StreamHead head = services.getLog().getHeads().getHead(streamId);
    return head.offset() > 0 && served.contains(head.partitionId());
  }

  /**
   * Returns the part of {@code vector} by which the peer judges its batches in partitions that it
   * has left.
   */
  VersionVector selectReceiptStreams(VersionVector vector) {
    VersionVector selected = new VersionVector();
    receiptStreamIds.forEach(streamId -> selected.setHead(vector.getHead(streamId)));
    return selected;
  }

  /**
   * Encodes the served streams of {@code replicated}, and those of {@link #selectReceiptStreams}.
   */
  CompactVector encodeReplicated(VersionVector replicated) {
    CompactVector.Builder encoded =
        VectorCodec.encodeCompact(restrictVector(replicated)).toBuilder();
    VersionVector explicit = VectorCodec.decodeVector(encoded.getExplicit());
    explicit.advanceTo(selectReceiptStreams(replicated));
    return encoded.setExplicit(VectorCodec.encodeHeads(explicit.listHeads())).build();
  }
}
