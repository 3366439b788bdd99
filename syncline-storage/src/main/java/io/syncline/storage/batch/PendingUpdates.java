package io.syncline.storage.batch;

import io.syncline.core.batch.Batch;
import io.syncline.core.codec.MalformedDataException;
import io.syncline.core.row.Cell;
import io.syncline.core.row.ReplacedTime;
import io.syncline.core.row.RowKey;
import io.syncline.core.row.RowState;
import io.syncline.core.row.Timestamp;
import io.syncline.core.schema.Catalog;
import io.syncline.core.schema.Table;
import io.syncline.pages.sqlite.Database;
import io.syncline.storage.row.RowClocks;
import io.syncline.storage.sqlite.InternalRowWriter;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Indexes the merged updates that no table shows because their row's INSERT is not applied. Their
 * values are in the row's clock. While the site holds the batch with that INSERT, which {@code
 * insert_hash} names, the quarantine lists them with the reason {@value #REASON}. It always lists
 * the site's own updates of a row that has vanished without a DELETE.
 *
 * <p>If a merge has stopped awaiting the INSERT, the reason is {@value #LOST_REASON}. Those updates
 * do not count as held edits.
 */
public final class PendingUpdates {
  static final String REASON = "missing_row";
  static final String LOST_REASON = "lost_row";

  private static final String TABLE = "_syncline_pending_update";

  private static final int KEY_COLUMN_COUNT = 4;

  private static final String IS_LISTED_SQL =
      "(insert_hash IN (SELECT hash FROM _syncline_held)"
          + " OR insert_hash IN (SELECT hash FROM _syncline_unverified)"
          + " OR EXISTS (SELECT 1 FROM _syncline_conflict AS own"
          + " WHERE (own.table_id, own.row_key, own.clock) = (_syncline_pending_update.table_id,"
          + " _syncline_pending_update.row_key, _syncline_pending_update.clock) AND own.winner_clock IS NULL"
          + " AND own.kind != 'deleted'))";

  /** The FROM and WHERE clauses of the listed updates. */
  public static final String LISTED_SQL = " FROM " + TABLE + " WHERE " + IS_LISTED_SQL + " ";

  private static final String IS_LOST_SQL = "insert_hash = x'00'";

  /** Like {@link #LISTED_SQL}, for {@link #LOST_REASON}. */
  static final String LOST_SQL =
      " FROM " + TABLE + " WHERE " + IS_LOST_SQL + " AND NOT " + IS_LISTED_SQL + " ";

  private final InternalRowWriter writer;
  private final boolean hasHeldBatches;

  /** Only reads from {@code database}. */
  public PendingUpdates(Database database, InternalRowWriter writer) {
    this.writer = writer;
    hasHeldBatches = !new QuarantinedBatchStore(database).isEmpty();
  }

  public static void createTables(Database database) {
    database.executeScript(
        """
        CREATE TABLE _syncline_pending_update(table_id INTEGER, row_key BLOB, clock INTEGER,
          site_id INTEGER, PRIMARY KEY(table_id, row_key, clock, site_id)) WITHOUT ROWID""");
    addInsertColumn(database);
  }

  /** Upgrades the table of format version 2. Idempotent. */
  static void extendTable(Database database) {
    if (database.queryLong("SELECT count(*) FROM pragma_table_info(?)", TABLE)
        == KEY_COLUMN_COUNT) {
      addInsertColumn(database);
      linkInserts(database, new QuarantinedBatchStore(database)::forEachBatch);
    }
  }

  private static void addInsertColumn(Database database) {
    database.executeScript("ALTER TABLE " + TABLE + " ADD insert_hash BLOB NOT NULL DEFAULT x''");
  }

  /** Lists the merged updates whose rows are inserted by the held batches of {@code source}. */
  public static void linkInserts(Database database, Consumer<Consumer<Batch>> source) {
    linkInserts(database, source, "TRUE");
  }

  private static void linkInserts(
      Database database, Consumer<Consumer<Batch>> source, String conditionSql) {
    long maxClock =
        database.queryLong("SELECT max(clock) FROM " + TABLE + " WHERE " + conditionSql);
    if (maxClock == 0) {
      return;
    }
    String sql =
        "UPDATE "
            + TABLE
            + " SET insert_hash = ? WHERE table_id = ? AND row_key = ? AND clock > ? AND "
            + conditionSql;
    source.accept(
        batch -> {
          if (batch.header().minClock() < maxClock) {
            linkBatch(database, batch, sql);
          }
        });
  }

  private static void linkBatch(Database database, Batch batch, String sql) {
    try {
      batch.forEachRow(
          (tableId, row) -> {
            Timestamp insertTime = row.insertTime();
            if (insertTime != null && row.isVisible()) {
              database.execute(
                  sql, batch.hash(), tableId, row.key().getBytes(), insertTime.clock());
            }
          });
    } catch (MalformedDataException expected) {
      // The replay reports this batch as apply_error.
    }
  }

  /**
   * Updates the index for a row whose clock a merge changes from {@code oldClock} to {@code
   * newClock}.
   */
  public void recordRow(Table table, @Nullable RowState oldClock, RowState newClock) {
    List<Timestamp> oldTimes = oldClock == null ? List.of() : listUpdateTimes(oldClock);
    List<Timestamp> newTimes =
        (newClock.deleteTime() == null || hasHeldBatches) && !isAdoptedRow(table, newClock)
            ? listUpdateTimes(newClock)
            : List.of();
    if (oldTimes.isEmpty() && newTimes.isEmpty()) {
      return;
    }
    byte[] key = newClock.key().getBytes();
    oldTimes.stream()
        .filter(time -> !newTimes.contains(time))
        .forEach(time -> writer.deleteRow(TABLE, table.getId(), key, time.clock(), time.siteId()));
    newTimes.forEach(
        time -> writer.putRow(TABLE, table.getId(), key, time.clock(), time.siteId(), new byte[0]));
  }

  /**
   * Lists the merged updates of a row whose INSERT is lost or revoked, if the row is still absent.
   */
  public static void recordLostRow(Database database, Table table, RowKey key) {
    RowState clock = new RowClocks(database).findClock(table, key);
    for (Timestamp time : clock == null ? List.<Timestamp>of() : listUpdateTimes(clock)) {
      database.execute(
          "INSERT INTO "
              + TABLE
              + " VALUES (?, ?, ?, ?, x'00') ON CONFLICT DO UPDATE SET "
              + IS_LOST_SQL
              + " WHERE insert_hash = x''",
          table.getId(),
          key.getBytes(),
          time.clock(),
          time.siteId());
    }
  }

  /** Such a row never had an INSERT, so it is absent because of a DELETE. */
  private static boolean isAdoptedRow(Table table, RowState clock) {
    return !clock.isVisible()
        && clock.cells().stream()
            .allMatch(
                cell ->
                    cell.replacedTime().equals(Timestamp.ZERO)
                        && table.getColumn(cell.columnId()).addedVersion()
                            <= table.getCreatedVersion());
  }

  /** Passes a page of the listed updates with their reasons, by table and key. */
  static void forEachUpdate(
      Database database,
      Catalog catalog,
      long offset,
      int limit,
      BiConsumer<String, Edit> consumer) {
    RowClocks clocks = new RowClocks(database);
    database.forEachRow(
        "SELECT table_id, row_key, clock, site_id, "
            + IS_LISTED_SQL
            + LISTED_SQL
            + "OR "
            + IS_LOST_SQL
            + " LIMIT ? OFFSET ?",
        row -> {
          Timestamp time = new Timestamp(row.getLong(2), row.getInt(3));
          RowState clock =
              clocks.findClock(catalog.getTable(row.getInt(0)), RowKey.fromBytes(row.getBytes(1)));
          if (clock != null && !clock.isVisible()) {
            Edit.unfoldRow(catalog, row.getInt(0), clock).stream()
                .filter(edit -> edit.timestamp().equals(time))
                .forEach(edit -> consumer.accept(row.getLong(4) != 0 ? REASON : LOST_REASON, edit));
          }
        },
        limit,
        offset);
  }

  /** Passes the clock of each absent row of {@code table} that has an indexed update. */
  public static void forEachRow(Database database, Table table, Consumer<RowState> consumer) {
    RowClocks clocks = new RowClocks(database);
    database.forEachRow(
        "SELECT DISTINCT row_key FROM " + TABLE + " WHERE table_id = ?",
        row -> {
          RowState clock = clocks.findClock(table, RowKey.fromBytes(row.getBytes(0)));
          if (clock != null && !clock.isVisible()) {
            consumer.accept(clock);
          }
        },
        table.getId());
  }

  /** Removes the entries of the updates whose columns {@code catalog} has all dropped. */
  public static void removeDroppedEntries(Database database, Catalog catalog) {
    record Entry(Table table, RowKey key, Timestamp time) {}
    RowClocks clocks = new RowClocks(database);
    List<Entry> entries =
        database.queryList(
            "SELECT table_id, row_key, clock, site_id FROM " + TABLE,
            row ->
                new Entry(
                    catalog.getTable(row.getInt(0)),
                    RowKey.fromBytes(row.getBytes(1)),
                    new Timestamp(row.getLong(2), row.getInt(3))));
    for (Entry entry : entries) {
      RowState clock = entry.table.isDropped() ? null : clocks.findClock(entry.table, entry.key);
      if (clock == null
          || clock.cells().stream()
              .filter(cell -> entry.table.getLineage().isContinued(cell.columnId()))
              .noneMatch(cell -> cell.timestamp().equals(entry.time))) {
        database.execute(
            "DELETE FROM " + TABLE + " WHERE (table_id, row_key, clock, site_id) = (?, ?, ?, ?)",
            entry.table.getId(),
            entry.key.getBytes(),
            entry.time.clock(),
            entry.time.siteId());
      }
    }
  }

  /** Removes the unlisted entries of updates made before {@code beforeMillis}. */
  static void purgeEntries(Database database, long beforeMillis) {
    // The conflict that lists an own update expires, but a revoked depot's INSERT stays releasable.
    linkInserts(
        database,
        consumer -> new UnverifiedBatches(database).listBatches().forEach(consumer),
        IS_LISTED_SQL);
    database.execute(
        "DELETE FROM " + TABLE + " WHERE clock >> ? < ? AND NOT " + IS_LISTED_SQL,
        Timestamp.COUNTER_BITS,
        beforeMillis);
  }

  /** After a DELETE, only an author who overwrote a later value can have seen another INSERT. */
  private static List<Timestamp> listUpdateTimes(RowState clock) {
    if (clock.isVisible() || clock.cells().isEmpty()) {
      return List.of();
    }
    return clock.cells().stream()
        .filter(
            cell ->
                cell.replacedTime().isAfter(clock.deleteTime())
                    || ReplacedTime.hasHorizon(cell.replacedTime()))
        .map(Cell::timestamp)
        .distinct()
        .toList();
  }
}
