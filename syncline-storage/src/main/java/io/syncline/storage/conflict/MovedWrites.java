package io.syncline.storage.conflict;

import io.syncline.core.batch.Batch;
import io.syncline.core.batch.BatchHeader;
import io.syncline.core.migration.Migration;
import io.syncline.core.migration.ResidualEffects;
import io.syncline.core.migration.SchemaHistory;
import io.syncline.core.row.Cell;
import io.syncline.core.row.RowKey;
import io.syncline.core.row.RowState;
import io.syncline.core.row.Timestamp;
import io.syncline.core.schema.Catalog;
import io.syncline.core.schema.Column;
import io.syncline.core.schema.Table;
import io.syncline.core.time.Clock;
import io.syncline.core.value.Value;
import io.syncline.pages.sqlite.Database;
import io.syncline.storage.batch.AppliedBatches;
import io.syncline.storage.conflict.Conflict.Kind;
import io.syncline.storage.conflict.SiteWrite.Loss;
import io.syncline.storage.row.RowClocks;
import io.syncline.storage.row.TableRows;
import io.syncline.storage.sqlite.InternalRowWriter;
import io.syncline.storage.sqlite.SqlInternalRowWriter;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Finds this site's conflicts in the columns that a corrected migration has moved, if the site has
 * migrated before it merged the winner. Headquarters lists only the losses that involve a late
 * edit.
 *
 * <p>The migration deletes the row clocks of those columns. Until the site has every edit that
 * preceded it, each of its writes there is a tracked entry with the negated table id, whose winner
 * time is the row's INSERT. Each method needs a write transaction.
 */
public final class MovedWrites {
  /** {@link ConcurrentDeletes} has the entries with a negative column id. */
  private static final String ENTRIES_SQL =
      " FROM _syncline_conflict WHERE table_id < 0 AND column_id > 0";

  private final Database database;
  private final int siteId;
  private final Clock clock;
  private final Conflicts conflicts;
  private final InternalRowWriter writer;

  private record MovedColumn(Table table, int columnId, Migration migration) {}

  private record MovedWrite(Cell cell, Timestamp insertTime) {}

  public MovedWrites(Database database, int siteId, Clock clock) {
    this.database = database;
    this.siteId = siteId;
    this.clock = clock;
    conflicts = new Conflicts(database);
    writer = new SqlInternalRowWriter(database);
  }

  /**
   * Tracks the shown writes that {@code migration} moves. Call it after the hidden values are
   * saved, while the tables still have the schema of {@code previous}.
   */
  public void trackWrites(Catalog previous, Migration migration) {
    ResidualEffects effects = migration.getResidualEffects();
    if (siteId == Migration.AUTHOR_SITE_ID
        || !effects.isCorrectable()
        || !effects.appliedClocks().containsKey(siteId)
        || new AppliedBatches(database).hasEarlierEdits(migration)) {
      return;
    }
    for (Table table : previous.getLiveTables()) {
      Table successor = migration.getCatalog().getTable(table.getId());
      List<Integer> columnIds =
          table.getCellColumns().stream()
              .filter(column -> !table.getKeyColumns().contains(column))
              .map(Column::id)
              .filter(id -> isMoved(successor, id))
              .toList();
      if (!columnIds.isEmpty()) {
        trackTable(table, columnIds, effects);
      }
    }
  }

  /** A source of a derived column keeps its clocks. */
  private static boolean isMoved(Table successor, int columnId) {
    return successor.isConsumed(columnId)
        && (successor.isDropped()
            || (!successor.getLineage().isContinued(columnId)
                && !successor.getLineage().isSource(columnId)));
  }

  private void trackTable(Table table, List<Integer> columnIds, ResidualEffects effects) {
    try (TableRows rows = new TableRows(database, table)) {
      new RowClocks(database)
          .forEachClock(
              table,
              rowClock -> {
                // An unsealed DELETE has removed the row, but has not changed its clock.
                if (rowClock.isVisible()
                    && rowClock.hasAuthor(siteId)
                    && rows.findValues(rowClock.key()) != null) {
                  trackRow(table, rows.loadValues(rowClock.key(), rowClock), columnIds, effects);
                }
              });
    }
  }

