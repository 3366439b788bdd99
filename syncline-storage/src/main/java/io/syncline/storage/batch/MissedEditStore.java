package io.syncline.storage.batch;

import io.syncline.core.batch.Batch;
import io.syncline.core.batch.BatchHeader;
import io.syncline.core.batch.MissedWriteNotice;
import io.syncline.core.migration.Migration;
import io.syncline.core.migration.ResidualEffects;
import io.syncline.core.migration.ResidualEffects.TableUse;
import io.syncline.core.migration.SchemaHistory;
import io.syncline.core.row.Cell;
import io.syncline.core.row.RowState;
import io.syncline.core.row.Timestamp;
import io.syncline.core.schema.Catalog;
import io.syncline.core.schema.Column;
import io.syncline.core.schema.Table;
import io.syncline.core.time.Clock;
import io.syncline.core.util.Text;
import io.syncline.pages.sqlite.Database;
import io.syncline.storage.row.RowClocks;
import io.syncline.storage.row.TableRows;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.function.Consumer;
import java.util.function.IntPredicate;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Lists the late edits for which a migration may not give the result of plain SQLite. Headquarters
 * lists those of every author, and any other site its own. For a migration that headquarters
 * corrects, it queues them instead, and lists only those that the correction fails on. Each method
 * needs a write transaction.
 */
public final class MissedEditStore {
  private final Database database;
  private final DroppedValues store;
  private final int siteId;
  private final Clock clock;

  public MissedEditStore(Database database, int siteId, Clock clock) {
    this.database = database;
    this.store = new DroppedValues(database);
    this.siteId = siteId;
    this.clock = clock;
  }

  /** Checks {@code batches}, which are being merged or sealed, against the applied migrations. */
  void checkBatches(List<Batch> batches, SchemaHistory history) {
    int oldestVersion = Integer.MAX_VALUE;
    for (Batch batch : batches) {
      if (MissedWriteNotice.isNotice(batch)) {
        storeNotice(batch);
      } else if (isListedAuthor(batch.header().siteId())) {
        oldestVersion = Math.min(oldestVersion, batch.header().schemaVersion());
      }
    }
    for (int version = history.getVersion(); version > oldestVersion; version--) {
      Migration migration = history.findMigration(version).orElseThrow();
      checkBatches(batches, migration, header -> followsDryRun(header, migration));
    }
    if (siteId == Migration.AUTHOR_SITE_ID) {
      queueBatches(batches, history, oldestVersion);
    }
  }

  private void storeNotice(Batch batch) {
    MissedWriteNotice notice = MissedWriteNotice.decode(batch);
    if (CorrectionConfirmations.isConfirmation(batch)) {
      new CorrectionConfirmations(database).storeNotice(batch);
    } else if (!ShadowInputs.hasInputClocks(notice)) {
      store.storeNotice(notice, this::isListedAuthor, clock.getEpochMillis());
    } else if (siteId == Migration.AUTHOR_SITE_ID) {
      new ShadowInputs(database).storeInputClocks(notice);
    }
  }

  /** At headquarters: queues {@code batch}, which was applied without {@link #checkBatches}. */
  public void queueAppliedBatch(Batch batch, Migration migration) {
    new ShadowInputs(database).recordBatch(batch);
    if (MissedWriteNotice.isNotice(batch)) {
      storeNotice(batch);
    } else if (!batch.isEnvelope()) {
      new LateEditQueue(database).addBatch(batch, migration);
    }
  }

  /**
   * At headquarters: makes the queue of {@code migration} get the batches that {@code next} has
   * applied and {@code previous} has not. The log has them after the applied vector of {@code
   * previous}, except those that it holds.
   */
  public void requestRefill(Migration migration, Database previous, Database next) {
    new ShadowInputs(database)
        .requestRefill(
            migration.getVersion(),
            new AppliedBatches(previous).getVector(),
            new ShadowInputs(previous).getAppliedClocks(migration));
    new QuarantinedBatchStore(previous)
        .forEachBatch(
            batch -> {
              if (new AppliedBatches(next)
                      .isChainApplied(batch.header().siteId(), batch.toChainHead())
                  && !new QuarantinedBatchStore(next).contains(batch.hash())) {
                queueAppliedBatch(batch, migration);
              }
            });
  }

