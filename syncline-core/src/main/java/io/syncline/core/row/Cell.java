package io.syncline.core.row;

import io.syncline.core.value.Value;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * One write to one column.
 *
 * @param value null only in a row clock, where it means that the application's table holds the
 *     value; SQL NULL is {@link Value#NULL}
 * @param replacedTime the {@link ReplacedTime} of the value that the author overwrote
 */
public record Cell(
    int columnId, Timestamp timestamp, @Nullable Value value, Timestamp replacedTime) {
  /** Creates a cell whose {@code replacedTime} is unknown. */
  public Cell(int columnId, Timestamp timestamp, @Nullable Value value) {
    this(columnId, timestamp, value, ReplacedTime.UNKNOWN);
  }

  public Value requireValue() {
    return Objects.requireNonNull(value, "the cell's value was not loaded");
  }

  public Cell withValue(@Nullable Value newValue) {
    return new Cell(columnId, timestamp, newValue, replacedTime);
  }

  public Cell withReplacedTime(Timestamp time) {
    return new Cell(columnId, timestamp, value, time);
  }
}
