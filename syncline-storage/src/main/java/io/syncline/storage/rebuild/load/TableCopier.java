package io.syncline.storage.rebuild.load;

import io.syncline.core.batch.Batch;
import io.syncline.core.row.RowKey;
import io.syncline.core.row.RowState;
import io.syncline.core.schema.Catalog;
import io.syncline.core.schema.Table;
import io.syncline.core.sql.SqlText;
import io.syncline.core.util.Text;
import io.syncline.pages.sqlite.Database;
import io.syncline.storage.batch.AppliedBatches;
import io.syncline.storage.batch.SealedBatches;
import io.syncline.storage.localtrigger.LocalTriggerListener;
import io.syncline.storage.localtrigger.LocalTriggerSchema;
import io.syncline.storage.row.GarbageCollectionHorizon;
import io.syncline.storage.row.RowClockStore;
import io.syncline.storage.row.RowClocks;
import io.syncline.storage.sqlite.PartitionStore;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * Overwrites tables and their row clocks with those of a snapshot at the same schema version.
 * SQLite then copies records and index entries in key order, without decoding them. Create and
 * close it outside a transaction.
 */
final class TableCopier implements AutoCloseable {
  /**
   * Copying a row costs about a fifth of joining one, and a row clock takes about 20 bytes; see
   * journal/snapshot-catch-up.md.
   */
  private static final int MIN_CLOCK_BYTES_PER_ROW = 4;

  private static final int JOIN_TO_COPY_COST_RATIO = 5;

  private final Database database;
  private final AttachedSnapshot attachment;

  TableCopier(Database database, Path snapshotFile) {
    this.database = database;
    attachment = new AttachedSnapshot(database, snapshotFile);
  }

  /** Returns whether copying is faster than joining the edited rows, and has the same effect. */
  boolean isCopyPreferred(Table table, Database snapshot) {
    return canCopyTable(table, database, snapshot)
        && new RowClockStore(snapshot).getByteCount(table)
            > MIN_CLOCK_BYTES_PER_ROW
                * database.queryLong("SELECT count(*) FROM snapshot." + quoteName(table))
        && !mustKeepRowids(table, database, snapshot);
  }

  /**
   * Returns whether {@code table} has hidden rowids, which a copy would renumber, and {@code
   * snapshot} has newer edits for too few of its rows to justify that.
   */
  static boolean mustKeepRowids(Table table, Database database, Database snapshot) {
    if (RowidRestorer.findRowidName(database, table).isEmpty()) {
      return false;
    }
    long rowCount = database.queryLong("SELECT count(*) FROM main." + quoteName(table));
    if (rowCount == 0) {
      return false;
    }
    long maxJoinedRowCount = rowCount / JOIN_TO_COPY_COST_RATIO;
    long horizonClock = GarbageCollectionHorizon.readHorizon(database).clock();
    RowClocks.Cursor ownClocks = new RowClocks(database).openCursor(table);
    long[] editedRowCount = {0};
    new RowClocks(snapshot)
        .forEachClock(
            table,
            RowKey.MINIMUM,
            clock -> {
              RowState ownClock = ownClocks.findClock(clock.key());
              if (clock.getMaxClock()
                  > (ownClock == null ? horizonClock : ownClock.getMaxClock())) {
                editedRowCount[0]++;
              }
              return editedRowCount[0] <= maxJoinedRowCount;
            });
    return editedRowCount[0] <= maxJoinedRowCount;
  }

  /** Discards this site's edits to {@code tables}; the caller merges them again. */
  void copyTables(List<Table> tables, Database snapshot) {
    // Deleting reads every page, and each read searches the WAL, so it precedes the writes.
    tables.forEach(table -> database.executeScript("DELETE FROM main." + quoteName(table)));
    new RowClockStore(database).copyClocks(tables, snapshot);
    // Unlike the default conflict clause, OR FAIL needs no statement journal.
    for (Table table : tables) {
      database.executeScript(
          Text.format(
              "INSERT OR FAIL INTO main.%1$s SELECT %2$s FROM snapshot.%1$s",
              quoteName(table), listWritableColumns(table)));
    }
  }

