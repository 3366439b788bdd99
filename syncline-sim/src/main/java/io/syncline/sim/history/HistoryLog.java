package io.syncline.sim.history;

import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;

/** What one history did: a readable trace, and counts that show which cases it reached. */
final class HistoryLog {
  private final List<String> traceLines = new ArrayList<>();
  private final Map<Counter, Long> counts = new EnumMap<>(Counter.class);

  /** The counted events. */
  enum Counter {
    HISTORIES,
    STATEMENTS,
    REJECTED_STATEMENTS,
    SEALED_EDITS,
    RESTAMPED_EDITS,
    CONFLICTS_WITH_EQUAL_TIMESTAMPS,
    DELIVERED_BATCHES,
    BATCHES_TEN_VERSIONS_APART,
    MERGES_ONTO_UNSEALED_EDITS,
    APPLIED_MIGRATIONS,
    LATE_TRANSFORMED_UPDATES,
    DROPPED_VALUES,
    LISTED_CONFLICTS,
    CLONES,
    SNAPSHOTS,
    COLLECTED_CLOCKS,
    HISTORY_RESTORATIONS,

    REPLACING_SNAPSHOTS,
    COMPARISONS,
    COMPARISONS_WITH_HELD_EDITS,
    HISTORIES_WITH_VIOLATIONS,
    FEED_READS_WITHOUT_RELOAD
  }

  void addTraceLine(String line) {
    traceLines.add(line);
  }

  void addCount(Counter counter, long increment) {
    counts.merge(counter, increment, Long::sum);
  }

  void addCountIf(Counter counter, boolean condition) {
    addCount(counter, condition ? 1 : 0);
  }

  String formatTrace() {
    return String.join("\n", traceLines);
  }

  Map<Counter, Long> getCounts() {
    return counts;
  }
}
