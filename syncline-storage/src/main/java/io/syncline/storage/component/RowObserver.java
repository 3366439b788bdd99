package io.syncline.storage.component;

import io.syncline.core.row.RowState;
import io.syncline.core.schema.Column;

/** Observes one range of ascending keys of a table. */
public interface RowObserver {
  /** Called for each row whose clock is written, before the row is written. */
  void observeRow(ResolvedRow row);

  /** Called before {@link #observeRow} if the transform of {@code column} fails on {@code row}. */
  default void observeFailedExpression(Column column, RowState row) {}

  /** Called after the range's last row. */
  default void finishRange() {}
}
