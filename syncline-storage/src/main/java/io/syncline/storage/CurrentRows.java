package io.syncline.storage;

import io.syncline.core.row.RowKey;
import io.syncline.core.row.RowState;
import io.syncline.core.schema.Table;
import io.syncline.pages.sqlite.Database;
import io.syncline.storage.integrity.RowReference;
import io.syncline.storage.integrity.RowVersion;
import io.syncline.storage.outbox.EditCursor;
import io.syncline.storage.row.RowValues;
import java.util.HashMap;
import java.util.Map;

/** Reads a replica's rows with the timestamps of their merged and their unsealed writes. */
final class CurrentRows {
  private final Database database;
  private final Map<RowReference, RowState> unsealedRows = new HashMap<>();

  /** Call it in a transaction or on a snapshot. */
  CurrentRows(Replica replica) {
    database = replica.getDatabase();
    try (EditCursor edits = replica.getOutbox().readEdits(replica.getSchema().getCatalog())) {
      edits.forEachRemaining(
          edit ->
              unsealedRows.merge(
                  new RowReference(edit.tableId(), edit.change().key()),
                  edit.change(),
                  RowState::join));
    }
  }

  RowState readRow(Table table, RowKey key) {
    RowVersion stored = database.callInSnapshot(() -> RowVersion.readVersion(database, table, key));
    RowState row = RowValues.completeClock(table, key, stored.clock(), stored.values());
    return row.join(unsealedRows.getOrDefault(stored.getReference(), row));
  }
}
