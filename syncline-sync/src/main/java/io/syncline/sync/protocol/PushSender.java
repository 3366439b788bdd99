package io.syncline.sync.protocol;

import io.syncline.core.batch.BatchHeader;
import io.syncline.core.codec.Hash;
import io.syncline.core.util.Text;
import io.syncline.storage.Replica;
import io.syncline.storage.batch.SealedBatches;
import io.syncline.storage.conflict.DeliveryTimes;
import io.syncline.storage.log.VersionVector;
import io.syncline.sync.protocol.wire.Push;
import io.syncline.sync.protocol.wire.Receipt;
import io.syncline.sync.protocol.wire.Upload;
import io.syncline.sync.runtime.Futures;
import io.syncline.sync.wire.ClockStepDetector;
import io.syncline.sync.wire.ProtocolException;
import io.syncline.sync.wire.VectorCodec;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;

/**
 * Pushes the site's own batches to one depot, within a window, and stores their receipts. A depot
 * uses it too, with itself as the target. It exists only after a clock check.
 */
public final class PushSender {
  /** Holds a week of one laptop's edits, so that the push need not wait for a merge. */
  private static final long WINDOW_BYTES = 4 << 20;

  private final StorageWorker<Replica> replica;
  private final PushReader reader;
  private final OwnRowMonitor ownRows;
  private final Target target;
  private final Deque<PushReader.PreparedPush> unconfirmedPushes = new ArrayDeque<>();

  /** Emptied by the replica's worker, so one transaction takes all that arrived during a merge. */
  private final Queue<Confirmation> unstoredConfirmations = new ConcurrentLinkedQueue<>();

  /** The batches of the answered pushes whose group a later push continues. */
  private final List<BatchHeader> deferredHeaders = new ArrayList<>();

  private long unconfirmedByteCount;
  private long confirmedByteCount;
  private long totalByteCount;
  private long confirmedEditCount;
  private boolean isSealRequested;
  private boolean isListRequested = true;
  private boolean isReading;
  private int storingCount;
  private boolean hasNewConfirmations;
  private CompletableFuture<Boolean> lastStore = CompletableFuture.completedFuture(true);
  private boolean isStopped;
  private boolean hasFailed;
  private boolean hasDeferredEdits;

  /** The depot's side. */
  public interface Target {
    void sendPush(Push push);

    /** Called when the counts or {@link #isIdle} may have changed. */
    void onPushProgress();

    /** Returns whether receipts wait for a call of {@link #storeReceipts()}. */
    default boolean defersReceipts() {
      return false;
    }

    /** Called once; the sender has stopped. */
    void onPushFailure(RuntimeException failure);
  }

  /**
   * Creates an idle sender.
   *
   * @param depotVector decides which confirmed batches are pushed again
   * @param clockSteps cancels a seal if the clock has stepped since it was checked
   */
  public PushSender(
      NodeServices services,
      VersionVector depotVector,
      List<Upload> uploads,
      ClockStepDetector clockSteps,
      Target target) {
    this(services, services.getReplica(), depotVector, uploads, clockSteps, target);
  }

  /** Creates an idle sender that uses {@code replica}, for the depot of {@code agreement}. */
  public static PushSender createForDepot(
      NodeServices services,
      StorageWorker<Replica> replica,
      OutboundHandshake.Agreement agreement,
      Target target) {
    PushSender sender =
        new PushSender(
            services,
            replica,
            VectorCodec.applyDifference(
                agreement.peerVector(), agreement.welcome().getReceiptHeads()),
            agreement.welcome().getUploadsList(),
            agreement.clockSteps(),
            target);
    sender.reader.setDepotPartitions(
        services.getControl().getView().getDepotPartitions(agreement.link().getPeer().siteId()));
    return sender;
  }

  private PushSender(
      NodeServices services,
      StorageWorker<Replica> replica,
      VersionVector depotVector,
      List<Upload> uploads,
      ClockStepDetector clockSteps,
      Target target) {
    Map<Hash, Long> uploadedByteCounts = new HashMap<>();
    uploads.forEach(
        item ->
            uploadedByteCounts.put(
                RangeCodec.decodeHash(item.getBatchHash()), item.getByteCount()));
    this.replica = replica;
    ownRows = services.getOwnRows();
    this.reader =
        new PushReader(
            services.getSite(),
            services.getSettings(),
            depotVector,
            uploadedByteCounts,
            clockSteps::checkNoStep);
    this.target = target;
  }

  /** Seals and pushes the edits committed so far. Costs one point read if there are none. */
  public void pushNewEdits() {
    isSealRequested = true;
    startReading();
  }

  /** Pushes the batches that are sealed already. */
  public void pushSealedBatches() {
    isListRequested = true;
    startReading();
  }

  /** Like {@link #pushNewEdits}, and also finds the batches that another process has sealed. */
  public void pushAllBatches() {
    isListRequested = true;
    pushNewEdits();
  }

  /** Calls {@link #pushNewEdits} if the last read found that a pull can add edits to the outbox. */
  public void pushDeferredEdits() {
    reader.recordPull();
    if (hasDeferredEdits) {
      pushNewEdits();
    }
  }

