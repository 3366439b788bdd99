package io.syncline.sync.connection;

import com.google.protobuf.ByteString;
import io.syncline.core.codec.Hash;
import io.syncline.core.codec.MalformedDataException;
import io.syncline.core.util.Text;
import io.syncline.sync.consensus.Voter;
import io.syncline.sync.control.CertificateDigests;
import io.syncline.sync.control.ControlProto.BucketDigests;
import io.syncline.sync.control.ControlProto.ControlFrame;
import io.syncline.sync.control.ControlProto.RecordIds;
import io.syncline.sync.control.ControlProto.RecordState;
import io.syncline.sync.control.ControlProto.Records;
import io.syncline.sync.control.ControlProto.Signed;
import io.syncline.sync.control.ControlProto.Summary;
import io.syncline.sync.control.ControlRecord;
import io.syncline.sync.control.ControlStore;
import io.syncline.sync.control.FleetView;
import io.syncline.sync.control.OmittedBlocks;
import io.syncline.sync.control.PartitionRecords;
import io.syncline.sync.control.RecordTable;
import io.syncline.sync.control.RecordVerifier;
import io.syncline.sync.runtime.Futures;
import io.syncline.sync.security.SiteIdentity;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.OptionalInt;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One end of the symmetric exchange of control records.
 *
 * <p>Both ends send a summary of constant size. Equal summaries end the exchange. Otherwise the end
 * with the longer chain sends the rest of it, and differing sets go through {@link SetReconciler}.
 * Records that arrive later are forwarded. They leave in store order, so dependencies come first. A
 * device gets {@link DeviceNames} in place of most devices' certificates.
 */
final class RecordExchange {

  private static final int TARGET_FRAME_BYTES = 128 << 10;

  private final ControlService service;
  private final ControlStore store;
  private final ControlChannel channel;
  private final CompletableFuture<Void> completion = new CompletableFuture<>();
  private final ReplyQueue<Boolean> acknowledgements = new ReplyQueue<>();

  /** The store sequences that the peer is believed to lack. */
  private final BitSet pendingSequences = new BitSet();

  /** The store sequences that came from the peer and that forwarding has not passed yet. */
  private final BitSet receivedSequences = new BitSet();

  /** The device at one end, if both ends exchange only the records that it stores. */
  private OptionalInt deviceId = OptionalInt.empty();

  private OmittedBlocks omittedBlocks;

  /** Of the blocks omitted since the ids were compared; null without such a comparison. */
  private @Nullable Long omittedBlockDigest;

  private Map<Integer, Long> peerNameDigests = Map.of();
  private Summary ownSummary = Summary.getDefaultInstance();
  private RecordState peerState = RecordState.RESTORED;
  private PeerVersion peerVersion = PeerVersion.OLDEST;
  private Phase phase = Phase.AWAITING_SUMMARY;
  private int forwardedSequence;
  private int unsentAcknowledgementRequestCount;
  private boolean isLastFramePending;
  private boolean hasPeerRecords;
  private boolean isReading;
  private long receivedFrameCount;

  private enum Phase {
    AWAITING_SUMMARY,
    AWAITING_DIGESTS,
    AWAITING_IDS,
    FORWARDING
  }

  RecordExchange(ControlService service, ControlChannel channel) {
    this.service = service;
    this.store = service.getStore();
    this.channel = channel;
    omittedBlocks = new OmittedBlocks(store, 0);
  }

  CompletableFuture<Void> getCompletion() {
    return completion;
  }

  PeerVersion getPeerVersion() {
    return peerVersion;
  }

  /** Returns a number that grows while records are transferred in either direction. */
  long getProgress() {
    return receivedFrameCount;
  }

  RecordState getPeerState() {
    return peerState;
  }

  /** Completes once the peer has stored every record of the service's current view. */
  CompletableFuture<Boolean> flushRecords() {
    CompletableFuture<Boolean> acknowledgement = acknowledgements.expectReply();
    unsentAcknowledgementRequestCount++;
    sendPendingRecords();
    return acknowledgement;
  }

