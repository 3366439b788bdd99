package io.syncline.storage.row;

import io.syncline.core.codec.ByteReader;
import io.syncline.core.codec.ByteWriter;
import io.syncline.core.row.RowKey;
import io.syncline.core.row.RowState;
import io.syncline.core.schema.Table;
import io.syncline.core.value.Value;
import io.syncline.pages.RowSink;
import io.syncline.pages.StreamTransaction;
import io.syncline.pages.file.PageWriteAbortedException;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Streams the operations on one table to the page writer, which has them after {@link #close}. It
 * reads the transaction's snapshot, and each operation replaces any earlier one on its key.
 *
 * <p>A record is an {@link OperationCodec} operation. That of an UPDATE ends with the row's key.
 */
public final class StreamedTableWriter implements TableWriter {
  /** The page writer holds several copies of a row on the heap. */
  private static final long MAX_ROW_BYTES = Runtime.getRuntime().maxMemory() / 12;

  private final Table table;
  private final OperationCodec codec;
  private final StoredRows storedRows;
  private final RowSink sink;
  private final boolean isRepeated;
  private final ByteWriter record = new ByteWriter();

  /**
   * Opens {@code table}.
   *
   * @param isRepeated whether its rows can have earlier operations; otherwise updated rows are
   *     assumed to exist, which saves a read of each
   * @param missingRowListener receives, on any thread and perhaps repeatedly, the key of each
   *     UPDATE whose row is absent
   */
  public StreamedTableWriter(
      Table table,
      StreamTransaction transaction,
      boolean isRepeated,
      Consumer<RowKey> missingRowListener) {
    this.table = table;
    this.isRepeated = isRepeated;
    OperationCodec tableCodec = new OperationCodec(table);
    codec = tableCodec;
    storedRows = codec.openStoredRows(transaction);
    sink =
        transaction.openSink(
            table.getName(),
            codec.listKeyColumnNames(),
            codec.listColumnNames(),
            (operation, row) -> {
              if (!tableCodec.applyOperation(operation, row)) {
                missingRowListener.accept(
                    RowKey.fromBytes(operation.readBytes(operation.getRemaining())));
              }
            });
  }

  @Override
  public boolean mayContainUpdatedRow(RowKey key) {
    return !isRepeated || containsRow(key);
  }

  @Override
  public boolean containsRow(RowKey key) {
    return storedRows.containsRow(key);
  }

  @Override
  public @Nullable List<Value> findValues(RowKey key) {
    return storedRows.findValues(key);
  }

  @Override
  public boolean writeRow(RowState change, @Nullable RowOperation operation) {
    if (operation == null && !isRepeated) {
      return true;
    }
    RowKey key = change.key();
    boolean isUpdate = operation != null && operation.kind() == RowOperation.Kind.UPDATE;
    if (isUpdate && !mayContainUpdatedRow(key)) {
      return false;
    } else if (ValueSpool.countValueBytes(change) > MAX_ROW_BYTES) {
      throw new PageWriteAbortedException(
          "a row of table " + table.getName() + " exceeds " + MAX_ROW_BYTES + " bytes");
    }
    record.clear();
    codec.writeOperation(operation, record);
    if (isUpdate) {
      record.writeBytes(key.getBytes());
    }
    addRecord(key.toStoredKey(table));
    return true;
  }

  private void addRecord(RowKey storedKey) {
    ByteReader reader = new ByteReader(storedKey.getBytes());
    int tag = reader.readByte();
    if (table.getKeyColumns().size() == 1 && RowKey.isIntegerTag(tag)) {
      sink.addRow(RowKey.readInteger(tag, reader), record);
    } else {
      sink.addRow(storedKey.getValues(), record);
    }
  }

  @Override
  public void close() {
    sink.close();
  }
}
