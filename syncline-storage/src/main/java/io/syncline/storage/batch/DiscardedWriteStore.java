package io.syncline.storage.batch;

import io.syncline.core.batch.Batch;
import io.syncline.core.batch.ChainHead;
import io.syncline.core.codec.Hash;
import io.syncline.core.migration.Migration;
import io.syncline.core.migration.ResidualEffects;
import io.syncline.core.row.Cell;
import io.syncline.core.row.IgnoredWrites;
import io.syncline.core.row.RowState;
import io.syncline.core.row.Timestamp;
import io.syncline.core.schema.Catalog;
import io.syncline.core.schema.Table;
import io.syncline.core.time.Clock;
import io.syncline.pages.sqlite.Database;
import io.syncline.storage.row.RowClocks;
import io.syncline.storage.row.TableRows;
import io.syncline.storage.sqlite.Metadata;
import io.syncline.storage.sqlite.SqliteEvaluator;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * Lists the late writes that a migration drops or that its transforms ignore. Headquarters lists
 * those of every author, and any other site its own. It also lists the dropped values of other
 * authors of which no other copy may reach headquarters: a device those of a log that it has lost,
 * and a depot all, because headquarters can load its snapshot instead of its log. Each method needs
 * a write transaction.
 */
public final class DiscardedWriteStore {
  /** The metadata entry of {@link #recordLogLoss} and {@link #listAllAuthors}. */
  static final String LOG_LOSS_CLOCK = "log_loss_clock";

  /** With a version: headquarters had every edit of that migration's dry run when it applied it. */
  private static final String HAS_DRY_RUN_EDITS_PREFIX = "has_dry_run_edits:";

  private final Database database;
  private final DroppedValues store;
  private final int siteId;
  private final Clock clock;

  public DiscardedWriteStore(Database database, int siteId, Clock clock) {
    this.database = database;
    this.store = new DroppedValues(database);
    this.siteId = siteId;
    this.clock = clock;
  }

  /** Records that the site's log can lack any write that {@code database} has merged so far. */
  public static void recordLogLoss(Database database) {
    new Metadata(database)
        .setValue(
            LOG_LOSS_CLOCK,
            new AppliedBatches(database).getMaxClocks().values().stream().reduce(0L, Math::max));
  }

  /** Makes a depot list the dropped values of every author. Writes only on the first call. */
  public static void listAllAuthors(Database database) {
    Metadata metadata = new Metadata(database);
    if (metadata.getLong(LOG_LOSS_CLOCK) != Long.MAX_VALUE) {
      database.runInTransaction(() -> metadata.setValue(LOG_LOSS_CLOCK, Long.MAX_VALUE));
    }
  }

  /**
   * Checks the late edits that this site sealed, or that headquarters merged, before it applies
   * {@code migration}. Call it after the hidden values are saved, while the tables still have the
   * schema of {@code previous}.
   */
  public void checkAppliedEdits(Catalog previous, Migration migration) {
    ResidualEffects effects = migration.getResidualEffects();
    if (effects.appliedClocks().isEmpty()) {
      return; // The migration discards nothing, or its format does not tell which edits are late.
    }
    if (siteId == Migration.AUTHOR_SITE_ID && hasDryRunEdits(effects)) {
      new Metadata(database).setValue(HAS_DRY_RUN_EDITS_PREFIX + migration.getVersion(), 1);
    }
    List<Batch> lateBatches =
        new SealedBatches(database)
            .listBatches(0, Integer.MAX_VALUE).stream()
                .filter(batch -> effects.isLate(siteId, batch.header().maxClock()))
                .toList();
    long logLossClock = new Metadata(database).getLong(LOG_LOSS_CLOCK);
    boolean scansClocks =
        siteId == Migration.AUTHOR_SITE_ID
            ? MissedEditStore.hasMergedLateBatch(database, effects)
            : hasOtherLateBatch(lateBatches, effects)
                || (logLossClock != 0 && MissedEditStore.hasMergedLateBatch(database, effects));
    for (Table table : previous.getLiveTables()) {
      Table successor = migration.getCatalog().getTable(table.getId());
      if (successor.isDropped()
          || table.getLiveColumns().stream()
              .anyMatch(column -> successor.getColumn(column.id()).isDropped())) {
        try (TableCheck check = new TableCheck(migration, table, successor, logLossClock)) {
          lateBatches.forEach(check::checkBatch);
          if (scansClocks) {
            check.checkClocks();
          }
        }
      }
    }
  }

