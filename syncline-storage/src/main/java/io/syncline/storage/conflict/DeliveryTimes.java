package io.syncline.storage.conflict;

import io.syncline.core.batch.Batch;
import io.syncline.core.batch.BatchHeader;
import io.syncline.core.codec.ByteReader;
import io.syncline.core.row.ReplacedTime;
import io.syncline.core.row.Timestamp;
import io.syncline.core.time.Clock;
import io.syncline.pages.sqlite.Database;
import io.syncline.pages.sqlite.Statement;
import io.syncline.storage.batch.AppliedBatches;
import io.syncline.storage.batch.SealedBatches;
import io.syncline.storage.sqlite.Metadata;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;

/**
 * Bounds when this site's writes reached the fleet. An author that has collected a value's clock
 * cannot name it as replaced, but had received every write that was delivered before its {@link
 * CompletenessWatermark} time.
 *
 * <p>A write is delivered soon after it was made, or at the end of a recorded offline period. A
 * receipt shows no lasting delivery, and a new file has no periods, so depots also say since when
 * their logs have had the site's batches.
 */
public final class DeliveryTimes {
  static final String CONTACT_MILLIS = "contact_millis";
  static final String HISTORY_MILLIS = "device_history_millis";

  /**
   * The greatest clock up to which depots had acknowledged the site's edits at the last contact.
   */
  private static final String DELIVERED_CLOCK = "delivered_clock";

  /** A JSON array of {@code [startMillis, endMillis, deliveredClock]}, in time order. */
  private static final String OFFLINE_PERIODS = "offline_periods";

  /** The greatest clock of the snapshots that the site has loaded. */
  private static final String SNAPSHOT_CLOCK = "loaded_snapshot_clock";

  /** Beyond this, the two oldest periods become one. */
  private static final int MAX_PERIOD_COUNT = 64;

  /**
   * This fraction of the history is the resolution of contacts, and the time allowed for gossip.
   */
  private static final int MARGINS_PER_HISTORY = 10;

  private static final int MAX_RECEIPT_COUNT = 1_000;

  private final Database database;
  private final Metadata metadata;

  /** Whether an author had received a write. */
  enum Reception {
    RECEIVED,
    NOT_RECEIVED,
    UNKNOWN
  }

  private record OfflinePeriod(long startMillis, long endMillis, long deliveredClock) {}

  /**
   * The last receipt of some batches in one stream, whose oldest edit is from {@code writeMillis}.
   */
  public record ReceiptGroup(long streamId, long endOffset, long writeMillis) {}

  public DeliveryTimes(Database database) {
    this.database = database;
    metadata = new Metadata(database);
  }

  /** Returns how long every site of the fleet keeps a row clock at least; 0 before a contact. */
  public long getHistoryMillis() {
    return metadata.getLong(HISTORY_MILLIS);
  }

  /**
   * Records that the site's acknowledged edits have reached a depot that is not isolated. It writes
   * only after a delivery, or seldom.
   *
   * @param deviceHistoryMillis how long every site of the fleet keeps a row clock at least
   */
  public void recordContact(long nowMillis, long deviceHistoryMillis) {
    long marginMillis = deviceHistoryMillis / MARGINS_PER_HISTORY;
    if (Math.abs(nowMillis - metadata.getLong(CONTACT_MILLIS)) < marginMillis
        && findAcknowledgedClock() == metadata.getLong(DELIVERED_CLOCK)) {
      return;
    }
    database.runInTransaction(
        () -> {
          long previousMillis = metadata.getLong(CONTACT_MILLIS);
          // A site's first contact delivers edits of any age.
          long startMillis =
              previousMillis != 0
                  ? previousMillis
                  : findOldestDelayedMillis(nowMillis, marginMillis);
          if (nowMillis - startMillis > 2 * marginMillis) {
            addOfflinePeriod(
                new OfflinePeriod(
                    startMillis - marginMillis, nowMillis, metadata.getLong(DELIVERED_CLOCK)));
          }
          metadata.setValue(CONTACT_MILLIS, nowMillis);
          metadata.setValue(DELIVERED_CLOCK, findAcknowledgedClock());
          metadata.setValue(HISTORY_MILLIS, deviceHistoryMillis);
        });
  }

