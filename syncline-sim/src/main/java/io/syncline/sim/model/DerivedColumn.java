package io.syncline.sim.model;

import java.util.Map;
import java.util.Set;
import java.util.function.Function;

/**
 * A column id that a migration computes from the ids of the version before it.
 *
 * @param sourceDefaults the default of each id that {@code expression} reads
 * @param replacedIds the sources whose later writes win over a write of this column
 */
public record DerivedColumn(
    Map<Integer, SqlValue> sourceDefaults,
    Set<Integer> replacedIds,
    Function<Map<Integer, SqlValue>, SqlValue> expression) {}
