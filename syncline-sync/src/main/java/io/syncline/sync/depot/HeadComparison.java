package io.syncline.sync.depot;

import io.syncline.storage.integrity.FileWarnings;
import io.syncline.storage.log.StreamHead;
import io.syncline.storage.log.StreamIds;
import io.syncline.storage.log.StreamLog;
import io.syncline.storage.log.VersionVector;
import io.syncline.sync.control.PartitionIdSet;
import io.syncline.sync.protocol.NodeServices;
import io.syncline.sync.protocol.wire.Message;
import io.syncline.sync.protocol.wire.Vector;
import io.syncline.sync.wire.Link;
import io.syncline.sync.wire.ProtocolException;
import io.syncline.sync.wire.VectorCodec;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.stream.IntStream;

/**
 * Compares with one neighbor the chain hashes of the idle streams that end at equal offsets. No
 * later range would show that those are forked.
 */
final class HeadComparison {
  private final Link link;
  private final NodeServices services;
  private final PartitionIdSet partitions;
  private final VersionVector sentHeads = new VersionVector();
  private VersionVector previousHeads;

  HeadComparison(Link link, NodeServices services, PartitionIdSet partitions) {
    this.partitions = partitions;
    this.link = link;
    this.services = services;
    previousHeads = partitions.restrictVector(services.getLog().getHeads()).createCopy();
  }

  /**
   * Sends, once, the hash of each head that equals the peer's and has not moved since the last
   * call.
   */
  void sendHashes(VersionVector peerHeads) {
    VersionVector heads = partitions.restrictVector(services.getLog().getHeads());
    List<StreamHead> idleHeads =
        heads.listHeadsAhead(sentHeads).stream()
            .filter(
                head ->
                    head.offset() == previousHeads.getOffset(head.streamId())
                        && head.offset() == peerHeads.getOffset(head.streamId()))
            .toList();
    previousHeads = heads.createCopy();
    if (!idleHeads.isEmpty()) {
      idleHeads.forEach(sentHeads::setHead);
      sentHeads.createCheckpointsIfDue();
      link.continueWith(
          services.getLog().submitRead(log -> encodeHashes(log, idleHeads)),
          hashes -> link.send(Message.newBuilder().setAdvance(hashes)));
    }
  }

  /** Records a warning if a hash in the advance {@code message} differs from this depot's. */
  void compareHashes(Message message) {
    Vector heads = message.getAdvance();
    if (heads.getHeadHashesCount() == 0) {
      return;
    }
    if (heads.getHeadHashesCount() != heads.getOffsetsCount()) {
      throw new ProtocolException("a vector has different numbers of offsets and hashes");
    }
    link.processMessage(
        message,
        services.getLog().submitRead(log -> findForkedStream(log, heads)),
        streamId -> streamId.ifPresent(this::recordFork));
  }

  void recordFork(long streamId) {
    long nowMillis = services.getClock().getEpochMillis();
    Depot.runInBackground(
        services
            .getReplica()
            .execute(
                replica ->
                    FileWarnings.recordForkedStream(
                        replica.getDatabase(), StreamIds.getDepotId(streamId), nowMillis)));
  }

  private static Vector encodeHashes(StreamLog log, List<StreamHead> heads) {
    Map<StreamHead, Long> hashesByHead = new LinkedHashMap<>();
    for (StreamHead head : heads) {
      log.findHeadHash(head.streamId(), head.offset())
          .ifPresent(hash -> hashesByHead.put(head, hash.high()));
    }
    return VectorCodec.encodeHeads(List.copyOf(hashesByHead.keySet())).toBuilder()
        .addAllHeadHashes(hashesByHead.values())
        .build();
  }

  private static OptionalLong findForkedStream(StreamLog log, Vector heads) {
    return IntStream.range(0, heads.getHeadHashesCount())
        .filter(
            index ->
                log.findHeadHash(heads.getStreamIds(index), heads.getOffsets(index))
                    .filter(hash -> hash.high() != heads.getHeadHashes(index))
                    .isPresent())
        .mapToLong(heads::getStreamIds)
        .findFirst();
  }
}
