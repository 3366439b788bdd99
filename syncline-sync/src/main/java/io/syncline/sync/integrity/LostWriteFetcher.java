package io.syncline.sync.integrity;

import com.google.protobuf.ByteString;
import io.syncline.core.batch.Batch;
import io.syncline.core.partition.Subscription;
import io.syncline.storage.Replica;
import io.syncline.storage.conflict.LostWritePage;
import io.syncline.storage.conflict.LostWriteSearch;
import io.syncline.storage.conflict.UnexaminedPeriod;
import io.syncline.storage.log.StreamLog;
import io.syncline.storage.log.VersionVector;
import io.syncline.sync.control.FleetView;
import io.syncline.sync.protocol.BatchArrivals;
import io.syncline.sync.protocol.NodeServices;
import io.syncline.sync.protocol.wire.ComparisonReply;
import io.syncline.sync.protocol.wire.ComparisonRequest;
import io.syncline.sync.protocol.wire.LostWriteQuery;
import io.syncline.sync.runtime.Address;
import io.syncline.sync.runtime.Futures;
import io.syncline.sync.site.Site;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Lists the conflicts of a site's {@link UnexaminedPeriod} from the logs of depots. Confined to the
 * event loop.
 */
final class LostWriteFetcher {
  private static final Logger LOGGER = LoggerFactory.getLogger(LostWriteFetcher.class);

  /** The number of calls that are ignored after no depot has answered. */
  private static final int FAILURE_DELAY_CALL_COUNT = 10;

  private final NodeServices services;
  private @Nullable ComparisonConnection connection;
  private int ignoredCallCount;
  private boolean isClosed;

  LostWriteFetcher(NodeServices services) {
    this.services = services;
  }

  /** Answers a request of {@code siteId} on a depot. */
  static ComparisonReply answerRequest(
      Site site, Replica replica, int siteId, Subscription subscription, VersionedRequest request) {
    ComparisonReply.Builder reply = ComparisonReply.newBuilder();
    VersionVector applied = new VersionVector(replica.getAppliedVector());
    if (replica.getSchema().getVersion() != request.message().getSchemaVersion()) {
      return reply.setPostponement("the depot has another schema version").build();
    } else if (!applied.covers(request.applied())) {
      return reply
          .setPostponement("the depot lacks edits of this site")
          .setIsRetryUseful(true)
          .build();
    }

    LostWriteQuery query = request.message().getLostWriteQuery();
    LostWriteSearch search =
        new LostWriteSearch(
                replica.getDatabase(),
                replica.getSchema(),
                siteId,
                new UnexaminedPeriod(query.getStartMillis(), query.getEndMillis()))
            .setSubscription(subscription);
    try (StreamLog log = site.openLog()) {
      BatchArrivals arrivals = new BatchArrivals(log);
      byte[] page =
          search.findPage(
              query.getPageToken().toByteArray(),
              consumer ->
                  log.forEachLoggedBatch(
                      applied,
                      (batch, position) -> {
                        if (batch.header().siteId() == siteId) {
                          arrivals.addBatch(batch, position);
                        }
                        consumer.accept(batch);
                      }));
      return reply
          .setHistory(ByteString.copyFrom(page))
          .addAllArrivals(arrivals.listArrivals())
          .build();
    }
  }

  /**
   * Asks {@code sources} in order, until one has the whole period. If none answers, it stays due.
   */
  CompletableFuture<Boolean> fetchIfDue(Supplier<List<Address>> sources) {
    FleetView view = services.getControl().getView();
    ignoredCallCount = Math.max(0, ignoredCallCount - 1);
    if (ignoredCallCount > 0) {
      return CompletableFuture.completedFuture(false);
    }

    long nowMillis = services.getClock().getEpochMillis();
    return services
        .getReplica()
        .submit(replica -> UnexaminedPeriod.findUnsearchedPeriod(replica.getDatabase(), nowMillis))
        .thenCompose(
            period ->
                period.isEmpty()
                        || services.getApplier().getSchemaVersion() < view.getSchemaVersion()
                    ? CompletableFuture.completedFuture(false)
                    : searchSources(sources.get(), period.get(), Long.MAX_VALUE));
  }

