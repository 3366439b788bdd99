package io.syncline.storage.batch;

import io.syncline.core.batch.Batch;
import io.syncline.core.codec.MalformedDataException;
import io.syncline.core.migration.Migration;
import io.syncline.core.migration.SchemaHistory;
import io.syncline.core.row.Cell;
import io.syncline.core.row.RowKey;
import io.syncline.core.row.RowState;
import io.syncline.core.row.Timestamp;
import io.syncline.core.schema.Catalog;
import io.syncline.core.schema.Table;
import io.syncline.core.value.Value;
import io.syncline.pages.sqlite.Database;
import io.syncline.pages.sqlite.StorageException;
import io.syncline.storage.row.RowClocks;
import io.syncline.storage.sqlite.Metadata;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.BiConsumer;
import java.util.function.Function;

/**
 * Keeps, at headquarters, the writes on the new schema of a corrected migration of which a row
 * clock can lose every trace, although corrections must yield to them:
 *
 * <ul>
 *   <li>A DELETE, which a late DELETE replaces if that is dated later.
 *   <li>A cell that precedes a late INSERT of its row. A correction's DELETE must follow that
 *       INSERT, so it erases the cell.
 *   <li>A {@link Reinsertion}, whose replaced time the next INSERT of its row overwrites.
 * </ul>
 */
public final class MaskedWrites {
  private static final int REINSERTION_COLUMN_ID = -2;
  private static final int LATE_INSERT_COLUMN_ID = -1;
  private static final int DELETE_COLUMN_ID = 0;
  private static final String PURGED_CLOCK_NAME = "masked_write_purged_clock";
  private static final String REFILL_NAME = "masked_write_refill";

  private final Database database;

  /**
   * An INSERT at {@code clock} whose author had seen a correction's INSERT or DELETE of its row.
   */
  public record Reinsertion(long clock, Timestamp replacedTime) {
    /** Returns empty if {@code row} has no such INSERT. */
    public static Optional<Reinsertion> findIn(RowState row) {
      Timestamp time = row.insertTime();
      int replacedSiteId = row.insertReplacedTime().siteId();
      return time != null
              && !Migration.isReservedSiteId(time.siteId())
              && Migration.isReservedSiteId(replacedSiteId)
              && replacedSiteId != Migration.RESIDUAL_SITE_ID
          ? Optional.of(new Reinsertion(time.clock(), row.insertReplacedTime()))
          : Optional.empty();
    }
  }

  public MaskedWrites(Database database) {
    this.database = database;
  }

  public static void createTable(Database database) {
    database.executeScript(
        """
        CREATE TABLE IF NOT EXISTS _syncline_masked_write(table_id INTEGER NOT NULL, column_id INTEGER NOT NULL,
          row_key BLOB NOT NULL, clock INTEGER NOT NULL, site_id INTEGER NOT NULL, value,
          PRIMARY KEY(table_id, column_id, row_key, clock, site_id)) WITHOUT ROWID""");
  }

  /** Call for the {@code batches} of each merge or seal, in its transaction. */
  public void recordBatches(List<Batch> batches, SchemaHistory history, long nowMillis) {
    List<Migration> migrations = new ArrayList<>();
    for (int version = history.getLatestVersion(); version > 0; version--) {
      Migration migration = history.findMigration(version).orElseThrow();
      if (nowMillis - migration.getHeader().createdAtMillis()
          >= Migration.CORRECTION_PERIOD.toMillis()) {
        break;
      } else if (migration.isCorrectedAt(nowMillis)) {
        migrations.add(migration);
      }
    }
    purgeWrites(
        migrations.stream()
            .mapToLong(migration -> migration.getResidualEffects().clock())
            .min()
            .orElse(Long.MAX_VALUE));
    if (!migrations.isEmpty()) {
      batches.stream()
          .filter(batch -> !batch.isEnvelope())
          .filter(batch -> !Migration.isReservedSiteId(batch.header().siteId()))
          .sorted(Comparator.comparingInt(batch -> batch.header().schemaVersion()))
          .forEach(batch -> recordBatch(batch, migrations));
    }
  }

  /**
   * Records the DELETEs and late INSERTs that a release without this table has merged, as far as
   * the row clocks of the replica and its shadows have them. Call it when the file is converted. If
   * a late edit can have masked a write, {@link #needsRefill} becomes true.
   */
  public void recordRowClocks(SchemaHistory schema, Function<Migration, Path> shadowFiles) {
    List<Integer> versions = new LateEditQueue(database).listVersions();
    // The oldest is last, because a DELETE that is late for one version is new for earlier ones.
    for (int version : versions.stream().sorted(Comparator.reverseOrder()).toList()) {
      if (version <= schema.getVersion()) {
        try {
          Migration migration = schema.findMigration(version).orElseThrow();
          recordRowClocks(schema, migration, shadowFiles.apply(migration));
        } catch (StorageException | MalformedDataException e) {
          // The corrector closes a corrupt shadow, and a corrupt replica is replaced.
          if (e instanceof StorageException error && !error.isCorrupt()) {
            throw e;
          }
        }
      }
    }
  }