  private void trackRow(
      Table table, RowState row, List<Integer> columnIds, ResidualEffects effects) {
    for (int columnId : columnIds) {
      for (Cell cell : ConflictRules.listColumnCells(table, row, columnId)) {
        if (cell.timestamp().siteId() == siteId
            && cell.value() != null
            && !effects.isLate(siteId, cell.timestamp().clock())
            && !ConflictRules.isSuperseded(table, cell, row)) {
          conflicts.putEntry(
              writer,
              -table.getId(),
              table,
              readKeyValues(table, row),
              cell,
              new Loss(Kind.TRACKED, Objects.requireNonNullElse(row.insertTime(), Timestamp.ZERO)),
              clock.getEpochMillis());
        }
      }
    }
  }

  /** Returns the key in its stored spelling, which a {@link RowKey} can have normalized. */
  private static List<Value> readKeyValues(Table table, RowState row) {
    List<Value> values = row.key().toStoredKey(table).getValues();
    for (int index = 0; table.hasAmbiguousKey() && index < values.size(); index++) {
      Cell cell = row.findCell(table.getKeyColumns().get(index).id());
      if (cell != null && cell.value() != null) {
        values.set(index, cell.requireValue());
      }
    }
    return values;
  }

  /**
   * Call when a snapshot is merged. It can have the winner of a tracked write, and no clock of the
   * moved column shows that.
   */
  static void extendUnexaminedPeriod(Database database, Catalog catalog, long nowMillis) {
    database
        .queryList(
            "SELECT min(clock), max(clock), -table_id" + ENTRIES_SQL + " GROUP BY table_id",
            row ->
                Map.entry(
                    row.getInt(2),
                    new UnexaminedPeriod(
                        Timestamp.toEpochMillis(row.getLong(0)),
                        Timestamp.toEpochMillis(row.getLong(1)))))
        .forEach(
            entry ->
                entry
                    .getValue()
                    .addToStoredPeriod(
                        database, !catalog.getTable(entry.getKey()).isDropped(), nowMillis));
  }

  /** Compares the tracked writes with {@code batches}, which are recorded as applied. */
  public void examineBatches(List<Batch> batches, SchemaHistory history) {
    Catalog catalog = history.getCatalog();
    List<MovedColumn> columns =
        database.queryList(
            "SELECT DISTINCT -table_id, column_id" + ENTRIES_SQL,
            row -> readColumn(catalog.getTable(row.getInt(0)), row.getInt(1), history));
    for (Batch batch : columns.isEmpty() ? List.<Batch>of() : batches) {
      examineBatch(
          batch, columns.stream().filter(column -> isEarlierBatch(batch, column)).toList());
    }
    for (MovedColumn column : columns) {
      if (new AppliedBatches(database).hasEarlierEdits(column.migration)) {
        database.execute(
            "DELETE FROM _syncline_conflict WHERE table_id = ? AND column_id = ?",
            -column.table.getId(),
            column.columnId);
      }
    }
  }

  private static MovedColumn readColumn(Table table, int columnId, SchemaHistory history) {
    int version = Math.min(table.getDroppedVersion(), table.getLineage().getEndVersion(columnId));
    return new MovedColumn(table, columnId, history.findMigration(version).orElseThrow());
  }

  private boolean isEarlierBatch(Batch batch, MovedColumn column) {
    BatchHeader header = batch.header();
    return !batch.isEnvelope()
        && header.siteId() != siteId
        && !Migration.isReservedSiteId(header.siteId())
        && header.schemaVersion() < column.migration.getVersion()
        && !column.migration.getResidualEffects().isLate(header.siteId(), header.minClock());
  }

