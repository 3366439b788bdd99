package io.syncline.storage.batch;

import io.syncline.core.batch.Batch;
import io.syncline.core.batch.BatchHeader;
import io.syncline.core.batch.MissedWriteNotice;
import io.syncline.core.codec.ByteReader;
import io.syncline.core.codec.ByteWriter;
import io.syncline.core.migration.Migration;
import io.syncline.core.partition.Partitions;
import io.syncline.core.row.Timestamp;
import io.syncline.core.util.Text;
import io.syncline.core.value.Value;
import io.syncline.pages.sqlite.Database;
import io.syncline.storage.log.VersionVector;
import io.syncline.storage.sqlite.Metadata;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/**
 * What headquarters must have before it runs a migration's file again. A run without an edit that
 * the first run or a sent correction had would undo that edit's results on every site.
 */
public final class ShadowInputs {
  /** Selects the versions that have a {@link Refill}. */
  static final String REFILL_VERSIONS_SQL =
      "SELECT CAST(substr(name, 14) AS INTEGER) FROM _syncline_meta WHERE name GLOB 'shadow_input:*:refill'";

  private static final String PREFIX = "shadow_input:";
  private static final String REFILL = "refill";
  private static final String REFILL_REQUEST_COUNT = "refill_request_count";
  private static final String INPUT_CLOCK = "clock:";
  private static final String TESTED_PART_COUNT = "tested_part_count";
  private static final String DELAY = "delay";
  private static final String RESTORE_MILLIS = PREFIX + "restore_millis";

  /** The greatest clock of the site's own batches that began before {@link #RESTORE_MILLIS}. */
  private static final String REGAINED_CLOCK = PREFIX + "regained_clock";

  /** The first time after {@link #RESTORE_MILLIS} up to which the site has every depot's edits. */
  private static final String COMPLETE_MILLIS = PREFIX + "complete_millis";

  /** The first value of each row of a notice that has input clocks instead of missed writes. */
  private static final Value NOTICE_TABLE_ID = new Value.IntegerValue(-1);

  private final Database database;
  private final Metadata metadata;

  /**
   * The queue may lack the batches that follow {@code startVector}.
   *
   * @param knownClocks per site id, the last edit that is queued or processed
   * @param requestCount changes with each {@link #requestRefill}
   */
  public record Refill(
      VersionVector startVector, Map<Integer, Long> knownClocks, long requestCount) {}

  public ShadowInputs(Database database) {
    this.database = database;
    metadata = new Metadata(database);
  }

  /** Records a {@link Refill}, in the transaction that applies batches without queueing them. */
  public void requestRefill(
      int version, VersionVector startVector, Map<Integer, Long> knownClocks) {
    Optional<Refill> pending = findRefill(version);
    Map<Integer, Long> clocks = pending.map(Refill::knownClocks).orElse(knownClocks);
    VersionVector vector =
        pending.map(refill -> refill.startVector().intersectWith(startVector)).orElse(startVector);
    ByteWriter writer = new ByteWriter();
    writer.writeVarint(clocks.size());
    Stream.concat(clocks.entrySet().stream(), vector.entrySet().stream())
        .forEach(
            entry -> {
              writer.writeVarint(entry.getKey().longValue());
              writer.writeVarint(entry.getValue());
            });
    metadata.setValue(formatName(version, REFILL), writer.toByteArray());
    metadata.addToCounter(formatName(version, REFILL_REQUEST_COUNT), 1);
  }

  public Optional<Refill> findRefill(int version) {
    return database.queryFirst(
        "SELECT value, (SELECT value FROM _syncline_meta WHERE name = ?) FROM _syncline_meta WHERE name = ?",
        row -> decodeRefill(new ByteReader(row.getBytes(0)), row.getLong(1)),
        formatName(version, REFILL_REQUEST_COUNT),
        formatName(version, REFILL));
  }

  private static Refill decodeRefill(ByteReader reader, long requestCount) {
    Map<Integer, Long> clocks = new TreeMap<>();
    for (long count = reader.readVarint(); count > 0; count--) {
      clocks.put(reader.readInt("siteId"), reader.readVarint());
    }
    VersionVector vector = new VersionVector();
    while (reader.hasRemaining()) {
      vector.setOffset(reader.readVarint(), reader.readVarint());
    }
    return new Refill(vector, clocks, requestCount);
  }

