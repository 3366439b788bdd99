package io.syncline.storage.batch;

import io.syncline.core.batch.Batch;
import io.syncline.core.batch.BatchHeader;
import io.syncline.core.codec.Hash;
import io.syncline.core.migration.Migration;
import io.syncline.core.migration.ResidualEffects;
import io.syncline.core.migration.SchemaHistory;
import io.syncline.pages.sqlite.Database;
import io.syncline.storage.batch.CorrectionConfirmations.Notice;
import io.syncline.storage.batch.Dependency.Kind;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Makes another site's late batch apply no earlier than its confirmation and its correction, and a
 * correction no earlier than the held late batches of its run. Use an instance for one plan.
 *
 * <p>That is required for each confirmed migration that the site has applied. It is also required
 * for one that awaits only other sites' edits, since further ones would prolong that wait without
 * bound. Headquarters and its shadow replicas are exempt, because it corrects the edits that it has
 * applied.
 */
public final class CorrectionDependencies {
  /** The upper half of an awaited hash that stands for a confirmation. The lower is the version. */
  private static final long AWAITED_HASH_PREFIX = -2;

  /** The awaited hash of a correction's late batches. No migration has its version. */
  static final Hash LATE_BATCHES_HASH = new Hash(AWAITED_HASH_PREFIX, 0);

  private final Database database;
  private final SchemaHistory history;
  private final int siteId;
  private final long nowMillis;
  private final int maxVersion;

  /** If true, a notice or an envelope can follow an edit of a version that the site lacks. */
  private final boolean hasPendingMigration;

  private final CorrectionConfirmations confirmations;
  private final Map<Integer, Optional<Migration>> migrations = new HashMap<>();
  private final Map<Notice, Boolean> gapsByNotice = new HashMap<>();
  private @Nullable Set<Hash> detachedHashes;

  public CorrectionDependencies(
      Database database, SchemaHistory history, int siteId, long nowMillis) {
    this.database = database;
    this.history = history;
    this.siteId = siteId;
    this.nowMillis = nowMillis;
    confirmations = new CorrectionConfirmations(database);
    hasPendingMigration = history.getVersion() < history.getLatestVersion();
    maxVersion =
        siteId == Migration.AUTHOR_SITE_ID || Migration.isReservedSiteId(siteId)
            ? 0
            : new CorrectionWaitStore(database)
                .findWait()
                .filter(wait -> !wait.awaitsOwnEdits())
                .map(CorrectionWaitStore.Wait::version)
                .orElseGet(history::getVersion);
  }

  public List<Dependency> listDependencies(Batch batch) {
    BatchHeader header = batch.header();
    if (header.schemaVersion() >= maxVersion || header.siteId() == siteId || batch.isEnvelope()) {
      return List.of();
    }
    List<Dependency> dependencies = new ArrayList<>();
    for (int version = header.schemaVersion() + 1; version <= maxVersion; version++) {
      findConfirmedMigration(version)
          .ifPresent(migration -> addDependencies(batch, migration, dependencies));
    }
    return dependencies;
  }

  /**
   * Returns, for a correction, the held late batches of its run. They also depend on it, so each
   * replay examines this wait: two stored waits for each other's hash would never end.
   */
  public List<Dependency> listLateBatches(Batch batch) {
    BatchHeader header = batch.header();
    List<Dependency> dependencies = new ArrayList<>();
    if (CorrectionConfirmations.isCorrection(header.siteId())
        && header.schemaVersion() <= maxVersion) {
      findConfirmedMigration(header.schemaVersion())
          .ifPresent(migration -> addLateBatches(batch, migration, dependencies));
    }
    return dependencies;
  }

  private void addLateBatches(
      Batch correction, Migration migration, List<Dependency> dependencies) {
    long carrierClock = confirmations.getCarrierClock(correction);
    if (carrierClock != 0) {
      confirmations
          .getClocksOfNextNotice(migration.getVersion(), carrierClock)
          .forEach(
              (authorId, clock) ->
                  listLastLateBatches(migration, authorId, clock)
                      .forEach(
                          hash ->
                              dependencies.add(
                                  new Dependency(
                                      Kind.CONFIRMATION, LATE_BATCHES_HASH, List.of(hash), null))));
    }
  }

  /**
   * Returns, of each chain, the last held batch that is late for {@code migration} and counts as an
   * edit of {@code authorId} up to {@code maxClock}.
   */
  private List<Hash> listLastLateBatches(Migration migration, int authorId, long maxClock) {
    ResidualEffects effects = migration.getResidualEffects();
    Map<Integer, Hash> hashesBySiteId = new TreeMap<>();
    QuarantinedBatchStore held = new QuarantinedBatchStore(database);
    database.forEachRow(
        """
        SELECT site_id, hash FROM _syncline_held LEFT JOIN _syncline_correction USING (hash)
        WHERE schema_version < ?1 AND edit_count > 0 AND iif(carrier_clock IS NULL, site_id, ?2) = ?3
          AND coalesce(carrier_clock, max_clock) BETWEEN ?4 AND ?5
        ORDER BY coalesce(carrier_clock, max_clock) DESC""",
        row -> {
          if (!hashesBySiteId.containsKey(row.getInt(0))
              && effects.usesTableOf(held.findBatch(row.getHash(1)).orElseThrow())) {
            hashesBySiteId.put(row.getInt(0), row.getHash(1));
          }
        },
        migration.getVersion(),
        Migration.AUTHOR_SITE_ID,
        authorId,
        effects.appliedClocks().getOrDefault(authorId, 0L) + 1,
        maxClock);
    return List.copyOf(hashesBySiteId.values());
  }

