package io.syncline.storage.batch;

import io.syncline.core.batch.Batch;
import io.syncline.core.batch.BatchHeader;
import io.syncline.core.batch.Envelope;
import io.syncline.core.codec.ByteReader;
import io.syncline.core.codec.ByteWriter;
import io.syncline.core.codec.Hash;
import io.syncline.core.migration.Migration;
import io.syncline.core.row.Timestamp;
import io.syncline.core.util.Text;
import io.syncline.pages.sqlite.Database;
import io.syncline.storage.row.GarbageCollectionHorizon;
import io.syncline.storage.sqlite.Metadata;
import io.syncline.storage.sqlite.PartitionStore;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Stores received batches that cannot apply yet, as they arrived.
 *
 * <p>{@code is_blocked} means that the predecessor is not applied, or another {@link AwaitedWrites
 * dependency}. An {@code error} stands until the database's schema changes or an operator retries
 * it. {@code history_state} is 1 while the collected clocks of the batch's rows are being restored,
 * and 2 once they are. {@code required_clocks} then has the writes that must apply no later than
 * the batch, as varint pairs of a site id and a clock.
 */
public final class QuarantinedBatchStore {
  private static final String NEEDS_HISTORY_SQL =
      "((min_clock < "
          + GarbageCollectionHorizon.CLOCK_SQL
          + " OR schema_version < "
          + GarbageCollectionHorizon.VERSION_SQL
          + ") AND edit_count > 0 AND history_state < 2)";

  /** A SQL expression for {@link #getEditCount}. */
  public static final String EDIT_COUNT_SQL =
      "(coalesce((SELECT value FROM _syncline_meta WHERE name = 'held_edit_count'), 0)"
          + " + (SELECT coalesce(sum(edit_count), 0) FROM _syncline_unverified)"
          + " + (SELECT count(*)"
          + PendingUpdates.LISTED_SQL
          + "))";

  /** Takes the schema version as ?1 and the schema cookie as ?2. */
  static final String REASON_SQL =
      """
      CASE WHEN error NOT NULL AND error_cookie = ?2 THEN 'apply_error'
        WHEN required_version > ?1 THEN 'schema_version'
        WHEN is_blocked AND awaited_row NOT NULL THEN 'missing_row'
        WHEN is_blocked = 4 THEN 'missing_sibling'
        WHEN is_blocked = 5 THEN 'correction'
        WHEN is_blocked THEN 'predecessor' WHEN"""
          + NEEDS_HISTORY_SQL
          + " THEN 'history' ELSE 'ready' END";

  /** An error is listed until the retry, because a view cannot read the schema cookie. */
  static final String LISTED_REASON_SQL = REASON_SQL.replace("?2", "error_cookie");

  static final String GROUPS_SQL =
      "SELECT "
          + LISTED_REASON_SQL
          + " AS reason, required_version, site_id, sum(edit_count) AS edit_count,"
          + " max(error) FROM _syncline_held GROUP BY 1, 2, 3"
          + " UNION ALL SELECT '"
          + UnverifiedBatches.REASON
          + "', required_version, site_id, sum(edit_count), NULL FROM _syncline_unverified GROUP BY 2, 3"
          + " UNION ALL SELECT '"
          + PendingUpdates.REASON
          + "', ?1, site_id, count(*), NULL"
          + PendingUpdates.LISTED_SQL
          + "GROUP BY site_id";

  /** Selects the batches that await a batch which is neither applied nor held. */
  static final String MISSING_PREDECESSORS_SQL =
      " FROM _syncline_held WHERE is_blocked AND predecessor NOT IN (SELECT hash FROM _syncline_held)"
          + " AND is_blocked != "
          + AwaitedWrites.AWAITS_CONFIRMATION
          + " AND (awaited_row IS NULL OR "
          + AwaitedWrites.IS_WRITE_TIME_SQL
          + ")";

  private static final String AWAITS_HISTORY_SQL =
      Text.format(
          "(%s OR (is_blocked = %d AND history_state < 2))",
          NEEDS_HISTORY_SQL, AwaitedWrites.AWAITS_INSERT_OR_HISTORY);

