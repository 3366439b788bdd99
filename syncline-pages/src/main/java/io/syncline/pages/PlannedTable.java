package io.syncline.pages;

import io.syncline.core.value.Value;
import io.syncline.pages.OperationResolver.Source;
import io.syncline.pages.btree.EditSet;
import io.syncline.pages.btree.EntryCursor;
import io.syncline.pages.btree.PlannedPages;
import io.syncline.pages.btree.PlannedTree;
import io.syncline.pages.btree.RecordBuilder;
import io.syncline.pages.btree.RecordReader;
import io.syncline.pages.btree.SearchKey;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;

/** The planned B-trees of one table and its indexes. Used by one task at a time. */
final class PlannedTable {
  TableLayout layout;
  final StreamContext context;
  final PlannedTree rows;
  final List<IndexStream> indexes = new ArrayList<>();

  /** The index that maps a key to a rowid, or null if the table is ordered by the key. */
  final @Nullable IndexStream rowidIndex;

  /** The greatest rowid of any snapshot so far. The planned new rows have greater ones. */
  long maxStoredRowid;

  private long maxAssignedRowid;
  private long rowCountChange;
  private boolean hasInserted;

  PlannedTable(TableLayout layout, StreamContext context, PlannedPages pages) {
    this.layout = layout;
    this.context = context;
    rows = new PlannedTree(pages, layout.rootPageNumber, layout.tableOrder, layout.keySlots.length);
    IndexStream keyIndex = null;
    for (IndexLayout index : layout.indexes) {
      boolean isKeyIndex = layout.keyIndex != null && index.name().equals(layout.keyIndex.name());
      indexes.add(new IndexStream(index, isKeyIndex, pages, context.space()));
      keyIndex = isKeyIndex ? indexes.get(indexes.size() - 1) : keyIndex;
    }
    rowidIndex = keyIndex;
  }

  /** {@code newLayout} may differ only in the predicates of indexes. */
  void replaceLayout(TableLayout newLayout) {
    layout = newLayout;
    for (IndexStream index : indexes) {
      index.layout =
          newLayout.indexes.stream()
              .filter(other -> other.name().equals(index.layout.name()))
              .findFirst()
              .orElseThrow();
    }
  }

  /** Replaces the planned row of each key with the result of its operation on the snapshot's. */
  void applyOperations(EditSet operations, List<Source> sources) {
    boolean isDetached = rows.isDetached();
    try (EditSet located = rows.createEditSet(context.space())) {
      if (rowidIndex != null) {
        maxStoredRowid =
            Math.max(maxStoredRowid, findMaxRowid(rows.openSnapshotCursor()).orElse(0));
        maxAssignedRowid =
            new RowidSorter(rowidIndex, context, operations, located)
                .sortOperations(Math.max(maxAssignedRowid, maxStoredRowid));
      }
      rows.applyEdits(
          rowidIndex != null ? located : operations,
          () ->
              new OperationResolver(this, sources, isDetached ? rows.openSnapshotCursor() : null));
    }
    context
        .tasks()
        .runEach(indexes.stream().filter(IndexStream::hasEdits).toList(), IndexStream::applyEdits);
  }

  static OptionalLong findMaxRowid(EntryCursor cursor) {
    cursor.seekLastEntry();
    return cursor.hasEntry() ? OptionalLong.of(cursor.getRowid()) : OptionalLong.empty();
  }

  IndexEditor openIndexEditor() {
    return new IndexEditor(layout, indexes, context.bufferSize());
  }

  /** Thread-safe. */
  synchronized void recordRows(long countChange, boolean isAnyInserted) {
    rowCountChange += countChange;
    hasInserted |= isAnyInserted;
  }

  synchronized long getRowCountChange() {
    return rowCountChange;
  }

  /** Returns the greatest rowid if the table has AUTOINCREMENT and rows were inserted. */
  synchronized OptionalLong findSequenceCounter() {
    return layout.isAutoincrement && hasInserted
        ? findMaxRowid(rows.openPlannedCursor())
        : OptionalLong.empty();
  }

  /** Stores, by the name of an enforcing index, the keys of the rows that it must exempt. */
  void findDuplicateKeys(Map<String, List<List<Value>>> keysByIndexName) {
    for (IndexStream index : indexes) {
      List<byte[]> entries = index.listSurplusEntries();
      if (!entries.isEmpty()) {
        EntryCursor cursor = rows.openPlannedCursor();
        keysByIndexName.put(
            index.layout.name(),
            entries.stream().map(entry -> readKey(index.layout, entry, cursor)).toList());
      }
    }
  }

  /** Returns the key in {@link #rows} of the row that has an entry of {@code index}. */
  SearchKey locateRow(IndexLayout index, byte[] entry) {
    RecordReader fields = new RecordReader(index.fieldSlots().length);
    fields.parseRecord(entry, 0, entry.length);
    List<Integer> entrySlots = Arrays.stream(index.fieldSlots()).boxed().toList();
    SearchKey key = new SearchKey();
    if (layout.tableOrder != null) {
      RecordBuilder builder = new RecordBuilder();
      for (int field = 0; field < layout.keySlots.length; field++) {
        builder.addValue(fields.getValue(entrySlots.lastIndexOf(layout.fieldColumns[field])));
      }
      int size = builder.buildRecordInBuffer();
      key.setRecord(builder.getBuffer(), size);
    } else if (fields.getValue(entrySlots.size() - 1) instanceof Value.IntegerValue rowid) {
      key.setRowid(rowid.value());
    }
    return key;
  }

  /** Returns the key, as it is stored, of the row that has an entry of {@code index}. */
  private List<Value> readKey(IndexLayout index, byte[] entry, EntryCursor cursor) {
    SearchKey key = locateRow(index, entry);
    if (layout.keyIndex == null) {
      return List.of(Value.ofInteger(key.getRowid()));
    }
    byte[] record = Objects.requireNonNull(cursor.findPayload(key), index.name());
    StoredRow row = new StoredRow(layout);
    row.loadRecord(key.getRowid(), record, 0, record.length);
    return Arrays.stream(layout.keySlots).mapToObj(row::getVisibleValue).toList();
  }
}
