package io.syncline.storage.upgrade;

import io.syncline.core.row.RowKey;
import io.syncline.core.row.RowState;
import io.syncline.core.row.Timestamp;
import io.syncline.core.schema.Affinity;
import io.syncline.core.schema.Table;
import io.syncline.core.value.Value;
import io.syncline.pages.sqlite.Database;
import io.syncline.storage.integrity.RowRepair;
import io.syncline.storage.integrity.RowVersion;
import io.syncline.storage.row.RowClocks;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/**
 * Recognizes a row that this site deleted while release 0.2.0 or earlier sent its untyped text key
 * as a number. Depots accepted that DELETE, but it removed no row.
 */
public final class ConvertedDeletes {
  /** Each numeric text in a key doubles the number of keys to examine. */
  private static final int MAX_KEY_COUNT = 256;

  private final Database database;
  private final int siteId;

  public ConvertedDeletes(Database database, int siteId) {
    this.database = database;
    this.siteId = siteId;
  }

  /** Returns whether such a DELETE explains why only the other site has the row. */
  public boolean explainsDifference(RowRepair repair) {
    RowVersion row = repair.compared();
    RowVersion other = repair.other();
    if ((repair.action() != RowRepair.Action.REPLACE && repair.action() != RowRepair.Action.LIST)
        || row.values() != null
        || other == null
        || other.values() == null) {
      return false;
    }
    Timestamp insertTime = other.clock() == null ? null : other.clock().insertTime();
    for (RowKey key : listConvertedKeys(row.table(), row.key())) {
      RowState clock = new RowClocks(database).findClock(row.table(), key);
      Timestamp deleteTime =
          clock == null || clock.insertTime() != null ? null : clock.deleteTime();
      if (deleteTime != null
          && deleteTime.siteId() == siteId
          && (insertTime == null || deleteTime.isAfter(insertTime))) {
        return true;
      }
    }
    return false;
  }

  List<RowKey> listConvertedKeys(Table table, RowKey key) {
    List<Value> values = key.getValues();
    List<List<Value>> keys = new ArrayList<>(List.of(values));
    for (int index = 0; index < values.size() && keys.size() < MAX_KEY_COUNT; index++) {
      Optional<Value> number = convertValue(table, index, values.get(index));
      if (number.isPresent()) {
        for (List<Value> original : List.copyOf(keys)) {
          List<Value> converted = new ArrayList<>(original);
          converted.set(index, number.get());
          keys.add(converted);
        }
      }
    }
    return keys.stream().skip(1).map(converted -> RowKey.of(table, converted)).toList();
  }

  /** SQLite converted only the keys of a table that a foreign key references. */
  private Optional<Value> convertValue(Table table, int keyIndex, Value value) {
    if (!(value instanceof Value.TextValue)
        || table.getKeyColumns().get(keyIndex).affinity() != Affinity.BLOB) {
      return Optional.empty();
    }
    return database.queryFirst(
        """
        SELECT CAST(?1 AS NUMERIC) FROM sqlite_schema AS child, pragma_foreign_key_list(child.name) AS reference
        WHERE ?1 = CAST(?1 AS NUMERIC) AND child.type = 'table' AND reference."table" = ?2 COLLATE NOCASE""",
        row -> row.getValue(0),
        value,
        table.getName());
  }
}