  /** Takes the schema version as ?1 and the schema cookie as ?2. */
  private static final String IS_REPLAYABLE_SQL =
      "required_version <= ?1 AND (error IS NULL OR error_cookie != ?2)";

  /** Takes a JSON array of the excluded hashes as ?4. */
  private static final String IS_INCLUDED_SQL =
      "hash NOT IN (SELECT unhex(value) FROM json_each(?4))";

  private static final String SELECT = "SELECT header, hash FROM _syncline_held ";

  private final Database database;
  private final BodyStore bodies;

  public QuarantinedBatchStore(Database database) {
    this.database = database;
    this.bodies = new BodyStore(database);
  }

  public static void createTables(Database database) {
    UnverifiedBatches.createTables(database);
    database.executeScript(
        """
        CREATE TABLE _syncline_held(hash BLOB NOT NULL UNIQUE, site_id INTEGER NOT NULL,
          predecessor BLOB NOT NULL, max_clock INTEGER NOT NULL, schema_version INTEGER NOT NULL,
          required_version INTEGER NOT NULL, edit_count INTEGER NOT NULL, header BLOB NOT NULL,
          body_id INTEGER NOT NULL, body_size INTEGER NOT NULL, is_blocked INTEGER NOT NULL,
          is_early INTEGER NOT NULL, error TEXT, error_cookie INTEGER);
        CREATE INDEX _syncline_held_successor ON _syncline_held(predecessor);
        CREATE INDEX _syncline_held_unblocked ON _syncline_held(max_clock) WHERE NOT is_blocked""");
    extendTable(database);
    new DependencyUpgrade().upgradeDatabase(database);
  }

  /** Adds the columns that format version 1 lacks, unless they exist. */
  public static void extendTable(Database database) {
    if (!hasColumn(database, "min_clock")) {
      addCollectionColumns(database);
    }
    if (!hasColumn(database, "awaited_row")) {
      database.executeScript(
          """
          ALTER TABLE _syncline_held ADD awaited_row BLOB;
          ALTER TABLE _syncline_held ADD required_clocks BLOB;
          CREATE INDEX _syncline_held_row ON _syncline_held(is_blocked) WHERE awaited_row NOT NULL""");
      new QuarantinedBatchStore(database).clearRestorations();
    }
    PendingUpdates.extendTable(database);
  }

  private static boolean hasColumn(Database database, String columnName) {
    return database.queryLong(
            "SELECT 1 FROM pragma_table_info('_syncline_held') WHERE name = ?", columnName)
        != 0;
  }

  private static void addCollectionColumns(Database database) {
    database.executeScript(
        """
        ALTER TABLE _syncline_held ADD min_clock INTEGER NOT NULL DEFAULT 0;
        ALTER TABLE _syncline_held ADD history_state INTEGER NOT NULL DEFAULT 0;
        CREATE INDEX _syncline_held_history ON _syncline_held(history_state) WHERE history_state""");
    new QuarantinedBatchStore(database)
        .forEachBatch(
            batch ->
                database.execute(
                    "UPDATE _syncline_held SET min_clock = ? WHERE hash = ?",
                    batch.header().minClock(),
                    batch.hash()));
  }

  /** Returns the query of the groups without parameters, for a view. */
  public static String formatGroupsQuery(String schemaVersionSql) {
    return GROUPS_SQL.replace("?1", schemaVersionSql);
  }

  public boolean isEmpty() {
    return database.queryLong("SELECT EXISTS (SELECT 1 FROM _syncline_held)") == 0;
  }

  /** Returns the number of edits that the quarantine lists, under any reason. */
  public long getEditCount() {
    return database.queryLong("SELECT " + EDIT_COUNT_SQL);
  }

  public boolean contains(Hash hash) {
    return database.queryLong("SELECT 1 FROM _syncline_held WHERE hash = ?", hash) != 0;
  }

