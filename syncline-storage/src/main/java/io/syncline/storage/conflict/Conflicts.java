package io.syncline.storage.conflict;

import io.syncline.core.migration.Migration;
import io.syncline.core.row.Cell;
import io.syncline.core.row.KeyVersions;
import io.syncline.core.row.RowKey;
import io.syncline.core.row.Timestamp;
import io.syncline.core.schema.Catalog;
import io.syncline.core.schema.Column;
import io.syncline.core.schema.ColumnLineage;
import io.syncline.core.schema.Table;
import io.syncline.core.sql.SqlText;
import io.syncline.core.util.Text;
import io.syncline.core.value.Value;
import io.syncline.pages.sqlite.Database;
import io.syncline.pages.sqlite.Statement;
import io.syncline.storage.batch.Acknowledgements;
import io.syncline.storage.capture.ViolationQuery;
import io.syncline.storage.conflict.SiteWrite.Loss;
import io.syncline.storage.row.TableRows;
import io.syncline.storage.sqlite.InternalRowWriter;
import io.syncline.storage.sqlite.RowPurger;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Stores this site's conflicts, which the view {@code syncline_conflicts} shows to any client. */
public final class Conflicts {
  public static final long RETENTION_MILLIS = Duration.ofDays(30).toMillis();

  /** A tracked write awaits a late winner for the default history of a depot. */
  private static final long TRACKING_MILLIS = Duration.ofDays(400).toMillis();

  /** The FROM and WHERE clauses of the listed conflicts. */
  public static final String LISTED_SQL =
      " FROM _syncline_conflict AS entry WHERE kind NOT IN ('tracked', 'duplicate_rows') AND (kind = 'deleted' OR NOT "
          + TimeColumns.IS_TIME_COLUMN_SQL
          + ") AND"
          + Acknowledgements.IS_OPEN_SQL;

  /** Likewise for the hints, which name no lost write and can be wrong. */
  private static final String HINTS_SQL =
      " FROM _syncline_conflict AS entry WHERE kind = 'duplicate_rows' AND"
          + Acknowledgements.IS_OPEN_HINT_SQL;

  static final String TABLE = "_syncline_conflict";

  /** Marks a dropped table or column whose name a live one has. */
  private static final String DROPPED_SUFFIX = " (dropped)";

  private final Database database;

  public Conflicts(Database database) {
    this.database = database;
  }

  public static void createTables(Database database) {
    Acknowledgements.createTable(database);
    SeenRows.createTable(database);
    database.executeScript(
        SqlText.joinLines(
            """
        CREATE TABLE _syncline_conflict(table_id INTEGER, row_key BLOB, column_id INTEGER,
          clock INTEGER, kind TEXT NOT NULL, winner_clock INTEGER, winner_site_id INTEGER,
          detected_at INTEGER NOT NULL, table_name TEXT NOT NULL, column_name TEXT, shown_key, value,
          PRIMARY KEY(table_id, row_key, column_id, clock)) WITHOUT ROWID"""));
  }

  /** Creates or replaces the views, which attribute a migration's writes to headquarters. */
  static void createViews(Database database) {
    createView(database, "syncline_conflicts", LISTED_SQL);
    createView(database, "syncline_conflict_hints", HINTS_SQL);
  }

  private static void createView(Database database, String viewName, String sourceSql) {
    database.executeScript(
        SqlText.joinLines(
            Text.format(
                """
        DROP VIEW IF EXISTS %5$s;
        CREATE VIEW %5$s AS SELECT table_name, shown_key AS row_key, column_name,
          value AS lost_value, kind,
          strftime(%1$s, (clock >> 16) / 1000.0, 'unixepoch') AS lost_time,
          iif(winner_site_id >= %2$d, %3$d, winner_site_id) AS winner_site_id,
          strftime(%1$s, (winner_clock >> 16) / 1000.0, 'unixepoch') AS winner_time,
          strftime(%1$s, detected_at / 1000.0, 'unixepoch') AS detection_time
        %4$s""",
                "'%Y-%m-%d %H:%M:%f'",
                Migration.MIN_RESERVED_SITE_ID,
                Migration.AUTHOR_SITE_ID,
                sourceSql,
                viewName)));
  }

