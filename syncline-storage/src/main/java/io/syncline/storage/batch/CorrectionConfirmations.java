package io.syncline.storage.batch;

import io.syncline.core.batch.Batch;
import io.syncline.core.batch.MissedWriteNotice;
import io.syncline.core.codec.Hash;
import io.syncline.core.migration.Migration;
import io.syncline.core.value.Value;
import io.syncline.pages.sqlite.Database;
import io.syncline.storage.sqlite.Metadata;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.IntPredicate;
import java.util.stream.LongStream;

/**
 * The received confirmations of headquarters. Each says that it has corrected or listed, for one
 * migration, the late edits of one author up to a clock, and follows those corrections in the chain
 * of headquarters. It is stored as soon as its notice is held or applied.
 *
 * <p>A correction is a late edit for later migrations. Its own clocks do not increase, so it counts
 * as an edit of headquarters at the clock of its envelope.
 */
public final class CorrectionConfirmations {
  private static final long NOTICE_TABLE_ID = -2;
  private static final String CORRECTED_TABLE_PREFIX = "corrected_table:";

  /** Selects the held corrections of version ?1. Append a condition on {@code carrier_clock}. */
  private static final String HELD_CORRECTIONS_SQL =
      " FROM _syncline_correction JOIN _syncline_held USING (hash) WHERE schema_version = ?1 AND ";

  private final Database database;

  /** The batch of headquarters that carries a confirmation. */
  public record Notice(Hash hash, long clock) {}

  public CorrectionConfirmations(Database database) {
    this.database = database;
  }

  /** {@code _syncline_correction} has the clock of the envelope of each held correction. */
  public static void createTables(Database database) {
    database.executeScript(
        """
        CREATE TABLE IF NOT EXISTS _syncline_confirmation(version INTEGER, site_id INTEGER, clock INTEGER,
          notice_hash BLOB NOT NULL, notice_clock INTEGER NOT NULL, PRIMARY KEY(version, site_id, clock)) WITHOUT ROWID;
        CREATE TABLE IF NOT EXISTS _syncline_correction(hash BLOB PRIMARY KEY, carrier_clock INTEGER NOT NULL) WITHOUT ROWID""");
  }

  /** Returns a row of a notice. It has the layout of a missed write that no version drops. */
  static List<Value> encodeNoticeRow(int version, int authorId, long clock) {
    return LongStream.of(NOTICE_TABLE_ID, version, authorId, clock, 0, 0, Integer.MAX_VALUE, 0, 0)
        .<Value>mapToObj(Value.IntegerValue::new)
        .toList();
  }

  public static boolean isConfirmation(Batch batch) {
    return MissedWriteNotice.isNotice(batch)
        && MissedWriteNotice.decode(batch).rows().stream()
            .anyMatch(row -> row.get(0).equals(new Value.IntegerValue(NOTICE_TABLE_ID)));
  }

  public static boolean isCorrection(int siteId) {
    return Migration.isReservedSiteId(siteId) && siteId != Migration.RESIDUAL_SITE_ID;
  }

  /** Stores {@code notice}, for which {@link #isConfirmation} is true. */
  void storeNotice(Batch notice) {
    for (List<Value> row : MissedWriteNotice.decode(notice).rows()) {
      storeConfirmation(
          row.get(1), row.get(2), row.get(3), notice.hash(), notice.header().maxClock());
    }
  }

  /** Also deletes the confirmations before the last one that no held batch delays. */
  private void storeConfirmation(
      Value version, Value authorId, Value clock, Hash noticeHash, long noticeClock) {
    database.execute(
        "DELETE FROM _syncline_confirmation WHERE version = ?1 AND site_id = ?2 AND clock < ("
            + "SELECT clock FROM _syncline_confirmation WHERE version = ?1 AND site_id = ?2"
            + " AND notice_hash NOT IN (SELECT hash FROM _syncline_held) AND NOT EXISTS (SELECT 1"
            + HELD_CORRECTIONS_SQL
            + "carrier_clock < notice_clock) ORDER BY clock DESC LIMIT 1)",
        version,
        authorId);
    database.execute(
        "INSERT OR IGNORE INTO _syncline_confirmation VALUES (?, ?, ?, ?, ?)",
        version,
        authorId,
        clock,
        noticeHash,
        noticeClock);
  }

  /** Call after {@code released}, which {@code carrier} releases, has been held. */
  void recordRelease(Batch released, Batch carrier) {
    int siteId = released.header().siteId();
    if (isCorrection(siteId)) {
      database.execute(
          "INSERT OR IGNORE INTO _syncline_correction VALUES (?, ?)",
          released.hash(),
          carrier.header().maxClock());
    }
  }