  /**
   * Call it in the transaction that stores the receipt of the batches from {@code firstSequence}.
   * If a depot had lost them after their first delivery, other sites can have lacked them until
   * now.
   */
  public void recordReceipt(long firstSequence, long nowMillis) {
    long minClock =
        database
            .queryFirst(
                "SELECT header FROM _syncline_sealed WHERE sequence = ?",
                row -> readHeader(row).minClock(),
                firstSequence)
            .orElse(Long.MAX_VALUE);
    long writeMillis = Timestamp.toEpochMillis(minClock);
    if (minClock <= metadata.getLong(DELIVERED_CLOCK)
        && nowMillis - writeMillis > 2 * (metadata.getLong(HISTORY_MILLIS) / MARGINS_PER_HISTORY)) {
      addOfflinePeriod(new OfflinePeriod(writeMillis, nowMillis, 0));
      listTrackedWrites(minClock, Long.MAX_VALUE, nowMillis);
    }
  }

  /** Revises the judgment that their winners had received the writes in a range of clocks. */
  private void listTrackedWrites(long minClock, long maxClock, long nowMillis) {
    database.execute(
        "UPDATE _syncline_conflict SET kind = 'undetermined', detected_at = max(detected_at, ?) WHERE kind = 'tracked' AND table_id > 0 AND winner_clock NOT NULL AND clock BETWEEN ? AND ?",
        nowMillis,
        minClock,
        maxClock);
  }

  /**
   * Returns the receipts for {@link #recordArrival}, if the site has been out of contact. Their
   * depot can have lost the batches meanwhile, and regained them from another device.
   */
  public List<ReceiptGroup> listUnverifiedReceipts(long nowMillis) {
    long marginMillis = metadata.getLong(HISTORY_MILLIS) / MARGINS_PER_HISTORY;
    if (marginMillis == 0 || nowMillis - metadata.getLong(CONTACT_MILLIS) <= 2 * marginMillis) {
      return List.of();
    }
    return database.queryList(
        """
        SELECT header, stream_id, end_offset FROM _syncline_sealed JOIN (
          SELECT min(sequence) AS sequence, receipt_stream AS stream_id, max(receipt_offset) AS end_offset
          FROM _syncline_sealed WHERE receipt_offset > 0 GROUP BY receipt_stream, sealed_at / ?
        ) USING (sequence) ORDER BY sequence DESC LIMIT ?""",
        row ->
            new ReceiptGroup(
                row.getLong(1),
                row.getLong(2),
                Timestamp.toEpochMillis(readHeader(row).minClock())),
        marginMillis,
        MAX_RECEIPT_COUNT);
  }

  /**
   * Records that a depot's log received the site's write of {@code writeMillis} at {@code
   * arrivalMillis}. Call it before that depot's batches are merged. It writes only a new delay.
   */
  public void recordArrival(long writeMillis, long arrivalMillis, long nowMillis) {
    if (arrivalMillis > computeDeliveryMillis(Timestamp.toClock(writeMillis))) {
      database.runInTransaction(
          () -> {
            addOfflinePeriod(new OfflinePeriod(writeMillis, arrivalMillis, 0));
            // Merges have judged the writes that a snapshot returned before the search for them.
            UnexaminedPeriod.findUnsearchedPeriod(database, nowMillis)
                .ifPresent(
                    period ->
                        listTrackedWrites(
                            Timestamp.toClock(Math.max(writeMillis, period.startMillis())),
                            Timestamp.toClock(Math.min(arrivalMillis, period.endMillis()) + 1),
                            nowMillis));
          });
    }
  }