  /** Returns whether the batches of the log have yet to be passed to {@link #recordBatches}. */
  public boolean needsRefill() {
    return new Metadata(database).getLong(REFILL_NAME) != 0;
  }

  public void finishRefill() {
    database.execute("DELETE FROM _syncline_meta WHERE name = ?", REFILL_NAME);
  }

  private void requestRefill() {
    new Metadata(database).setValue(REFILL_NAME, 1);
  }

  private void recordRowClocks(SchemaHistory schema, Migration migration, Path shadowFile) {
    for (int tableId : listTableIds(migration)) {
      new RowClocks(database)
          .forEachClock(
              schema.getCatalog().getTable(tableId),
              clock -> recordLiveClock(migration, tableId, clock));
    }
    if (Files.exists(shadowFile)) {
      Catalog previous =
          schema.findMigration(migration.getVersion() - 1).orElseThrow().getCatalog();
      try (Database shadow = Database.openReadOnly(shadowFile)) {
        for (Table table : previous.getLiveTables()) {
          if (migration.getResidualEffects().findTableUse(table.getId()).isPresent()) {
            new RowClocks(shadow)
                .forEachClock(table, clock -> recordShadowClock(migration, table.getId(), clock));
          }
        }
      }
    }
  }

  private void recordLiveClock(Migration migration, int tableId, RowState clock) {
    Timestamp deleteTime = clock.deleteTime();
    if (deleteTime != null && isEditAfter(migration, deleteTime)) {
      if (hasOlderVersion(migration, deleteTime)) {
        requestRefill();
      } else {
        insertWrite(tableId, clock.key(), new Cell(DELETE_COLUMN_ID, deleteTime, Value.NULL));
      }
    }
    Timestamp insertTime = clock.insertTime();
    if (insertTime != null
        && isEditAfter(migration, insertTime)
        && hasOlderVersion(migration, insertTime)) {
      recordLateInsert(migration, tableId, clock); // The shadow lacks the queued edits.
    }
  }

  /** A DELETE in the shadow is late, also if the replica has forgotten its schema version. */
  private void recordShadowClock(Migration migration, int tableId, RowState clock) {
    recordLateInsert(migration, tableId, clock);
    Timestamp time = clock.deleteTime();
    if (time != null && isEditAfter(migration, time)) {
      requestRefill();
      database.execute(
          "DELETE FROM _syncline_masked_write WHERE table_id = ? AND column_id = ? AND row_key = ? AND clock = ? AND site_id = ?",
          tableId,
          DELETE_COLUMN_ID,
          clock.key().getBytes(),
          time.clock(),
          time.siteId());
    }
  }

  private void recordLateInsert(Migration migration, int tableId, RowState clock) {
    Timestamp time = clock.isVisible() ? clock.insertTime() : null;
    if (time != null && time.clock() > migration.getResidualEffects().clock()) {
      requestRefill();
      insertWrite(tableId, clock.key(), new Cell(LATE_INSERT_COLUMN_ID, time, Value.NULL));
    }
  }

  private static boolean isEditAfter(Migration migration, Timestamp time) {
    return time.clock() > migration.getResidualEffects().clock()
        && !Migration.isReservedSiteId(time.siteId());
  }

  private boolean hasOlderVersion(Migration migration, Timestamp time) {
    return new LateEditQueue(database).findVersion(time).orElse(Integer.MAX_VALUE)
        < migration.getVersion();
  }

  /** Every write on the new schema of a migration follows that migration's clock. */
  private void purgeWrites(long maxClock) {
    Metadata metadata = new Metadata(database);
    if (metadata.getLong(PURGED_CLOCK_NAME) != maxClock
        && database.queryLong("SELECT 1 FROM _syncline_masked_write") != 0) {
      database.execute("DELETE FROM _syncline_masked_write WHERE clock <= ?", maxClock);
      metadata.setValue(PURGED_CLOCK_NAME, maxClock);
    }
  }