  /** Copies {@code batch} into the quarantine, and returns false if it is already there. */
  public boolean holdBatch(Batch batch, boolean isBlocked) {
    if (contains(batch.hash())) {
      return false;
    }
    BatchHeader header = batch.header();
    BodyStore.Reference stored = bodies.copyBatch(batch);
    database.execute(
        "INSERT INTO _syncline_held VALUES (?, ?, ?, ?, ?, ?, ?, ?, ?, ?, ?, 0, NULL, NULL, ?, 0, NULL, NULL)",
        batch.hash(),
        header.siteId(),
        header.predecessor(),
        header.maxClock(),
        header.schemaVersion(),
        getRequiredVersion(batch),
        header.editCount(),
        stored.header(),
        stored.bodyId(),
        batch.body().getSize(),
        isBlocked,
        computeMinClock(batch));
    new Metadata(database).addToCounter("held_edit_count", header.editCount());
    if (batch.isEnvelope()) {
      holdReleasedBatch(batch);
    }
    if (CorrectionConfirmations.isConfirmation(batch)) {
      new CorrectionConfirmations(database).storeNotice(batch);
    }
    return true;
  }

  /** Returns 0 if {@code batch} can depend on row clocks of any age. */
  private long computeMinClock(Batch batch) {
    int schemaVersion =
        (int) database.queryLong("SELECT max(version) FROM _syncline_migration WHERE is_applied");
    return new RevivingInserts(database, schemaVersion).needsHistory(batch)
        ? 0
        : batch.header().minClock();
  }

  /** Ends the wait of the {@link RevivingInserts} whose columns a migration has just dropped. */
  public void recordMigration(int previousVersion) {
    database
        .queryList(
            SELECT + "WHERE min_clock = 0 AND schema_version > ?",
            bodies::mapBatch,
            previousVersion)
        .forEach(
            batch ->
                database.execute(
                    "UPDATE _syncline_held SET min_clock = ?, required_version = ? WHERE hash = ?",
                    computeMinClock(batch),
                    getRequiredVersion(batch),
                    batch.hash()));
  }

  /** A batch before {@code carrier} can need the released one, which must then join its unit. */
  private void holdReleasedBatch(Batch carrier) {
    Batch released = Envelope.unwrapRelease(carrier);
    if (!isAppliedCorrection(released) && holdBatch(released, true)) {
      new CorrectionConfirmations(database).recordRelease(released, carrier);
      database.execute(
          "INSERT OR REPLACE INTO _syncline_carrier VALUES (?, ?)",
          released.hash(),
          carrier.hash());
      database.execute(
          "UPDATE _syncline_held SET predecessor = ? WHERE hash = ?",
          carrier.hash(),
          released.hash());
    }
  }

  /** A correction that commits with its migration precedes its envelope. */
  boolean isAppliedCorrection(Batch released) {
    return CorrectionConfirmations.isCorrection(released.header().siteId())
        && new AppliedBatches(database).isApplied(released);
  }

  /** Lets the held {@code released} apply before the envelope that releases it. */
  public void detachFromCarrier(Batch released) {
    database.execute("DELETE FROM _syncline_carrier WHERE hash = ?", released.hash());
    database.execute(
        "UPDATE _syncline_held SET is_blocked = 0, predecessor = ? WHERE hash = ?",
        released.header().predecessor(),
        released.hash());
  }

  /**
   * Returns whether a held batch of {@code siteId} up to {@code maxClock} follows one that has not
   * arrived. A batch below the floor of its chain does not count, because it can be a duplicate.
   */
  public boolean hasChainGap(int siteId, long maxClock) {
    AppliedBatches applied = new AppliedBatches(database);
    AppliedLinks links = new AppliedLinks(database);
    return database
        .queryList(
            SELECT + "WHERE site_id = ? AND max_clock <= ?", bodies::mapBatch, siteId, maxClock)
        .stream()
        .filter(batch -> !applied.isChainApplied(siteId, batch.toChainHead()))
        .anyMatch(
            batch ->
                (!contains(batch.header().predecessor())
                        && !applied.isPredecessorApplied(batch.header()))
                    || links
                        .streamUnappliedHeads(batch)
                        .anyMatch(
                            link ->
                                !links.isSkipped(siteId, link)
                                    && listBatchesEndingAt(new Timestamp(link.maxClock(), siteId))
                                        .isEmpty()));
  }