  private void addDependencies(Batch batch, Migration migration, List<Dependency> dependencies) {
    boolean isCorrection = CorrectionConfirmations.isCorrection(batch.header().siteId());
    int authorId = isCorrection ? Migration.AUTHOR_SITE_ID : batch.header().siteId();
    long clock = isCorrection ? confirmations.getCarrierClock(batch) : batch.header().maxClock();
    ResidualEffects effects = migration.getResidualEffects();
    if (!effects.isLate(authorId, clock) || !effects.usesTableOf(batch)) {
      return;
    }
    int version = migration.getVersion();
    Optional<Notice> notice = confirmations.findNotice(version, authorId, clock);
    if (notice.isEmpty() || mayLackCorrection(notice.get())) {
      dependencies.add(
          new Dependency(
              Kind.CONFIRMATION, new Hash(AWAITED_HASH_PREFIX, version), List.of(), null));
      return;
    }
    // The notice can follow an edit of a row that this batch inserts, and then joins its unit.
    if (!hasPendingMigration && new QuarantinedBatchStore(database).contains(notice.get().hash())) {
      dependencies.add(Dependency.ofBatch(Kind.CHAIN, notice.get().hash()));
    }
    confirmations
        .listHeldCorrections(version, notice.get().clock())
        .forEach(hash -> dependencies.add(Dependency.ofBatch(Kind.CHAIN, hash)));
  }

  /** An envelope that precedes {@code notice} and has not arrived can have the correction. */
  private boolean mayLackCorrection(Notice notice) {
    QuarantinedBatchStore held = new QuarantinedBatchStore(database);
    return gapsByNotice.computeIfAbsent(
        notice,
        unused ->
            held.contains(notice.hash())
                && held.hasChainGap(Migration.AUTHOR_SITE_ID, notice.clock()));
  }

  /** Returns whether {@code batch} is a correction that applies without its held envelope. */
  public boolean isDetachedCorrection(Batch batch) {
    return CorrectionConfirmations.isCorrection(batch.header().siteId())
        && getDetachedHashes().contains(batch.hash());
  }

  /** While a migration is pending, those are the confirmed corrections of the applied versions. */
  private Set<Hash> getDetachedHashes() {
    if (detachedHashes == null) {
      detachedHashes = new LinkedHashSet<>();
      if (hasPendingMigration) {
        for (int version : confirmations.listVersions()) {
          long noticeClock = confirmations.getLastNoticeClock(version);
          List<Hash> hashes = confirmations.listHeldCorrections(version, noticeClock);
          if (version <= Math.min(maxVersion, history.getVersion())
              && !hashes.isEmpty()
              && !new QuarantinedBatchStore(database)
                  .hasChainGap(Migration.AUTHOR_SITE_ID, noticeClock)) {
            detachedHashes.addAll(hashes);
          }
        }
      }
    }
    return detachedHashes;
  }

  /** Returns the batches whose stored wait for a confirmation or an envelope can have ended. */
  public List<Batch> listUnblockedBatches() {
    List<Batch> batches = new ArrayList<>();
    QuarantinedBatchStore held = new QuarantinedBatchStore(database);
    getDetachedHashes()
        .forEach(
            hash -> held.findReplayableBatch(hash, history.getVersion()).ifPresent(batches::add));
    for (Hash awaitedHash :
        database.queryList(
            "SELECT DISTINCT predecessor FROM _syncline_held WHERE predecessor BETWEEN ? AND ?",
            row -> row.getHash(0),
            new Hash(AWAITED_HASH_PREFIX, 0),
            new Hash(AWAITED_HASH_PREFIX, Integer.MAX_VALUE))) {
      int version = (int) awaitedHash.low();
      batches.addAll(
          database.queryList(
              """
              SELECT header, hash FROM _syncline_held AS held LEFT JOIN _syncline_correction USING (hash)
              WHERE predecessor = ?1 AND is_blocked AND (?2 OR EXISTS (
                SELECT 1 FROM _syncline_confirmation WHERE version = ?3
                  AND site_id = iif(carrier_clock IS NULL, held.site_id, ?4)
                  AND clock >= coalesce(carrier_clock, max_clock)))""",
              new BodyStore(database)::mapBatch,
              awaitedHash,
              version > maxVersion || findConfirmedMigration(version).isEmpty(),
              version,
              Migration.AUTHOR_SITE_ID));
    }
    return batches;
  }

  private Optional<Migration> findConfirmedMigration(int version) {
    return migrations.computeIfAbsent(
        version,
        unused ->
            history.findMigration(version).filter(migration -> migration.isConfirmedAt(nowMillis)));
  }
}