  public void receiveReceipt(Receipt receipt) {
    PushReader.PreparedPush push = unconfirmedPushes.poll();
    if (push == null) {
      throw createReceiptError(receipt);
    }
    deferredHeaders.addAll(push.headers());
    confirmRun(receipt);
    receipt.getFurtherRunsList().forEach(this::confirmRun);
    if (!push.headers().isEmpty() && !push.message().getIsGroupContinued()) {
      deferredHeaders.clear();
    }
    unconfirmedByteCount -= push.byteCount();
    confirmedByteCount += push.byteCount();
    if (receipt.getBatchCount() > 0 && !target.defersReceipts()) {
      storeReceipts();
    }
    startReading();
    target.onPushProgress();
  }

  private void confirmRun(Receipt run) {
    int batchCount = run.getBatchCount();
    if (batchCount < 0 || batchCount > deferredHeaders.size()) {
      throw createReceiptError(run);
    } else if (batchCount > 0) {
      List<BatchHeader> headers = deferredHeaders.subList(0, batchCount);
      confirmedEditCount += headers.stream().mapToLong(BatchHeader::editCount).sum();
      hasNewConfirmations = true;
      unstoredConfirmations.add(
          new Confirmation(headers.get(0).sequence(), headers.get(batchCount - 1), run));
      headers.clear();
    }
  }

  private static ProtocolException createReceiptError(Receipt receipt) {
    return new ProtocolException(
        Text.format("a receipt for batchCount=%d matches no push", receipt.getBatchCount()));
  }

  /** Starts storing the receipts that have arrived. */
  public void storeReceipts() {
    if (hasNewConfirmations) {
      hasNewConfirmations = false;
      storingCount++;
      lastStore = replica.execute(this::writeReceipts);
      Futures.handleOutcome(lastStore, unused -> finishStoring(), this::failWork);
    }
  }

  /** Completes when the last {@link #storeReceipts} has ended, even if it failed. */
  public CompletableFuture<Boolean> awaitReceiptsStored() {
    return lastStore.exceptionally(failure -> false);
  }

  /** Sends nothing more. The receipts received so far are still stored. */
  public void stop() {
    isStopped = true;
    unconfirmedPushes.clear();
    storeReceipts();
  }

  /** Returns whether everything requested is confirmed, or stopped, and the receipts are stored. */
  public boolean isIdle() {
    return !isReading && storingCount == 0 && unconfirmedPushes.isEmpty();
  }

  public boolean isAwaitingReceipt() {
    return !unconfirmedPushes.isEmpty();
  }

  public long getConfirmedEditCount() {
    return confirmedEditCount;
  }

  public long getConfirmedByteCount() {
    return confirmedByteCount;
  }

  /** Returns the size of the batches found so far. */
  public long getTotalByteCount() {
    return totalByteCount;
  }

  private void startReading() {
    if (!isReading
        && !isStopped
        && (isSealRequested || isListRequested)
        && unconfirmedByteCount <= WINDOW_BYTES / 2) {
      isReading = true;
      Futures.handleOutcome(readPage(), unused -> finishReading(), this::failWork);
    }
  }

  private CompletableFuture<Void> readPage() {
    boolean seals = isSealRequested;
    boolean listsAlways = isListRequested;
    long maxByteCount = WINDOW_BYTES - unconfirmedByteCount;
    isSealRequested = false;
    isListRequested = false;
    return replica
        .submit(opened -> reader.readPage(opened, seals, listsAlways, maxByteCount))
        .thenAccept(this::sendPage);
  }

  private void sendPage(PushReader.Page page) {
    totalByteCount = page.listedByteCount();
    hasDeferredEdits = page.hasDeferredEdits();
    // A needless read would queue behind the next merge, and the next seal behind the one after it.
    isListRequested |= page.hasMore();
    if (!page.pushes().isEmpty()) {
      ownRows.requestCheck();
    }
    for (PushReader.PreparedPush push : page.pushes()) {
      if (!isStopped) {
        unconfirmedPushes.add(push);
        unconfirmedByteCount += push.byteCount();
        target.sendPush(push.message());
      }
    }
  }

  private void finishReading() {
    isReading = false;
    startReading();
    target.onPushProgress();
  }

  private void finishStoring() {
    storingCount--;
    target.onPushProgress();
  }

  private void failWork(RuntimeException failure) {
    stop();
    if (!hasFailed) {
      hasFailed = true;
      target.onPushFailure(failure);
    }
  }

  /** A receipt that a power loss undoes only causes a second push, so it needs no fsync. */
  private void writeReceipts(Replica opened) {
    if (unstoredConfirmations.isEmpty()) {
      return;
    }
    opened.runWithoutFsync(
        () -> {
          for (Confirmation item = unstoredConfirmations.poll();
              item != null;
              item = unstoredConfirmations.poll()) {
            new DeliveryTimes(opened.getDatabase())
                .recordReceipt(item.firstSequence, opened.getSchema().getClock().getEpochMillis());
            item.storeReceipt(opened.getSealedBatches());
          }
        });
  }

  private record Confirmation(long firstSequence, BatchHeader lastHeader, Receipt receipt) {
    /** After a restore of the file, other batches can have the confirmed sequence numbers. */
    void storeReceipt(SealedBatches batches) {
      if (batches.listBatches(lastHeader.sequence() - 1, 1).stream()
          .anyMatch(batch -> batch.header().equals(lastHeader))) {
        batches.recordReceipt(
            firstSequence, lastHeader.sequence(), receipt.getStreamId(), receipt.getEndOffset());
      }
    }
  }
}
