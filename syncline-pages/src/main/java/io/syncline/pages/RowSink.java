package io.syncline.pages;

import io.syncline.core.codec.ByteWriter;
import io.syncline.core.value.Value;
import io.syncline.pages.btree.EditSet;
import io.syncline.pages.btree.RecordBuilder;
import io.syncline.pages.btree.SearchKey;
import io.syncline.pages.btree.StreamTasks;
import io.syncline.pages.sort.SortSpace;
import java.util.List;

/**
 * Collects operations on rows of one table, in any order; ascending keys need no sort. They join
 * the transaction when the sink is closed, and replace earlier operations on the same keys. Not
 * thread-safe.
 */
public final class RowSink implements AutoCloseable {
  private final TableLayout layout;
  private final int sourceIndex;
  private final EditSet.Writer writer;
  private final SortSpace space;
  private final SearchKey searchKey = new SearchKey();
  private final RecordBuilder builder = new RecordBuilder();

  /**
   * Twice the source's index and the caller's bytes; or one more, and their size and identifier.
   */
  private final ByteWriter storedOperation = new ByteWriter();

  RowSink(TableLayout layout, int sourceIndex, EditSet.Writer writer, SortSpace space) {
    this.space = space;
    this.layout = layout;
    this.sourceIndex = sourceIndex;
    this.writer = writer;
  }

  /** Adds a copy of {@code operation} for the row whose key is one integer. */
  public void addRow(long key, ByteWriter operation) {
    if (layout.keyIndex == null) {
      addOperation(searchKey.setRowid(key), operation);
    } else {
      addRow(List.of(Value.ofInteger(key)), operation);
    }
  }

  /** Adds a copy of {@code operation} for the row with these values of the key columns. */
  public void addRow(List<Value> key, ByteWriter operation) {
    try {
      addOperation(layout.encodeKey(key, builder, searchKey), operation);
    } catch (RuntimeException e) {
      throw PlanningErrors.translateError(e);
    }
  }

  private void addOperation(SearchKey key, ByteWriter operation) {
    StreamTasks.checkRecordSize(operation.getSize());
    storedOperation.clear();
    if (space.isLargeValue(operation.getSize())) {
      storedOperation.writeVarint(2L * sourceIndex + 1);
      storedOperation.writeVarint(operation.getSize());
      storedOperation.writeVarint(space.storeValue(operation.getBuffer(), operation.getSize()));
    } else {
      storedOperation.writeVarint(2L * sourceIndex);
      storedOperation.writeBytes(operation.getBuffer(), 0, operation.getSize());
    }
    writer.addEdit(key, storedOperation.getBuffer(), storedOperation.getSize());
  }

  /** Idempotent. */
  @Override
  public void close() {
    writer.close();
  }
}
