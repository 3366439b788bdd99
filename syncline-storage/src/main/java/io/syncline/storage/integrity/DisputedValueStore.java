package io.syncline.storage.integrity;

import io.syncline.core.codec.ByteReader;
import io.syncline.core.codec.ByteWriter;
import io.syncline.core.codec.ValueCodec;
import io.syncline.core.row.Cell;
import io.syncline.core.row.RowState;
import io.syncline.core.row.Timestamp;
import io.syncline.core.schema.Catalog;
import io.syncline.core.schema.Column;
import io.syncline.core.schema.Table;
import io.syncline.core.value.Value;
import io.syncline.pages.sqlite.Database;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.OptionalLong;

/**
 * Values that another value with the same timestamp has replaced, without proof that they were
 * wrong, and those of a row that a snapshot lacks without a tombstone. Each is listed while its
 * replacement is shown, until the user decides: as repaired if a log has the replacement, and as
 * unresolved if only a snapshot has. Methods that write need the caller's transaction.
 */
public final class DisputedValueStore {
  /** The source of a replacement that no log confirms. */
  public static final String SNAPSHOT_NAME = "a snapshot";

  /** Such a record has the encoded value in {@code site_row}, and an entry in {@code other_row}. */
  private static final long RECORD_STATE = -2;

  private static final String RECORDS_SQL =
      "FROM _syncline_difference WHERE repaired_millis = " + RECORD_STATE;

  private static final String ROW_RECORDS_SQL = RECORDS_SQL + " AND table_id = ? AND row_key = ?";

  /** The {@code replacementHash} of a value whose row is missing. */
  private static final long MISSING_ROW_HASH = 0;

  private final Database database;

  /** In a missing row, {@code clock} is that of the INSERT, and {@code writeClock} the value's. */
  private record Entry(
      long rowid,
      String otherSiteName,
      int columnId,
      long clock,
      long valueHash,
      long replacementHash,
      long writeClock) {
    int findColumnIndex(RowVersion row) {
      return row.table().getCellColumns().indexOf(row.table().getColumn(columnId));
    }

    /** Returns whether {@code row} has the value with {@code hash}, and no later write of it. */
    boolean isShown(RowVersion row, long hash) {
      List<Value> values = row.values();
      return values != null
          && findColumnIndex(row) >= 0
          && !hasLaterWrite(row)
          && hashValue(values.get(findColumnIndex(row))) == hash;
    }

    boolean hasLaterWrite(RowVersion row) {
      Cell cell = row.clock() == null ? null : row.clock().findCell(columnId);
      return cell != null && cell.timestamp().clock() > clock;
    }

    /** Returns whether {@code row} shows the replacement, or a value derived from it. */
    boolean isReplaced(RowVersion row) {
      if (replacementHash == MISSING_ROW_HASH) {
        return isMissingRow(row);
      }
      return row.table().getColumn(columnId).isDropped()
          ? row.values() != null
              && !hasLaterWrite(row)
              && !HeldValueDeriver.listDependentColumns(row, columnId).isEmpty()
          : isShown(row, replacementHash);
    }

    /** Returns whether a snapshot load can still replace this value of {@code row}. */
    boolean isReplaceable(RowVersion row) {
      return replacementHash == MISSING_ROW_HASH
          ? row.values() != null && !hasLaterInsert(row)
          : isShown(row, valueHash);
    }

    boolean hasLaterInsert(RowVersion row) {
      Timestamp insertTime = row.clock() == null ? null : row.clock().insertTime();
      return insertTime != null && insertTime.clock() > clock;
    }
  }

  public DisputedValueStore(Database database) {
    this.database = database;
  }

  /**
   * Holds {@code value}, before {@code replacement} overwrites it. {@link #updateListing} then
   * lists it.
   */
  public void holdValue(RowReference row, Value value, Cell replacement, String otherSiteName) {
    insertEntry(
        row,
        replacement.withValue(value),
        replacement.timestamp(),
        hashValue(replacement.requireValue()),
        otherSiteName);
  }