  /** Returns the hash of the held envelope that releases the batch. */
  public Optional<Hash> findCarrierHash(Hash hash) {
    return database
        .queryFirst(
            "SELECT carrier_hash FROM _syncline_carrier WHERE hash = ?",
            row -> row.getHash(0),
            hash)
        .filter(this::contains);
  }

  private int getRequiredVersion(Batch batch) {
    BatchHeader header = batch.header();
    return header.siteId() == Migration.RESIDUAL_SITE_ID
        ? header.schemaVersion()
        : Math.max(
            header.requiredVersion(), new PendingShadows(database).findRequiredVersion(batch));
  }

  public void recordError(Hash hash, String error) {
    database.execute(
        "UPDATE _syncline_held SET is_blocked = 0, error = ?, error_cookie = ? WHERE hash = ?",
        error,
        database.readSchemaCookie(),
        hash);
  }

  /** Removes an applied or skipped batch if it is held, and unblocks its successors. */
  public void releaseBatch(int siteId, Hash hash) {
    database.forEachRow(
        "DELETE FROM _syncline_held WHERE hash = ? RETURNING body_id, edit_count",
        row -> {
          bodies.deleteBody(row.getLong(0));
          database.execute("DELETE FROM _syncline_carrier WHERE hash = ?", hash);
          new CorrectionConfirmations(database).removeBatch(siteId, hash);
          new Metadata(database).addToCounter("held_edit_count", -row.getLong(1));
        },
        hash);
    unblockSuccessors(siteId, hash);
  }

  /** Makes the next replay examine the batches that await {@code hash}. */
  public void unblockSuccessors(int siteId, Hash hash) {
    database.execute("UPDATE _syncline_held SET is_blocked = 0 WHERE predecessor = ?", hash);
  }

  public boolean isBlocked(Hash hash) {
    return database.queryLong("SELECT is_blocked FROM _syncline_held WHERE hash = ?", hash) != 0;
  }

  public void unblockBatch(Hash hash) {
    database.execute("UPDATE _syncline_held SET is_blocked = 0 WHERE hash = ?", hash);
  }

  /** Returns the batches that can apply now. */
  public List<Batch> listReadyBatches(int schemaVersion) {
    return database.queryList(
        SELECT + "WHERE NOT is_blocked AND " + REASON_SQL + " = 'ready'",
        bodies::mapBatch,
        schemaVersion,
        database.readSchemaCookie());
  }

  /** Returns the batches that await {@code predecessor} and have their row clocks. */
  public List<Batch> listSuccessors(Batch predecessor, int schemaVersion) {
    return database.queryList(
        SELECT
            + "WHERE predecessor = ?3 AND is_blocked AND "
            + IS_REPLAYABLE_SQL
            + " AND NOT "
            + NEEDS_HISTORY_SQL,
        bodies::mapBatch,
        schemaVersion,
        database.readSchemaCookie(),
        predecessor.hash());
  }

  /** Returns the batch unless it needs a later schema version or has failed. */
  public Optional<Batch> findReplayableBatch(Hash hash, int schemaVersion) {
    return database.queryFirst(
        SELECT + "WHERE hash = ?3 AND " + IS_REPLAYABLE_SQL,
        bodies::mapBatch,
        schemaVersion,
        database.readSchemaCookie(),
        hash);
  }

  /**
   * Returns the hash of the first batch of {@code siteId} that ends in an inclusive range of
   * clocks.
   */
  public Optional<Hash> findFirstHash(int siteId, long minClock, long maxClock) {
    return database.queryFirst(
        "SELECT hash FROM _syncline_held WHERE site_id = ? AND max_clock BETWEEN ? AND ? ORDER BY max_clock LIMIT 1",
        row -> row.getHash(0),
        siteId,
        minClock,
        maxClock);
  }

