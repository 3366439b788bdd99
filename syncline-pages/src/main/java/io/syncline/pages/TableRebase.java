package io.syncline.pages;

import io.syncline.core.value.Value;
import io.syncline.pages.btree.EditCursor;
import io.syncline.pages.btree.EditSet;
import io.syncline.pages.btree.EntryCursor;
import io.syncline.pages.btree.EntryResolver;
import io.syncline.pages.btree.RecordBuilder;
import io.syncline.pages.btree.RecordReader;
import io.syncline.pages.btree.SearchKey;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Gives a planned table the new snapshot's version of each row that clients have changed, whatever
 * was planned for it. Not thread-safe.
 *
 * <p>The indexes first lose the edits that were planned for those rows, and then gain the clients'
 * own entries. Those cannot be derived from the rows, because a row that the plan never read can
 * change unnoticed in its overflow pages.
 */
final class TableRebase {
  private static final byte[] NO_OPERATION = new byte[0];

  private final PlannedTable table;
  private final TableLayout layout;
  private final EditSet revertedRows;
  private final EditSet.Writer rowWriter;
  private final EditSet.Writer keyWriter;
  private final EntryCursor plannedRows;
  private final @Nullable RowidLookup plannedRowids;
  private final @Nullable RowidLookup storedRowids;
  private final StoredRow row;
  private final RecordBuilder builder = new RecordBuilder();
  private final SearchKey key = new SearchKey();

  private final class Resolver implements EntryResolver {
    private final EntryCursor previousRows = table.rows.openPreviousCursor();
    private final EntryCursor presentRows = table.rows.openSnapshotCursor();
    private final IndexEditor indexEditor = table.openIndexEditor();
    private byte[] payload = NO_OPERATION;

    /** It writes even an equal record, whose old overflow pages may belong to others now. */
    @Override
    public int resolveEntry(EditCursor edit, byte @Nullable [] planned, int offset, int size) {
      byte[] previous = previousRows.findPayload(edit.getKey());
      indexEditor.replaceRecord(
          edit.getKey().getRowid(),
          OperationResolver.extractRecord(planned, offset, size),
          previous);
      table.recordRows((previous != null ? 1 : 0) - (planned != null ? 1 : 0), false);
      byte[] present = presentRows.findPayload(edit.getKey());
      if (present == null) {
        return DELETE;
      }
      payload = present;
      return present.length;
    }

    @Override
    public byte[] getPayload() {
      return payload;
    }

    @Override
    public void close() {
      indexEditor.close();
    }
  }

  /**
   * Also reverts the rows with {@code otherKeys}, and adds the keys of all reverted rows to {@code
   * keys}. Call it from a task.
   */
  static void revertChangedRows(PlannedTable table, List<List<Value>> otherKeys, EditSet keys) {
    TableRebase rebase = new TableRebase(table, keys);
    otherKeys.forEach(rebase::addRow);
    rebase.revertRows();
  }

  private TableRebase(PlannedTable table, EditSet keys) {
    this.table = table;
    layout = table.layout;
    revertedRows = table.rows.createEditSet(table.context.space());
    rowWriter = revertedRows.openWriter(table.context.bufferSize());
    keyWriter = keys.openWriter(table.context.bufferSize());
    plannedRows = table.rows.openPlannedCursor();
    IndexStream index = table.rowidIndex;
    plannedRowids =
        index == null ? null : new RowidLookup(index.layout, index.tree.openPlannedCursor());
    storedRowids =
        index == null ? null : new RowidLookup(index.layout, index.tree.openSnapshotCursor());
    row = new StoredRow(layout);
  }

  private void revertRows() {
    table.rows.visitChanges(this::addChangedRow);
    table.indexes.forEach(this::addRowsOfReplacedEntries);
    if (plannedRowids != null) {
      addOvertakenRows();
    }
    rowWriter.close();
    keyWriter.close();
    try (revertedRows) {
      table.rows.applyEdits(revertedRows, Resolver::new);
    }
    StreamContext context = table.context;
    context.tasks().runEach(table.indexes, index -> index.followClients(context.bufferSize()));
  }

