package io.syncline.core.row;

import io.syncline.core.schema.Column;
import io.syncline.core.value.Value;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Evaluates the derivations of one table. */
public interface DerivationEvaluator {
  /**
   * Returns the result of {@code column}'s expression with the column's affinity, or null if the
   * expression fails.
   *
   * @param sourceValues one for each of the column's sources
   */
  @Nullable Value evaluateExpression(Column column, List<Value> sourceValues);
}