  private void examineBatch(Batch batch, List<MovedColumn> columns) {
    Set<Integer> tableIds =
        columns.stream().map(column -> column.table.getId()).collect(Collectors.toSet());
    if (!tableIds.isEmpty()
        && batch.readSectionSizes().stream().anyMatch(size -> tableIds.contains(size.tableId()))) {
      batch.forEachRow(
          (tableId, change) ->
              columns.stream()
                  .filter(column -> column.table.getId() == tableId)
                  .forEach(column -> examineChange(column, change)));
    }
  }

  private void examineChange(MovedColumn column, RowState change) {
    if (change.insertTime() == null
        && change.deleteTime() == null
        && ConflictRules.listColumnCells(column.table, change, column.columnId).isEmpty()) {
      return;
    }
    database
        .queryList(
            "SELECT clock, winner_clock, winner_site_id FROM _syncline_conflict WHERE (table_id, row_key, column_id) = (?, ?, ?)",
            row ->
                new MovedWrite(
                    new Cell(column.columnId, new Timestamp(row.getLong(0), siteId), Value.NULL),
                    new Timestamp(row.getLong(1), row.getInt(2))),
            -column.table.getId(),
            change.key().getBytes(),
            column.columnId)
        .forEach(write -> classifyWrite(column.table, write, change));
  }

  private void classifyWrite(Table table, MovedWrite write, RowState change) {
    RowKey key = change.key();
    Cell cell = write.cell;
    RowState rowClock = new RowState(key, write.insertTime, null, List.of(cell));
    RowState merged = rowClock.join(change);
    Loss listed = findListedLoss(table, key, cell);
    ConflictRules rules =
        new ConflictRules(
            table,
            rowClock,
            List.of(change),
            merged,
            new DeliveryTimes(database),
            new RestoredEdits(database),
            new FoldedEdits(database, List.of()),
            new SealedRows(database, table),
            /* isSnapshot= */ false);
    if (rules.hasLaterWrite(cell) || !merged.isVisible()) {
      Loss loss = rules.classifyWrite(new SiteWrite(cell, listed), null);
      if (loss == null || loss.kind() == Kind.TRACKED) {
        Conflicts.deleteConflict(writer, table, key, cell);
        writer.deleteRow(
            "_syncline_conflict",
            -table.getId(),
            key.getBytes(),
            cell.columnId(),
            cell.timestamp().clock());
      } else if (!loss.equals(listed)) {
        listLoss(table, key, cell, loss);
      }
    } else if (listed != null && isUndoneDelete(listed, cell, change)) {
      Conflicts.deleteConflict(writer, table, key, cell);
    }
  }

  /** Returns whether {@code change} inserts the row again after a DELETE that preceded the cell. */
  private static boolean isUndoneDelete(Loss listed, Cell cell, RowState change) {
    Timestamp insertTime = change.insertTime();
    return listed.kind() == Kind.DELETED
        && cell.timestamp().isAfter(listed.winnerTime())
        && insertTime != null
        && insertTime.isAfter(listed.winnerTime());
  }

  private @Nullable Loss findListedLoss(Table table, RowKey key, Cell cell) {
    return conflicts.listWrites(table, key, siteId).stream()
        .filter(write -> write.isSameWrite(cell))
        .findFirst()
        .map(SiteWrite::loss)
        .orElse(null);
  }

  private void listLoss(Table table, RowKey key, Cell cell, Loss loss) {
    Timestamp winnerTime = loss.winnerTime();
    database.execute(
        """
        INSERT OR REPLACE INTO _syncline_conflict
        SELECT -table_id, row_key, column_id, clock, ?, ?, ?, ?, table_name, column_name, shown_key, value
        FROM _syncline_conflict WHERE (table_id, row_key, column_id, clock) = (?, ?, ?, ?)""",
        loss.kind().name().toLowerCase(Locale.ROOT),
        winnerTime == null ? null : winnerTime.clock(),
        winnerTime == null ? null : winnerTime.siteId(),
        clock.getEpochMillis(),
        -table.getId(),
        key.getBytes(),
        cell.columnId(),
        cell.timestamp().clock());
  }
}