  public long countConflicts() {
    return database.queryLong("SELECT count(*)" + LISTED_SQL);
  }

  public long countHints() {
    return database.queryLong("SELECT count(*)" + HINTS_SQL);
  }

  /** Returns a sum over the listed writes, which changes with the list and is 0 if it is empty. */
  public long computeChecksum() {
    return database.queryLong("SELECT sum(1 + clock % 1000000007)" + LISTED_SQL);
  }

  /** Returns the {@code limit} conflicts that were found last, of the site {@code siteId}. */
  public List<Conflict> listConflicts(Catalog catalog, int siteId, int limit) {
    List<Conflict> conflicts = new ArrayList<>();
    forEachConflict(catalog, siteId, limit, conflicts::add);
    return conflicts;
  }

  /** Like {@link #listConflicts}, but holds one lost value at a time. */
  public void forEachConflict(Catalog catalog, int siteId, int limit, Consumer<Conflict> consumer) {
    forEachEntry(LISTED_SQL, catalog, siteId, limit, consumer);
  }

  /** Like {@link #forEachConflict}, for the rows of {@code syncline_conflict_hints}. */
  public void forEachHint(Catalog catalog, int siteId, int limit, Consumer<Conflict> consumer) {
    forEachEntry(HINTS_SQL, catalog, siteId, limit, consumer);
  }

  /**
   * Returns the value that the column of {@code conflict} has now; null without such a row or
   * column.
   */
  public @Nullable Value readWinnerValue(Catalog catalog, Conflict conflict) {
    Table table = catalog.findLiveTable(conflict.tableName()).orElse(null);
    if (table == null || table.getKeyColumns().size() != conflict.key().size()) {
      return null;
    }
    int index =
        table.getCellColumns().stream().map(Column::name).toList().indexOf(conflict.columnName());
    try (TableRows rows = new TableRows(database, table)) {
      List<Value> values = index < 0 ? null : rows.findValues(RowKey.of(table, conflict.key()));
      return values == null ? null : values.get(index);
    }
  }

  private void forEachEntry(
      String sourceSql, Catalog catalog, int siteId, int limit, Consumer<Conflict> consumer) {
    database.forEachRow(
        "SELECT kind, winner_clock, winner_site_id, clock, table_name, row_key, column_name, value, table_id"
            + sourceSql
            + " ORDER BY detected_at DESC, clock DESC, column_id LIMIT ?",
        row ->
            consumer.accept(
                new Conflict(
                    row.getString(4),
                    KeyVersions.toStoredValues(
                        catalog.getTable(row.getInt(8)), RowKey.fromBytes(row.getBytes(5))),
                    row.isNull(6) ? null : row.getString(6),
                    row.getValue(7),
                    readLoss(row).kind(),
                    new Timestamp(row.getLong(3), siteId),
                    readLoss(row).winnerTime())),
        limit);
  }

  /**
   * Deletes the conflicts that were found before {@code beforeMillis}, in short transactions.
   * Tracked writes stay longer.
   */
  public void purgeConflicts(long beforeMillis) {
    RowPurger.purgeRows(
        database,
        TABLE,
        List.of("table_id", "row_key", "column_id", "clock"),
        Text.format(
            "detected_at + iif(kind = 'tracked' AND table_id > 0, %d, 0)",
            TRACKING_MILLIS - RETENTION_MILLIS),
        beforeMillis,
        rowCount -> {});
  }

  /**
   * Shows the conflicts under the names and keys in {@code catalog}. Call it with each migration.
   */
  public void updateNames(Catalog catalog) {
    TimeColumns.storeColumns(database, catalog);
    for (int[] ids :
        database.queryList(
            "SELECT DISTINCT table_id, column_id FROM _syncline_conflict",
            row -> new int[] {row.getInt(0), row.getInt(1)})) {
      Table table = catalog.getTable(Math.abs(ids[0]));
      database.execute(
          """
          UPDATE _syncline_conflict SET table_name = ?3, column_name = ?4
          WHERE table_id = ?1 AND column_id = ?2 AND (table_name, column_name) IS NOT (?3, ?4)""",
          ids[0],
          ids[1],
          table.isDropped() && catalog.findLiveTable(table.getName()).isPresent()
              ? table.getName() + DROPPED_SUFFIX
              : table.getName(),
          findColumnName(table, ids[1]));
    }
    catalog.getLiveTables().stream().filter(Table::hasChangedKey).forEach(this::updateKeys);
  }