  /** A shadow is copied before its migration applies, so a known migration already counts. */
  private void queueBatches(List<Batch> batches, SchemaHistory history, int oldestVersion) {
    batches.forEach(new ShadowInputs(database)::recordBatch);
    if (batches.stream()
        .anyMatch(
            batch -> !batch.isEnvelope() && !Migration.isReservedSiteId(batch.header().siteId()))) {
      new LateEditQueue(database).countMerge();
      new MaskedWrites(database).recordBatches(batches, history, clock.getEpochMillis());
    }
    for (int version = history.getLatestVersion();
        version >= Math.max(1, oldestVersion);
        version--) {
      Migration migration = history.findMigration(version).orElseThrow();
      if (migration.getResidualEffects().isCorrectable()) {
        batches.forEach(batch -> new LateEditQueue(database).addBatch(batch, migration));
      }
    }
  }

  /** Headquarters lists the queued edits that arrive after the correction period. */
  private boolean expectsCorrection(Migration migration) {
    return siteId == Migration.AUTHOR_SITE_ID
        ? migration.getResidualEffects().isCorrectable()
        : migration.isCorrectedAt(clock.getEpochMillis());
  }

  /**
   * Lists what the residual statements of {@code migration} use of {@code row}, which gets no
   * correction.
   */
  public void listUncorrectedRow(Migration migration, LateEditQueue.Row row) {
    ResidualEffects effects = migration.getResidualEffects();
    effects
        .findTableUse(row.tableId())
        .ifPresent(use -> checkRow(migration, effects, use, row.state()));
  }

  /** Lists every late write of {@code row}. */
  public void listWrites(Migration migration, LateEditQueue.Row row) {
    store.storeMissedEdits(
        migration.getCatalog().getTable(row.tableId()),
        selectLateWrites(migration, row.state()),
        migration.getVersion(),
        clock.getEpochMillis());
  }

  /** Lists the writes of {@code row}, late or not, which a late edit has replaced unseen. */
  public void listReplacedWrite(Migration migration, LateEditQueue.Row row) {
    store.storeMissedEdits(
        migration.getCatalog().getTable(row.tableId()),
        row.state(),
        migration.getVersion(),
        clock.getEpochMillis());
  }

  /** Like {@link #listWrites}, with the reason {@code possibly_missed}. */
  public void listPossiblyMissedWrites(Migration migration, LateEditQueue.Row row) {
    store.storePossiblyMissedEdits(
        migration.getCatalog().getTable(row.tableId()),
        selectLateWrites(migration, row.state()),
        migration.getVersion(),
        clock.getEpochMillis());
  }

  private static RowState selectLateWrites(Migration migration, RowState row) {
    return selectWrites(row, time -> keepIfLate(migration.getResidualEffects(), time) != null);
  }

  /** At headquarters: lists what {@code source} lists, and tells the authors. */
  public void publishList(Database source, Migration latestMigration) {
    publishList(source, latestMigration, authorId -> true);
  }

  /** Tells all authors in {@code source}, and lists only the writes of {@code isListedAuthor}. */
  public void publishList(Database source, Migration latestMigration, IntPredicate isListedAuthor) {
    SealedBatches sealed = new SealedBatches(database);
    new DroppedValues(source)
        .forEachNotice(
            notice -> {
              store.storeNotice(notice, isListedAuthor, clock.getEpochMillis());
              Catalog catalog = latestMigration.getCatalog();
              notice
                  .splitByPartition(catalog)
                  .forEach(
                      (partitionId, part) ->
                          sealed.appendCarrier(
                              part.encode(
                                  sealed.getChainHead(),
                                  latestMigration.getVersion(),
                                  latestMigration.getHash().high()),
                              catalog,
                              partitionId,
                              clock.getEpochMillis()));
            });
  }

  /** Lists the late edits in {@code shadow}, which has {@code catalog} and was never corrected. */
  public void listShadowEdits(Database shadow, Catalog catalog, Migration migration) {
    for (TableUse use : migration.getResidualEffects().tables()) {
      checkMergedRows(shadow, migration, catalog.getTable(use.tableId()));
    }
  }

