package io.syncline.storage.conflict;

import io.syncline.core.migration.Migration;
import io.syncline.core.partition.Subscription;
import io.syncline.core.row.RowKey;
import io.syncline.core.row.RowState;
import io.syncline.core.schema.Table;
import io.syncline.pages.sqlite.Database;
import io.syncline.storage.row.GarbageCollectionHorizon;
import io.syncline.storage.row.RowClocks;
import io.syncline.storage.row.SqlTableWriter;
import io.syncline.storage.row.TableRows;
import io.syncline.storage.row.UnsealedRows;
import io.syncline.storage.sqlite.InternalRowWriter;
import io.syncline.storage.sqlite.PartitionStore;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.function.Consumer;

/**
 * Finds the conflicts of tables that a snapshot is about to overwrite without a merge of each row.
 */
public final class SnapshotConflicts {
  private SnapshotConflicts() {}

  /**
   * Only reads {@code database}, which the load has not changed, and writes to {@code writer}.
   * Returns false if {@code database} lacks the value of an examined write.
   */
  public static boolean examineTable(
      Database database,
      Database snapshot,
      Table table,
      UnsealedRows unsealedRows,
      ConflictDetector.Context context,
      InternalRowWriter writer) {
    long horizonClock = GarbageCollectionHorizon.readHorizon(snapshot).clock();
    Subscription subscription = new PartitionStore(snapshot).getSubscription();
    RowClocks clocks = new RowClocks(database);
    RowClocks.Cursor snapshotClocks = new RowClocks(snapshot).openCursor(table);
    try (SqlTableWriter rows = new SqlTableWriter(database, table);
        TableRows snapshotRows = new TableRows(snapshot, table)) {
      ConflictDetector detector =
          new ConflictDetector(database, table, rows, writer, context.toSnapshotContext());
      RowClocks.Cursor cursor = clocks.openCursor(table);
      unsealedRows.forEachKey(table, key -> detector.recordEditedRow(key, cursor.findClock(key)));
      forEachOwnRow(
          database,
          table,
          context,
          detector,
          clock -> {
            RowState change = snapshotClocks.findClock(clock.key());
            if (clock.equals(change) || !subscription.containsRow(table, clock.key())) {
              return;
            }
            RowState unsealedEdits = unsealedRows.findEdits(table, clock.key());
            if (change != null) {
              RowState merged = SeenRows.joinTimestamps(clock, change);
              // A restored site can lack the values of its own writes.
              detector.updateConflicts(
                  List.of(
                      change.isVisible() && context.hasOwnWrite(change)
                          ? snapshotRows.loadValues(change.key(), change)
                          : change),
                  clock,
                  merged.withCells(
                      merged.cells().stream().map(cell -> cell.withValue(null)).toList()),
                  unsealedEdits,
                  false);
            }
            if (horizonClock > clock.getMinClock()) {
              detector.examineCollectedRow(
                  clock, snapshotRows.loadValues(clock.key(), change), horizonClock, unsealedEdits);
            }
          });
      return !detector.hasMissingValue();
    }
  }

  /**
   * Passes, in key order, the clock of each row with a write of the site, including tracked ones.
   */
  private static void forEachOwnRow(
      Database database,
      Table table,
      ConflictDetector.Context context,
      ConflictDetector detector,
      Consumer<RowState> consumer) {
    RowClocks clocks = new RowClocks(database);
    RowClocks.Cursor cursor = clocks.openCursor(table);
    Deque<RowKey> collectedKeys =
        new ArrayDeque<>(new Conflicts(database).listCollectedKeys(table));
    Consumer<RowKey> collectedConsumer =
        key -> consumer.accept(detector.addCollectedWrites(key, cursor.findClock(key)));
    Consumer<RowState> clockConsumer =
        clock -> {
          while (!collectedKeys.isEmpty() && collectedKeys.element().compareTo(clock.key()) < 0) {
            collectedConsumer.accept(collectedKeys.remove());
          }
          if (context.hasOwnWrite(clock) && !clock.key().equals(collectedKeys.peek())) {
            consumer.accept(clock);
          }
        };
    if (context.siteId() == Migration.AUTHOR_SITE_ID) {
      clocks.forEachClock(table, clockConsumer);
    } else {
      clocks.forEachClockOfAuthor(table, context.siteId(), clockConsumer);
    }
    collectedKeys.forEach(collectedConsumer);
  }

  /**
   * Amends {@link #examineTable} for the ascending {@code keys} that an application has edited
   * since.
   */
  public static void examineEditedRows(
      Database database,
      Table table,
      List<RowKey> keys,
      UnsealedRows unsealedRows,
      ConflictDetector.Context context,
      InternalRowWriter writer) {
    RowClocks.Cursor cursor = new RowClocks(database).openCursor(table);
    try (SqlTableWriter rows = new SqlTableWriter(database, table)) {
      ConflictDetector detector = new ConflictDetector(database, table, rows, writer, context);
      for (RowKey key : keys) {
        RowState clock = cursor.findClock(key);
        RowState unsealedEdits = unsealedRows.findEdits(table, key);
        detector.recordEditedRow(key, clock);
        if (clock != null && unsealedEdits != null) {
          detector.cancelConflicts(clock, unsealedEdits);
        }
      }
    }
  }
}