  void sendSummary(Summary roleFields) {
    FleetView view = service.getView();
    forwardedSequence = Math.toIntExact(view.getPosition().sequence());
    Summary.Builder summary = roleFields.toBuilder();
    findDeviceId()
        .ifPresent(
            siteId ->
                summary.setDeviceSetDigest(
                    roleFields.getDeviceSetDigest()
                        ^ view.getPosition().setDigest()
                        ^ view.getCertificateDigests().computeOmittedDigest(siteId)
                        ^ view.getPartitionRecords().computeOmittedDigest(siteId)));
    ownSummary =
        PeerVersion.addOwnVersion(summary)
            .setChainLength(view.getChainLength())
            .setChainHash(ByteString.copyFrom(view.getChainHash().toBytes()))
            .setSetDigest(view.getPosition().setDigest())
            .build();
    channel.sendControlFrame(ControlFrame.newBuilder().setSummary(ownSummary));
  }

  void onSummary(Summary peer) {
    checkPhase(Phase.AWAITING_SUMMARY);
    peerVersion = PeerVersion.fromSummary(peer, channel.getPeer().name());
    peerState =
        peer.getRecordState() == RecordState.UNRECOGNIZED
            ? RecordState.RESTORED
            : peer.getRecordState();
    deviceId = peer.hasDeviceSetDigest() ? findDeviceId() : OptionalInt.empty();
    omittedBlocks = new OmittedBlocks(store, peer.getJoinVersion());
    peerNameDigests = peer.getNameDigestsMap();
    Map<Integer, Long> unsentNames = takeUnsentNameDigests(service.getView());
    if (unsentNames.isEmpty()
        && selectComparedFields(peer).equals(selectComparedFields(ownSummary))) {
      phase = Phase.FORWARDING;
      completion.complete(null);
      sendPendingRecords();
    } else {
      channel.awaitTask(
          sendNames(unsentNames)
              .thenCompose(unused -> service.submitTask(() -> compareSummary(peer))),
          difference -> startReconciliation(peer, difference));
    }
  }

  void onBucketDigests(BucketDigests digests) {
    checkPhase(Phase.AWAITING_DIGESTS);
    phase = Phase.AWAITING_IDS;
    channel.awaitTask(
        queryTable(
            table ->
                SetReconciler.listDifferingIds(table, deviceId, getPartitionRecords(), digests)),
        ids -> channel.sendControlFrame(ControlFrame.newBuilder().setRecordIds(ids)));
  }

  void onRecordIds(RecordIds ids) {
    checkPhase(Phase.AWAITING_IDS);
    channel.awaitTask(
        queryTable(
            table ->
                SetReconciler.findMissingSequences(table, deviceId, getPartitionRecords(), ids)),
        sequences -> {
          pendingSequences.or(sequences);
          omittedBlockDigest = channel.getPeer().role().isDepot() ? null : 0L;
          startForwarding();
        });
  }

  void onRecords(Records records) {
    checkPhase(Phase.FORWARDING);
    receivedFrameCount++;
    if (records.getRecordsCount() == 0 && !records.hasOmittedBlockDigest()) {
      finishRecords(records);
      return;
    }
    channel.awaitTask(
        service.submitTask(() -> storeRecords(records), this::markReceived),
        sequences -> finishRecords(records));
  }

  void onAcknowledgement() {
    acknowledgements.deliverReply(true);
  }

  void forwardRecords(FleetView view) {
    int lastSequence = Math.toIntExact(view.getPosition().sequence());
    if (lastSequence > forwardedSequence) {
      pendingSequences.set(forwardedSequence + 1, lastSequence + 1);
      pendingSequences.andNot(receivedSequences);
      forwardedSequence = lastSequence;
      Futures.handleOutcome(
          sendNames(takeUnsentNameDigests(view)), unused -> {}, channel::abortChannel);
      sendPendingRecords();
    }
  }

  /** Sends one frame at a time, so that a slow peer holds at most one in memory. */
  void sendPendingRecords() {
    boolean hasWork =
        !pendingSequences.isEmpty() || isLastFramePending || unsentAcknowledgementRequestCount > 0;
    if (phase != Phase.FORWARDING || isReading || !hasWork) {
      return;
    }
    if (pendingSequences.isEmpty()) {
      sendRecords(new RecordPage(List.of(), new BitSet(), 0));
    } else if (channel.isWritable()) {
      isReading = true;
      BitSet sequences = (BitSet) pendingSequences.clone();
      Futures.handleOutcome(
          queryTable(table -> readRecords(table, sequences)),
          this::sendRecords,
          channel::abortChannel);
    }
  }

