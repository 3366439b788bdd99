package io.syncline.sim.storm;

import io.syncline.core.util.Text;
import io.syncline.sim.bench.ResultLine;
import io.syncline.sim.storm.StormRecords.Milestone;
import java.io.PrintWriter;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.ToDoubleFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A Markdown table of where a storm's time went: when the sites finished each phase, what their
 * machines did until 90% had, and why the last were last. docs/storm.md derives the limits.
 */
final class PhaseTable {
  private static final double PUSH_LIMIT_SECONDS = 1;
  private static final double BACKLOG_LIMIT_OVER_BASELINE = 0.55;
  private static final double REPLICA_WRITE_SECONDS = 4;
  private static final int EXPLAINED_SITE_COUNT = 3;

  /** A site's baseline or CPU time is unusual above this multiple of the median. */
  private static final double UNUSUAL_FACTOR = 1.15;

  private static final double UNUSUAL_STEAL_PERCENT = 10;

  private final StormPlan plan;
  private final StormResults results;
  private final List<LaptopTimes> laptops;
  private final List<InjectedFault> faults;
  private final SlowLinks slowLinks;

  /** One site's time in a phase. A depot has no {@code laptop}. */
  private record Span(
      String siteName,
      int depotIndex,
      @Nullable LaptopTimes laptop,
      double startMillis,
      double seconds) {}

  PhaseTable(
      StormPlan plan,
      StormResults results,
      List<LaptopTimes> laptops,
      List<InjectedFault> faults,
      SlowLinks slowLinks) {
    this.plan = plan;
    this.results = results;
    this.laptops = laptops;
    this.faults = faults;
    this.slowLinks = slowLinks;
  }

  void printTable(PrintWriter output) {
    if (laptops.isEmpty()) {
      return;
    }
    double startMillis = results.streamPushMillis().min().orElseThrow();
    double windowSeconds = (results.streamPushMillis().max().orElseThrow() - startMillis) / 1000;
    List<LaptopTimes> unthrottled = slowLinks.omitLaptops(laptops).toList();
    output.println(
        "| Phase | Sites | Limit | Half | 90% | Last | Tail | Cores until the 90% | Busiest threads | Disk and network | The last |");
    output.println("|---".repeat(11) + "|");
    printRow(
        output,
        "A laptop's push is durable, since it connected",
        PUSH_LIMIT_SECONDS,
        createSpans(laptops, laptop -> Math.max(0, laptop.pushSeconds())));
    printRow(
        output,
        "Its backlog is queryable, since it connected",
        BACKLOG_LIMIT_OVER_BASELINE * computeMedianBaselineSeconds(),
        createSpans(laptops, LaptopTimes::backlogSeconds));
    printRow(
        output,
        "It has what its depot had, since it connected",
        REPLICA_WRITE_SECONDS,
        createSpans(unthrottled, LaptopTimes::completeSeconds));
    printRow(
        output,
        "A depot has every edit, since the first push",
        windowSeconds + PUSH_LIMIT_SECONDS,
        IntStream.range(0, plan.depotAddresses().size())
            .mapToObj(
                index ->
                    createConvergenceSpan(Bundle.getDepotName(index), index, null, startMillis)));
    printRow(
        output,
        "A laptop has every edit, since the first push",
        windowSeconds + PUSH_LIMIT_SECONDS + REPLICA_WRITE_SECONDS,
        unthrottled.stream()
            .map(
                laptop ->
                    createConvergenceSpan(
                        getName(laptop), getDepotIndex(laptop), laptop, startMillis)));
    output.flush();
  }

  private Stream<Span> createSpans(
      List<LaptopTimes> members, ToDoubleFunction<LaptopTimes> seconds) {
    return members.stream()
        .map(
            laptop ->
                new Span(
                    getName(laptop),
                    getDepotIndex(laptop),
                    laptop,
                    (double) laptop.connectMillis(),
                    seconds.applyAsDouble(laptop)));
  }