  /**
   * Returns whether this site already has the last edit of the author of the new batch {@code
   * header} that {@code migration} included. The batch is then late whatever its clocks, which can
   * be lower if it comes from a restored or cloned copy of its author.
   */
  private boolean followsDryRun(BatchHeader header, Migration migration) {
    Long appliedClock = migration.getResidualEffects().appliedClocks().get(header.siteId());
    return appliedClock != null
        && header.siteId() != Migration.RESIDUAL_SITE_ID
        && header.minClock() <= appliedClock
        && new AppliedBatches(database).getMaxClocks().getOrDefault(header.siteId(), 0L)
            >= appliedClock;
  }

  private void checkBatches(
      List<Batch> batches, Migration migration, Predicate<BatchHeader> isWhollyLate) {
    ResidualEffects effects = migration.getResidualEffects();
    for (Batch batch :
        effects.tables().isEmpty() || expectsCorrection(migration) ? List.<Batch>of() : batches) {
      BatchHeader header = batch.header();
      if (!isListedAuthor(header.siteId()) || header.schemaVersion() >= migration.getVersion()) {
        continue;
      }
      ResidualEffects included = isWhollyLate.test(header) ? ResidualEffects.NONE : effects;
      if (included.isLate(header.siteId(), header.maxClock())) {
        batch.forEachRow(
            (tableId, row) ->
                effects.tables().stream()
                    .filter(use -> use.tableId() == tableId)
                    .forEach(use -> checkRow(migration, included, use, row)));
      }
    }
  }

  /**
   * At headquarters, checks the edits that it merged after the dry run of {@code migration}. Call
   * it while the tables still have the schema of {@code previous}.
   */
  public void checkMergedRows(Catalog previous, Migration migration) {
    ResidualEffects effects = migration.getResidualEffects();
    if (siteId != Migration.AUTHOR_SITE_ID
        || effects.tables().isEmpty()
        || new LateEditQueue(database).findGeneration(migration.getVersion()).isPresent()
        || !hasMergedLateBatch(database, effects)) {
      return;
    }
    for (TableUse use : effects.tables()) {
      Table table = previous.findTable(use.tableId());
      if (table != null && !table.isDropped()) {
        checkMergedRows(database, migration, table);
      }
    }
  }

  /**
   * Checks the writes that only {@code snapshot} has, whose site need not have listed them. Call it
   * before the snapshot's batches are recorded as applied.
   */
  public void checkSnapshot(Database snapshot, List<Table> snapshotTables, SchemaHistory history) {
    Map<Integer, Long> appliedClocks = new AppliedBatches(database).getMaxClocks();
    Map<Integer, AppliedChain> chains = readNewChains(snapshot, appliedClocks);
    LateEditQueue queue = new LateEditQueue(database);
    Predicate<Migration> isLeftToCorrector =
        migration ->
            migration.isCorrectedAt(clock.getEpochMillis())
                || queue.findGeneration(migration.getVersion()).isPresent();
    for (int version = history.getVersion();
        siteId == Migration.AUTHOR_SITE_ID && version > 0;
        version--) {
      Migration migration = history.findMigration(version).orElseThrow();
      if (isLeftToCorrector.test(migration) && hasNewInputs(snapshot, migration)) {
        requestRefill(migration, database, snapshot);
      }
    }
    int oldestVersion = Integer.MAX_VALUE;
    for (Map.Entry<Integer, AppliedChain> entry : chains.entrySet()) {
      AppliedChain chain = entry.getValue();
      oldestVersion =
          Math.min(
              oldestVersion,
              chain
                  .findVersion(appliedClocks.getOrDefault(entry.getKey(), 0L))
                  .orElse(chain.findOldestVersion().orElse(Integer.MAX_VALUE)));
    }
    for (int version = history.getVersion(); version > oldestVersion; version--) {
      Migration migration = history.findMigration(version).orElseThrow();
      if (!isLeftToCorrector.test(migration)) {
        forEachOlderRow(
            snapshot,
            snapshotTables,
            migration,
            chains,
            appliedClocks,
            row -> listUncorrectedRow(migration, row));
      }
    }
  }

