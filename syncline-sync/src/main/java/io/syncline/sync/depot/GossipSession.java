package io.syncline.sync.depot;

import io.syncline.storage.log.Interval;
import io.syncline.storage.log.RangeConflictException;
import io.syncline.storage.log.StreamHead;
import io.syncline.storage.log.VersionVector;
import io.syncline.sync.control.PartitionIdSet;
import io.syncline.sync.integrity.RepairedRows;
import io.syncline.sync.protocol.NodeServices;
import io.syncline.sync.protocol.RangeReceiver;
import io.syncline.sync.protocol.RangeSender;
import io.syncline.sync.protocol.StoredRange;
import io.syncline.sync.protocol.wire.ClockContinuity;
import io.syncline.sync.protocol.wire.ComparedRows;
import io.syncline.sync.protocol.wire.CompressedRange;
import io.syncline.sync.protocol.wire.Message;
import io.syncline.sync.protocol.wire.SiteRecord;
import io.syncline.sync.protocol.wire.SiteRecords;
import io.syncline.sync.protocol.wire.Vector;
import io.syncline.sync.wire.Handshakes;
import io.syncline.sync.wire.Link;
import io.syncline.sync.wire.ProtocolException;
import io.syncline.sync.wire.VectorCodec;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * An established link to another depot, for the partitions that both hold. Both ends behave the
 * same, whichever dialed.
 */
final class GossipSession implements Link.Listener, FetchScheduler.Source, RangeReceiver.Listener {
  private static final Logger LOGGER = LoggerFactory.getLogger(GossipSession.class);

  private final Link link;
  private final NodeServices services;
  private final Gossip gossip;
  private final boolean isOutbound;
  private final PartitionIdSet partitions;
  private final VersionVector peerHeads;
  private final VersionVector peerLogStartOffsets = new VersionVector();
  private final Set<Long> followedStreamIds = new HashSet<>();
  private final RangeSender rangeSender;
  private final RangeReceiver rangeReceiver;
  private final SiteRecordSender recordSender;
  private final HeadComparison headComparison;

  /** What the peer had when the link opened; null once this depot has it too. */
  private @Nullable VersionVector catchUpTarget;

  private int idleHeartbeatCount;
  private long sentRepairCount;
  private boolean isTrustedTimeAnnounced;

  /** The peer's site records hold clock evidence that this depot needs before it seals. */
  private boolean awaitsSiteRecords;

  private boolean exchangesSiteRecords;

  GossipSession(
      Link link,
      NodeServices services,
      Gossip gossip,
      VersionVector peerHeads,
      boolean isOutbound) {
    this.link = link;
    this.services = services;
    this.gossip = gossip;
    partitions = services.getCommonPartitions(link.getPeer());
    this.peerHeads = partitions.restrictVector(peerHeads);
    this.isOutbound = isOutbound;
    catchUpTarget = this.peerHeads.createCopy();
    rangeSender =
        new RangeSender(link, services, streamIds -> streamIds.forEach(followedStreamIds::remove));
    rangeReceiver = new RangeReceiver(link, services, null, this);
    recordSender = new SiteRecordSender(link, services.getLog());
    headComparison = new HeadComparison(link, services, partitions);
  }

  Link getLink() {
    return link;
  }

  boolean isOutbound() {
    return isOutbound;
  }

  PartitionIdSet getPartitions() {
    return partitions;
  }

  /** Returns the number of entries that this depot has and the peer lacks. */
  long countLagEntries() {
    return peerHeads.countMissing(partitions.restrictVector(services.getLog().getHeads()));
  }

  VersionVector getPeerHeads() {
    return peerHeads;
  }

  /** Returns whether this depot has everything that the peer had when the link opened. */
  boolean isCaughtUp() {
    if (catchUpTarget != null && services.getLog().getHeads().covers(catchUpTarget)) {
      catchUpTarget = null;
    }
    return catchUpTarget == null && !awaitsSiteRecords;
  }

  /** Sends the new entries of the streams that the peer follows. */
  void forwardAdvances(List<Interval> advances) {
    rangeSender.appendIntervals(
        advances.stream().filter(item -> followedStreamIds.contains(item.streamId())).toList());
  }

  /** Takes {@code encoded}, the encoding of all {@code changedHeads}. */
  void announceHeads(List<StreamHead> changedHeads, Vector encoded) {
    sendAdvance(
        partitions.isAll()
            ? encoded
            : VectorCodec.encodeHeads(
                changedHeads.stream()
                    .filter(head -> partitions.contains(head.partitionId()))
                    .toList()));
  }

  void announceHeadsSince(VersionVector sentVector) {
    sendAdvance(
        VectorCodec.encodeDifference(
            sentVector, partitions.restrictVector(services.getLog().getHeads())));
  }

  private void sendAdvance(Vector changedHeads) {
    if (changedHeads.getOffsetsCount() > 0) {
      link.send(Message.newBuilder().setAdvance(changedHeads));
    }
  }

  /** At headquarters: sends {@code rows} to a regional depot if they have changed. */
  void sendRepairedRows(RepairedRows rows) {
    if (!partitions.isAll() && sentRepairCount != rows.getChangeCount()) {
      sentRepairCount = rows.getChangeCount();
      ComparedRows encoded = rows.encodeRows(partitions);
      if (encoded.getRowsCount() > 0) {
        link.send(Message.newBuilder().setRepairedRows(encoded));
      }
    }
  }

  boolean exchangesSiteRecords() {
    return exchangesSiteRecords;
  }

  /**
   * Starts the initial transfer, which the peer answers with its own. The exchange lasts as long as
   * the link.
   */
  void startSiteRecordExchange() {
    if (!exchangesSiteRecords) {
      exchangesSiteRecords = true;
      awaitsSiteRecords = true;
      sendSiteRecords();
    }
  }

