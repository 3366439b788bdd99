package io.syncline.storage.row;

import io.syncline.core.codec.ByteReader;
import io.syncline.core.codec.ByteWriter;
import io.syncline.core.row.RowKey;
import io.syncline.core.row.RowState;
import io.syncline.core.schema.Catalog;
import io.syncline.core.schema.Table;
import io.syncline.pages.sqlite.Database;
import io.syncline.storage.outbox.EditCursor;
import io.syncline.storage.outbox.Outbox;
import io.syncline.storage.outbox.ReadPosition;
import io.syncline.storage.outbox.UnsealedEdit;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The outbox's edits indexed by row, under their provisional timestamps. The index is a temporary
 * table, so memory stays bounded. It lasts as long as its connection, and each update adds only the
 * new edits, unless a seal or a clock correction has changed the earlier ones.
 */
public final class UnsealedRows {
  private final Database database;
  private final Outbox outbox;
  private final Set<Integer> tableIds = new HashSet<>();

  private @Nullable ReadPosition position;

  /** Counts the changes of the index. The stored count differs after one was rolled back. */
  private long changeCount;

  /** Counts how often the index was discarded. */
  private long generation;

  /** Per table, the last range of keys that a query has found to have no edit. */
  private final Map<Integer, KeyGap> gapsByTableId = new ConcurrentHashMap<>();

  /** The keys from {@code start} to {@code end}, exclusive. A null {@code end} is unbounded. */
  private record KeyGap(RowKey start, @Nullable RowKey end) {
    boolean containsKey(RowKey key) {
      return key.compareTo(start) >= 0 && (end == null || key.compareTo(end) < 0);
    }
  }

  /** The end of the index at some time. */
  public record Mark(long generation, long rowid) {
    /** Precedes every edit. */
    public static final Mark START = new Mark(0, 0);
  }

  public UnsealedRows(Database database, Outbox outbox) {
    this.database = database;
    this.outbox = outbox;
  }

  /**
   * Brings the index up to date, as each transaction must before {@link #findEdits}. Called outside
   * a transaction, it takes no write lock and leaves little for the next call.
   */
  public void updateIndex(Catalog catalog) {
    gapsByTableId.clear();
    position = database.callInSnapshot(() -> indexNewEdits(catalog));
  }

  private ReadPosition indexNewEdits(Catalog catalog) {

    ReadPosition current = position;
    if (current == null
        || database.queryLong("SELECT change_count FROM temp._syncline_unsealed_state")
            != changeCount
        || !outbox.revalidatePosition(current)) {
      recordChange();
      database.execute("DELETE FROM temp._syncline_unsealed");
      tableIds.clear();
      generation++;
      current = outbox.createPosition(null);
    }
    position = null; // An error leaves the index incomplete.
    try (EditCursor edits =
        outbox
            .readEdits(current, Long.MAX_VALUE, catalog)
            .setRowClocks(new RowClocks(database)::findClock)) {
      if (edits.hasNext()) {
        recordChange();
        ByteWriter record = new ByteWriter();
        edits.forEachRemaining(edit -> insertEdit(edit, catalog, record));
      }
    }
    return current;
  }

  private void recordChange() {
    changeCount++;
    database.execute("UPDATE temp._syncline_unsealed_state SET change_count = ?", changeCount);
  }

  private void insertEdit(UnsealedEdit edit, Catalog catalog, ByteWriter record) {
    record.clear();
    RowClockCodec.writeRecord(catalog.getTable(edit.tableId()), edit.change(), true, record);
    database.execute(
        "INSERT INTO temp._syncline_unsealed VALUES (?, ?, ?, ?)",
        edit.tableId(),
        edit.change().key().getBytes(),
        record.toByteArray(),
        edit.sequence());
    tableIds.add(edit.tableId());
  }

  /** Call once per connection, outside a transaction. */
  public static void createTemporaryTable(Database database) {
    database.executeScript(
        """
        CREATE TEMP TABLE IF NOT EXISTS _syncline_unsealed(table_id INTEGER, row_key BLOB,
          record BLOB NOT NULL, sequence INTEGER NOT NULL);
        CREATE TEMP TABLE IF NOT EXISTS _syncline_unsealed_state AS SELECT 0 AS change_count;
        CREATE INDEX IF NOT EXISTS temp._syncline_unsealed_row ON _syncline_unsealed(table_id, row_key)""");
  }

  /** Passes each key of {@code table} that has unsealed edits to {@code consumer}, in order. */
  public void forEachKey(Table table, Consumer<RowKey> consumer) {
    database.forEachRow(
        "SELECT DISTINCT row_key FROM temp._syncline_unsealed WHERE table_id = ? ORDER BY row_key",
        row -> consumer.accept(RowKey.fromBytes(row.getBytes(0))),
        table.getId());
  }

  /** Returns the outbox sequence of the row's last edit, or 0. Callable like {@link #findEdits}. */
  public synchronized long findLastSequence(Table table, RowKey key) {
    return database.queryLong(
        "SELECT max(sequence) FROM temp._syncline_unsealed WHERE table_id = ? AND row_key = ?",
        table.getId(),
        key.getBytes());
  }

  public Mark getMark() {
    return new Mark(
        generation, database.queryLong("SELECT max(rowid) FROM temp._syncline_unsealed"));
  }

  /**
   * Returns the sorted keys of the edits after {@code mark} by table id, or empty if earlier edits
   * have changed.
   */
  public Optional<Map<Integer, List<RowKey>>> findKeysAfter(Mark mark) {
    if (mark.generation() != generation && mark.rowid() > 0) {
      return Optional.empty();
    }
    Map<Integer, List<RowKey>> keysByTableId = new TreeMap<>();
    database.forEachRow(
        "SELECT DISTINCT table_id, row_key FROM temp._syncline_unsealed NOT INDEXED WHERE rowid > ? ORDER BY 1, 2",
        row ->
            keysByTableId
                .computeIfAbsent(row.getInt(0), tableId -> new ArrayList<>())
                .add(RowKey.fromBytes(row.getBytes(1))),
        mark.rowid());
    return Optional.of(keysByTableId);
  }

  /**
   * Returns the join of the row's unsealed edits, or null. Ascending keys need few queries. Several
   * threads may call it while nothing else uses the connection.
   */
  public @Nullable RowState findEdits(Table table, RowKey key) {
    if (tableIds.isEmpty() || !tableIds.contains(table.getId())) {
      return null;
    }
    KeyGap gap = gapsByTableId.get(table.getId());
    return gap != null && gap.containsKey(key) ? null : queryEdits(table, key);
  }

  private synchronized @Nullable RowState queryEdits(Table table, RowKey key) {
    RowKey nextKey =
        database
            .queryFirst(
                "SELECT row_key FROM temp._syncline_unsealed WHERE table_id = ? AND row_key >= ? ORDER BY row_key LIMIT 1",
                row -> RowKey.fromBytes(row.getBytes(0)),
                table.getId(),
                key.getBytes())
            .orElse(null);
    if (!key.equals(nextKey)) {
      gapsByTableId.put(table.getId(), new KeyGap(key, nextKey));
      return null;
    }
    ValueSpool spool = new ValueSpool(database);
    RowState[] edits = {RowState.ofUpdate(key, List.of())};
    database.forEachRow(
        "SELECT record FROM temp._syncline_unsealed WHERE table_id = ? AND row_key = ?",
        row ->
            edits[0] =
                edits[0].join(
                    spool.addValues(
                        RowClockCodec.readRecord(table, key, new ByteReader(row.getBytes(0))))),
        table.getId(),
        key.getBytes());
    return edits[0];
  }
}