  /**
   * Records that the unapplied batches of {@code siteId} among {@code batches} have only now
   * returned to this file. No other site may have had them since a restore. Call it before the
   * merge.
   */
  public void recordReturnedBatches(int siteId, List<Batch> batches, long nowMillis) {
    List<Batch> ownBatches =
        batches.stream().filter(batch -> batch.header().siteId() == siteId).toList();
    if (!ownBatches.isEmpty() && getHistoryMillis() != 0) {
      new AppliedBatches(database)
          .selectUnapplied(ownBatches).stream()
              .mapToLong(batch -> Timestamp.toEpochMillis(batch.header().minClock()))
              .sorted()
              .forEach(writeMillis -> recordArrival(writeMillis, nowMillis, nowMillis));
    }
  }

  /** Returns the time by which the site's write at {@code writeClock} had reached the fleet. */
  private long computeDeliveryMillis(long writeClock) {
    long writeMillis = Timestamp.toEpochMillis(writeClock);
    long marginMillis = metadata.getLong(HISTORY_MILLIS) / MARGINS_PER_HISTORY;
    return listOfflinePeriods().stream()
        .filter(period -> period.startMillis <= writeMillis && period.deliveredClock < writeClock)
        .mapToLong(OfflinePeriod::endMillis)
        .reduce(writeMillis + 2 * marginMillis, Math::max);
  }

  /** Call it in the transaction that loads a snapshot with writes up to {@code maxClock}. */
  public void recordSnapshot(long maxClock) {
    metadata.setValue(SNAPSHOT_CLOCK, Math.max(maxClock, metadata.getLong(SNAPSHOT_CLOCK)));
  }

  /** Returns whether a snapshot can have omitted writes that the one at {@code time} replaced. */
  boolean mayBeInSnapshot(Timestamp time) {
    return time.clock() <= metadata.getLong(SNAPSHOT_CLOCK);
  }

  private long findAcknowledgedClock() {
    SealedBatches batches = new SealedBatches(database);
    long headClock = batches.getChainHead().maxClock();
    return batches
        .findFirstUnacknowledgedBatch()
        .map(batch -> batch.header().minClock() - 1)
        .orElse(headClock);
  }

  /**
   * Judges this site's write at {@code writeTime} for an edit whose {@code replacedTime} has a
   * horizon.
   */
  Reception judgeReception(Timestamp writeTime, Timestamp editTime, Timestamp replacedTime) {
    long writeMillis = writeTime.getEpochMillis();
    if (writeMillis >= ReplacedTime.getMaxHorizonMillis(replacedTime, editTime)) {
      return Reception.NOT_RECEIVED;
    }
    long sealDelayMillis = findSealMillis(writeTime) - editTime.getEpochMillis();
    if (sealDelayMillis > 0) { // The two times come from different clocks.
      return sealDelayMillis > Clock.MAX_SKEW_MILLIS
              && !new RestoredEdits(database).mayBeSealedByCopy(writeTime)
          ? Reception.NOT_RECEIVED
          : Reception.UNKNOWN;
    }
    long historyMillis = metadata.getLong(HISTORY_MILLIS);
    long deliveryMillis = computeDeliveryMillis(writeTime.clock());
    long completeMillis =
        ReplacedTime.findCompleteMillis(replacedTime, editTime)
            .orElse(
                computeImpliedCompleteMillis(
                    ReplacedTime.getMinHorizonMillis(replacedTime, editTime), historyMillis));
    return writeMillis <= metadata.getLong(CONTACT_MILLIS) && deliveryMillis <= completeMillis
        ? Reception.RECEIVED
        : Reception.UNKNOWN;
  }

  /**
   * Returns the {@link CompletenessWatermark} time of an edit that states only {@code
   * horizonMillis}.
   */
  static long computeImpliedCompleteMillis(long horizonMillis, long historyMillis) {
    return horizonMillis + historyMillis - historyMillis / MARGINS_PER_HISTORY;
  }