  /** Does nothing if another refill was requested since {@code refill}. Needs a transaction. */
  public void finishRefill(int version, Refill refill) {
    if (metadata.getLong(formatName(version, REFILL_REQUEST_COUNT)) == refill.requestCount()) {
      deleteValues(formatName(version, REFILL));
    }
  }

  /**
   * Announces the edits of {@code shadow} that no earlier run had. Call it in the transaction that
   * seals the correction, and before it, so that a site that has the correction has the notice.
   */
  public void sendInputClocks(
      Migration migration, Database shadow, Migration latestMigration, long nowMillis) {
    Map<Integer, Long> knownClocks = getInputClocks(migration.getVersion());
    List<List<Value>> rows =
        new AppliedBatches(shadow)
            .getMaxClocks().entrySet().stream()
                .filter(entry -> !Migration.isReservedSiteId(entry.getKey()))
                .filter(
                    entry ->
                        migration.getResidualEffects().isLate(entry.getKey(), entry.getValue()))
                .filter(entry -> entry.getValue() > knownClocks.getOrDefault(entry.getKey(), 0L))
                .map(entry -> encodeNoticeRow(migration, entry.getKey(), entry.getValue()))
                .toList();
    if (!rows.isEmpty()) {
      MissedWriteNotice notice = new MissedWriteNotice(rows);
      storeInputClocks(notice);
      SealedBatches sealed = new SealedBatches(database);
      sealed.appendCarrier(
          notice.encode(
              sealed.getChainHead(),
              latestMigration.getVersion(),
              latestMigration.getHash().high()),
          latestMigration.getCatalog(),
          Partitions.SHARED_ID,
          nowMillis);
    }
  }

  /**
   * The row has the layout of a missed write. Release 0.4.0 ignores it, because its author is
   * reserved and no version drops it.
   */
  private static List<Value> encodeNoticeRow(Migration migration, int authorId, long clock) {
    return LongStream.of(
            -1,
            migration.getVersion(),
            authorId,
            clock,
            migration.getCorrectionSiteId(),
            0,
            Integer.MAX_VALUE,
            0,
            0)
        .<Value>mapToObj(Value.IntegerValue::new)
        .toList();
  }

  public static boolean hasInputClocks(MissedWriteNotice notice) {
    return notice.rows().stream().anyMatch(row -> row.get(0).equals(NOTICE_TABLE_ID));
  }

  void storeInputClocks(MissedWriteNotice notice) {
    for (List<Value> row : notice.rows()) {
      long[] fields =
          row.stream().mapToLong(value -> ((Value.IntegerValue) value).value()).toArray();
      raiseValue(formatName((int) fields[1], INPUT_CLOCK + fields[2]), fields[3]);
    }
  }

  /** Returns, per site id, the last late edit that a sent correction of {@code version} had. */
  public Map<Integer, Long> getInputClocks(int version) {
    Map<Integer, Long> clocks = new TreeMap<>();
    database.forEachRow(
        "SELECT CAST(substr(name, length(?1) + 1) AS INTEGER), value FROM _syncline_meta WHERE name GLOB ?1 || '*'",
        row -> clocks.put(row.getInt(0), row.getLong(1)),
        formatName(version, INPUT_CLOCK));
    return clocks;
  }

  /** Records that the site's later edits do not imply those that it made before this time. */
  public void recordRestore(long nowMillis) {
    metadata.setValue(RESTORE_MILLIS, nowMillis);
    metadata.setValue(
        REGAINED_CLOCK, new AppliedBatches(database).getMaxClock(Migration.AUTHOR_SITE_ID));
  }

  /** The site has applied or holds what any depot accepted before {@code completeMillis}. */
  public void recordCompleteness(long completeMillis) {
    if (!isCompleteSinceRestore() && completeMillis >= metadata.getLong(RESTORE_MILLIS)) {
      metadata.setValue(COMPLETE_MILLIS, completeMillis);
    }
  }