  void sendSiteRecords() {
    if (!exchangesSiteRecords) {
      return;
    }
    SiteRecord status = gossip.getUnstoredStatus();
    if (status != null) {
      link.send(Message.newBuilder().setSiteRecords(SiteRecords.newBuilder().addRecords(status)));
    }
    recordSender.sendChanges();
  }

  @Override
  public int getDepotId() {
    return link.getPeer().siteId();
  }

  @Override
  public long getHeadOffset(long streamId) {
    return peerHeads.getOffset(streamId);
  }

  @Override
  public long getLogStartOffset(long streamId) {
    return peerLogStartOffsets.getOffset(streamId);
  }

  @Override
  public boolean isDelivering() {
    return idleHeartbeatCount <= 1 || link.hasPendingInput();
  }

  @Override
  public void fetchIntervals(List<Interval> intervals) {
    link.send(Message.newBuilder().setFetch(VectorCodec.encodeFetch(intervals)));
  }

  @Override
  public void disconnect() {
    link.closeWithFailure(
        Link.createUnreachableError("it does not send the ranges that it announced"));
  }

  @Override
  public void onMessage(Message message) {
    switch (message.getBodyCase()) {
      case ADVANCE -> {
        receiveAdvance(partitions.restrictVector(VectorCodec.decodeVector(message.getAdvance())));
        headComparison.compareHashes(message);
      }
      case FETCH -> serveFetch(VectorCodec.decodeFetch(message.getFetch()));
      case RANGE -> receiveRange(message);
      case UNAVAILABLE -> giveUpStreams(VectorCodec.decodeOffsets(message.getUnavailable()));
      case SITE_RECORDS -> receiveSiteRecords(message);
      case REPAIRED_ROWS -> gossip.receiveRepairedRows(getDepotId(), message.getRepairedRows());
      case CLOCK_CONTINUITY -> gossip.recordNeighborClock(link, message.getClockContinuity());
      case REFUSAL -> throw Handshakes.toFailure(message.getRefusal());
      default -> throw ProtocolException.forUnexpectedMessage(message);
    }
  }

  /** Lets the neighbor take trusted time that this depot has gained since the handshake. */
  void announceTrustedTime() {
    if (!isTrustedTimeAnnounced) {
      isTrustedTimeAnnounced = true;
      link.send(Message.newBuilder().setClockContinuity(ClockContinuity.STEADY));
    }
  }

  @Override
  public void onWritable() {
    rangeSender.resumeSending();
    recordSender.resumeSending();
  }

  @Override
  public void onHeartbeat() {
    headComparison.sendHashes(peerHeads);
    idleHeartbeatCount = link.isReceivingFrame() ? 0 : idleHeartbeatCount + 1;
  }

  @Override
  public void onClose(@Nullable RuntimeException failure) {
    if (failure != null) {
      LOGGER.info("lost {}: {}", link.getPeer(), failure.getMessage());
      gossip.getDialer().delayNextAttempt(getDepotId());
    }
    gossip.removeSession(this);
  }

  private void receiveSiteRecords(Message message) {
    startSiteRecordExchange();
    link.processMessage(
        message,
        gossip.mergeSiteRecords(message.getSiteRecords().getRecordsList(), getDepotId()),
        unused -> {
          if (message.getSiteRecords().getIsInitialTransferEnd()) {
            awaitsSiteRecords = false;
            gossip.updateHostState();
          }
        });
  }

  private void receiveAdvance(VersionVector changedHeads) {
    peerHeads.advanceTo(changedHeads);
    peerHeads.createCheckpointsIfDue();
    gossip.getScheduler().scheduleStreams(changedHeads.getStreamIds());
  }

  private void serveFetch(List<Interval> requests) {
    List<Interval> intervals = new ArrayList<>();
    for (Interval request : requests) {
      StreamHead head = services.getLog().getHeads().getHead(request.streamId());
      if (head.offset() == 0 || !partitions.contains(head.partitionId())) {
        throw new ProtocolException("a fetch names a stream that was not announced");
      }
      if (request.endOffset() == Long.MAX_VALUE) {
        followedStreamIds.add(request.streamId());
      }
      intervals.add(
          new Interval(
              request.streamId(),
              request.startOffset(),
              Math.min(head.offset(), request.endOffset())));
    }
    rangeSender.sendIntervals(intervals);
  }

  @Override
  public void onRangeStored(CompressedRange encoded, StoredRange stored, boolean isOwn) {}

  /** A fork ends the fetch of that stream only, so that one depot cannot stop the others. */
  @Override
  public void onRangeConflict(CompressedRange encoded, RangeConflictException conflict) {
    if (!conflict.isFork()) {
      throw conflict;
    }
    LOGGER.warn("{} sent a forked range: {}", link.getPeer(), conflict.getMessage());
    headComparison.recordFork(encoded.getStreamId());
    giveUpStreams(Map.of(encoded.getStreamId(), 0L));
  }

  private void receiveRange(Message message) {
    idleHeartbeatCount = 0;
    rangeReceiver.receiveRange(message);
  }

  /** Takes the peer's floors; 0 if the peer cannot serve the stream from any offset. */
  private void giveUpStreams(Map<Long, Long> logStartOffsets) {
    logStartOffsets.forEach(
        (streamId, logStartOffset) -> {
          peerLogStartOffsets.advanceTo(streamId, logStartOffset);
          if (logStartOffset == 0) {
            peerHeads.setOffset(streamId, 0);
          }
        });
    catchUpTarget = catchUpTarget == null ? null : catchUpTarget.intersectWith(peerHeads);
    gossip.getScheduler().releaseStreams(this, logStartOffsets::containsKey);
  }
}
