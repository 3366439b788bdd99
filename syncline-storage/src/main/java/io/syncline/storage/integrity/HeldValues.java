package io.syncline.storage.integrity;

import io.syncline.core.codec.ByteReader;
import io.syncline.core.codec.ByteWriter;
import io.syncline.core.codec.ValueCodec;
import io.syncline.core.row.Cell;
import io.syncline.core.row.RowKey;
import io.syncline.core.schema.Catalog;
import io.syncline.core.value.Value;
import io.syncline.storage.sqlite.Database;
import java.util.ArrayList;
import java.util.List;

/**
 * Values that another value with the same timestamp has replaced, without proof that they were
 * wrong. Each is listed while its replacement is shown, until the user decides: as repaired if a
 * log has the replacement, and as unresolved if only a snapshot has. Methods that write need the
 * caller's transaction.
 */
public final class HeldValues {
  /** The source of a replacement that no log confirms. */
  public static final String SNAPSHOT_NAME = "a snapshot";

  /** Such a record has the encoded value in {@code site_row}, and an entry in {@code other_row}. */
  private static final String RECORDS_SQL = "FROM _syncline_difference WHERE repaired_millis = -2";

  private static final String ROW_RECORDS_SQL = RECORDS_SQL + " AND table_id = ? AND row_key = ?";

  private final Database database;

  private record Entry(
      long rowid,
      String otherSiteName,
      int columnId,
      long clock,
      long valueHash,
      long replacementHash) {
    int findColumnIndex(RowVersion row) {
      return row.table().getCellColumns().indexOf(row.table().getColumn(columnId));
    }

    /** Returns whether {@code row} has the value with {@code hash}, and no later write of it. */
    boolean isShown(RowVersion row, long hash) {
      List<Value> values = row.values();
      Cell cell = row.clock() == null ? null : row.clock().findCell(columnId);
      return values != null
          && findColumnIndex(row) >= 0
          && (cell == null || cell.timestamp().clock() <= clock)
          && hashValue(values.get(findColumnIndex(row))) == hash;
    }

    boolean isReplaced(RowVersion row) {
      return isShown(row, replacementHash);
    }
  }

  public HeldValues(Database database) {
    this.database = database;
  }

  /**
   * Holds {@code value}, before {@code replacement} overwrites it. {@link #updateListing} then
   * lists it.
   */
  public void holdValue(RowReference row, Value value, Cell replacement, String otherSiteName) {
    ByteWriter entry = new ByteWriter();
    entry.writeVarint(replacement.columnId());
    entry.writeVarint(replacement.timestamp().clock());
    entry.writeFixed(hashValue(value), Long.BYTES);
    entry.writeFixed(hashValue(replacement.requireValue()), Long.BYTES);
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

  public boolean isEmpty() {
    return database.queryLong("SELECT 1 " + RECORDS_SQL + " LIMIT 1") == 0;
  }

  /** Returns the rows of live tables that have held values. */
  public List<RowReference> listRows(Catalog catalog) {
    return database
        .queryList(
            "SELECT DISTINCT table_id, row_key " + RECORDS_SQL,
            row -> new RowReference(row.getInt(0), RowKey.fromBytes(row.getBytes(1))))
        .stream()
        .filter(row -> !catalog.getTable(row.tableId()).isDropped())
        .toList();
  }

  /** Returns {@code row} with each held value in place of its replacement. */
  public RowVersion restoreValues(RowVersion row) {
    if (row.values() == null) {
      return row;
    }
    List<Value> values = new ArrayList<>(row.values());
    for (Entry entry : listEntries(row.getReference())) {
      if (entry.isReplaced(row)) {
        database.forEachRow(
            "SELECT site_row FROM _syncline_difference WHERE rowid = ?",
            held ->
                values.set(
                    entry.findColumnIndex(row),
                    ValueCodec.readValue(new ByteReader(held.getBytes(0)))),
            entry.rowid);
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
      } else if (!isLoadPossible || !entry.isShown(row, entry.valueHash)) {
        database.execute("DELETE FROM _syncline_difference WHERE rowid = ?", entry.rowid);
      }
    }
    Differences differences = new Differences(database);
    differences.resolveHeldRow(row.getReference(), nowMillis);
    if (!replacedEntries.isEmpty()) {
      differences.addHeldRow(
          new RowRepair(
              RowRepair.Action.LIST, restoreValues(row), row, replacedEntries.get(0).otherSiteName),
          !isUnresolved(row.getReference()),
          nowMillis);
    }
  }

  /** Accepts the replacements. The view keeps the values, as those of a repaired row. */
  public void releaseValues(RowReference row, long nowMillis) {
    database.execute("DELETE " + ROW_RECORDS_SQL, row.tableId(), row.key().getBytes());
    new Differences(database).resolveHeldRow(row, nowMillis);
  }

  private List<Entry> listEntries(RowReference row) {
    return database.queryList(
        "SELECT rowid, other_site, other_row " + ROW_RECORDS_SQL + " ORDER BY rowid",
        stored -> {
          ByteReader entry = new ByteReader(stored.getBytes(2));
          return new Entry(
              stored.getLong(0),
              stored.getString(1),
              entry.readInt("columnId"),
              entry.readVarint(),
              entry.readFixed(Long.BYTES),
              entry.readFixed(Long.BYTES));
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