  /** Call for each applied batch, before it leaves the quarantine. */
  void recordApplied(Batch batch) {
    if (isCorrection(batch.header().siteId())) {
      long carrierClock = getCarrierClock(batch);
      batch.readSectionSizes().stream()
          .map(section -> section.tableId())
          .distinct()
          .filter(tableId -> getCorrectedClock(tableId) < carrierClock)
          .forEach(
              tableId ->
                  new Metadata(database).setValue(CORRECTED_TABLE_PREFIX + tableId, carrierClock));
    }
  }

  /** Call for each batch that leaves the quarantine. */
  void removeBatch(int siteId, Hash hash) {
    if (isCorrection(siteId)) {
      database.execute("DELETE FROM _syncline_correction WHERE hash = ?", hash);
    }
  }

  /** Returns the clock of the envelope of the held {@code correction}, or 0 if it is unknown. */
  public long getCarrierClock(Batch correction) {
    return database.queryLong(
        "SELECT carrier_clock FROM _syncline_correction WHERE hash = ?", correction.hash());
  }

  /** Returns the greatest {@link #getCarrierClock} of the applied corrections of a table. */
  public long getCorrectedClock(int tableId) {
    return new Metadata(database).getLong(CORRECTED_TABLE_PREFIX + tableId);
  }

  /** Returns the first notice that confirms the edit of {@code authorId} at {@code clock}. */
  public Optional<Notice> findNotice(int version, int authorId, long clock) {
    return database.queryFirst(
        "SELECT notice_hash, notice_clock FROM _syncline_confirmation WHERE version = ? AND site_id = ? AND clock >= ? ORDER BY clock LIMIT 1",
        row -> new Notice(row.getHash(0), row.getLong(1)),
        version,
        authorId,
        clock);
  }

  /**
   * Returns, per site id, the clocks in the first notice of {@code version} after {@code
   * carrierClock}. They cover the late edits of the run that sent that envelope.
   */
  Map<Integer, Long> getClocksOfNextNotice(int version, long carrierClock) {
    Map<Integer, Long> clocks = new TreeMap<>();
    database.forEachRow(
        "SELECT site_id, clock FROM _syncline_confirmation WHERE version = ?1 AND notice_clock = ("
            + "SELECT min(notice_clock) FROM _syncline_confirmation WHERE version = ?1 AND notice_clock > ?2)",
        row -> clocks.put(row.getInt(0), row.getLong(1)),
        version,
        carrierClock);
    return clocks;
  }

  /** Returns, per site id, the last edit that the first run or a confirmation has covered. */
  public Map<Integer, Long> getCoveredClocks(Migration migration) {
    Map<Integer, Long> clocks = new TreeMap<>(migration.getResidualEffects().appliedClocks());
    database.forEachRow(
        "SELECT site_id, max(clock) FROM _syncline_confirmation WHERE version = ? GROUP BY 1",
        row -> clocks.merge(row.getInt(0), row.getLong(1), Math::max),
        migration.getVersion());
    return clocks;
  }

  /** Returns the last confirmed edit of {@code authorId}, or 0 if no confirmation is stored. */
  public long getConfirmedClock(int version, int authorId) {
    return database.queryLong(
        "SELECT max(clock) FROM _syncline_confirmation WHERE version = ? AND site_id = ?",
        version,
        authorId);
  }

  /** Returns 0 if no notice of {@code version} is stored. */
  public long getLastNoticeClock(int version) {
    return database.queryLong(
        "SELECT max(notice_clock) FROM _syncline_confirmation WHERE version = ?", version);
  }

  /** Returns the held corrections of {@code version} whose envelopes precede {@code clock}. */
  public List<Hash> listHeldCorrections(int version, long clock) {
    return database.queryList(
        "SELECT hash" + HELD_CORRECTIONS_SQL + "carrier_clock < ?2 ORDER BY carrier_clock",
        row -> row.getHash(0),
        version,
        clock);
  }

  /** Adds the records of {@code snapshot}. Call it after its held batches were copied. */
  public void copyFrom(Database snapshot) {
    snapshot.forEachRow(
        "SELECT * FROM _syncline_confirmation",
        row ->
            storeConfirmation(
                row.getValue(0), row.getValue(1), row.getValue(2), row.getHash(3), row.getLong(4)));
    snapshot.forEachRow(
        "SELECT * FROM _syncline_correction",
        row ->
            database.execute(
                "INSERT OR IGNORE INTO _syncline_correction SELECT hash, ? FROM _syncline_held WHERE hash = ?",
                row.getLong(1),
                row.getHash(0)));
  }

  /** Returns the versions that have a stored confirmation. */
  List<Integer> listVersions() {
    return database.queryList(
        "SELECT DISTINCT version FROM _syncline_confirmation", row -> row.getInt(0));
  }

  public void deleteVersions(IntPredicate isExpired) {
    listVersions().stream()
        .filter(isExpired::test)
        .forEach(
            version ->
                database.execute("DELETE FROM _syncline_confirmation WHERE version = ?", version));
  }
}