  private void updateKeys(Table table) {
    for (RowKey key :
        database.queryList(
            "SELECT DISTINCT row_key FROM _syncline_conflict WHERE table_id = ?",
            row -> RowKey.fromBytes(row.getBytes(0)),
            table.getId())) {
      database.execute(
          "UPDATE _syncline_conflict SET shown_key = ?3 WHERE table_id = ?1 AND row_key = ?2 AND shown_key != ?3 COLLATE NOCASE",
          table.getId(),
          key.getBytes(),
          formatKey(KeyVersions.toStoredValues(table, key)));
    }
  }

  /**
   * Copies the entries with a winner from the attached database {@code source}, another file of
   * this site with no later schema than {@code catalog}.
   *
   * @param isSourceNewer whether it has applied every batch of this file. If not, only its certain
   *     entries are added, because this file can have decided the others.
   */
  public void copyAttachedEntries(Catalog catalog, boolean isSourceNewer) {
    database.runInTransaction(
        () -> {
          database.execute(
              Text.format(
                  """
                  INSERT OR %s INTO main._syncline_conflict SELECT * FROM source._syncline_conflict
                  WHERE winner_clock NOT NULL AND table_id > 0 AND (? OR kind NOT IN ('tracked', 'undetermined'))""",
                  isSourceNewer ? "REPLACE" : "IGNORE"),
              isSourceNewer ? 1 : 0);
          updateNames(catalog);
        });
  }

  /** Deletes everything, for a copy of the file that becomes another site. */
  public void clear() {
    database.executeScript("DELETE FROM _syncline_conflict; DELETE FROM " + SeenRows.TABLE);
    EditHorizons.clearRanges(database);
  }

  /** Runs {@code work} on an empty list, and then restores the entries instead of its own. */
  public void runWithoutListing(Runnable work) {
    database.executeScript(
        "CREATE TEMP TABLE IF NOT EXISTS _syncline_kept_conflict AS SELECT * FROM main._syncline_conflict LIMIT 0");
    moveRows("main._syncline_conflict", "temp._syncline_kept_conflict");
    work.run();
    moveRows("temp._syncline_kept_conflict", "main._syncline_conflict");
  }

  private void moveRows(String sourceName, String targetName) {
    database.executeScript(
        Text.format(
            "DELETE FROM %2$s; INSERT INTO %2$s SELECT * FROM %1$s; DELETE FROM %1$s",
            sourceName, targetName));
  }

  /**
   * Replaces what the unsealed edits have seen with the records of the attached database {@code
   * source}, whose outbox this file takes over.
   */
  public void copyAttachedSeenRows() {
    database.executeScript(
        "DELETE FROM main._syncline_seen; INSERT INTO main._syncline_seen SELECT * FROM source._syncline_seen");
  }

  /** Returns the least key at or after {@code key} that has a conflict. */
  @Nullable RowKey findNextKey(Table table, RowKey key) {
    return database
        .queryFirst(
            "SELECT row_key FROM _syncline_conflict WHERE table_id = ? AND row_key >= ? ORDER BY row_key",
            row -> RowKey.fromBytes(row.getBytes(0)),
            table.getId(),
            key.getBytes())
        .orElse(null);
  }

  /** Returns the ascending keys that have a {@link Loss#COLLECTED} write. */
  List<RowKey> listCollectedKeys(Table table) {
    return database.queryList(
        "SELECT DISTINCT row_key FROM _syncline_conflict WHERE table_id = ? AND kind = 'tracked' AND winner_clock IS NULL ORDER BY row_key",
        row -> RowKey.fromBytes(row.getBytes(0)),
        table.getId());
  }

