package io.syncline.storage.migration;

import io.syncline.core.batch.Batch;
import io.syncline.core.migration.Migration;
import io.syncline.core.migration.ResidualEffects;
import io.syncline.core.row.Cell;
import io.syncline.core.row.RowKey;
import io.syncline.core.row.RowState;
import io.syncline.core.row.Timestamp;
import io.syncline.core.schema.Table;
import io.syncline.pages.sqlite.Database;
import io.syncline.storage.batch.AppliedBatches;
import io.syncline.storage.batch.CorrectionConfirmations;
import io.syncline.storage.batch.CorrectionWaitStore.Wait;
import io.syncline.storage.batch.QuarantinedBatchStore;
import io.syncline.storage.batch.SealedBatches;
import io.syncline.storage.outbox.Outbox;
import io.syncline.storage.outbox.OutboxEditor;
import io.syncline.storage.row.RowClocks;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * Decides whether a site must postpone its next migration. It must while a table that the file uses
 * shows a late edit that headquarters has not confirmed, because the migration's rows lack that
 * edit. An UPDATE counts only if the file uses its column or its row.
 */
public final class CorrectionWait {
  private final ReplicaSchema schema;
  private final Database database;
  private final CorrectionConfirmations confirmations;
  private Scan scan = Scan.NONE;
  private long lateOutboxSequence = -1;

  /**
   * The result of reading the row clocks for {@code version}, per site id.
   *
   * @param appliedClocks the last applied edits of the authors that were examined
   * @param lateClocks their last late edits in the tables that the file uses
   */
  private record Scan(
      int version, Map<Integer, Long> appliedClocks, Map<Integer, Long> lateClocks) {
    static final Scan NONE = new Scan(0, Map.of(), Map.of());
  }

  CorrectionWait(ReplicaSchema schema) {
    this.schema = schema;
    database = schema.getDatabase();
    confirmations = new CorrectionConfirmations(database);
  }

  /** {@code migration} must be the site's next one. */
  Optional<Wait> findWait(Migration migration) {
    if (!migration.isConfirmedAt(schema.getClock().getEpochMillis())) {
      return Optional.empty();
    }
    return database.callInSnapshot(
        () -> {
          int version = migration.getVersion();
          if (hasUnsealedLateEdit(migration)) {
            return Optional.of(new Wait(version, true));
          }
          Map<Integer, Long> lateClocks = findLateClocks(migration);
          Map<Integer, Long> unconfirmedClocks = selectUnconfirmed(migration, lateClocks, database);
          return unconfirmedClocks.isEmpty() && hasAllEnvelopes(migration)
              ? Optional.empty()
              : Optional.of(new Wait(version, unconfirmedClocks.containsKey(schema.getSiteId())));
        });
  }

  /**
   * Returns whether {@code snapshot} has the corrections of the edits that the next migration
   * awaits.
   */
  public boolean isSatisfiedBy(Database snapshot) {
    Migration migration = schema.findMigration(schema.getVersion() + 1).orElseThrow();
    scan = Scan.NONE;
    Map<Integer, Long> lateClocks = findLateClocks(migration);
    AppliedBatches applied = new AppliedBatches(snapshot);
    return !hasUnsealedLateEdit(migration)
        && selectUnconfirmed(migration, lateClocks, snapshot).isEmpty()
        && lateClocks.entrySet().stream()
            .allMatch(entry -> applied.getMaxClock(entry.getKey()) >= entry.getValue());
  }

  /**
   * Returns the held corrections that must commit with {@code migration}, and ends their wait for
   * their envelopes, which can follow edits of a still later version. Needs a transaction.
   */
  List<Batch> releaseCorrections(Migration migration) {
    QuarantinedBatchStore held = new QuarantinedBatchStore(database);
    List<Batch> corrections =
        !migration.isConfirmedAt(schema.getClock().getEpochMillis()) || !mayHaveLateEdit(migration)
            ? List.of()
            : confirmations.listHeldCorrections(migration.getVersion(), Long.MAX_VALUE).stream()
                .map(hash -> held.findBatch(hash).orElseThrow())
                .sorted(Comparator.comparingLong(batch -> batch.header().sequence()))
                .toList();
    corrections.forEach(held::detachFromCarrier);
    return corrections;
  }

  private boolean mayHaveLateEdit(Migration migration) {
    ResidualEffects effects = migration.getResidualEffects();
    return effects.isLate(Migration.AUTHOR_SITE_ID, findCorrectedClock(migration))
        || effects.isLate(
            schema.getSiteId(), new AppliedBatches(database).getMaxClock(schema.getSiteId()))
        || !new AppliedBatches(database)
            .findOlderAuthors(effects.appliedClocks(), migration.getVersion())
            .isEmpty();
  }

  /** A held notice can have overtaken the envelope of a correction in another stream. */
  private boolean hasAllEnvelopes(Migration migration) {
    return !mayHaveLateEdit(migration)
        || !new QuarantinedBatchStore(database)
            .hasChainGap(
                Migration.AUTHOR_SITE_ID, confirmations.getLastNoticeClock(migration.getVersion()));
  }

  private static Map<Integer, Long> selectUnconfirmed(
      Migration migration, Map<Integer, Long> lateClocks, Database source) {
    Map<Integer, Long> coveredClocks =
        new CorrectionConfirmations(source).getCoveredClocks(migration);
    Map<Integer, Long> clocks = new HashMap<>(lateClocks);
    clocks
        .entrySet()
        .removeIf(entry -> entry.getValue() <= coveredClocks.getOrDefault(entry.getKey(), 0L));
    return clocks;
  }

