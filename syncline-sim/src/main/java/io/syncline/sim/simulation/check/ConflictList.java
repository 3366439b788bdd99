package io.syncline.sim.simulation.check;

import io.syncline.pages.sqlite.Database;
import io.syncline.sim.simulation.workload.Observation;
import java.util.HashMap;
import java.util.Map;

/**
 * A site's {@code syncline_conflicts} for the table {@code item}, at the time of {@code
 * observation}.
 */
public record ConflictList(Observation observation, Map<String, String> kindsByValue) {
  static ConflictList readConflicts(Observation observation, Database database) {
    Map<String, String> kindsByValue = new HashMap<>();
    database.forEachRow(
        "SELECT lost_value, kind FROM syncline_conflicts WHERE table_name IN ('item', 'shared_item')",
        row -> kindsByValue.put(row.getString(0), row.getString(1)));
    return new ConflictList(observation, kindsByValue);
  }
}