  private Span createConvergenceSpan(
      String siteName, int depotIndex, @Nullable LaptopTimes laptop, double startMillis) {
    double endMillis = results.findMilestoneMillis(siteName, Milestone.CONVERGENCE);
    return new Span(siteName, depotIndex, laptop, startMillis, (endMillis - startMillis) / 1000);
  }

  private void printRow(
      PrintWriter output, String title, double limitSeconds, Stream<Span> members) {
    List<Span> spans = members.sorted(Comparator.comparingDouble(Span::seconds)).toList();
    if (spans.isEmpty()) {
      return;
    }
    double[] seconds = spans.stream().mapToDouble(Span::seconds).toArray();
    double p90Seconds = StormReport.getPercentile(seconds, 90);
    double lastSeconds = seconds[seconds.length - 1];
    MachineUsage usage =
        MachineUsage.sumRecords(spans.stream().flatMap(span -> streamUsage(span, p90Seconds)));
    double medianCpuSeconds =
        ResultLine.computeMedian(spans, span -> sumUsage(span).getSiteCpuSeconds());
    output.println(
        Text.format(
            "| %s | %d | %.1f s | %.1f s | %.1f s | %.1f s | %.1f s | %s | %s | %s | %s |",
            title,
            spans.size(),
            limitSeconds,
            StormReport.getPercentile(seconds, 50),
            p90Seconds,
            lastSeconds,
            lastSeconds - p90Seconds,
            usage.formatCpuStates(),
            usage.formatBusiestThreads(),
            usage.formatTraffic(spans.size()),
            spans.stream()
                .sorted(Comparator.comparingDouble(Span::seconds).reversed())
                .limit(EXPLAINED_SITE_COUNT)
                .map(span -> explainSpan(span, medianCpuSeconds))
                .collect(Collectors.joining("; "))));
  }

  private String explainSpan(Span span, double medianCpuSeconds) {
    MachineUsage usage = sumUsage(span);
    List<String> causes = new ArrayList<>();
    if (faults.stream()
        .anyMatch(
            fault -> fault.affectsPeriod(span.depotIndex(), span.startMillis(), span.seconds()))) {
      causes.add("a fault");
    }
    if (usage.getCpuPercent("steal") >= UNUSUAL_STEAL_PERCENT) {
      causes.add(Text.format("lost %.0f%% to its host", usage.getCpuPercent("steal")));
    }
    LaptopTimes laptop = span.laptop();
    if (laptop != null) {
      double slowdown = laptop.baseline().seconds() / computeMedianBaselineSeconds();
      if (slowdown >= UNUSUAL_FACTOR) {
        causes.add(Text.format("%.1f times the median baseline", slowdown));
      }
      if (plan.findKind(laptop.laptopIndex()) == StormPlan.LaptopKind.PINNED) {
        causes.add("held edits");
      }
    }
    if (medianCpuSeconds > 0 && usage.getSiteCpuSeconds() > UNUSUAL_FACTOR * medianCpuSeconds) {
      causes.add(
          Text.format(
              "%.1f times the median CPU time", usage.getSiteCpuSeconds() / medianCpuSeconds));
    }
    causes.add(Text.format("%.0f%% waiting", usage.getCpuPercent("idle", "iowait")));
    return span.siteName() + ": " + String.join(", ", causes);
  }

  private Stream<StormRecords.UsageRecord> streamUsage(Span span, double maxSeconds) {
    return results.streamUsage(
        span.siteName(),
        span.startMillis(),
        span.startMillis() + Math.min(span.seconds(), maxSeconds) * 1000);
  }

  private MachineUsage sumUsage(Span span) {
    return MachineUsage.sumRecords(streamUsage(span, span.seconds()));
  }

  private double computeMedianBaselineSeconds() {
    return ResultLine.computeMedian(laptops, laptop -> laptop.baseline().seconds());
  }

  private int getDepotIndex(LaptopTimes laptop) {
    return plan.listDepotIndexes(laptop.laptopIndex()).get(0);
  }

  private static String getName(LaptopTimes laptop) {
    return Bundle.getLaptopName(laptop.laptopIndex());
  }
}