  private void addRow(List<Value> keyValues) {
    keyWriter.addEdit(layout.encodeKey(keyValues, builder, key), NO_OPERATION, 0);
    if (plannedRowids == null || plannedRowids.tryLoadRowid(key)) {
      rowWriter.addEdit(key, NO_OPERATION, 0);
    }
    if (storedRowids != null && storedRowids.tryLoadRowid(key)) {
      rowWriter.addEdit(key, NO_OPERATION, 0);
    }
  }

  private void addChangedRow(long rowid, byte @Nullable [] oldRecord, byte @Nullable [] newRecord) {
    if (layout.keyIndex == null) {
      rowWriter.addEdit(key.setRowid(rowid), NO_OPERATION, 0);
      keyWriter.addEdit(key, NO_OPERATION, 0);
    } else if (plannedRowids == null) {
      addKey(rowid, newRecord != null ? newRecord : oldRecord);
      rowWriter.addEdit(key, NO_OPERATION, 0);
    } else {
      rowWriter.addEdit(key.setRowid(rowid), NO_OPERATION, 0);
      addKey(rowid, plannedRows.findPayload(key));
      addKey(rowid, oldRecord);
      // The plan may have inserted the client's key with another rowid.
      if (addKey(rowid, newRecord) && plannedRowids.tryLoadRowid(key)) {
        rowWriter.addEdit(key, NO_OPERATION, 0);
      }
    }
  }

  /** SQLite versions encode some numbers differently, so an equal row can get another entry. */
  private void addRowsOfReplacedEntries(IndexStream index) {
    EntryCursor storedRows = table.rows.openSnapshotCursor();
    index.tree.visitChanges(
        (unused, oldEntry, newEntry) -> {
          if (oldEntry != null && newEntry != null && !Arrays.equals(oldEntry, newEntry)) {
            SearchKey rowKey = table.locateRow(index.layout, newEntry);
            byte[] record = storedRows.findPayload(rowKey);
            if (record == null) {
              throw index.layout.createMismatchError();
            }
            addChangedRow(rowKey.getRowid(), null, record);
          }
        });
  }

  /** As in SQL, a new row's rowid exceeds all stored ones, so a client's insert can move it. */
  private void addOvertakenRows() {
    long maxRowid = PlannedTable.findMaxRowid(table.rows.openSnapshotCursor()).orElse(0);
    if (maxRowid <= table.maxStoredRowid) {
      return;
    }
    for (plannedRows.seekEntry(key.setRowid(table.maxStoredRowid + 1));
        plannedRows.hasEntry() && plannedRows.getRowid() <= maxRowid;
        plannedRows.advance()) {
      rowWriter.addEdit(key.setRowid(plannedRows.getRowid()), NO_OPERATION, 0);
      addKey(plannedRows.getRowid(), plannedRows.readPayload());
    }
    table.maxStoredRowid = maxRowid;
  }

  /** Loads and adds the key of {@code record}. Returns false for no row, or a key with a NULL. */
  private boolean addKey(long rowid, byte @Nullable [] record) {
    IndexLayout keyIndex = layout.keyIndex;
    if (record == null || keyIndex == null) {
      return false;
    }
    row.loadRecord(rowid, record, 0, record.length);
    for (int field = 0; field < keyIndex.uniqueFieldCount(); field++) {
      builder.addValue(row.getColumnValue(keyIndex.fieldSlots()[field]));
    }
    int size = builder.buildRecordInBuffer();
    keyWriter.addEdit(key.setRecord(builder.getBuffer(), size), NO_OPERATION, 0);
    return !RecordReader.hasNullField(builder.getBuffer(), keyIndex.uniqueFieldCount());
  }
}