  /** Makes every table and its row clocks equal to the snapshot's. */
  void replaceTables(Catalog catalog, Database snapshot, LocalTriggerListener triggers) {
    triggers.removeOtherPartitions(catalog, new PartitionStore(snapshot).getSubscription());
    Map<Boolean, List<Table>> tablesByCopying =
        catalog.getTables().stream()
            .collect(
                Collectors.partitioningBy(
                    table -> !table.isDropped() && isCopyPreferred(table, snapshot)));
    List<Table> copiedTables = tablesByCopying.getOrDefault(true, List.of());
    List<Table> comparedTables = tablesByCopying.getOrDefault(false, List.of());
    copyTables(copiedTables, snapshot);

    comparedTables.stream()
        .filter(table -> !table.isDropped())
        .forEach(
            table ->
                triggers.addDifference(
                    table, "snapshot", findReinsertedKeys(table, catalog, snapshot)));
    triggers.applyChanges();
    new RowClockStore(database).copyClocks(comparedTables, snapshot);
  }

  /**
   * Returns the keys that the snapshot has never had, and that the site's own batches insert again
   * after a replacement. A local DELETE trigger must not see those rows.
   */
  private Set<RowKey> findReinsertedKeys(Table table, Catalog catalog, Database snapshot) {
    Set<RowKey> keys = new HashSet<>();
    if (!hasLocalRules(table, database)) {
      return keys;
    }
    RowClocks snapshotClocks = new RowClocks(snapshot);
    for (Batch batch :
        new AppliedBatches(snapshot)
            .selectUnapplied(new SealedBatches(database).listBatches(0, Integer.MAX_VALUE))) {
      // Only an INSERT of this version overwrites every column.
      if (batch.header().schemaVersion() == catalog.getVersion()) {
        batch.forEachRow(
            (tableId, row) -> {
              if (tableId == table.getId()
                  && row.isVisible()
                  && snapshotClocks.findClock(table, row.key()) == null) {
                keys.add(row.key());
              }
            });
      }
    }
    return keys;
  }

  @Override
  public void close() {
    attachment.close();
  }

  /** Returns whether overwriting {@code table} of {@code database} has the effect of a join. */
  static boolean canCopyTable(Table table, Database database, Database snapshot) {
    return readDefinition(table, database).equals(readDefinition(table, snapshot))
        && !hasLocalRules(table, database);
  }

  private static Optional<String> readDefinition(Table table, Database database) {
    return database.queryFirst(
        "SELECT sql FROM main.sqlite_schema WHERE type = 'table' AND name = ? COLLATE NOCASE",
        row -> row.getString(0),
        table.getName());
  }

  /** A local trigger must fire once per changed row, and a local unique index names its row. */
  private static boolean hasLocalRules(Table table, Database database) {
    return new LocalTriggerSchema(database).isObserved(table.getName())
        || database.queryLong(
                """
            SELECT count(*) FROM main.sqlite_schema
            WHERE tbl_name = ? COLLATE NOCASE AND name LIKE 'local!_%' ESCAPE '!'
              AND sql LIKE 'CREATE UNIQUE%'""",
                table.getName())
            > 0;
  }

  /** Only an asterisk lets SQLite copy whole records, but it includes generated columns. */
  private String listWritableColumns(Table table) {
    String columnSql = "FROM pragma_table_xinfo(?, 'main') WHERE hidden";
    if (database.queryLong("SELECT count(*) " + columnSql, table.getName()) == 0) {
      return "*";
    }
    List<String> names =
        database.queryList(
            "SELECT name " + columnSql + " = 0 ORDER BY cid",
            row -> SqlText.quoteIdentifier(row.getString(0)),
            table.getName());
    return String.join(", ", names);
  }

  private static String quoteName(Table table) {
    return SqlText.quoteIdentifier(table.getName());
  }
}
