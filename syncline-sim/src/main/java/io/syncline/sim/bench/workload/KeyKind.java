package io.syncline.sim.bench.workload;

import io.syncline.core.value.Value;
import io.syncline.pages.sqlite.Statement;
import java.util.List;
import java.util.UUID;

/** Maps a row index to a primary key and back. */
public enum KeyKind {
  INTEGER,
  COMPOSITE,
  RANDOM_UUID;

  private static final int LINES_PER_ID = 4;

  public List<String> getColumnNames() {
    return this == COMPOSITE ? List.of("id", "line") : List.of("id");
  }

  String getDeclaration() {
    return this == RANDOM_UUID ? "TEXT NOT NULL" : "INTEGER NOT NULL";
  }

  List<Value> createKey(int tableIndex, long rowIndex) {
    return switch (this) {
      case INTEGER -> List.of(Value.ofInteger(rowIndex));
      case COMPOSITE ->
          List.of(
              Value.ofInteger(rowIndex / LINES_PER_ID), Value.ofInteger(rowIndex % LINES_PER_ID));
      case RANDOM_UUID -> {
        long highBits = Seeds.deriveSeed(tableIndex, rowIndex);
        yield List.of(
            Value.ofText(new UUID(highBits, rowIndex ^ Seeds.deriveSeed(highBits, 0)).toString()));
      }
    };
  }

  /** Inverts {@link #createKey} for a row whose first values are the key. */
  long decodeRowIndex(Statement row) {
    return switch (this) {
      case INTEGER -> row.getLong(0);
      case COMPOSITE -> row.getLong(0) * LINES_PER_ID + row.getLong(1);
      case RANDOM_UUID -> {
        UUID key = UUID.fromString(row.getString(0));
        yield key.getLeastSignificantBits() ^ Seeds.deriveSeed(key.getMostSignificantBits(), 0);
      }
    };
  }
}
