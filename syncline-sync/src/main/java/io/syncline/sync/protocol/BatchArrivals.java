package io.syncline.sync.protocol;

import io.syncline.core.batch.Batch;
import io.syncline.core.row.Timestamp;
import io.syncline.storage.Replica;
import io.syncline.storage.conflict.DeliveryTimes;
import io.syncline.storage.log.LoggedBatch;
import io.syncline.storage.log.StreamLog;
import io.syncline.sync.protocol.wire.Arrival;
import io.syncline.sync.protocol.wire.ReceiptQuery;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * Tells a site when a depot's log received its batches, for its {@link DeliveryTimes}. An instance
 * collects the arrivals of one answer.
 */
public final class BatchArrivals {
  private static final long RESOLUTION_MILLIS = Duration.ofHours(1).toMillis();

  private final StreamLog log;
  private final Map<Long, Arrival> arrivalsByHour = new TreeMap<>();

  public BatchArrivals(StreamLog log) {
    this.log = log;
  }

  /** Returns the queries of a device's Hello. */
  public static List<ReceiptQuery> listQueries(Replica replica) {
    return new DeliveryTimes(replica.getDatabase())
        .listUnverifiedReceipts(replica.getSchema().getClock().getEpochMillis()).stream()
            .map(
                group ->
                    ReceiptQuery.newBuilder()
                        .setStreamId(group.streamId())
                        .setEndOffset(group.endOffset())
                        .setWriteMillis(group.writeMillis())
                        .build())
            .toList();
  }

  public static List<Arrival> answerQueries(StreamLog log, List<ReceiptQuery> queries) {
    BatchArrivals arrivals = new BatchArrivals(log);
    queries.forEach(
        query ->
            arrivals.addEntry(query.getStreamId(), query.getEndOffset(), query.getWriteMillis()));
    return arrivals.listArrivals();
  }

  /** An arrival in the future comes from a clock that the depot has since corrected. */
  public static void storeArrivals(Replica replica, List<Arrival> arrivals) {
    long nowMillis = replica.getSchema().getClock().getEpochMillis();
    DeliveryTimes deliveries = new DeliveryTimes(replica.getDatabase());
    arrivals.forEach(
        arrival ->
            deliveries.recordArrival(
                arrival.getWriteMillis(),
                Math.min(nowMillis, arrival.getArrivalMillis()),
                nowMillis));
  }

  public void addBatch(Batch batch, LoggedBatch position) {
    addEntry(
        position.streamId(),
        position.endOffset(),
        Timestamp.toEpochMillis(batch.header().minClock()));
  }

  public List<Arrival> listArrivals() {
    return List.copyOf(arrivalsByHour.values());
  }

  private void addEntry(long streamId, long endOffset, long writeMillis) {
    long arrivalMillis = log.getReader().findArrivalMillis(streamId, endOffset);
    if (arrivalMillis > 0) {
      arrivalsByHour.merge(
          arrivalMillis / RESOLUTION_MILLIS,
          createArrival(writeMillis, arrivalMillis),
          (first, second) ->
              createArrival(
                  Math.min(first.getWriteMillis(), second.getWriteMillis()),
                  Math.max(first.getArrivalMillis(), second.getArrivalMillis())));
    }
  }

  private static Arrival createArrival(long writeMillis, long arrivalMillis) {
    return Arrival.newBuilder().setWriteMillis(writeMillis).setArrivalMillis(arrivalMillis).build();
  }
}
