package io.syncline.sync.integrity;

import com.google.protobuf.ByteString;
import io.syncline.storage.Replica;
import io.syncline.storage.collection.HistoryQuery;
import io.syncline.storage.log.StreamLog;
import io.syncline.storage.log.VersionVector;
import io.syncline.sync.control.PartitionHolders;
import io.syncline.sync.protocol.NodeServices;
import io.syncline.sync.protocol.StorageWorker;
import io.syncline.sync.protocol.wire.Arrival;
import io.syncline.sync.protocol.wire.ComparisonReply;
import io.syncline.sync.protocol.wire.ComparisonRequest;
import io.syncline.sync.protocol.wire.Message;
import io.syncline.sync.runtime.Futures;
import io.syncline.sync.security.SiteIdentity;
import io.syncline.sync.site.MigrationBases;
import io.syncline.sync.site.Site;
import io.syncline.sync.wire.Link;
import io.syncline.sync.wire.ProtocolException;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import java.util.function.Function;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * A depot's side of content comparisons and history queries. All requests share one worker, so they
 * take at most one core. Comparisons that are not urgent are postponed while devices reconnect.
 * Confined to the event loop.
 */
public final class ComparisonServer {
  private static final int MAX_ROUND_COUNT = 2;
  private static final int MAX_QUEUED_REQUEST_COUNT = 8;
  private static final int HISTORY_PART_BYTES = 256 << 10;

  /** The limit for the unanswered fragments of all sessions. A request has up to two large keys. */
  private static final int MAX_FRAGMENT_BYTES = 72 << 20;

  private final NodeServices services;
  private final ContentComparer comparer;
  private final LongSupplier roundCount;
  private final StorageWorker<Readers> worker;

  /** Advancing a base can take minutes, which no other request must wait for. */
  private final StorageWorker<Replica> baseWorker;

  /** Nor for a scan of the log. */
  private final StorageWorker<Replica> searchWorker;

  /** The links that await a scan of the log. */
  private final Set<Link> searchingLinks = new HashSet<>();

  private final RowVotes votes = new RowVotes();
  private int queuedRequestCount;
  private long fragmentByteCount;

  /** The only link that may have the fragments of a reply in its send queue. */
  private @Nullable Link fragmentedLink;

  private record Readers(Replica replica, StreamLog log) {
    static Readers open(Site site) {
      Replica replica = site.openReplica();
      try {
        return new Readers(replica, site.openLog());
      } catch (RuntimeException e) {
        replica.close();
        throw e;
      }
    }

    void close() {
      try (replica) {
        log.close();
      }
    }
  }

  /**
   * Opens no file yet.
   *
   * @param comparer the depot's own comparer, which takes disputed rows to its peers
   * @param roundCount returns the number of rounds that the depot is serving
   */
  public ComparisonServer(
      NodeServices services, ContentComparer comparer, LongSupplier roundCount) {
    this.services = services;
    this.comparer = comparer;
    this.roundCount = roundCount;
    baseWorker = services.createReplicaWorker("base-server");
    searchWorker = services.createReplicaWorker("log-search");
    worker =
        new StorageWorker<>(
            services.getEnvironment().createWorker("comparison-server"),
            () -> Readers.open(services.getSite()),
            Readers::close);
  }

  /** Returns whether the depot should neither answer nor start a comparison now. */
  public boolean isBusy(boolean isUrgent) {
    return (!isUrgent && roundCount.getAsLong() > MAX_ROUND_COUNT)
        || queuedRequestCount >= MAX_QUEUED_REQUEST_COUNT;
  }

  /** Takes over a link whose handshake has succeeded, and the vector of its Hello. */
  public void addSession(Link link, VersionVector helloVector) {
    link.setListener(
        new Link.Listener() {
          private ByteString fragments = ByteString.EMPTY;

          @Override
          public void onMessage(Message message) {
            if (!message.hasComparisonRequest()) {
              throw ProtocolException.forUnexpectedMessage(message);
            }
            ComparisonRequest request = message.getComparisonRequest();
            if (request.getFragment().isEmpty()) {
              sendAnswer(
                  link,
                  VersionedRequest.decodeRequest(
                      request, helloVector, services.getLog().getHeads()),
                  0);
              return;
            }
            fragments = fragments.concat(request.getFragment());
            fragmentByteCount += request.getFragment().size();
            if (fragmentByteCount > MAX_FRAGMENT_BYTES) {
              throw new ProtocolException(
                  "the fragmented comparison requests exceed " + MAX_FRAGMENT_BYTES + " bytes");
            } else if (!request.getIsContinued()) {
              ComparisonRequest assembled =
                  ComparisonMessages.parseFragments(ComparisonRequest.parser(), fragments);
              int byteCount = fragments.size();
              fragments = ByteString.EMPTY;
              sendAnswer(
                  link,
                  VersionedRequest.decodeRequest(
                      assembled, helloVector, services.getLog().getHeads()),
                  byteCount);
            }
          }

          @Override
          public void onHeartbeat() {
            if (searchingLinks.contains(link)) { // An empty part restarts the peer's timeout.
              sendPart(link, ComparisonReply.newBuilder().setIsContinued(true));
            }
          }

          @Override
          public void onClose(@Nullable RuntimeException failure) {
            fragmentByteCount -= fragments.size();
          }
        });
  }

  public CompletableFuture<Boolean> close() {
    return worker
        .close()
        .thenCombine(baseWorker.close(), Boolean::logicalAnd)
        .thenCombine(searchWorker.close(), Boolean::logicalAnd);
  }

