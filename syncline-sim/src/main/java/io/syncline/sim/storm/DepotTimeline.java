package io.syncline.sim.storm;

import io.syncline.sim.storm.StormRecords.DepotRecord;
import java.util.Comparator;
import java.util.List;
import java.util.function.ToDoubleFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** The samples of one depot since the start of the storm, in time order and across restarts. */
record DepotTimeline(List<DepotRecord> samples) {
  static List<DepotTimeline> groupByDepot(List<DepotRecord> records, long startMillis) {
    return records.stream()
        .filter(sample -> sample.epochMillis() >= startMillis)
        .sorted(Comparator.comparingLong(DepotRecord::epochMillis))
        .collect(Collectors.groupingBy(DepotRecord::depotIndex))
        .values()
        .stream()
        .map(DepotTimeline::new)
        .toList();
  }

  /** Returns the growth of a counter that a restart resets, up to {@code endMillis}. */
  double sumIncreases(ToDoubleFunction<DepotRecord> counter, long endMillis) {
    return IntStream.range(1, samples.size())
        .filter(index -> samples.get(index - 1).epochMillis() <= endMillis)
        .mapToDouble(
            index ->
                counter.applyAsDouble(samples.get(index))
                    - counter.applyAsDouble(samples.get(index - 1)))
        .filter(increase -> increase > 0)
        .sum();
  }

  /** Returns the edits applied per second, after the samples that show an unapplied log. */
  double computeApplyRate() {
    long editCount = 0;
    long elapsedMillis = 0;
    for (int index = 1; index < samples.size(); index++) {
      DepotRecord previous = samples.get(index - 1);
      DepotRecord sample = samples.get(index);
      if (previous.unappliedByteCount() > 0
          && sample.appliedEditCount() >= previous.appliedEditCount()) {
        editCount += sample.appliedEditCount() - previous.appliedEditCount();
        elapsedMillis += sample.epochMillis() - previous.epochMillis();
      }
    }
    return editCount * 1000.0 / Math.max(1, elapsedMillis);
  }

  double findMaximum(ToDoubleFunction<DepotRecord> gauge) {
    return samples.stream().mapToDouble(gauge).max().orElseThrow();
  }

  /** Returns the first sample time at which the log had its final size. */
  long findLogCompleteMillis() {
    double finalByteCount = findMaximum(DepotRecord::logByteCount);
    return samples.stream()
        .filter(sample -> sample.logByteCount() >= finalByteCount)
        .findFirst()
        .orElseThrow()
        .epochMillis();
  }
}
