package io.syncline.storage.integrity;

import io.syncline.core.row.RowKey;
import io.syncline.core.row.RowState;
import io.syncline.core.schema.Catalog;
import io.syncline.core.schema.Table;
import io.syncline.pages.sqlite.Database;
import io.syncline.storage.outbox.EditCursor;
import io.syncline.storage.outbox.Outbox;
import io.syncline.storage.row.RowClocks;
import io.syncline.storage.row.RowValues;
import io.syncline.storage.row.TableRows;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Reads the merged states of rows, with their values. Use it on one snapshot, in ascending row
 * order.
 */
public final class RowStateReader implements AutoCloseable {
  private final Database database;
  private final RowClocks clocks;
  private final Set<RowReference> shadowedRows;
  private final Map<RowReference, RowState> unsealedEdits = new HashMap<>();
  private @Nullable OpenTable openTable;

  private record OpenTable(int tableId, RowClocks.Cursor clocks, TableRows rows) {}

  /** Ignores unsealed edits. */
  public RowStateReader(Database database) {
    this.database = database;
    clocks = new RowClocks(database);
    shadowedRows =
        new HashSet<>(
            database.queryList(
                "SELECT table_id, row_key FROM _syncline_shadowed",
                row -> new RowReference(row.getInt(0), RowKey.fromBytes(row.getBytes(1)))));
  }

  /** Also reads the unsealed edits of {@code rows}. */
  public RowStateReader(
      Database database, Outbox outbox, Catalog catalog, Collection<RowReference> rows) {
    this(database);
    if (!outbox.isEmpty()) {
      Set<RowReference> selectedRows = new HashSet<>(rows);
      try (EditCursor edits = outbox.readEdits(catalog)) {
        edits.forEachRemaining(
            edit -> {
              RowReference row = new RowReference(edit.tableId(), edit.change().key());
              if (selectedRows.contains(row)) {
                unsealedEdits.merge(row, edit.change(), RowState::join);
              }
            });
      }
    }
  }

  public boolean isShadowed(RowReference row) {
    return shadowedRows.contains(row);
  }

  public @Nullable RowState findUnsealedEdits(RowReference row) {
    return unsealedEdits.get(row);
  }

  public boolean containsRow(Table table, RowKey key) {
    return openTable(table).rows.containsRow(key);
  }

  /** Unless the row is shadowed, the values are those after its unsealed edits. */
  public RowState readState(Table table, RowKey key) {
    OpenTable opened = openTable(table);
    RowState clock = opened.clocks.findClock(key);
    return clock != null && isShadowed(new RowReference(table.getId(), key))
        ? clock
        : RowValues.completeClock(table, key, clock, opened.rows.findValues(key));
  }

  private OpenTable openTable(Table table) {
    if (openTable == null || openTable.tableId != table.getId()) {
      close();
      openTable =
          new OpenTable(table.getId(), clocks.openCursor(table), new TableRows(database, table));
    }
    return openTable;
  }

  @Override
  public void close() {
    if (openTable != null) {
      openTable.rows.close();
      openTable = null;
    }
  }
}