  /** Takes the least {@code missingMillis} of the answers so far, or the maximum without one. */
  private CompletableFuture<Boolean> searchSources(
      List<Address> sources, UnexaminedPeriod period, long missingMillis) {
    if (isClosed || (sources.isEmpty() && missingMillis == Long.MAX_VALUE)) {
      ignoredCallCount = FAILURE_DELAY_CALL_COUNT;
      return CompletableFuture.completedFuture(false);
    } else if (sources.isEmpty() || missingMillis == 0) {
      long nowMillis = services.getClock().getEpochMillis();
      return runTransaction(
          replica -> {
            if (missingMillis != 0) {
              searchOwnBatches(replica, new UnexaminedPeriod(period.startMillis(), missingMillis));
            }
            period.recordSearch(replica.getDatabase(), missingMillis, nowMillis);
          });
    }

    ComparisonConnection opened = new ComparisonConnection(services, sources.get(0));
    opened.setAwaitsMerge(true);
    connection = opened;
    return fetchPages(opened, period, new byte[0])
        .whenComplete((unused, failure) -> opened.close())
        .exceptionally(
            failure -> {
              RuntimeException cause = Futures.unwrapFailure(failure);
              if (!(cause instanceof PostponedException)) {
                throw cause;
              }
              LOGGER.debug("{} did not search its log: {}", sources.get(0), cause.getMessage());
              return Long.MAX_VALUE;
            })
        .thenCompose(
            millis ->
                searchSources(
                    sources.subList(1, sources.size()), period, Math.min(millis, missingMillis)));
  }

  /** Completes with the {@link LostWritePage#getMissingMillis} of the last page. */
  private CompletableFuture<Long> fetchPages(
      ComparisonConnection source, UnexaminedPeriod period, byte[] pageToken) {
    return services
        .getReplica()
        .submit(
            replica ->
                new VersionedRequest(
                    createRequest(replica, period, pageToken), replica.getAppliedVector()))
        .thenCompose(source::sendRequest)
        .thenCompose(
            reply -> {
              LostWritePage page = new LostWritePage(reply.getHistory().toByteArray());
              return runTransaction(
                      replica -> {
                        BatchArrivals.storeArrivals(replica, reply.getArrivalsList());
                        storePage(replica, page);
                      })
                  .thenApply(unused -> page);
            })
        .thenCompose(
            page ->
                page.getNextPageToken().length == 0
                    ? CompletableFuture.completedFuture(page.getMissingMillis())
                    : fetchPages(source, period, page.getNextPageToken()));
  }

  private static ComparisonRequest createRequest(
      Replica replica, UnexaminedPeriod period, byte[] pageToken) {
    return ComparisonRequest.newBuilder()
        .setSchemaVersion(replica.getSchema().getVersion())
        .setLostWriteQuery(
            LostWriteQuery.newBuilder()
                .setStartMillis(period.startMillis())
                .setEndMillis(period.endMillis())
                .setPageToken(ByteString.copyFrom(pageToken)))
        .build();
  }

  /** A restore can have copied batches of {@code period} that no log has. */
  private void searchOwnBatches(Replica replica, UnexaminedPeriod period) {
    // The batch that ends at the period's start was examined when it was applied.
    List<Batch> batches =
        replica.getSealedBatches().listBatches(0, Integer.MAX_VALUE).stream()
            .filter(batch -> batch.header().getMaxEpochMillis() > period.startMillis())
            .toList();
    byte[] pageToken = {};
    do {
      LostWriteSearch search =
          new LostWriteSearch(
              replica.getDatabase(), replica.getSchema(), replica.getSiteId(), period);
      LostWritePage page = new LostWritePage(search.findPage(pageToken, batches::forEach));
      storePage(replica, page);
      pageToken = page.getNextPageToken();
    } while (pageToken.length > 0);
  }

  private void storePage(Replica replica, LostWritePage page) {
    page.storeLostWrites(
        replica.getDatabase(), replica.getSchema(), replica.getSiteId(), services.getClock());
  }

  private CompletableFuture<Boolean> runTransaction(Consumer<Replica> work) {
    return services
        .getReplica()
        .execute(replica -> replica.runWithoutFsync(() -> work.accept(replica)));
  }

  void close() {
    isClosed = true;
    if (connection != null) {
      connection.close();
    }
  }
}