  public List<Batch> listBatchesEndingAt(Timestamp time) {
    return database.queryList(
        SELECT + "WHERE site_id = ? AND max_clock = ?",
        bodies::mapBatch,
        time.siteId(),
        time.clock());
  }

  public List<Batch> listBatches() {
    return database.queryList(SELECT + "ORDER BY site_id, max_clock", bodies::mapBatch);
  }

  public Optional<Batch> findBatch(Hash hash) {
    return database.queryFirst(SELECT + "WHERE hash = ?", bodies::mapBatch, hash);
  }

  /** Returns {@link Long#MAX_VALUE} if no batch is held. */
  public long findMinClock() {
    return database.queryLong(
        "SELECT coalesce(min(min_clock), ?) FROM _syncline_held", Long.MAX_VALUE);
  }

  public long countBatches() {
    return database.queryLong("SELECT count(*) FROM _syncline_held");
  }

  /** Returns 0 unless the batch is held. */
  public long findRowid(Hash hash) {
    return database.queryLong("SELECT rowid FROM _syncline_held WHERE hash = ?", hash);
  }

  /** Passes the rowids after {@code rowid} in ascending order, each with the hash of its batch. */
  public void forEachHashAfter(long rowid, BiConsumer<Long, Hash> consumer) {
    database.forEachRow(
        "SELECT rowid, hash FROM _syncline_held WHERE rowid > ? ORDER BY rowid",
        row -> consumer.accept(row.getLong(0), row.getHash(1)),
        rowid);
  }

  /** Passes each batch in insertion order. {@code consumer} may update or release held batches. */
  public void forEachBatch(Consumer<Batch> consumer) {
    forEachRowid(
        database,
        "_syncline_held",
        rowid ->
            database
                .queryFirst(SELECT + "WHERE rowid = ?", bodies::mapBatch, rowid)
                .ifPresent(consumer));
  }

  /**
   * Passes the rowids of {@code tableName} in ascending order. {@code consumer} may write to the
   * table.
   */
  static void forEachRowid(Database database, String tableName, LongConsumer consumer) {
    String sql = "SELECT min(rowid) FROM " + tableName + " WHERE rowid > ?";
    for (long rowid = database.queryLong(sql, 0);
        rowid != 0;
        rowid = database.queryLong(sql, rowid)) {
      consumer.accept(rowid);
    }
  }

  /** Returns whether the batch is held, and the site has the row clocks that merging it needs. */
  public boolean isHeldWithHistory(Hash hash) {
    return database.queryLong(
            "SELECT 1 FROM _syncline_held WHERE hash = ? AND NOT " + NEEDS_HISTORY_SQL, hash)
        != 0;
  }

  /** Returns the batches that only collected clocks keep from applying, predecessors first. */
  public List<Batch> listBatchesAwaitingHistory(int schemaVersion) {
    return database.queryList(
        formatChainQuery("header, hash") + " WHERE " + AWAITS_HISTORY_SQL,
        bodies::mapBatch,
        schemaVersion,
        database.readSchemaCookie(),
        Integer.MAX_VALUE);
  }

  /**
   * Call after a replay. The first replayable batch then lacks row clocks, unless it awaits a row
   * or a sibling, or needs a further batch as a correction or with restored clocks.
   */
  public boolean hasBatchAwaitingHistory(int schemaVersion) {
    boolean needsAllBatches =
        database.queryLong(
                    "SELECT EXISTS (SELECT 1 FROM _syncline_held WHERE awaited_row NOT NULL AND is_blocked > ?)"
                        + " OR EXISTS (SELECT 1 FROM _syncline_held WHERE history_state)"
                        + " OR EXISTS (SELECT 1 FROM _syncline_correction)",
                    AwaitedWrites.AWAITS_BATCH)
                != 0
            || new PartitionStore(database).isPartitioned();
    return database.queryLong(
            formatChainQuery("1") + " WHERE " + AWAITS_HISTORY_SQL + " LIMIT 1",
            schemaVersion,
            database.readSchemaCookie(),
            needsAllBatches ? Integer.MAX_VALUE : 1)
        != 0;
  }

