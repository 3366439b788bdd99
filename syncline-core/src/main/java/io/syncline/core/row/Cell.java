package io.syncline.core.row;

import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * One write to one column.
 *
 * @param value null only in a row clock, where it means that the application's table holds the
 *     value; SQL NULL is {@link Value#NULL}
 */
public record Cell(int columnId, Timestamp timestamp, @Nullable Value value) {
  public Value requireValue() {
    return Objects.requireNonNull(value, "the cell's value was not loaded");
  }
}