  /** Holds the values of {@code state}, before a snapshot that lacks its row removes them. */
  public void holdRow(Table table, RowState state) {
    RowReference row = new RowReference(table.getId(), state.key());
    // The entry of a key column represents a row that has no other columns.
    Cell keyCell =
        new Cell(
            table.getKeyColumns().get(0).id(),
            Objects.requireNonNull(state.insertTime()),
            state.key().getValues().get(0));
    insertEntry(row, keyCell, keyCell.timestamp(), MISSING_ROW_HASH, SNAPSHOT_NAME);
    for (Cell cell : state.cells()) {
      insertEntry(row, cell, keyCell.timestamp(), MISSING_ROW_HASH, SNAPSHOT_NAME);
    }
  }

  /** Returns whether {@code row} is absent without a tombstone. */
  private static boolean isMissingRow(RowVersion row) {
    RowState clock = row.clock();
    return row.values() == null
        && (clock == null || clock.isVisible() || clock.deleteTime() == null);
  }

  private void insertEntry(
      RowReference row,
      Cell cell,
      Timestamp entryTime,
      long replacementHash,
      String otherSiteName) {
    Value value = cell.requireValue();
    ByteWriter entry = new ByteWriter();
    entry.writeVarint(cell.columnId());
    entry.writeVarint(entryTime.clock());
    entry.writeFixed(hashValue(value), Long.BYTES);
    entry.writeFixed(replacementHash, Long.BYTES);
    if (cell.timestamp().clock() != entryTime.clock()) {
      entry.writeVarint(cell.timestamp().clock());
    }
    ByteWriter encodedValue = new ByteWriter();
    ValueCodec.writeValue(value, encodedValue);
    database.execute(
        "DELETE " + ROW_RECORDS_SQL + " AND other_row = ?",
        row.tableId(),
        row.key().getBytes(),
        entry.toByteArray());
    database.execute(
        "INSERT INTO _syncline_difference VALUES (-2, ?, ?, 0, '', '', ?, ?, ?)",
        row.tableId(),
        row.key().getBytes(),
        otherSiteName,
        encodedValue.toByteArray(),
        entry.toByteArray());
  }

  public boolean containsValue(RowReference row, Cell cell) {
    long hash = hashValue(cell.requireValue());
    return listEntries(row).stream()
        .anyMatch(entry -> entry.columnId == cell.columnId() && entry.valueHash == hash);
  }

  /** Returns whether a snapshot, and no log, has replaced a held value of {@code row}. */
  public boolean isUnresolved(RowReference row) {
    return listEntries(row).stream().anyMatch(entry -> entry.otherSiteName.equals(SNAPSHOT_NAME));
  }

  /** Returns the clock of the INSERT of {@code row}, if the whole row is held. */
  public OptionalLong findInsertClock(RowReference row) {
    return listEntries(row).stream()
        .filter(entry -> entry.replacementHash == MISSING_ROW_HASH)
        .mapToLong(Entry::clock)
        .max();
  }

  public boolean isEmpty() {
    return database.queryLong("SELECT 1 " + RECORDS_SQL + " LIMIT 1") == 0;
  }

  /** Returns the rows of live tables after {@code previousRow} that have held values. */
  public DifferencePage readRows(Catalog catalog, RowReference previousRow) {
    return DifferencePage.readPage(database, RECORD_STATE, RECORD_STATE, previousRow)
        .selectRows(row -> !catalog.getTable(row.tableId()).isDropped());
  }

  /**
   * Returns {@code row} with each held value in place of its replacement, or unchanged if a
   * transform of one cannot be evaluated.
   */
  public RowVersion restoreValues(RowVersion row) {
    Map<Integer, Cell> heldCells = new HashMap<>();
    for (Entry entry : listEntries(row.getReference())) {
      if (entry.isReplaced(row)) {
        database.forEachRow(
            "SELECT site_row FROM _syncline_difference WHERE rowid = ?",
            held ->
                heldCells.put(
                    entry.columnId,
                    new Cell(
                        entry.columnId,
                        new Timestamp(entry.writeClock, 0),
                        ValueCodec.readValue(new ByteReader(held.getBytes(0))))),
            entry.rowid);
      }
    }
    if (heldCells.isEmpty()) {
      return row;
    } else if (row.values() == null) {
      return new RowVersion(
          row.table(), row.key(), row.clock(), HeldValueDeriver.deriveMissingRow(row, heldCells));
    }

    List<Column> columns = row.table().getCellColumns();
    Map<Integer, Value> derivedValues = HeldValueDeriver.deriveValues(row, heldCells);
    List<Value> values = new ArrayList<>(row.values());
    for (int columnId : heldCells.keySet()) {
      for (Column column : HeldValueDeriver.listDependentColumns(row, columnId)) {
        Value value = derivedValues.get(column.id());
        if (value == null) {
          return row;
        }
        values.set(columns.indexOf(column), value);
      }
    }
    return new RowVersion(row.table(), row.key(), row.clock(), values);
  }

