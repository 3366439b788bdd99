package io.syncline.storage.collection;

import io.syncline.core.SynclineException;
import io.syncline.core.row.Cell;
import io.syncline.core.row.RowState;
import io.syncline.core.row.Timestamp;
import io.syncline.core.schema.Catalog;
import io.syncline.core.schema.Table;
import io.syncline.core.util.Text;
import io.syncline.pages.sqlite.Database;
import io.syncline.storage.batch.AppliedBatches;
import io.syncline.storage.batch.Delivery;
import io.syncline.storage.batch.SealedBatches;
import io.syncline.storage.integrity.ContentScanner;
import io.syncline.storage.integrity.RowReference;
import io.syncline.storage.integrity.RowStateReader;
import io.syncline.storage.integrity.ScanPosition;
import io.syncline.storage.outbox.Outbox;
import io.syncline.storage.row.GarbageCollectionHorizon;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Lets a site join a snapshot that has collected the clocks of edits which the site has lost. Their
 * timestamps then exist nowhere, so each difference that they explain gets the latest time that
 * they can have had, with site id 0.
 */
public final class SnapshotRecovery {
  private static final Logger LOGGER = LoggerFactory.getLogger(SnapshotRecovery.class);

  private final Database database;
  private final Database snapshot;
  private final Outbox outbox;
  private final Catalog catalog;
  private final Function<Timestamp, Delivery> snapshotDeliveries;
  private final Timestamp recoveryTime;
  private long datedRowCount;

  private SnapshotRecovery(Database database, Outbox outbox, Catalog catalog, Database snapshot) {
    this.database = database;
    this.outbox = outbox;
    this.catalog = catalog;
    this.snapshot = snapshot;
    snapshotDeliveries = new AppliedBatches(snapshot).compareWith(database);
    recoveryTime = new Timestamp(findMaxLostClock(database, snapshot), 0);
  }

  /** A collected edit precedes the horizon, and does not follow its author's last batch. */
  private static long findMaxLostClock(Database database, Database snapshot) {
    AppliedBatches applied = new AppliedBatches(snapshot);
    long maxBatchClock =
        applied.findSitesMissingFrom(database).stream()
            .mapToLong(applied::getMaxClock)
            .max()
            .orElse(Long.MAX_VALUE);
    return Math.min(
        maxBatchClock | Timestamp.MAX_COUNTER,
        GarbageCollectionHorizon.readHorizon(snapshot).clock() - 1);
  }

  /**
   * Changes {@code snapshotFile} in place, unless {@code database} has all that it has collected.
   */
  public static void dateCollectedEdits(
      Path snapshotFile, Database database, Outbox outbox, Catalog catalog) {
    try (Database snapshot = Database.createWithRollbackJournal(snapshotFile)) {
      database.callInSnapshot(
          () -> {
            if (lacksCollectedEdits(database, snapshot)) {
              snapshot.runInTransaction(
                  new SnapshotRecovery(database, outbox, catalog, snapshot)::dateEdits);
            }
            return true;
          });
    }
  }

  /**
   * Returns whether {@code snapshotFile} lacks a sealed batch of {@code database} that precedes its
   * horizon.
   */
  public static boolean excludesSealedBatch(Path snapshotFile, Database database) {
    try (Database snapshot = Database.openReadOnly(snapshotFile)) {
      return new AppliedBatches(snapshot)
          .selectUnapplied(new SealedBatches(database).listBatches(0, Integer.MAX_VALUE)).stream()
              .anyMatch(GarbageCollectionHorizon.readHorizon(snapshot)::excludesBatch);
    }
  }

  /**
   * Returns whether {@code snapshotFile} is on a schema version that the horizon of {@code
   * database} excludes, and has collected no more than it. Such a snapshot must migrate before it
   * is loaded.
   */
  public static boolean precedesCollectedMigration(Path snapshotFile, Database database) {
    GarbageCollectionHorizon horizon = GarbageCollectionHorizon.readHorizon(database);
    try (Database snapshot = Database.openReadOnly(snapshotFile)) {
      HistorySource source = HistorySource.readSource(snapshot);
      return source.schemaVersion() < horizon.schemaVersion()
          && !source.horizon().exceedsHorizon(horizon);
    }
  }

  /**
   * Passes the rows of {@code source} with writes that {@code target} lacks and whose clocks are
   * collected. Those writes have a {@link Timestamp#isRecoveryTime recovery time}. Changes no file.
   * Call it on a read snapshot of each, with the {@code catalog} that both have.
   */
  public static void forEachCollectedWrite(
      Database source,
      Database target,
      Outbox targetOutbox,
      Catalog catalog,
      BiConsumer<Table, RowState> consumer) {
    if (lacksCollectedEdits(target, source)) {
      SnapshotRecovery recovery = new SnapshotRecovery(target, targetOutbox, catalog, source);
      recovery.forEachDifferingPart(
          rows ->
              recovery.forEachDatedRow(
                  rows,
                  (table, row) -> {
                    if (recovery.hasRecoveredWrite(row)) {
                      consumer.accept(table, row);
                    }
                  }));
    }
  }