  public boolean isCompleteSinceRestore() {
    return metadata.getLong(COMPLETE_MILLIS) >= metadata.getLong(RESTORE_MILLIS);
  }

  /** Call for each batch that headquarters applies. */
  void recordBatch(Batch batch) {
    BatchHeader header = batch.header();
    if (header.siteId() == Migration.AUTHOR_SITE_ID
        && header.minClock() < Timestamp.toClock(metadata.getLong(RESTORE_MILLIS))) {
      raiseValue(REGAINED_CLOCK, header.maxClock());
    }
  }

  /**
   * Returns, per site id, the clock up to which headquarters has applied the edits that can be
   * inputs of {@code migration}.
   */
  public Map<Integer, Long> getAppliedClocks(Migration migration) {
    Map<Integer, Long> clocks = new AppliedBatches(database).getMaxClocks();
    if (isRestoredSince(migration)
        && metadata.getLong(REGAINED_CLOCK)
            < migration
                .getResidualEffects()
                .appliedClocks()
                .getOrDefault(Migration.AUTHOR_SITE_ID, 0L)) {
      clocks.put(Migration.AUTHOR_SITE_ID, metadata.getLong(REGAINED_CLOCK));
    }
    return clocks;
  }

  public boolean isRestoredSince(Migration migration) {
    return metadata.getLong(RESTORE_MILLIS) > migration.getHeader().createdAtMillis();
  }

  /**
   * Returns the {@link #getAppliedClocks} of the sites of which headquarters lacks an edit that it
   * had when it published {@code migration}.
   */
  public Map<Integer, Long> findIncompleteAuthors(Migration migration) {
    Map<Integer, Long> appliedClocks = getAppliedClocks(migration);
    Map<Integer, Long> incompleteClocks = new TreeMap<>();
    migration
        .getResidualEffects()
        .appliedClocks()
        .forEach(
            (siteId, clock) -> {
              long appliedClock = appliedClocks.getOrDefault(siteId, 0L);
              // The dry run has sealed the edits of headquarters only in its copy. Each envelope
              // and notice after the last edit has raised only the counter.
              boolean isComplete =
                  siteId == Migration.AUTHOR_SITE_ID
                      ? appliedClock >= (clock & ~Timestamp.MAX_COUNTER)
                          || !isRestoredSince(migration)
                      : appliedClock >= clock || siteId == Migration.RESIDUAL_SITE_ID;
              if (!isComplete) {
                incompleteClocks.put(siteId, appliedClock);
              }
            });
    return incompleteClocks;
  }

  /** Records that a run with {@code partCount} queued parts lacked inputs of the first run. */
  public void recordFailedTest(int version, int partCount) {
    metadata.setValue(formatName(version, TESTED_PART_COUNT), partCount + 1);
  }

  public boolean hasFailedTest(int version, int partCount) {
    return metadata.getLong(formatName(version, TESTED_PART_COUNT)) == partCount + 1;
  }

  /** Records why the late edits of {@code version} wait, for {@link #listDelays}. */
  public void recordDelay(int version, String warning) {
    if (!listDelays().contains(warning)) {
      metadata.setValue(formatName(version, DELAY), warning);
    }
  }

  public void clearDelay(int version) {
    if (database.queryLong(
            "SELECT 1 FROM _syncline_meta WHERE name = ?", formatName(version, DELAY))
        != 0) {
      deleteValues(formatName(version, DELAY));
    }
  }

  public List<String> listDelays() {
    return database.queryList(
        "SELECT value FROM _syncline_meta WHERE name GLOB ?",
        row -> row.getString(0),
        PREFIX + "*:" + DELAY);
  }

  void clearVersion(int version) {
    deleteValues(formatName(version, "*"));
  }

  void clear() {
    deleteValues(PREFIX + "*");
  }

  private void raiseValue(String name, long value) {
    metadata.setValue(name, Math.max(metadata.getLong(name), value));
  }

  private void deleteValues(String namePattern) {
    database.execute("DELETE FROM _syncline_meta WHERE name GLOB ?", namePattern);
  }

  private static String formatName(int version, String suffix) {
    return Text.format("%s%d:%s", PREFIX, version, suffix);
  }
}
