package io.syncline.sim.storm;

import io.syncline.core.SynclineException;
import io.syncline.sim.bench.Latencies;
import io.syncline.sim.bench.ResultLine;
import io.syncline.sim.bench.SvgChart;
import io.syncline.sim.bench.SvgChart.Point;
import io.syncline.sim.bench.SvgChart.Series;
import io.syncline.sim.storm.StormPlan.LaptopKind;
import io.syncline.sim.storm.StormRecords.BaselineRecord;
import io.syncline.sim.storm.StormRecords.ClientRecord;
import io.syncline.sim.storm.StormRecords.Milestone;
import io.syncline.sim.storm.StormRecords.QuarantineRecord;
import io.syncline.sim.storm.StormRecords.SampleRecord;
import io.syncline.sim.storm.StormRecords.SaveRecord;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.function.ToDoubleFunction;
import java.util.stream.Collectors;
import java.util.stream.DoubleStream;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Turns the results of a storm into figures and a plot. */
final class StormReport {
  private static final int MAX_PLOTTED_SAMPLE_COUNT = 600;

  private final StormPlan plan;
  private final StormResults results;
  private final List<InjectedFault> faults;
  private final SlowLinks slowLinks;
  private final List<LaptopTimes> laptops;
  private final List<String> depotNames;
  private final Map<String, List<SampleRecord>> samplesBySiteName;
  private final double firstPushMillis;
  private final double lastPushMillis;

  StormReport(StormPlan plan, Path directory, List<InjectedFault> faults, SlowLinks slowLinks) {
    this.slowLinks = slowLinks;
    this.plan = plan;
    this.faults = faults;
    StormResults loaded = new StormResults(plan, directory);
    results = loaded;
    laptops =
        IntStream.range(0, plan.countMeasuredLaptops())
            .mapToObj(index -> LaptopTimes.findTimes(loaded, index))
            .flatMap(Optional::stream)
            .toList();
    depotNames =
        IntStream.range(0, plan.depotAddresses().size()).mapToObj(Bundle::getDepotName).toList();
    firstPushMillis =
        loaded
            .streamPushMillis()
            .min()
            .orElseThrow(
                () -> new SynclineException("no depot has recorded a push under " + directory));
    lastPushMillis = loaded.streamPushMillis().max().orElseThrow();
    samplesBySiteName =
        loaded
            .streamRecords(SampleRecord.class)
            .collect(Collectors.groupingBy(SampleRecord::siteName));
  }

  /** Prints the figures, and returns whether every site finished with the right contents. */
  boolean printFigures(PrintWriter output) {
    printDistribution(
        output,
        "laptop_processors",
        results.streamRecords(BaselineRecord.class).mapToDouble(BaselineRecord::processorCount));
    printDistribution(
        output, "baseline_s", laptops.stream().mapToDouble(laptop -> laptop.baseline().seconds()));
    printDistribution(
        output,
        "cold_baseline_s",
        laptops.stream().mapToDouble(laptop -> laptop.baseline().coldSeconds()));
    printTimes(output, "all", listOrdinaryLaptops());
    groupLaptops().forEach((group, members) -> printTimes(output, group, members));
    printDistribution(
        output,
        "pinned_held_edits",
        results.streamRecords(QuarantineRecord.class).mapToDouble(QuarantineRecord::heldEditCount));
    printSaves(output);
    printDelays(output);
    printConvergence(output);
    printSlowLinks(output);
    printResources(output, "depot", depotNames);
    printResources(output, "laptop", listNames(laptops.stream()));
    new PhaseTable(plan, results, laptops, faults, slowLinks).printTable(output);
    List<String> problems = results.listProblems();
    problems.forEach(problem -> output.println("problem: " + problem));
    new ResultLine("storm")
        .addField("snapshot_loads", laptops.stream().filter(LaptopTimes::isSnapshotLoaded).count())
        .addField("depots", depotNames.size())
        .addField("laptops", plan.laptopSiteIds().size())
        .addField("measured_laptops", laptops.size())
        .addField("contents", problems.isEmpty() ? "ok" : "failed")
        .print(output);
    return problems.isEmpty();
  }

  private List<LaptopTimes> listOrdinaryLaptops() {
    return laptops.stream()
        .filter(laptop -> plan.findKind(laptop.laptopIndex()) == LaptopKind.ORDINARY)
        .toList();
  }

  private Map<String, List<LaptopTimes>> groupLaptops() {
    return laptops.stream()
        .collect(Collectors.groupingBy(this::findGroup, TreeMap::new, Collectors.toList()));
  }

