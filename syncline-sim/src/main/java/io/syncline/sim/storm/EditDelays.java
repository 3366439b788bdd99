package io.syncline.sim.storm;

import io.syncline.sim.storm.StormRecords.SaveRecord;
import io.syncline.sim.storm.StormRecords.VisibilityRecord;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.stream.DoubleStream;
import java.util.stream.IntStream;

/**
 * How long edits took to reach a depot, and from there to show on a laptop that had caught up
 * before they were logged. An edit that never arrived counts as infinite.
 */
final class EditDelays {
  private final StormPlan plan;
  private final StormResults results;
  private final Map<Integer, List<Long>> logMillisByAuthor = new HashMap<>();
  private final Map<String, List<Long>> commitMillisBySiteName = new HashMap<>();
  private final Map<Route, NavigableMap<Integer, Long>> visibleMillisBySaveCount = new HashMap<>();

  private record Route(int authorIndex, int observerIndex) {}

  EditDelays(StormPlan plan, StormResults results) {
    this.plan = plan;
    this.results = results;
    results
        .streamRecords(SaveRecord.class)
        .forEach(record -> commitMillisBySiteName.put(record.siteName(), record.commitMillis()));
    results
        .streamRecords(VisibilityRecord.class)
        .forEach(
            record ->
                visibleMillisBySaveCount
                    .computeIfAbsent(
                        new Route(record.authorIndex(), record.observerIndex()),
                        unused -> new TreeMap<>())
                    .put(record.saveCount(), record.epochMillis()));
  }

  /** Returns, for each save of {@code author}, the time from its commit until a depot logged it. */
  DoubleStream streamSaveLogSeconds(LaptopTimes author) {
    List<Long> commitMillis = listCommitMillis(author.laptopIndex());
    return IntStream.range(0, commitMillis.size())
        .mapToDouble(
            saveIndex ->
                computeSeconds(
                    (double) commitMillis.get(saveIndex),
                    findLogMillis(author.laptopIndex(), saveIndex)));
  }

  /** A save's delay starts when it is logged and its author's offline edits are visible. */
  DoubleStream streamSaveVisibleSeconds(LaptopTimes observer) {
    DoubleStream.Builder delays = DoubleStream.builder();
    for (int authorIndex : plan.listObservedSavers(observer.laptopIndex())) {
      Route route = new Route(authorIndex, observer.laptopIndex());
      for (int saveIndex = 0; saveIndex < listCommitMillis(authorIndex).size(); saveIndex++) {
        double logMillis = findLogMillis(authorIndex, saveIndex);
        double startMillis = Math.max(logMillis, findVisibleMillis(route, 0));
        if (logMillis >= observer.getCompleteMillis()) {
          delays.add(computeSeconds(startMillis, findVisibleMillis(route, saveIndex + 1)));
        }
      }
    }
    return delays.build();
  }

  /** Returns the delays of other laptops' offline edits, each push as one sample. */
  DoubleStream streamPushVisibleSeconds(LaptopTimes observer) {
    return plan.listObservedAuthors(observer.laptopIndex()).stream()
        .filter(authorIndex -> results.findPushMillis(authorIndex) >= observer.getCompleteMillis())
        .mapToDouble(
            authorIndex ->
                computeSeconds(
                    results.findPushMillis(authorIndex),
                    findVisibleMillis(new Route(authorIndex, observer.laptopIndex()), 0)));
  }

  private List<Long> listCommitMillis(int authorIndex) {
    return commitMillisBySiteName.getOrDefault(Bundle.getLaptopName(authorIndex), List.of());
  }

  private double findLogMillis(int authorIndex, int saveIndex) {
    List<Long> logMillis =
        logMillisByAuthor.computeIfAbsent(authorIndex, results::listSaveLogMillis);
    return saveIndex < logMillis.size()
        ? (double) logMillis.get(saveIndex)
        : Double.POSITIVE_INFINITY;
  }

  private double findVisibleMillis(Route route, int saveCount) {
    Map.Entry<Integer, Long> entry =
        visibleMillisBySaveCount.getOrDefault(route, new TreeMap<>()).ceilingEntry(saveCount);
    return entry == null ? Double.POSITIVE_INFINITY : (double) entry.getValue();
  }

  /** The machines' clocks and polls can make a short delay negative. */
  private static double computeSeconds(double startMillis, double endMillis) {
    return Double.isInfinite(endMillis) ? endMillis : Math.max(0, endMillis - startMillis) / 1000;
  }
}