  List<SiteWrite> listWrites(Table table, RowKey key, int siteId) {
    return database.queryList(
        "SELECT kind, winner_clock, winner_site_id, clock, column_id FROM _syncline_conflict WHERE table_id = ? AND row_key = ?",
        row ->
            new SiteWrite(
                new Cell(row.getInt(4), new Timestamp(row.getLong(3), siteId), null),
                readLoss(row)),
        table.getId(),
        key.getBytes());
  }

  Value readValue(Table table, RowKey key, Cell cell) {
    return database
        .queryFirst(
            "SELECT value FROM _syncline_conflict WHERE (table_id, row_key, column_id, clock) = (?, ?, ?, ?)",
            row -> row.getValue(0),
            table.getId(),
            key.getBytes(),
            cell.columnId(),
            cell.timestamp().clock())
        .orElseThrow();
  }

  /** Lists {@code cell}. {@code keyValues} are the row's key as the table spells it. */
  void putConflict(
      InternalRowWriter writer,
      Table table,
      List<Value> keyValues,
      Cell cell,
      Loss loss,
      long nowMillis) {
    putEntry(writer, table.getId(), table, keyValues, cell, loss, nowMillis);
  }

  /**
   * Like {@link #putConflict}; {@code storedTableId} is negative for {@link ConcurrentDeletes} and
   * {@link MovedWrites}.
   */
  void putEntry(
      InternalRowWriter writer,
      int storedTableId,
      Table table,
      List<Value> keyValues,
      Cell cell,
      Loss loss,
      long nowMillis) {
    Timestamp winnerTime = loss.winnerTime();
    writer.putRow(
        TABLE,
        storedTableId,
        RowKey.of(table, keyValues).getBytes(),
        cell.columnId(),
        cell.timestamp().clock(),
        loss.kind().name().toLowerCase(Locale.ROOT),
        winnerTime == null ? null : winnerTime.clock(),
        winnerTime == null ? null : winnerTime.siteId(),
        nowMillis,
        table.getName(),
        findColumnName(table, cell.columnId()),
        formatKey(keyValues),
        cell.requireValue());
  }

  static void deleteConflict(InternalRowWriter writer, Table table, RowKey key, Cell cell) {
    writer.deleteRow(
        TABLE, table.getId(), key.getBytes(), cell.columnId(), cell.timestamp().clock());
  }

  private Value formatKey(List<Value> values) {
    if (values.size() == 1) {
      return values.get(0);
    }
    List<String> parameters =
        IntStream.rangeClosed(1, values.size()).mapToObj(index -> "?" + index).toList();
    return database
        .queryFirst(
            "SELECT " + ViolationQuery.formatRowKey(parameters),
            row -> row.getValue(0),
            values.toArray())
        .orElseThrow();
  }

  private static @Nullable String findColumnName(Table table, int columnId) {
    if (columnId <= 0) {
      return null;
    }
    // An unconverted value keeps its old name, unless a live column has that.
    String name = table.getColumn(columnId).name();
    boolean isNameInUse =
        table.getLiveColumns().stream().anyMatch(column -> SqlText.isSameName(column.name(), name));
    ColumnLineage lineage = table.getLineage();
    List<String> successorNames =
        lineage.getDerivedColumns().stream()
            .filter(
                column ->
                    lineage.replaces(column.id(), columnId)
                        && (isNameInUse || lineage.isExactCopy(column.id())))
            .map(Column::name)
            .toList();
    if (successorNames.isEmpty()
        && isNameInUse
        && table.getColumn(columnId).isDropped()
        && !table.isConsumed(columnId)) {
      return name + DROPPED_SUFFIX;
    }
    return successorNames.isEmpty() || successorNames.contains(name) ? name : successorNames.get(0);
  }

  private static Loss readLoss(Statement row) {
    return new Loss(
        Conflict.Kind.valueOf(row.getString(0).toUpperCase(Locale.ROOT)),
        row.isNull(1) ? null : new Timestamp(row.getLong(1), row.getInt(2)));
  }
}