  /**
   * Returns the time of the oldest retained edit that was not sealed within the margin, or {@code
   * nowMillis}.
   */
  private long findOldestDelayedMillis(long nowMillis, long marginMillis) {
    return database
        .queryList(
            "SELECT header, sealed_at FROM _syncline_sealed",
            row -> {
              long editMillis = Timestamp.toEpochMillis(readHeader(row).minClock());
              return row.getLong(1) - editMillis > marginMillis ? editMillis : nowMillis;
            })
        .stream()
        .reduce(nowMillis, Math::min);
  }

  /** Returns when the batch with {@code writeTime} was sealed, or 0 if the site lacks it. */
  private long findSealMillis(Timestamp writeTime) {
    return database.queryLong(
        "SELECT sealed_at FROM _syncline_sealed WHERE sequence = ?",
        findSequence(database, writeTime));
  }

  /** Returns the sequence of a retained batch in the group that has {@code writeTime}, or 0. */
  static long findSequence(Database database, Timestamp writeTime) {
    return findSequence(database, writeTime, header -> header.minClock() <= writeTime.clock());
  }

  /**
   * Searches the first retained batch that ends at or after {@code writeTime}, and its later
   * siblings. Returns 0 if {@code filter} accepts none.
   */
  static long findSequence(Database database, Timestamp writeTime, Predicate<BatchHeader> filter) {
    BatchHeader next = null;
    long low = database.queryLong("SELECT min(sequence) FROM _syncline_sealed");
    long high = database.queryLong("SELECT max(sequence) FROM _syncline_sealed");
    while (high > 0 && low <= high) {
      long middle = (low + high) >>> 1;
      BatchHeader header =
          database
              .queryFirst(
                  "SELECT header FROM _syncline_sealed WHERE sequence >= ? ORDER BY sequence",
                  DeliveryTimes::readHeader,
                  middle)
              .orElseThrow();
      if (writeTime.clock() > header.maxClock()) {
        low = header.sequence() + 1;
      } else {
        next = header;
        high = header.group() == null && writeTime.clock() >= header.minClock() ? 0 : middle - 1;
      }
    }
    if (next == null || filter.test(next)) {
      return next == null ? 0 : next.sequence();
    }
    return new SealedBatches(database)
        .listLaterSiblings(next).stream()
            .map(Batch::header)
            .filter(filter)
            .mapToLong(BatchHeader::sequence)
            .findFirst()
            .orElse(0);
  }

  private static BatchHeader readHeader(Statement row) {
    return BatchHeader.read(new ByteReader(row.getBytes(0)));
  }

  private List<OfflinePeriod> listOfflinePeriods() {
    return database.queryList(
        "SELECT period.value ->> 0, period.value ->> 1, period.value ->> 2 FROM _syncline_meta AS meta, json_each(meta.value) AS period WHERE name = ?",
        row -> new OfflinePeriod(row.getLong(0), row.getLong(1), row.getLong(2)),
        OFFLINE_PERIODS);
  }

  private void addOfflinePeriod(OfflinePeriod added) {
    List<OfflinePeriod> periods = new ArrayList<>(listOfflinePeriods());
    periods.add(added);
    if (periods.size() > MAX_PERIOD_COUNT) {
      OfflinePeriod oldest = periods.remove(0);
      OfflinePeriod next = periods.get(0);
      periods.set(
          0,
          new OfflinePeriod(
              Math.min(oldest.startMillis, next.startMillis),
              next.endMillis,
              Math.min(oldest.deliveredClock, next.deliveredClock)));
    }
    metadata.setValue(
        OFFLINE_PERIODS,
        periods.stream()
            .map(period -> List.of(period.startMillis, period.endMillis, period.deliveredClock))
            .toList()
            .toString());
  }
}