  private String findGroup(LaptopTimes laptop) {
    LaptopKind kind = plan.findKind(laptop.laptopIndex());
    if (kind != LaptopKind.ORDINARY) {
      return kind.name().toLowerCase(Locale.ROOT);
    }
    int depotIndex = plan.listDepotIndexes(laptop.laptopIndex()).get(0);
    return faults.stream()
            .anyMatch(
                fault ->
                    fault.affectsPeriod(
                        depotIndex, (double) laptop.connectMillis(), laptop.backlogSeconds()))
        ? "fault"
        : "no_fault";
  }

  /** Divides by the baseline of the laptop's own machine, because machine speeds vary. */
  private void printTimes(PrintWriter output, String group, List<LaptopTimes> members) {
    BiConsumer<String, ToDoubleFunction<LaptopTimes>> printer =
        (name, figure) ->
            printDistribution(output, group + "_" + name, members.stream().mapToDouble(figure));
    // The pinned laptop has pushed before it reconnects.
    printer.accept("push_s", laptop -> Math.max(0, laptop.pushSeconds()));
    printer.accept("backlog_s", LaptopTimes::backlogSeconds);
    printer.accept(
        "backlog_over_baseline", laptop -> laptop.backlogSeconds() / laptop.baseline().seconds());
    printer.accept(
        "backlog_over_cold_baseline",
        laptop -> laptop.backlogSeconds() / laptop.baseline().coldSeconds());
    printDistribution(
        output,
        group + "_complete_s",
        slowLinks.omitLaptops(members).mapToDouble(LaptopTimes::completeSeconds));
    printDistribution(
        output,
        group + "_round_s",
        slowLinks.omitLaptops(members).mapToDouble(LaptopTimes::roundSeconds));
  }

  private void printSaves(PrintWriter output) {
    List<SaveRecord> saves = results.streamRecords(SaveRecord.class).toList();
    Latencies.of(saves, SaveRecord::seconds)
        .addPercentiles(new ResultLine("saves").addField("laptops", saves.size()), "save")
        .addField("failed", saves.stream().mapToLong(SaveRecord::failureCount).sum())
        .print(output);
  }

  private void printDelays(PrintWriter output) {
    EditDelays delays = new EditDelays(plan, results);
    printDistribution(
        output, "save_logged_s", laptops.stream().flatMapToDouble(delays::streamSaveLogSeconds));
    printDistribution(
        output,
        "save_visible_s",
        slowLinks.omitLaptops(laptops).flatMapToDouble(delays::streamSaveVisibleSeconds));
    printDistribution(
        output,
        "push_visible_s",
        slowLinks.omitLaptops(laptops).flatMapToDouble(delays::streamPushVisibleSeconds));
  }

  /** The transfer time is that of the largest log, which is about what each laptop pulls. */
  private void printSlowLinks(PrintWriter output) {
    List<LaptopTimes> members = laptops.stream().filter(slowLinks::containsLaptop).toList();
    if (members.isEmpty()) {
      return;
    }
    long logByteCount =
        results
            .streamRecords(SampleRecord.class)
            .mapToLong(SampleRecord::logByteCount)
            .max()
            .orElse(0);
    new ResultLine("slow_link")
        .addField("log_transfer_s", logByteCount * 8 / (slowLinks.megabitsPerSecond() * 1e6))
        .print(output);
    printDistribution(
        output, "slow_link_complete_s", members.stream().mapToDouble(LaptopTimes::completeSeconds));
    printDistribution(
        output,
        "slow_link_converged_after_last_push_s",
        listNames(members.stream()).stream().mapToDouble(this::findConvergenceSeconds));
  }

  private double findConvergenceSeconds(String siteName) {
    return (results.findMilestoneMillis(siteName, Milestone.CONVERGENCE) - lastPushMillis) / 1000;
  }

  private void printConvergence(PrintWriter output) {
    new ResultLine("last_push")
        .addField("after_first_push_s", toStormSeconds(lastPushMillis))
        .print(output);
    BiConsumer<String, List<String>> printer =
        (group, names) ->
            printDistribution(
                output,
                group + "_converged_after_last_push_s",
                names.stream().mapToDouble(this::findConvergenceSeconds));
    printer.accept("depot", depotNames);
    printer.accept("laptop", listNames(slowLinks.omitLaptops(laptops)));
    printer.accept(
        "caught_up_laptop",
        listNames(
            slowLinks
                .omitLaptops(laptops)
                .filter(laptop -> laptop.getCompleteMillis() <= lastPushMillis)));
    printDistribution(
        output,
        "simulated_pulled_after_last_push_s",
        results
            .streamRecords(ClientRecord.class)
            .filter(client -> plan.isPulling(client.laptopIndex()))
            .mapToDouble(client -> (client.epochMillis() - lastPushMillis) / 1000));
    printDistribution(
        output,
        "simulated_failed_connections",
        results.streamRecords(ClientRecord.class).mapToDouble(ClientRecord::failureCount));
  }

