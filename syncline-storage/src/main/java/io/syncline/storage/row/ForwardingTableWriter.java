package io.syncline.storage.row;

import io.syncline.core.row.RowKey;
import io.syncline.core.row.RowState;
import io.syncline.core.schema.Table;
import io.syncline.core.value.Value;
import io.syncline.pages.sqlite.Database;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Passes each operation to a {@link RowChangeSink} that writes it later in the transaction. */
public final class ForwardingTableWriter implements TableWriter {
  private final Table table;
  private final TableRows rows;
  private final RowChangeSink target;

  public ForwardingTableWriter(Database database, Table table, RowChangeSink target) {
    this.table = table;
    this.target = target;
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
    if (operation != null) {
      target.onRowChange(table, change, operation, this);
    }
    return true;
  }

  @Override
  public void close() {
    rows.close();
  }
}