  /** A restored headquarters can apply a migration before it has regained those edits. */
  private boolean hasDryRunEdits(ResidualEffects effects) {
    Map<Integer, Long> maxClocks = new AppliedBatches(database).getMaxClocks();
    return effects.appliedClocks().entrySet().stream()
        .filter(entry -> !Migration.isReservedSiteId(entry.getKey()))
        .allMatch(entry -> maxClocks.getOrDefault(entry.getKey(), 0L) >= entry.getValue());
  }

  /**
   * Returns whether a write that this site merges for the first time is late whatever its clock,
   * which can be lower if it comes from a restored or cloned copy of its author.
   */
  static boolean followsDryRun(Database database, int siteId, Migration migration, Timestamp time) {
    return siteId == Migration.AUTHOR_SITE_ID
        && !Migration.isReservedSiteId(time.siteId())
        && new Metadata(database).getLong(HAS_DRY_RUN_EDITS_PREFIX + migration.getVersion()) != 0;
  }

  /**
   * Returns whether the site has applied a late batch of its own besides {@code sealedBatches}: one
   * that it has regained after a restore, or has deleted.
   */
  private boolean hasOtherLateBatch(List<Batch> sealedBatches, ResidualEffects effects) {
    Set<Hash> sealedHashes = sealedBatches.stream().map(Batch::hash).collect(Collectors.toSet());
    List<ChainHead> heads =
        new ArrayList<>(new AppliedBatches(database).readChain(siteId).listEntries());
    sealedBatches.forEach(batch -> heads.add(batch.header().getPredecessorHead()));
    return heads.stream()
        .anyMatch(
            head ->
                effects.isLate(siteId, head.getForkClock())
                    || (effects.isLate(siteId, head.maxClock())
                        && !sealedHashes.contains(head.hash())));
  }

  private void storeIgnoredWrite(Migration migration, Table table, RowState row, Cell write) {
    store.storeMissedEdits(
        table, selectWrite(row, write), migration.getVersion(), clock.getEpochMillis());
  }

  /** Returns {@code write}, as an INSERT if it is the latest INSERT of {@code row}. */
  static RowState selectWrite(RowState row, Cell write) {
    Timestamp insertTime = write.timestamp().equals(row.insertTime()) ? row.insertTime() : null;
    return new RowState(row.key(), insertTime, null, List.of(write));
  }

  static boolean isLate(Migration migration, Timestamp time) {
    return migration.getResidualEffects().isLate(time.siteId(), time.clock());
  }

  private final class TableCheck implements AutoCloseable {
    private final Migration migration;
    private final Table table;
    private final Table successor;
    private final long logLossClock;
    private final SqliteEvaluator evaluator;
    private final IgnoredWrites ignoredWrites;
    private final RowClocks.Cursor clocks;

    TableCheck(Migration migration, Table table, Table successor, long logLossClock) {
      this.logLossClock = logLossClock;
      this.migration = migration;
      this.table = table;
      this.successor = successor;
      evaluator = new SqliteEvaluator(successor);
      ignoredWrites = new IgnoredWrites(successor, evaluator);
      clocks = new RowClocks(database).openCursor(successor);
    }

    void checkBatch(Batch batch) {
      if (batch.readSectionSizes().stream()
          .anyMatch(section -> section.tableId() == table.getId())) {
        batch.forEachRow(
            (tableId, row) -> {
              if (tableId == table.getId()) {
                checkRow(row);
              }
            });
      }
    }

    void checkClocks() {
      try (TableRows rows = new TableRows(database, table)) {
        new RowClocks(database)
            .forEachClock(
                table,
                row -> {
                  if (MissedEditStore.hasLateWrite(migration, row)) {
                    checkRow(rows.loadValues(row.key(), row));
                  }
                });
      }
    }

    private void checkRow(RowState row) {
      RowState merged = successor.isDropped() ? null : clocks.findClock(row.key());
      List<Cell> droppedCells = new ArrayList<>();
      for (Cell write :
          successor.isDropped() ? DroppedValues.addInsertCell(row).cells() : row.cells()) {
        boolean isListedAuthor = MissedEditStore.isListedAuthor(siteId, write.timestamp().siteId());
        if (!isLate(migration, write.timestamp())
            || successor.isConsumed(write.columnId())
            || write.value() == null
            || (!isListedAuthor && write.timestamp().clock() > logLossClock)) {
          continue;
        }
        if (successor.isDropped()
            || successor.getLineage().getEndVersion(write.columnId()) == migration.getVersion()) {
          droppedCells.add(write);
        } else if (isListedAuthor && merged != null && ignoredWrites.isIgnored(merged, write)) {
          storeIgnoredWrite(migration, successor, merged, write);
        }
      }
      if (!droppedCells.isEmpty()) {
        store.storeValues(successor, List.of(row.withCells(droppedCells)), clock.getEpochMillis());
      }
    }

    @Override
    public void close() {
      evaluator.close();
    }
  }
}