  /**
   * Subtracts {@code reservedByteCount} from {@link #fragmentByteCount} once the answer is
   * computed.
   */
  private void sendAnswer(Link link, VersionedRequest request, int reservedByteCount) {
    BiConsumer<Object, Throwable> release =
        (answer, failure) -> fragmentByteCount -= reservedByteCount;
    if (request.message().hasHistoryQuery()) {
      answerHistoryQuery(link, request.message(), release);
      return;
    } else if (request.message().hasLostWriteQuery()) {
      answerLostWriteQuery(link, request, release);
      return;
    }
    link.suspendUntil(
        awaitMerge(request)
            .thenCompose(unused -> answerRequest(link.getPeer(), request))
            .whenComplete(release),
        reply -> {
          if (!ComparisonMessages.exceedsFrame(reply)) {
            link.send(Message.newBuilder().setComparisonReply(reply));

          } else if (fragmentedLink != null
              && fragmentedLink.isOpen()
              && !fragmentedLink.isWritable()) {
            sendPart(
                link,
                ComparisonReply.newBuilder()
                    .setPostponement("the depot is sending another large row"));
          } else {
            fragmentedLink = link;
            ComparisonMessages.forEachFragment(
                reply,
                (fragment, isContinued) ->
                    sendPart(
                        link,
                        ComparisonReply.newBuilder()
                            .setFragment(fragment)
                            .setIsContinued(isContinued)));
          }
        });
  }

  /** After a failed merge, the answer is a postponement. */
  private CompletableFuture<Boolean> awaitMerge(VersionedRequest request) {
    VersionVector peerApplied = request.applied();
    return request.message().getAwaitsMerge()
            && !services.getApplier().getApplied().covers(peerApplied)
        ? services.getApplier().awaitApplied(peerApplied).exceptionally(failure -> false)
        : CompletableFuture.completedFuture(true);
  }

  private static void sendPart(Link link, ComparisonReply.Builder part) {
    link.sendBulkFrame(Message.newBuilder().setComparisonReply(part).build().toByteArray());
  }

  /** A round waits for the answer, so it is never postponed. */
  private void answerHistoryQuery(
      Link link, ComparisonRequest request, BiConsumer<Object, Throwable> onComputed) {
    Function<Replica, byte[]> responder =
        replica ->
            HistoryQuery.answerQuery(
                request.getHistoryQuery().toByteArray(),
                services.requireServedPartitions(link.getPeer()),
                replica.getDatabase(),
                replica.getSchema(),
                replica.getOutbox());
    int siteId = link.getPeer().siteId();
    CompletableFuture<byte[]> answer =
        request.getPinnedVersion() == 0
            ? worker.submit(readers -> responder.apply(readers.replica()))
            : baseWorker.submit(
                replica ->
                    new MigrationBases(services.getSite())
                        .tryReadPinnedReplica(
                            replica, request.getPinnedVersion(), siteId, responder)
                        .orElseGet(() -> responder.apply(replica)));
    link.suspendUntil(
        answer.whenComplete(onComputed), history -> sendHistory(link, history, List.of()));
  }

  private void answerLostWriteQuery(
      Link link, VersionedRequest request, BiConsumer<Object, Throwable> onComputed) {
    int siteId = link.getPeer().siteId();
    Function<Replica, ComparisonReply> responder =
        replica ->
            replica
                .getDatabase()
                .callInSnapshot(
                    () ->
                        LostWriteFetcher.answerRequest(
                            services.getSite(),
                            replica,
                            siteId,
                            services.requireServedPartitions(link.getPeer()),
                            request));

    searchingLinks.add(link);
    link.suspendUntil(
        awaitMerge(request)
            .thenCompose(unused -> searchWorker.submit(responder))
            .whenComplete(onComputed.andThen((reply, failure) -> searchingLinks.remove(link))),
        reply -> {
          if (reply.getHistory().isEmpty()) {
            sendPart(link, reply.toBuilder());
          } else {
            sendHistory(link, reply.getHistory().toByteArray(), reply.getArrivalsList());
          }
        });
  }

  private static void sendHistory(Link link, byte[] history, List<Arrival> arrivals) {
    for (int start = 0; start < history.length; start += HISTORY_PART_BYTES) {
      int length = Math.min(HISTORY_PART_BYTES, history.length - start);
      ComparisonReply.Builder part =
          ComparisonReply.newBuilder()
              .setHistory(ByteString.copyFrom(history, start, length))
              .setIsContinued(start + length < history.length);
      sendPart(link, part.getIsContinued() ? part : part.addAllArrivals(arrivals));
    }
  }

  private CompletableFuture<ComparisonReply> answerRequest(
      SiteIdentity peer, VersionedRequest request) {
    if (isBusy(request.message().getIsUrgent())) {
      return CompletableFuture.completedFuture(
          ComparisonReply.newBuilder().setPostponement("the depot is busy").build());
    }
    queuedRequestCount++;
    PartitionHolders holders = services.getControl().getView().getHolders();
    return worker
        .submit(
            readers ->
                new ComparisonResponder(
                        readers.replica(),
                        readers.log(),
                        votes,
                        peer,
                        services.requireServedPartitions(peer),
                        holders,
                        request)
                    .answerRequest())
        .thenCompose(
            answer -> {
              comparer.addSuspectRows(answer.disputedRows());
              return comparer
                  .getWriter()
                  .applyRepairs(answer.repairs())
                  .thenApply(unused -> answer.reply());
            })
        .whenComplete(
            (reply, failure) -> {
              queuedRequestCount--;
              if (failure != null) {
                comparer.reportReadFailure(Futures.unwrapFailure(failure));
              }
            });
  }
}