  /** Returns whether {@code row} is listed, and shows the replacement of each held value. */
  public boolean isListingCurrent(RowVersion row) {
    return new Differences(database).isListedAsHeld(row.getReference())
        && listEntries(row.getReference()).stream().allMatch(entry -> entry.isReplaced(row));
  }

  /**
   * Lists the held values whose replacement the stored {@code row} shows, and releases those that a
   * write has superseded.
   *
   * @param isLoadPossible keeps a value that {@code row} still shows, because a snapshot load in
   *     another process can be about to replace it
   */
  public void updateListing(RowVersion row, boolean isLoadPossible, long nowMillis) {
    List<Entry> replacedEntries = new ArrayList<>();
    for (Entry entry : listEntries(row.getReference())) {
      if (entry.isReplaced(row)) {
        replacedEntries.add(entry);
      } else if (!isLoadPossible || !entry.isReplaceable(row)) {
        database.execute("DELETE FROM _syncline_difference WHERE rowid = ?", entry.rowid);
      }
    }
    Differences differences = new Differences(database);
    RowVersion restored = restoreValues(row);
    if (!replacedEntries.isEmpty()
        && restored.hasSameContents(row)
        && differences.isListedAsHeld(row.getReference())) {
      return; // The existing listing has the values from before the transform.
    }
    differences.resolveHeldRow(row.getReference(), nowMillis);
    if (!replacedEntries.isEmpty()) {
      differences.addHeldRow(
          new RowRepair(RowRepair.Action.LIST, restored, row, replacedEntries.get(0).otherSiteName),
          !isUnresolved(row.getReference()),
          nowMillis);
    }
  }

  /** Releases each value of a hidden column if {@code repaired} changes a value derived from it. */
  public void releaseTransformedValues(RowVersion row, RowVersion repaired) {
    List<Value> oldValues = row.values();
    List<Value> newValues = repaired.values();
    if (oldValues == null || newValues == null) {
      return;
    }
    for (Entry entry : listEntries(row.getReference())) {
      if (row.table().getColumn(entry.columnId).isDropped()
          && HeldValueDeriver.listDependentColumns(row, entry.columnId).stream()
              .map(row.table().getCellColumns()::indexOf)
              .anyMatch(index -> !oldValues.get(index).equals(newValues.get(index)))) {
        database.execute("DELETE FROM _syncline_difference WHERE rowid = ?", entry.rowid);
      }
    }
  }

  /** Accepts the replacements. The view keeps the values, as those of a repaired row. */
  public void releaseValues(RowReference row, long nowMillis) {
    database.execute("DELETE " + ROW_RECORDS_SQL, row.tableId(), row.key().getBytes());
    new Differences(database).resolveHeldRow(row, nowMillis);
  }

  /** Releases the values of each table that a migration has dropped, or replaced for a new key. */
  public void releaseDroppedTables(Catalog catalog, long nowMillis) {
    DifferencePage.streamRows(database, RECORD_STATE)
        .filter(row -> catalog.getTable(row.tableId()).isDropped())
        .forEach(row -> releaseValues(row, nowMillis));
  }

  private List<Entry> listEntries(RowReference row) {
    return database.queryList(
        "SELECT rowid, other_site, other_row " + ROW_RECORDS_SQL + " ORDER BY rowid",
        stored -> {
          ByteReader entry = new ByteReader(stored.getBytes(2));
          int columnId = entry.readInt("columnId");
          long clock = entry.readVarint();
          return new Entry(
              stored.getLong(0),
              stored.getString(1),
              columnId,
              clock,
              entry.readFixed(Long.BYTES),
              entry.readFixed(Long.BYTES),
              entry.hasRemaining() ? entry.readVarint() : clock);
        },
        row.tableId(),
        row.key().getBytes());
  }

  private static long hashValue(Value value) {
    ByteWriter writer = new ByteWriter();
    ValueCodec.writeValue(value, writer);
    ContentHash hash = new ContentHash();
    hash.drainWriter(writer);
    return hash.finishHash(0);
  }
}