  /**
   * At headquarters: passes the late writes of {@code migration} that its {@code tables} show, and
   * that follow {@code knownClocks}.
   */
  public void forEachLateRow(
      List<Table> tables,
      Migration migration,
      Map<Integer, Long> knownClocks,
      Consumer<LateEditQueue.Row> consumer) {
    forEachOlderRow(
        database, tables, migration, readNewChains(database, knownClocks), knownClocks, consumer);
  }

  private Map<Integer, AppliedChain> readNewChains(
      Database source, Map<Integer, Long> knownClocks) {
    Map<Integer, AppliedChain> chains = new HashMap<>();
    new AppliedBatches(source)
        .forEachChain(
            (authorId, chain) -> {
              if (isListedAuthor(authorId)
                  && chain.getMaxClock() > knownClocks.getOrDefault(authorId, 0L)) {
                chains.put(authorId, chain);
              }
            });
    return chains;
  }

  private void forEachOlderRow(
      Database source,
      List<Table> tables,
      Migration migration,
      Map<Integer, AppliedChain> chains,
      Map<Integer, Long> knownClocks,
      Consumer<LateEditQueue.Row> consumer) {
    long minLateClock = findMinLateClock(migration, chains, knownClocks);
    Predicate<@Nullable Timestamp> isNewAndOlder =
        time -> {
          if (time != null && time.siteId() == 0) {
            // A recovered edit has no author, and only an upper bound of its clock.
            return siteId == Migration.AUTHOR_SITE_ID && time.clock() >= minLateClock;
          }
          AppliedChain chain = time == null ? null : chains.get(time.siteId());
          return time != null
              && chain != null
              && time.clock() > knownClocks.getOrDefault(time.siteId(), 0L)
              && chain.findVersion(time.clock()).orElse(Integer.MAX_VALUE) < migration.getVersion();
        };
    for (Table table : tables) {
      if (migration.getResidualEffects().findTableUse(table.getId()).isPresent()) {
        forEachMergedRow(source, migration, table, isNewAndOlder, consumer);
      }
    }
  }

  /** Returns whether {@code snapshot} can have late edits or corrections that this site lacks. */
  private boolean hasNewInputs(Database snapshot, Migration migration) {
    AppliedBatches applied = new AppliedBatches(database);
    AppliedBatches snapshotBatches = new AppliedBatches(snapshot);
    Map<Integer, Long> appliedClocks = new ShadowInputs(database).getAppliedClocks(migration);
    // The clocks of corrections do not increase, because their chains fork.
    return snapshotBatches.getMaxClocks().keySet().stream()
            .filter(
                authorId ->
                    Migration.isReservedSiteId(authorId) && authorId != Migration.RESIDUAL_SITE_ID)
            .anyMatch(
                authorId ->
                    snapshotBatches.readChain(authorId).findOldestVersion().orElse(0)
                            <= migration.getVersion()
                        && !applied.containsChain(authorId, snapshotBatches.encodeChain(authorId)))
        || readNewChains(snapshot, appliedClocks).entrySet().stream()
            .filter(entry -> entry.getKey() != Migration.RESIDUAL_SITE_ID)
            .anyMatch(
                entry ->
                    entry
                        .getValue()
                        .mayHaveOlderBatch(
                            appliedClocks.getOrDefault(entry.getKey(), 0L),
                            migration.getVersion()));
  }

  /**
   * At headquarters before {@code migration}: returns whether a table that its file uses shows a
   * write of that version or a later one.
   */
  public boolean hasNewSchemaWrite(Catalog previous, Migration migration) {
    if (!new AppliedBatches(database).hasBatchOfVersion(migration.getVersion())) {
      return false;
    }
    Map<Integer, AppliedChain> chains = readNewChains(database, Map.of());
    Predicate<@Nullable Timestamp> isNewer =
        time -> {
          AppliedChain chain = time == null ? null : chains.get(time.siteId());
          return time != null
              && chain != null
              && chain.findVersion(time.clock()).orElse(0) >= migration.getVersion();
        };
    boolean[] isFound = {false};
    previous.getLiveTables().stream()
        .filter(table -> migration.getResidualEffects().findTableUse(table.getId()).isPresent())
        .forEach(
            table ->
                forEachMergedRow(database, migration, table, isNewer, row -> isFound[0] = true));
    return isFound[0];
  }