  private void printResources(PrintWriter output, String role, List<String> siteNames) {
    List<List<SampleRecord>> sites =
        siteNames.stream()
            .map(this::listStormSamples)
            .filter(samples -> !samples.isEmpty())
            .toList();
    printDistribution(
        output,
        role + "_cpu_s",
        sites.stream()
            .mapToDouble(samples -> samples.stream().mapToDouble(SampleRecord::cpuSeconds).sum()));
    printDistribution(
        output,
        role + "_written_gb",
        siteNames.stream()
            .map(
                name ->
                    results.streamUsage(
                        name,
                        firstPushMillis,
                        results.findMilestoneMillis(name, Milestone.CONVERGENCE)))
            .mapToDouble(records -> MachineUsage.sumRecords(records).getWrittenByteCount() / 1e9));
    BiConsumer<String, ToDoubleFunction<SampleRecord>> printer =
        (name, byteCount) ->
            printDistribution(
                output,
                role + "_max_" + name + "_mb",
                sites.stream()
                    .mapToDouble(
                        samples ->
                            samples.stream().mapToDouble(byteCount).max().orElseThrow() / 1e6));
    printer.accept("memory", SampleRecord::memoryByteCount);
    printer.accept("wal", SampleRecord::maxWalByteCount);
    printer.accept("database", SampleRecord::databaseByteCount);
    printer.accept("unapplied_log", SampleRecord::unappliedByteCount);
  }

  private List<SampleRecord> listStormSamples(String siteName) {
    return samplesBySiteName.getOrDefault(siteName, List.of()).stream()
        .filter(sample -> sample.epochMillis() >= firstPushMillis)
        .toList();
  }

  private static List<String> listNames(Stream<LaptopTimes> members) {
    return members.map(laptop -> Bundle.getLaptopName(laptop.laptopIndex())).toList();
  }

  /** Returns the nearest rank of {@code sortedValues}, which must not be empty. */
  static double getPercentile(double[] sortedValues, int percent) {
    return sortedValues[(int) (((long) sortedValues.length * percent - 1) / 100)];
  }

  private static void printDistribution(PrintWriter output, String name, DoubleStream figures) {
    double[] values = figures.sorted().toArray();
    if (values.length > 0) {
      new ResultLine(name)
          .addField("count", values.length)
          .addField("min", values[0])
          .addField("p50", getPercentile(values, 50))
          .addField("p99", getPercentile(values, 99))
          .addField("max", values[values.length - 1])
          .print(output);
    }
  }

  String renderPlot() {
    return SvgChart.renderDocument(
        List.of(
            createLaptopChart("Until the backlog is queryable (s)", LaptopTimes::backlogSeconds),
            createLaptopChart("Until it has what its depot had (s)", LaptopTimes::completeSeconds),
            createDepotChart("Depot log not yet applied (MB)", SampleRecord::unappliedByteCount),
            createDepotChart("Depot WAL (MB)", SampleRecord::maxWalByteCount)));
  }

  private SvgChart createLaptopChart(String title, ToDoubleFunction<LaptopTimes> seconds) {
    List<Point> points =
        listOrdinaryLaptops().stream()
            .map(
                laptop ->
                    new Point(
                        toStormSeconds((double) laptop.connectMillis()),
                        seconds.applyAsDouble(laptop)))
            .filter(point -> Double.isFinite(point.y()))
            .toList();
    return new SvgChart(
        title, "connect time (s)", List.of(new Series(points.size() + " laptops", points)));
  }

  private SvgChart createDepotChart(String title, ToDoubleFunction<SampleRecord> byteCount) {
    List<SampleRecord> samples =
        new ArrayList<>(
            depotNames.stream().flatMap(name -> listStormSamples(name).stream()).toList());
    Collections.shuffle(samples, new Random(plan.seed()));
    List<Point> points =
        samples.stream()
            .limit(MAX_PLOTTED_SAMPLE_COUNT)
            .map(
                sample ->
                    new Point(
                        toStormSeconds((double) sample.epochMillis()),
                        byteCount.applyAsDouble(sample) / 1e6))
            .toList();
    return new SvgChart(
        title, "time (s)", List.of(new Series("random samples of all depots", points)));
  }

  private double toStormSeconds(double epochMillis) {
    return (epochMillis - firstPushMillis) / 1000;
  }
}
