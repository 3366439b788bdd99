package io.syncline.planner.correction;

import io.syncline.core.codec.Hash;
import io.syncline.core.row.RowKey;
import io.syncline.storage.batch.LateEditQueue.Row;
import java.nio.charset.StandardCharsets;
import java.util.Comparator;

/** One row of one table, in any schema version. */
record RowId(int tableId, RowKey key) {
  static final Comparator<RowId> KEY_ORDER =
      Comparator.comparingInt(RowId::tableId).thenComparing(RowId::key);

  static RowId of(Row row) {
    return new RowId(row.tableId(), row.state().key());
  }

  /** Returns a hash of this row and {@code detail}, which is the same in every process. */
  long computeHash(String detail) {
    return Hash.compute((tableId + " " + key + " " + detail).getBytes(StandardCharsets.UTF_8))
        .high();
  }
}
