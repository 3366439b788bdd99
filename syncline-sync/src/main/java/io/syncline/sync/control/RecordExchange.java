package io.syncline.sync.control;

import com.google.protobuf.ByteString;
import io.syncline.core.codec.Hash;
import io.syncline.core.codec.MalformedDataException;
import io.syncline.core.util.Text;
import io.syncline.sync.control.ControlProto.BucketDigests;
import io.syncline.sync.control.ControlProto.ControlFrame;
import io.syncline.sync.control.ControlProto.RecordIds;
import io.syncline.sync.control.ControlProto.RecordState;
import io.syncline.sync.control.ControlProto.Records;
import io.syncline.sync.control.ControlProto.Signed;
import io.syncline.sync.control.ControlProto.Summary;
import io.syncline.sync.runtime.Futures;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * One end of the symmetric exchange of control records.
 *
 * <p>Both ends send a summary of constant size. Equal summaries end the exchange. Otherwise the end
 * with the longer chain sends the rest of it, and differing sets go through {@link SetReconciler}.
 * Records that arrive later are forwarded. They leave in store order, so dependencies come first.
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

  private Summary ownSummary = Summary.getDefaultInstance();
  private RecordState peerState = RecordState.RESTORED;
  private PeerVersion peerVersion = PeerVersion.FIRST;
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

  void sendSummary(Summary depotFields) {
    FleetView view = service.getView();
    forwardedSequence = Math.toIntExact(view.getPosition().sequence());
    ownSummary =
        PeerVersion.addOwnVersion(depotFields.toBuilder())
            .setChainLength(view.getChainLength())
            .setChainHash(ByteString.copyFrom(view.getChainHash().toBytes()))
            .setSetDigest(view.getPosition().setDigest())
            .build();
    channel.sendControlFrame(ControlFrame.newBuilder().setSummary(ownSummary));
  }

  void onSummary(Summary peer) {
    checkPhase(Phase.AWAITING_SUMMARY);
    peerVersion = PeerVersion.fromSummary(peer);
    peerState =
        peer.getRecordState() == RecordState.UNRECOGNIZED
            ? RecordState.RESTORED
            : peer.getRecordState();
    if (peer.equals(ownSummary)) {
      phase = Phase.FORWARDING;
      completion.complete(null);
      sendPendingRecords();
    } else {
      channel.awaitTask(
          service.submitTask(() -> compareSummary(peer)),
          difference -> startReconciliation(peer, difference));
    }
  }

  void onBucketDigests(BucketDigests digests) {
    checkPhase(Phase.AWAITING_DIGESTS);
    phase = Phase.AWAITING_IDS;
    channel.awaitTask(
        queryTable(table -> SetReconciler.listDifferingIds(table, digests)),
        ids -> channel.sendControlFrame(ControlFrame.newBuilder().setRecordIds(ids)));
  }

  void onRecordIds(RecordIds ids) {
    checkPhase(Phase.AWAITING_IDS);
    channel.awaitTask(
        queryTable(table -> SetReconciler.findMissingSequences(table, ids)),
        sequences -> {
          pendingSequences.or(sequences);
          startForwarding();
        });
  }

  void onRecords(Records records) {
    checkPhase(Phase.FORWARDING);
    receivedFrameCount++;
    if (records.getRecordsCount() == 0) {
      finishRecords(records);
      return;
    }
    channel.awaitTask(
        service.submitTask(() -> store.addRecords(selectKnownRecords(records)), this::markReceived),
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
      sendRecords(new RecordPage(List.of(), new BitSet()));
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
          boolean isSetEqual = peer.getSetDigest() == ownSummary.getSetDigest();
          return new Difference(
              isChainWithheld(peer) ? List.of() : table.listChainSequences(peer.getChainLength()),
              isSetEqual ? null : SetReconciler.computeDigests(table));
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
   * An older device pulls no edits, so it would migrate without a migration's rows. One that has
   * lost its chain needs it to push.
   */
  private boolean isChainWithheld(Summary peer) {
    return peerVersion.isOlder()
        && !channel.getPeer().role().isDepot()
        && peer.getChainLength() > 0;
  }

  /**
   * For an older peer, leaves out the residual blocks, and the chain from its first entry that the
   * peer cannot read. Each protocol version reads the migration format of the same number. Runs on
   * the worker.
   */
  private RecordPage readRecords(RecordTable table, BitSet sequences) {
    int maxChainPosition =
        peerVersion.isOlder()
            ? table.countReadableChainEntries(peerVersion.maxProtocolVersion())
            : Integer.MAX_VALUE;
    BitSet omittedSequences = peerVersion.isOlder() ? table.readBlockSequences() : new BitSet();
    List<Signed> records = new ArrayList<>();
    int byteCount = 0;
    int sequence = sequences.nextSetBit(0);
    while (sequence >= 0 && byteCount < TARGET_FRAME_BYTES) {
      ControlRecord record =
          omittedSequences.get(sequence) ? null : table.findRecord(sequence).orElse(null);
      if (record != null
          && (!record.getKind().isChainEntry() || record.getSubject() <= maxChainPosition)) {
        records.add(record.signed());
        byteCount += record.signed().getSerializedSize();
      }
      sequence = sequences.nextSetBit(sequence + 1);
    }
    return new RecordPage(records, sequence < 0 ? sequences : sequences.get(0, sequence));
  }

  private void sendRecords(RecordPage page) {
    isReading = false;
    pendingSequences.andNot(page.sequences());
    Records.Builder records = Records.newBuilder().addAllRecords(page.records());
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
  private record RecordPage(List<Signed> records, BitSet sequences) {}

  /** What a peer's summary shows. The digests are null if the sets are equal. */
  private record Difference(List<Long> chainSequences, @Nullable BucketDigests digests) {}
}