  void failWaiters(RuntimeException cause) {
    completion.completeExceptionally(cause);
    acknowledgements.failWaiters(cause);
  }

  private OptionalInt findDeviceId() {
    return Stream.of(store.getIdentity(), channel.getPeer())
        .filter(site -> !site.role().isDepot())
        .mapToInt(SiteIdentity::siteId)
        .findFirst();
  }

  private PartitionRecords getPartitionRecords() {
    return store.getView().getPartitionRecords();
  }

  private long getComparedDigest(Summary summary) {
    return deviceId.isPresent() ? summary.getDeviceSetDigest() : summary.getSetDigest();
  }

  private Summary selectComparedFields(Summary summary) {
    return summary.toBuilder()
        .setSetDigest(getComparedDigest(summary))
        .clearNameDigests()
        .clearJoinVersion()
        .build();
  }

  /** Returns the blocks of names that the peer lacks, and counts them as sent. */
  private Map<Integer, Long> takeUnsentNameDigests(FleetView view) {
    if (deviceId.isEmpty() || channel.getPeer().role().isDepot()) {
      return Map.of();
    }
    Map<Integer, Long> digests =
        view.getCertificateDigests().computeNameDigests(deviceId.getAsInt());
    Map<Integer, Long> unsentDigests = new TreeMap<>(digests);
    peerNameDigests.forEach(unsentDigests::remove);
    peerNameDigests = digests;
    return unsentDigests;
  }

  private CompletableFuture<Void> sendNames(Map<Integer, Long> digestsByBlock) {
    return digestsByBlock.isEmpty()
        ? CompletableFuture.completedFuture(null)
        : service
            .submitTask(() -> store.getDeviceNames().encodeBlocks(digestsByBlock))
            .thenAccept(
                blocks ->
                    channel.sendControlFrame(ControlFrame.newBuilder().setNameBlocks(blocks)));
  }

  /** Runs on the worker. */
  private Difference compareSummary(Summary peer) {
    if (channel.getPeer().role().isDepot()) {
      new Voter(store).mergeVote(peer.getVote());
    }
    return store.callWithTable(
        table -> {
          Hash peerHash = Hash.fromBytes(peer.getChainHash().toByteArray());
          if (table
              .findChainEntry(peer.getChainLength())
              .filter(entry -> !entry.hash().equals(peerHash))
              .isPresent()) {
            throw RecordVerifier.createForkError(peer.getChainLength());
          }
          boolean isSetEqual = getComparedDigest(peer) == getComparedDigest(ownSummary);
          return new Difference(
              isChainWithheld(peer) ? List.of() : table.listChainSequences(peer.getChainLength()),
              isSetEqual
                  ? null
                  : SetReconciler.computeDigests(table, deviceId, getPartitionRecords()));
        });
  }

  private void startReconciliation(Summary peer, Difference difference) {
    difference.chainSequences().forEach(next -> pendingSequences.set(Math.toIntExact(next)));
    if (difference.digests() != null) {
      phase = Phase.AWAITING_DIGESTS;
      channel.sendControlFrame(ControlFrame.newBuilder().setBucketDigests(difference.digests()));
      return;
    }
    startForwarding();
    if (peer.getChainLength() <= ownSummary.getChainLength()) {
      hasPeerRecords = true;
      completeIfExchanged();
    }
  }

  private void startForwarding() {
    phase = Phase.FORWARDING;
    isLastFramePending = true;
    sendPendingRecords();
  }

  /** Runs on the worker. */
  private BitSet storeRecords(Records records) {
    if (records.hasOmittedBlockDigest() && channel.getPeer().role().isDepot()) {
      OmittedBlocks.writeDigest(store, records.getOmittedBlockDigest());
    }
    return store.addRecords(selectKnownRecords(records));
  }

  /** A later release's kind of record is received again after this site's upgrade. */
  private List<Signed> selectKnownRecords(Records records) {
    return records.getRecordsList().stream()
        .filter(signed -> !peerVersion.isNewer() || ControlRecord.fromSigned(signed).hasKnownKind())
        .toList();
  }