  /** Can omit confirmed edits. Reuses the last scan while a new one could not change the wait. */
  private Map<Integer, Long> findLateClocks(Migration migration) {
    int version = migration.getVersion();
    Map<Integer, Long> coveredClocks = confirmations.getCoveredClocks(migration);
    Map<Integer, Long> appliedClocks =
        new AppliedBatches(database).findOlderAuthors(coveredClocks, version);
    int siteId = schema.getSiteId();
    long ownClock = new AppliedBatches(database).getMaxClock(siteId);
    if (ownClock > coveredClocks.getOrDefault(siteId, 0L)) {
      appliedClocks.put(siteId, ownClock);
    }
    Map<Integer, Long> awaitedClocks = selectUnconfirmed(migration, scan.lateClocks, database);
    awaitedClocks
        .entrySet()
        .removeIf(entry -> entry.getValue() > appliedClocks.getOrDefault(entry.getKey(), 0L));
    boolean isScanValid =
        scan.version == version
            && (awaitedClocks.isEmpty()
                ? scan.appliedClocks.entrySet().containsAll(appliedClocks.entrySet())
                    && selectUnconfirmed(migration, scan.lateClocks, database).isEmpty()
                : awaitedClocks.containsKey(siteId)
                    || Objects.equals(scan.appliedClocks.get(siteId), appliedClocks.get(siteId)));
    if (!isScanValid) {
      scan = new Scan(version, appliedClocks, scanRowClocks(migration, appliedClocks));
    }
    Map<Integer, Long> clocks = new HashMap<>(scan.lateClocks);
    clocks.merge(Migration.AUTHOR_SITE_ID, findCorrectedClock(migration), Math::max);
    return clocks;
  }

  private long findCorrectedClock(Migration migration) {
    return migration.getResidualEffects().tables().stream()
        .mapToLong(use -> confirmations.getCorrectedClock(use.tableId()))
        .max()
        .orElse(0);
  }

  private Map<Integer, Long> scanRowClocks(Migration migration, Map<Integer, Long> appliedClocks) {
    ResidualEffects effects = migration.getResidualEffects();
    Predicate<Timestamp> isOlder =
        new AppliedBatches(database).createOlderWriteTest(migration.getVersion());
    Map<Integer, Long> clocks = new HashMap<>();
    // The chain of a restored site does not show that it has returned to an older version.
    new SealedBatches(database)
        .listBatches(0, Integer.MAX_VALUE).stream()
            .filter(batch -> batch.header().schemaVersion() < migration.getVersion())
            .filter(
                batch ->
                    effects.isLate(batch.header().siteId(), batch.header().maxClock())
                        && hasUsedWrite(migration, batch))
            .forEach(
                batch ->
                    clocks.merge(batch.header().siteId(), batch.header().maxClock(), Math::max));
    for (Table table : schema.getCatalog().getLiveTables()) {
      if (!appliedClocks.isEmpty() && effects.findTableUse(table.getId()).isPresent()) {
        new RowClocks(database)
            .forEachClock(
                table,
                row ->
                    streamUsedWrites(migration, table.getId(), row)
                        .filter(time -> effects.isLate(time.siteId(), time.clock()))
                        .filter(
                            time -> time.clock() <= appliedClocks.getOrDefault(time.siteId(), 0L))
                        .filter(isOlder)
                        .forEach(time -> clocks.merge(time.siteId(), time.clock(), Math::max)));
      }
    }
    return clocks;
  }

  private static boolean hasUsedWrite(Migration migration, Batch batch) {
    boolean[] isFound = {false};
    if (migration.getResidualEffects().usesTableOf(batch)) {
      batch.forEachRow(
          (tableId, row) ->
              isFound[0] |= streamUsedWrites(migration, tableId, row).findAny().isPresent());
    }
    return isFound[0];
  }

  /** Returns the timestamps of the writes of {@code row} that the file uses. */
  private static Stream<Timestamp> streamUsedWrites(
      Migration migration, int tableId, RowState row) {
    return migration.getResidualEffects().findTableUse(tableId).isEmpty()
        ? Stream.empty()
        : Stream.concat(
            Stream.of(row.insertTime(), row.deleteTime()).flatMap(Stream::ofNullable),
            row.cells().stream()
                .filter(cell -> isUsedCell(migration, tableId, row.key(), cell.columnId()))
                .map(Cell::timestamp));
  }

  private static boolean isUsedWrite(Migration migration, OutboxEditor.Write write) {
    int tableId = write.table().getId();
    return write.operation() == OutboxEditor.Operation.UPDATE
        ? write.values().keySet().stream()
            .anyMatch(columnId -> isUsedCell(migration, tableId, write.key(), columnId))
        : migration.getResidualEffects().findTableUse(tableId).isPresent();
  }

  private static boolean isUsedCell(Migration migration, int tableId, RowKey key, int columnId) {
    return migration
        .getResidualEffects()
        .findTableUse(tableId)
        .filter(use -> use.usesCell(migration.getCatalog().getTable(tableId), key, columnId))
        .isPresent();
  }

  private boolean hasUnsealedLateEdit(Migration migration) {
    Outbox outbox = new Outbox(database, schema.getSiteId(), schema.getClock());
    if (outbox.isEmpty()) {
      lateOutboxSequence = -1;
      return false;
    }
    long lastSequence = outbox.getLastSequence();
    if (lastSequence != lateOutboxSequence) {
      new OutboxEditor(database, schema.getCatalog())
          .forEachWrite(
              0,
              Long.MAX_VALUE,
              write -> {
                if (isUsedWrite(migration, write)) {
                  lateOutboxSequence = lastSequence;
                }
              });
    }
    return lastSequence == lateOutboxSequence;
  }
}