  /**
   * Returns a lower bound of the clocks in {@code chains} that follow {@code appliedClocks} and are
   * late for {@code migration}, or {@link Long#MAX_VALUE} if there are none.
   */
  private static long findMinLateClock(
      Migration migration, Map<Integer, AppliedChain> chains, Map<Integer, Long> appliedClocks) {
    ResidualEffects effects = migration.getResidualEffects();
    long minClock = Long.MAX_VALUE;
    for (Map.Entry<Integer, AppliedChain> entry : chains.entrySet()) {
      int authorId = entry.getKey();
      long knownClock =
          Math.max(
              appliedClocks.getOrDefault(authorId, 0L),
              effects.appliedClocks().getOrDefault(authorId, 0L));
      if (effects.isLate(authorId, knownClock + 1)
          && entry.getValue().mayHaveOlderBatch(knownClock, migration.getVersion())) {
        minClock = Math.min(minClock, knownClock + 1);
      }
    }
    return minClock;
  }

  static boolean hasMergedLateBatch(Database database, ResidualEffects effects) {
    return new AppliedBatches(database)
        .getMaxClocks().entrySet().stream()
            .anyMatch(entry -> effects.isLate(entry.getKey(), entry.getValue()));
  }

  private void checkMergedRows(Database source, Migration migration, Table table) {
    forEachMergedRow(
        source, migration, table, time -> true, row -> listUncorrectedRow(migration, row));
  }

  private static void forEachMergedRow(
      Database source,
      Migration migration,
      Table table,
      Predicate<@Nullable Timestamp> isChecked,
      Consumer<LateEditQueue.Row> consumer) {
    try (TableRows rows = new TableRows(source, table)) {
      new RowClocks(source)
          .forEachClock(
              table,
              row -> {
                if (hasLateWrite(migration, selectWrites(row, isChecked))) {
                  consumer.accept(
                      new LateEditQueue.Row(
                          table.getId(),
                          selectWrites(
                              row.isVisible() ? rows.loadValues(row.key(), row) : row, isChecked)));
                }
              });
    }
  }

  private static RowState selectWrites(RowState row, Predicate<@Nullable Timestamp> filter) {
    return new RowState(
        row.key(),
        filter.test(row.insertTime()) ? row.insertTime() : null,
        filter.test(row.deleteTime()) ? row.deleteTime() : null,
        row.cells().stream().filter(cell -> filter.test(cell.timestamp())).toList());
  }

  static boolean hasLateWrite(Migration migration, RowState row) {
    return Stream.concat(
            Stream.of(row.insertTime(), row.deleteTime()),
            row.cells().stream().map(Cell::timestamp))
        .anyMatch(time -> keepIfLate(migration.getResidualEffects(), time) != null);
  }

  /** Checks the batches that this site sealed before it applies {@code migration}. */
  public void checkSealedBatches(Migration migration) {
    if (!migration.getResidualEffects().tables().isEmpty()) {
      checkBatches(
          new SealedBatches(database).listBatches(0, Integer.MAX_VALUE),
          migration,
          header -> false);
    }
  }

  /**
   * Lists {@code insert}, which restores a row from {@code originalClock} that a snapshot lacked,
   * if a later migration's residual statements used {@code table}. They can have run without the
   * row.
   */
  public void checkRestoredRow(
      Table table, RowState insert, long originalClock, SchemaHistory history) {
    findLaterStatementVersion(table, originalClock, history)
        .ifPresent(
            version -> store.storeMissedEdits(table, insert, version, clock.getEpochMillis()));
  }

  /**
   * Lists {@code edit}, which sends a write that capture missed, as {@code possibly_missed} if
   * residual statements used {@code table} after {@code minClock}. That write has no time, so it
   * can precede or follow them.
   */
  public void checkUncapturedWrite(
      Table table, RowState edit, long minClock, SchemaHistory history) {
    findLaterStatementVersion(table, minClock, history)
        .ifPresent(
            version ->
                store.storePossiblyMissedEdits(table, edit, version, clock.getEpochMillis()));
  }