  private void recordBatch(Batch batch, List<Migration> migrations) {
    Map<Integer, Long> lateClocksByTableId = new HashMap<>();
    Map<Integer, Boolean> hasLateInsertsByTableId = new HashMap<>();
    for (Migration migration : migrations) {
      for (int tableId : listTableIds(migration)) {
        if (batch.header().schemaVersion() >= migration.getVersion()) {
          hasLateInsertsByTableId.computeIfAbsent(tableId, this::hasLateInserts);
        } else {
          lateClocksByTableId.merge(tableId, migration.getResidualEffects().clock(), Math::min);
        }
      }
    }
    batch.forEachRow(
        (tableId, row) -> {
          Reinsertion.findIn(row).ifPresent(found -> insertReinsertion(tableId, row.key(), found));
          Boolean hasLateInserts = hasLateInsertsByTableId.get(tableId);
          if (hasLateInserts != null) {
            recordNewWrites(tableId, row, hasLateInserts);
          }
          Timestamp insertTime = row.isVisible() ? row.insertTime() : null;
          if (insertTime != null
              && insertTime.clock() > lateClocksByTableId.getOrDefault(tableId, Long.MAX_VALUE)) {
            insertWrite(
                tableId, row.key(), new Cell(LATE_INSERT_COLUMN_ID, insertTime, Value.NULL));
          }
        });
  }

  private static List<Integer> listTableIds(Migration migration) {
    return migration.getResidualEffects().tables().stream().map(use -> use.tableId()).toList();
  }

  private boolean hasLateInserts(int tableId) {
    return database.queryLong(
            "SELECT 1 FROM _syncline_masked_write WHERE table_id = ? AND column_id = ?",
            tableId,
            LATE_INSERT_COLUMN_ID)
        != 0;
  }

  private void recordNewWrites(int tableId, RowState row, boolean hasLateInserts) {
    Timestamp deleteTime = row.deleteTime();
    if (deleteTime != null) {
      insertWrite(tableId, row.key(), new Cell(DELETE_COLUMN_ID, deleteTime, Value.NULL));
    }
    if (hasLateInserts && !row.cells().isEmpty()) {
      long insertClock =
          database.queryLong(
              "SELECT max(clock) FROM _syncline_masked_write WHERE table_id = ? AND column_id = ? AND row_key = ?",
              tableId,
              LATE_INSERT_COLUMN_ID,
              row.key().getBytes());
      row.cells().stream()
          .filter(cell -> cell.timestamp().clock() <= insertClock)
          .forEach(cell -> insertWrite(tableId, row.key(), cell));
    }
  }

  private void insertReinsertion(int tableId, RowKey key, Reinsertion reinsertion) {
    Timestamp replacedTime = reinsertion.replacedTime();
    insertWrite(
        tableId,
        key,
        new Cell(
            REINSERTION_COLUMN_ID,
            new Timestamp(reinsertion.clock(), replacedTime.siteId()),
            Value.ofInteger(replacedTime.clock())));
  }

  private void insertWrite(int tableId, RowKey key, Cell cell) {
    database.execute(
        "INSERT OR IGNORE INTO _syncline_masked_write VALUES (?, ?, ?, ?, ?, ?)",
        tableId,
        cell.columnId(),
        key.getBytes(),
        cell.timestamp().clock(),
        cell.timestamp().siteId(),
        cell.requireValue());
  }

  /** Returns the times of the recorded DELETEs of a row, in ascending order. */
  public List<Timestamp> listDeleteTimes(int tableId, RowKey key) {
    return database.queryList(
        "SELECT clock, site_id FROM _syncline_masked_write WHERE table_id = ? AND column_id = ? AND row_key = ? ORDER BY 1, 2",
        row -> new Timestamp(row.getLong(0), row.getInt(1)),
        tableId,
        DELETE_COLUMN_ID,
        key.getBytes());
  }

  public List<Reinsertion> listReinsertions(int tableId, RowKey key) {
    return database.queryList(
        "SELECT clock, value, site_id FROM _syncline_masked_write WHERE table_id = ? AND column_id = ? AND row_key = ?",
        row -> new Reinsertion(row.getLong(0), new Timestamp(row.getLong(1), row.getInt(2))),
        tableId,
        REINSERTION_COLUMN_ID,
        key.getBytes());
  }

  /** Passes each recorded cell of {@code tableId} with the key of its row. */
  public void forEachCell(int tableId, BiConsumer<RowKey, Cell> consumer) {
    database.forEachRow(
        "SELECT row_key, column_id, clock, site_id, value FROM _syncline_masked_write WHERE table_id = ? AND column_id > ?",
        row ->
            consumer.accept(
                RowKey.fromBytes(row.getBytes(0)),
                new Cell(
                    row.getInt(1), new Timestamp(row.getLong(2), row.getInt(3)), row.getValue(4))),
        tableId,
        DELETE_COLUMN_ID);
  }

  /** Removes everything, from a copy that is not headquarters. */
  void clear() {
    database.execute("DELETE FROM _syncline_masked_write");
    database.execute("DELETE FROM _syncline_meta WHERE name = ?", PURGED_CLOCK_NAME);
    finishRefill();
  }
}
