package io.syncline.storage.row;

import io.syncline.core.row.RowKey;
import io.syncline.core.row.RowState;
import io.syncline.core.schema.Table;
import io.syncline.core.value.Value;
import io.syncline.pages.sqlite.Database;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Writes rows with SQL statements, so the connection's triggers fire. */
public final class SqlTableWriter implements TableWriter {
  private final TableRows rows;

  /** {@code database} must be in a write transaction during each {@link #writeRow}. */
  public SqlTableWriter(Database database, Table table) {
    rows = new TableRows(database, table);
  }

  @Override
  public boolean containsRow(RowKey key) {
    return rows.containsRow(key);
  }

  @Override
  public @Nullable List<Value> findValues(RowKey key) {
    return rows.findValues(key);
  }

  @Override
  public boolean writeRow(RowState change, @Nullable RowOperation operation) {
    if (operation == null) {
      return true;
    }
    RowKey key = operation.key();
    return switch (operation.kind()) {
      // An INSERT fires BEFORE INSERT triggers even if the key exists.
      case UPSERT ->
          rows.containsRow(key)
              ? rows.updateRow(key, operation.cells())
              : rows.insertRow(RowState.ofUpdate(key, operation.cells()));
      case UPDATE -> rows.updateRow(key, operation.cells());
      case DELETE -> rows.deleteRow(key) || !rows.containsRow(key);
    };
  }

  @Override
  public void close() {
    rows.close();
  }
}
