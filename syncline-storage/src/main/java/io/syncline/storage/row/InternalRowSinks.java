package io.syncline.storage.row;

import io.syncline.core.codec.ByteReader;
import io.syncline.core.codec.ByteWriter;
import io.syncline.core.codec.ValueCodec;
import io.syncline.core.value.Value;
import io.syncline.pages.RowEditor;
import io.syncline.pages.RowSink;
import io.syncline.pages.StreamTransaction;
import io.syncline.pages.sqlite.Statement;
import io.syncline.storage.sqlite.InternalRowWriter;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Streams rows of Syncline's own tables to the page writer, which has them after {@link #close}. A
 * table without a primary key must have exactly one row. Used by one thread at a time.
 */
public final class InternalRowSinks implements InternalRowWriter, AutoCloseable {
  // An operation is one of these bytes, and then a counted list of the row's values.
  private static final int REPLACE = 0;
  private static final int INSERT_IF_ABSENT = 1;
  private static final int CANCEL = 2;

  private static final Object[] NO_VALUES = {};

  private final StreamTransaction transaction;
  private final Map<String, InternalTable> tables;
  private final Map<String, RowSink> sinksByTable = new TreeMap<>();
  private final ByteWriter operation = new ByteWriter();

  public InternalRowSinks(StreamTransaction transaction, Map<String, InternalTable> tables) {
    this.transaction = transaction;
    this.tables = tables;
  }

  public InternalTable getTable(String tableName) {
    return Objects.requireNonNull(tables.get(tableName), tableName);
  }

  @Override
  public void putRow(String tableName, @Nullable Object... values) {
    addOperation(tableName, toValues(getTable(tableName).selectKey(values)), REPLACE, values);
  }

  /** Like {@link #putRow}, but keeps a stored row. */
  public void addRow(String tableName, @Nullable Object... values) {
    addOperation(
        tableName, toValues(getTable(tableName).selectKey(values)), INSERT_IF_ABSENT, values);
  }

  @Override
  public void deleteRow(String tableName, Object... keyValues) {
    addOperation(tableName, toValues(keyValues), REPLACE, NO_VALUES);
  }

  /** Makes the row stay as it is stored, whatever was written for it before. */
  public void cancelRow(String tableName, List<Value> key) {
    addOperation(tableName, key, CANCEL, NO_VALUES);
  }

  private void addOperation(
      String tableName, List<Value> key, int kind, @Nullable Object[] values) {
    operation.clear();
    operation.writeByte(kind);
    writeValues(values, operation);
    sinksByTable.computeIfAbsent(tableName, this::openSink).addRow(key, operation);
  }

  private RowSink openSink(String tableName) {
    return transaction.openSink(
        tableName, List.of(), getTable(tableName).columnNames(), InternalRowSinks::resolveRow);
  }

  private static void resolveRow(ByteReader operation, RowEditor row) {
    int kind = operation.readByte();
    if (kind == REPLACE || (kind == INSERT_IF_ABSENT && !row.isStored())) {
      replaceRow(row, readValues(operation));
    }
  }

  /** Gives {@code row} one value per column, or deletes it if {@code values} is empty. */
  static void replaceRow(RowEditor row, List<Value> values) {
    for (int index = 0; index < values.size(); index++) {
      row.setValue(index, values.get(index));
    }
    if (values.isEmpty()) {
      row.deleteRow();
    } else {
      row.insertRow();
    }
  }

  private static List<Value> toValues(@Nullable Object[] objects) {
    Value[] values = new Value[objects.length];
    Arrays.setAll(values, index -> Statement.toValue(objects[index]));
    return Arrays.asList(values);
  }

  /** Writes the count of {@code values}, and then each of them. */
  public static void writeValues(@Nullable Object[] values, ByteWriter record) {
    record.writeVarint(values.length);
    for (Object value : values) {
      ValueCodec.writeValue(Statement.toValue(value), record);
    }
  }

  public static List<Value> readValues(ByteReader reader) {
    Value[] values = new Value[reader.readInt("valueCount")];
    Arrays.setAll(values, index -> ValueCodec.readValue(reader));
    return Arrays.asList(values);
  }

  @Override
  public void close() {
    sinksByTable.values().forEach(RowSink::close);
    sinksByTable.clear();
  }
}