  /**
   * Returns whether {@code snapshot} has collected the clocks of edits that {@code database} may
   * lack.
   */
  public static boolean lacksCollectedEdits(Database database, Database snapshot) {
    return GarbageCollectionHorizon.readHorizon(snapshot).clock() > 0
        && !HistorySource.readSource(database).coversCut(snapshot);
  }

  private boolean hasRecoveredWrite(RowState row) {
    return BatchReconstruction.listWriteTimes(row).contains(recoveryTime);
  }

  private void forEachDifferingPart(Consumer<Set<RowReference>> consumer) {
    ContentScanner.forEachDifferingPart(
        snapshot, database, catalog, ScanPosition.START, Long.MAX_VALUE, consumer);
  }

  private void dateEdits() {
    int version = HistorySource.readSource(snapshot).schemaVersion();
    if (version != catalog.getVersion()) {
      throw new SynclineException(
          Text.format(
              "the snapshot has schemaVersion=%d, and this site %d; sync the snapshot's site, and write the snapshot again",
              version, catalog.getVersion()));
    }
    forEachDifferingPart(this::dateRows);
    new CollectionCuts(snapshot).clearCut();
    if (datedRowCount > 0) {
      LOGGER.warn(
          "the recovered edits of rowCount={} have no timestamps and are dated {}; they beat every edit before that time, also one that was made after them",
          datedRowCount,
          Instant.ofEpochMilli(Timestamp.toEpochMillis(recoveryTime.clock())));
    }
  }

  private void dateRows(Set<RowReference> rows) {
    ClockUpdates updates = new ClockUpdates(snapshot);
    forEachDatedRow(
        rows,
        (table, dated) -> {
          datedRowCount += hasRecoveredWrite(dated) ? 1 : 0;
          updates.putClock(table, dated, !dated.isVisible());
        });
    updates.finishClocks().flushBlocks();
  }

  private void forEachDatedRow(Set<RowReference> rows, BiConsumer<Table, RowState> consumer) {
    try (RowStateReader siteStates = new RowStateReader(database, outbox, catalog, rows);
        RowStateReader states = new RowStateReader(snapshot)) {
      for (RowReference row : rows) {
        Table table = catalog.getTable(row.tableId());
        consumer.accept(
            table,
            dateRow(
                table, states.readState(table, row.key()), siteStates.readState(table, row.key())));
      }
    }
  }

  private RowState dateRow(Table table, RowState row, RowState siteRow) {
    if (!row.isVisible()) {
      return siteRow.isVisible() && isSuperseded(siteRow.insertTime()) && row.deleteTime() == null
          ? row.join(RowState.ofDelete(row.key(), recoveryTime))
          : row;
    } else if (!siteRow.isVisible()
        // Each write after a dated INSERT is dated too, so the row's other cells are defaults.
        && (!isSuperseded(siteRow.deleteTime()) || !Timestamp.ZERO.equals(row.insertTime()))) {
      return row;
    }
    List<Cell> cells = new ArrayList<>(row.cells());
    cells.replaceAll(
        cell -> {
          Cell siteCell = siteRow.findCell(cell.columnId());
          boolean isLost =
              siteCell == null
                  || (isSuperseded(siteCell.timestamp())
                      && !Objects.equals(siteCell.value(), cell.value()));
          return isLost
                  && cell.timestamp().clock() == 0
                  && !hasUnsharedInput(table, cell, row, siteRow)
              ? new Cell(cell.columnId(), recoveryTime, cell.value())
              : cell;
        });
    boolean isInsertLost = !siteRow.isVisible() && Timestamp.ZERO.equals(row.insertTime());
    return row.withCells(cells).withInsertTime(isInsertLost ? recoveryTime : row.insertTime());
  }

  /**
   * Returns whether a dated write of a hidden input, which one side lacks, explains {@code cell}.
   */
  private boolean hasUnsharedInput(Table table, Cell cell, RowState row, RowState siteRow) {
    return Stream.concat(
            siteRow.cells().stream().filter(input -> !isSuperseded(input.timestamp())),
            row.cells().stream().filter(input -> input.timestamp().clock() != 0))
        .anyMatch(input -> table.getLineage().dependsOn(cell.columnId(), input.columnId()));
  }

  /**
   * Returns whether the snapshot had merged the write at {@code time}, so that what it shows
   * instead is later.
   */
  private boolean isSuperseded(@Nullable Timestamp time) {
    return time == null || snapshotDeliveries.apply(time) == Delivery.COMMON;
  }
}
