package io.syncline.storage.schema.publish;

import static io.syncline.core.sql.SqlText.quoteIdentifier;

import io.syncline.core.row.RowKey;
import io.syncline.core.schema.Table;
import io.syncline.core.value.Value;
import io.syncline.storage.capture.KeyLayout;
import io.syncline.storage.row.RowClocks;
import io.syncline.storage.schema.ReplicaSchema;
import io.syncline.storage.schema.definition.TableInfo;
import io.syncline.storage.sqlite.Database;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.LongAccumulator;

/**
 * Finds the keys of deleted rows that SQLite would assign again. The AUTOINCREMENT counter lacks
 * adopted keys, and a rebuild resets it.
 */
final class DeletedKeys {
  private final ReplicaSchema replica;
  private final Database database;
  private final Map<String, Long> maxKeysByTable = new HashMap<>();

  /** {@code replica} has no unsealed edits. */
  DeletedKeys(ReplicaSchema replica) {
    this.replica = replica;
    database = replica.getDatabase();
  }

  /** Returns the largest deleted INTEGER PRIMARY KEY above the rows of {@code tableName}, or 0. */
  long findMaxKey(String tableName) {
    return maxKeysByTable.computeIfAbsent(
        tableName,
        name ->
            replica
                .getCatalog()
                .findLiveTable(name)
                .filter(table -> TableInfo.readTable(database, table.getName()).hasRowidAlias())
                .map(this::scanTombstones)
                .orElse(0L));
  }

  private long scanTombstones(Table table) {
    long maxRowid =
        database.queryLong("SELECT max(rowid) FROM " + quoteIdentifier(table.getName()));
    LongAccumulator maxKey = new LongAccumulator(Math::max, 0);
    new RowClocks(database)
        .forEachClock(
            table,
            RowKey.of(table, List.of(Value.ofInteger(maxRowid))),
            clock -> {
              if (clock.key().getValues().get(0) instanceof Value.IntegerValue key
                  && key.value()
                      < KeyLayout.MIN_LARGE_KEY / 2) { // Deleting larger keys frees them.
                maxKey.accumulate(key.value());
              }
              return true;
            });
    return maxKey.get();
  }
}
