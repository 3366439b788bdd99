package io.syncline.storage.conflict;

import io.syncline.core.partition.Partitions;
import io.syncline.core.row.RowKey;
import io.syncline.core.row.RowState;
import io.syncline.core.schema.Catalog;
import io.syncline.core.schema.Table;
import io.syncline.core.value.Value;
import io.syncline.pages.sqlite.Database;
import io.syncline.storage.row.RowClocks;
import io.syncline.storage.sqlite.PartitionStore;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;

/**
 * Removes a {@code concurrent_move} conflict once the moved row is deleted, if the site holds the
 * partitions to which it was moved.
 *
 * <p>Each such conflict has a second entry with the negated table id and {@link #COLUMN_ID}, whose
 * value is the id of the target partition.
 */
final class MovedRows {
  static final int COLUMN_ID = -2;

  private final Database database;

  private record Move(int tableId, RowKey key, long ownClock, long moveClock, int targetId) {}

  MovedRows(Database database) {
    this.database = database;
  }

  /** Only reads. The caller runs the result in one transaction. */
  List<Runnable> planUpdates(Supplier<Catalog> catalog) {
    List<Move> moves =
        database.queryList(
            "SELECT -table_id, row_key, clock, winner_clock, value FROM _syncline_conflict WHERE table_id < 0 AND column_id = ?",
            row ->
                new Move(
                    row.getInt(0),
                    RowKey.fromBytes(row.getBytes(1)),
                    row.getLong(2),
                    row.getLong(3),
                    row.getInt(4)),
            COLUMN_ID);
    if (moves.isEmpty()) {
      return List.of();
    }
    Map<Integer, String> namesById = new HashMap<>();
    new PartitionStore(database)
        .listNames()
        .forEach(name -> namesById.put(Partitions.computeId(name), name));
    RowClocks clocks = new RowClocks(database);
    List<Runnable> updates = new ArrayList<>();
    for (Move move : moves) {
      Table table = catalog.get().getTable(move.tableId);
      if (table.isDropped() || !namesById.containsKey(move.targetId)) {
        updates.add(() -> deleteEntry(move, -move.tableId, COLUMN_ID));
      } else if (isRowDeleted(move, table, clocks, namesById)) {
        updates.add(() -> deleteEntry(move, -move.tableId, COLUMN_ID));
        updates.add(() -> deleteEntry(move, move.tableId, SiteWrite.DELETE_COLUMN_ID));
      }
    }
    return updates;
  }

  /** Follows further moves. Their clocks increase, so a cycle of partitions ends. */
  private static boolean isRowDeleted(
      Move move, Table table, RowClocks clocks, Map<Integer, String> namesById) {
    long moveClock = move.moveClock;
    for (int targetId = move.targetId; targetId != 0; ) {
      String name = namesById.get(targetId);
      RowState row =
          name == null ? null : clocks.findClock(table, replacePartition(table, move.key, name));
      if (row == null
          || row.isVisible()
          || row.deleteTime() == null
          || row.deleteTime().clock() <= moveClock) {
        return false;
      }
      moveClock = row.deleteTime().clock();
      targetId = row.deletedRow().targetPartitionId();
    }
    return true;
  }

  private static RowKey replacePartition(Table table, RowKey key, String name) {
    int index = table.getKeyColumns().indexOf(table.getPartitionColumn());
    List<Value> values = new ArrayList<>(key.getValues());
    values.set(
        index,
        values.get(index) instanceof Value.IntegerValue ? parseValue(name) : Value.ofText(name));
    return RowKey.of(table, values);
  }

  /** Returns the value that an INTEGER column stores for {@code name}. */
  private static Value parseValue(String name) {
    try {
      return Value.ofInteger(Long.parseLong(name));
    } catch (NumberFormatException e) {
      return Value.ofText(name);
    }
  }

  private void deleteEntry(Move move, int storedTableId, int columnId) {
    database.execute(
        "DELETE FROM _syncline_conflict WHERE (table_id, row_key, column_id, clock) = (?, ?, ?, ?)",
        storedTableId,
        move.key.getBytes(),
        columnId,
        move.ownClock);
  }
}
