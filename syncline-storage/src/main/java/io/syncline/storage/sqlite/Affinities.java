package io.syncline.storage.sqlite;

import io.syncline.core.schema.Affinity;
import io.syncline.core.util.Text;
import io.syncline.core.value.Value;
import io.syncline.pages.sqlite.Database;

/** Has SQLite apply a column affinity to a value. */
public final class Affinities {
  private Affinities() {}

  /** Returns what a column with {@code affinity} stores for {@code value}. */
  public static Value convertValue(Database database, Value value, Affinity affinity) {
    database.execute(
        "CREATE TEMP TABLE IF NOT EXISTS _syncline_affinity(text TEXT, numeric NUMERIC, integer INTEGER, real REAL, blob BLOB)");
    database.execute(
        Text.format("REPLACE INTO temp._syncline_affinity(rowid, %s) VALUES (1, ?)", affinity),
        value);
    return database
        .queryFirst(
            Text.format("SELECT %s FROM temp._syncline_affinity", affinity), row -> row.getValue(0))
        .orElseThrow();
  }
}
