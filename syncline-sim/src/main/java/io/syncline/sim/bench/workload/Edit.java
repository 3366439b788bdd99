package io.syncline.sim.bench.workload;

import io.syncline.core.row.Timestamp;
import io.syncline.core.value.Value;

/**
 * One row-level change. Its values are derived from {@code valueSeed}.
 *
 * @param clock wall milliseconds shifted left by 16 bits, plus the position in the millisecond
 * @param columnMask the written columns, empty for a delete
 */
public record Edit(
    Author author,
    long clock,
    Kind kind,
    TableSpec table,
    long rowIndex,
    long columnMask,
    long valueSeed,
    boolean endsTransaction) {

  /** The statement type. */
  public enum Kind {
    INSERT,
    UPDATE,
    DELETE
  }

  public long getEpochMillis() {
    return Timestamp.toEpochMillis(clock);
  }

  public Value generateValue(int columnIndex) {
    return table.generateValue(columnIndex, valueSeed, rowIndex);
  }
}