  private static OptionalInt findLaterStatementVersion(
      Table table, long originalClock, SchemaHistory history) {
    for (int version = history.getVersion(); version > table.getCreatedVersion(); version--) {
      Migration migration = history.findMigration(version).orElseThrow();
      ResidualEffects effects = migration.getResidualEffects();
      long createdClock = Timestamp.toClock(migration.getHeader().createdAtMillis() + 1);
      if (Math.max(effects.clock(), createdClock) > originalClock
          && effects.tables().stream().anyMatch(use -> use.tableId() == table.getId())) {
        return OptionalInt.of(version);
      }
    }
    return OptionalInt.empty();
  }

  /** Lists the writes in {@code row} on whose values the expression of {@code column} fails. */
  public void recordFailure(Table table, Column column, RowState row) {
    store.storeMissedEdits(
        table,
        selectFailedWrites(siteId, table, column, row),
        column.addedVersion(),
        clock.getEpochMillis());
  }

  static RowState selectFailedWrites(int siteId, Table table, Column column, RowState row) {
    List<Cell> cells =
        row.cells().stream()
            .filter(cell -> table.getLineage().dependsOn(column.id(), cell.columnId()))
            .filter(cell -> cell.value() != null && cell.timestamp().clock() != 0)
            .filter(cell -> isListedAuthor(siteId, cell.timestamp().siteId()))
            .toList();
    Timestamp insertTime = row.insertTime();
    boolean readsKey =
        table.getKeyColumns().stream()
            .anyMatch(key -> table.getLineage().dependsOn(column.id(), key.id()));
    boolean isInsert =
        cells.isEmpty()
            ? readsKey
                && insertTime != null
                && isListedAuthor(siteId, insertTime.siteId())
                && insertTime.clock() != 0
            : cells.stream().anyMatch(cell -> cell.timestamp().equals(insertTime));
    return new RowState(row.key(), isInsert ? insertTime : null, null, cells);
  }

  /** Lists the writes of {@code row} that are late for {@code included}. */
  private void checkRow(Migration migration, ResidualEffects included, TableUse use, RowState row) {
    Table table = migration.getCatalog().getTable(use.tableId());
    Timestamp insertTime = keepIfLate(included, row.insertTime());
    Timestamp deleteTime = keepIfLate(included, row.deleteTime());
    List<Cell> cells =
        row.cells().stream()
            .filter(cell -> keepIfLate(included, cell.timestamp()) != null)
            .filter(cell -> insertTime != null || use.usesCell(table, row.key(), cell.columnId()))
            .toList();
    store.storeMissedEdits(
        table,
        new RowState(row.key(), insertTime, deleteTime, cells),
        migration.getVersion(),
        clock.getEpochMillis());
  }

  private static @Nullable Timestamp keepIfLate(
      ResidualEffects included, @Nullable Timestamp time) {
    return time != null && included.isLate(time.siteId(), time.clock()) ? time : null;
  }

  private boolean isListedAuthor(int authorId) {
    return isListedAuthor(siteId, authorId);
  }

  /** Returns whether site {@code siteId} lists the late edits of {@code authorId}. */
  public static boolean isListedAuthor(int siteId, int authorId) {
    return authorId == siteId || siteId == Migration.AUTHOR_SITE_ID;
  }

  /** Returns a warning while the site lists a late edit that a migration has missed. */
  public static Optional<String> findWarning(Database database) {
    return database.queryFirst(
        "SELECT dropped_version FROM _syncline_missed AS entry WHERE (SELECT value FROM _syncline_meta WHERE name = 'site_id') IN (site_id, ?) AND"
            + Acknowledgements.IS_OPEN_SQL,
        row ->
            Text.format(
                "the migration to schema version %d has missed late edits; correct the rows that 'syncline quarantine' lists as missed_migration, check any that it lists as possibly_missed, then run it with --acknowledge",
                row.getInt(0)),
        Migration.AUTHOR_SITE_ID);
  }
}