  /** Returns the batches of the unapplied migration {@code version} that lack collected clocks. */
  public List<Batch> listResidualBatchesAwaitingHistory(int version) {
    return database.queryList(
        SELECT + "WHERE site_id = ? AND schema_version = ? AND " + NEEDS_HISTORY_SQL,
        bodies::mapBatch,
        Migration.RESIDUAL_SITE_ID,
        version);
  }

  /**
   * Returns a superset of the batches whose predecessor is not held, or is a sibling with only
   * later edits.
   */
  public List<Batch> listFirstBatches() {
    return database.queryList(
        SELECT
            + "WHERE awaited_row NOT NULL OR site_id IS NOT"
            + " (SELECT site_id FROM _syncline_held AS awaited WHERE awaited.hash = _syncline_held.predecessor"
            + " AND _syncline_held.min_clock NOT BETWEEN 1 AND awaited.min_clock - 1)",
        bodies::mapBatch);
  }

  /**
   * Returns the unblocked batches that fit {@code schemaVersion}, and that {@link
   * #setRequiredVersion} has postponed.
   */
  public Set<Hash> listPostponedHashes(int schemaVersion) {
    return listPostponedBatches("NOT is_blocked", schemaVersion)
        .map(Batch::hash)
        .collect(Collectors.toSet());
  }

  /** Makes those batches, and their postponed successors, await row clocks again. */
  public void resumePostponedBatches(int schemaVersion) {
    database.runInTransaction(
        () ->
            listPostponedBatches("TRUE", schemaVersion)
                .forEach(batch -> setRequiredVersion(batch.hash(), getRequiredVersion(batch))));
  }

  private Stream<Batch> listPostponedBatches(String conditionSql, int schemaVersion) {
    return database
        .queryList(
            SELECT
                + "WHERE required_version > ?1 AND (schema_version <= ?1 OR min_clock = 0) AND "
                + conditionSql,
            bodies::mapBatch,
            schemaVersion)
        .stream()
        .filter(batch -> getRequiredVersion(batch) <= schemaVersion);
  }

  /** Suspends collection until the batch is applied, which it can be if {@code isComplete}. */
  public void recordRestoration(Hash hash, boolean isComplete) {
    database.execute(
        "UPDATE _syncline_held SET history_state = max(history_state, ?) WHERE hash = ?",
        isComplete ? 2 : 1,
        hash);
  }

  /** Stores, per site id, the clock up to which its batches must apply no later than this one. */
  public void setRequiredClocks(Hash hash, Map<Integer, Long> clocks) {
    ByteWriter writer = new ByteWriter();
    clocks.forEach(
        (siteId, clock) -> {
          writer.writeVarint(siteId);
          writer.writeVarint(clock);
        });
    database.execute(
        "UPDATE _syncline_held SET required_clocks = nullif(?, x'') WHERE hash = ?",
        writer.toByteArray(),
        hash);
  }

  /** Returns the argument of {@link #setRequiredClocks} while the batch's clocks are restored. */
  public Map<Integer, Long> getRequiredClocks(Hash hash) {
    Map<Integer, Long> clocks = new HashMap<>();
    database.forEachRow(
        "SELECT required_clocks FROM _syncline_held WHERE hash = ? AND history_state = 2 AND required_clocks NOT NULL",
        row -> {
          for (ByteReader reader = new ByteReader(row.getBytes(0)); reader.hasRemaining(); ) {
            clocks.put(reader.readInt("siteId"), reader.readVarint());
          }
        },
        hash);
    return clocks;
  }

  /** Undoes {@link #recordRestoration} for one batch. */
  public void clearRestoration(Hash hash) {
    database.execute("UPDATE _syncline_held SET history_state = 0 WHERE hash = ?", hash);
  }

  public boolean hasUnfinishedRestoration() {
    return database.queryLong(
            "SELECT 1 FROM _syncline_held WHERE history_state AND history_state = 1")
        != 0;
  }

  /** Undoes every {@link #recordRestoration}. */
  public void clearRestorations() {
    database.execute("UPDATE _syncline_held SET history_state = 0 WHERE history_state");
  }