  private void markReceived(BitSet sequences) {
    receivedSequences.or(sequences);
    pendingSequences.andNot(sequences);
  }

  private void finishRecords(Records records) {
    if (records.getRecordsCount() > 0 && !records.getIsLast()) {
      // An empty frame keeps the sender of a long transfer from timing out.
      channel.sendControlFrame(ControlFrame.newBuilder().setRecords(Records.getDefaultInstance()));
    }
    if (records.getRequestsAcknowledgement()) {
      channel.sendControlFrame(ControlFrame.newBuilder().setIsStored(true));
    }
    if (records.getIsLast()) {
      hasPeerRecords = true;
      completeIfExchanged();
    }
  }

  /**
   * Data follows the completion. The peer holds it back until it has this end's records, and then
   * stops reading, so data that preceded them would deadlock the connection.
   */
  private void completeIfExchanged() {
    if (hasPeerRecords && !isLastFramePending) {
      completion.complete(null);
    }
  }

  /**
   * A device below the feature level pulls no edits, so it would migrate without a migration's
   * rows. One that has lost its chain needs it to push.
   */
  private boolean isChainWithheld(Summary peer) {
    return !peerVersion.supportsLevel(store.getView().getFeatureLevel())
        && !channel.getPeer().role().isDepot()
        && peer.getChainLength() > 0;
  }

  /** Leaves out the chain entries above the feature level of the peer. Runs on the worker. */
  private RecordPage readRecords(RecordTable table, BitSet sequences) {

    List<Signed> records = new ArrayList<>();
    int byteCount = 0;
    long omittedDigest = 0;
    int sequence = sequences.nextSetBit(0);
    while (sequence >= 0 && byteCount < TARGET_FRAME_BYTES) {
      ControlRecord record = table.findRecord(sequence).orElse(null);
      if (record != null
          && (deviceId.isEmpty()
              || CertificateDigests.isStoredByDevice(record, deviceId.getAsInt()))
          && (channel.getPeer().role().isDepot()
              || getPartitionRecords().isStoredByDevice(record, channel.getPeer().siteId()))
          && record.body().getChainEntry().getFeatureLevel() <= peerVersion.maxProtocolVersion()) {
        if (omittedBlocks.containsRecord(record)) {
          omittedDigest ^= record.getId();
        } else {
          records.add(record.signed());
        }
        byteCount += record.signed().getSerializedSize();
      }
      sequence = sequences.nextSetBit(sequence + 1);
    }
    return new RecordPage(
        records, sequence < 0 ? sequences : sequences.get(0, sequence), omittedDigest);
  }

  private void sendRecords(RecordPage page) {
    isReading = false;
    pendingSequences.andNot(page.sequences());
    Records.Builder records = Records.newBuilder().addAllRecords(page.records());
    if (omittedBlockDigest != null) {
      omittedBlockDigest ^= page.omittedDigest();
      if (pendingSequences.isEmpty()) {
        records.setOmittedBlockDigest(omittedBlockDigest);
        omittedBlockDigest = null;
      }
    }
    if (pendingSequences.isEmpty()) {
      records.setIsLast(true).setRequestsAcknowledgement(unsentAcknowledgementRequestCount > 0);
      unsentAcknowledgementRequestCount = Math.max(0, unsentAcknowledgementRequestCount - 1);
      isLastFramePending = false;
    }
    channel.sendControlFrame(ControlFrame.newBuilder().setRecords(records));
    sendPendingRecords();
    completeIfExchanged();
  }

  private <T> CompletableFuture<T> queryTable(Function<RecordTable, T> query) {
    return service.submitTask(() -> store.callWithTable(query));
  }

  private void checkPhase(Phase expectedPhase) {
    if (phase != expectedPhase) {
      throw new MalformedDataException(
          Text.format("received a control frame for phase %s in phase %s", expectedPhase, phase));
    }
  }

  /** The records to send for the store {@code sequences}. */
  private record RecordPage(List<Signed> records, BitSet sequences, long omittedDigest) {}

  /** What a peer's summary shows. The digests are null if the sets are equal. */
  private record Difference(List<Long> chainSequences, @Nullable BucketDigests digests) {}
}