  /** Undoes every {@link #setRequiredVersion}. */
  public void resetRequiredVersions() {
    forEachBatch(
        batch ->
            database.execute(
                "UPDATE _syncline_held SET required_version = ?1 WHERE hash = ?2 AND required_version > ?1",
                getRequiredVersion(batch),
                batch.hash()));
  }

  /** Holds the batch until the site has {@code schemaVersion}. */
  public void setRequiredVersion(Hash hash, int schemaVersion) {
    database.execute(
        "UPDATE _syncline_held SET required_version = ?, history_state = 0 WHERE hash = ?",
        schemaVersion,
        hash);
  }

  /**
   * Returns, per site id, the greatest clock of the batches that lack at most collected row clocks,
   * and need none of {@code excludedBatches}.
   */
  public Map<Integer, Long> getMaxReplayableClocks(int schemaVersion, List<Batch> excludedBatches) {
    Map<Integer, Long> clocks = new HashMap<>();
    database.forEachRow(
        formatChainQuery("site_id, max(max_clock)", IS_INCLUDED_SQL) + " GROUP BY 1",
        row -> clocks.put(row.getInt(0), row.getLong(1)),
        schemaVersion,
        database.readSchemaCookie(),
        Integer.MAX_VALUE,
        formatHashArray(excludedBatches));
    return clocks;
  }

  /** Returns the hashes of the batches that {@link #getMaxReplayableClocks} covers. */
  public Set<Hash> listReplayableHashes(int schemaVersion, List<Batch> excludedBatches) {
    return Set.copyOf(
        database.queryList(
            formatChainQuery("hash", IS_INCLUDED_SQL),
            row -> row.getHash(0),
            schemaVersion,
            database.readSchemaCookie(),
            Integer.MAX_VALUE,
            formatHashArray(excludedBatches)));
  }

  private static String formatHashArray(List<Batch> batches) {
    return batches.stream()
        .map(batch -> HexFormat.of().formatHex(batch.hash().toBytes()))
        .collect(Collectors.joining("\",\"", "[\"", "\"]"));
  }

  /** Selects the first ?3 of the batches that lack at most collected row clocks. */
  private static String formatChainQuery(String columns) {
    return formatChainQuery(columns, "TRUE");
  }

  /**
   * Follows only the batches that satisfy {@code conditionSql}. A correction that awaits its late
   * batches counts, because their restoration can need its writes.
   */
  private static String formatChainQuery(String columns, String conditionSql) {
    return Text.format(
        """
        WITH RECURSIVE chain(id, head, author, high) AS (
          SELECT rowid, hash, site_id, max_clock FROM _syncline_held WHERE NOT is_blocked AND %1$s AND %3$s
          UNION SELECT rowid, hash, site_id, max_clock FROM _syncline_held
            WHERE awaited_row NOT NULL AND is_blocked > %2$d AND %1$s AND %3$s
          UNION SELECT rowid, hash, site_id, max_clock FROM _syncline_held WHERE predecessor = x'%6$s' AND %1$s AND %3$s
          UNION SELECT _syncline_held.rowid, hash, site_id, max_clock FROM chain CROSS JOIN _syncline_held
            ON predecessor IN (head, unhex(printf('%%016x%%016x', author, high & ~%5$d))) WHERE is_blocked AND %1$s AND %3$s
          LIMIT ?3)
        SELECT %4$s FROM chain CROSS JOIN _syncline_held ON _syncline_held.rowid = id""",
        IS_REPLAYABLE_SQL,
        AwaitedWrites.AWAITS_BATCH,
        conditionSql,
        columns,
        Timestamp.MAX_COUNTER,
        HexFormat.of().formatHex(CorrectionDependencies.LATE_BATCHES_HASH.toBytes()));
  }

  public boolean hasBatchesAfterVersion(int schemaVersion) {
    return database.queryLong(
            "SELECT EXISTS (SELECT 1 FROM _syncline_held WHERE required_version > ?)",
            schemaVersion)
        != 0;
  }
}
