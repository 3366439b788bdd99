package io.syncline.sim.storm;

import io.syncline.core.SynclineException;
import io.syncline.sim.bench.Latencies;
import io.syncline.sim.bench.ResultLine;
import io.syncline.sim.bench.SvgChart;
import io.syncline.sim.bench.SvgChart.Point;
import io.syncline.sim.bench.SvgChart.Series;
import io.syncline.sim.storm.StormPlan.LaptopKind;
import io.syncline.sim.storm.StormRecords.BatchRecord;
import io.syncline.sim.storm.StormRecords.CheckRecord;
import io.syncline.sim.storm.StormRecords.ConvergenceRecord;
import io.syncline.sim.storm.StormRecords.DepotRecord;
import io.syncline.sim.storm.StormRecords.MachineRecord;
import io.syncline.sim.storm.StormRecords.SaveRecord;
import io.syncline.sim.storm.StormRecords.SyncRecord;
import io.syncline.sync.security.Role;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import java.util.TreeMap;
import java.util.function.ToDoubleFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Merges the records of all machines into figures, a verdict and a plot. */
final class StormReport {
  private static final int MAX_PLOTTED_SAMPLE_COUNT = 600;

  private final StormPlan plan;
  private final List<SyncRecord> syncs;
  private final List<SaveRecord> saves;
  private final List<CheckRecord> checks;
  private final List<BatchRecord> batches;
  private final List<ConvergenceRecord> convergences;
  private final Map<Integer, MachineRecord> machinesByIndex = new HashMap<>();
  private final List<DepotTimeline> depots;
  private final Map<String, List<SyncRecord>> syncsByGroup;
  private final long startMillis;
  private final long lastPushMillis;

  /** A laptop counts as hit if one of {@code faults} affected its home depot during its sync. */
  StormReport(StormPlan plan, Path directory, List<InjectedFault> faults) throws IOException {
    this.plan = plan;
    syncs = StormRecords.readRecords(directory, SyncRecord.class);
    if (syncs.isEmpty()) {
      throw new SynclineException("no laptop has recorded a sync under " + directory);
    }
    saves = StormRecords.readRecords(directory, SaveRecord.class);
    checks = StormRecords.readRecords(directory, CheckRecord.class);
    batches = StormRecords.readRecords(directory, BatchRecord.class);
    convergences = StormRecords.readRecords(directory, ConvergenceRecord.class);
    StormRecords.readRecords(directory, MachineRecord.class)
        .forEach(machine -> machinesByIndex.put(machine.machineIndex(), machine));
    startMillis = syncs.stream().mapToLong(SyncRecord::connectMillis).min().orElseThrow();
    lastPushMillis = syncs.stream().mapToLong(SyncRecord::pushedMillis).max().orElseThrow();
    depots =
        DepotTimeline.groupByDepot(
            StormRecords.readRecords(directory, DepotRecord.class), startMillis);
    syncsByGroup =
        syncs.stream()
            .collect(
                Collectors.groupingBy(
                    sync -> findGroup(sync, faults), TreeMap::new, Collectors.toList()));
  }

  private String findGroup(SyncRecord sync, List<InjectedFault> faults) {
    if (sync.kind() != LaptopKind.ORDINARY && sync.kind() != LaptopKind.CONNECTED) {
      return sync.kind().name().toLowerCase(Locale.ROOT);
    }
    int depotIndex = plan.findHomeDepotIndex(sync.laptopIndex());
    return faults.stream().anyMatch(fault -> fault.affectsSync(depotIndex, sync))
        ? "fault"
        : "no_fault";
  }

  /** Prints the figures, and returns whether every site finished with the right contents. */
  boolean printFigures(PrintWriter output) {
    Collection<MachineRecord> machines = machinesByIndex.values();
    printRange(output, "processors", machines, MachineRecord::processorCount);
    printRange(output, "baseline_s", machines, MachineRecord::baselineSeconds);
    printRange(output, "lone_sync_s", machines, MachineRecord::uncontendedSeconds);
    syncsByGroup.forEach(
        (group, members) -> summarizeSyncs("backlog_" + group, members).print(output));
    Latencies.of(saves, SaveRecord::seconds)
        .addPercentiles(new ResultLine("saves").addField("laptops", saves.size()), "save")
        .addField("failed", saves.stream().mapToLong(SaveRecord::failureCount).sum())
        .print(output);
    printRange(
        output,
        "edits_merged_with_backlog",
        syncsByGroup.getOrDefault("no_fault", List.of()),
        sync -> sync.mergedEditCounts().stream().mapToDouble(Long::doubleValue).sum());
    printConvergence(output);
    printDepotResources(output);
    printRange(output, "checked_row_interval", checks, CheckRecord::samplingInterval);
    List<String> problems = listProblems();
    problems.forEach(problem -> output.println("problem: " + problem));
    summarizeSyncs("storm", syncsByGroup.getOrDefault("no_fault", List.of()))
        .addField("depots", plan.depotAddresses().size())
        .addField("laptops", plan.laptopCount())
        .addField("machines", plan.machineCount())
        .addField("contents", problems.isEmpty() ? "ok" : "failed")
        .print(output);
    return problems.isEmpty();
  }

  /** Divides each time by the references of its own machine, because machine speeds vary. */
  private ResultLine summarizeSyncs(String name, List<SyncRecord> members) {
    Latencies times = collectLatencies(members, SyncRecord::backlogSeconds);
    Latencies baselineRatios =
        collectLatencies(
            members, sync -> sync.backlogSeconds() / findMachine(sync).baselineSeconds());
    Latencies uncontendedRatios =
        collectLatencies(
            members, sync -> sync.backlogSeconds() / findMachine(sync).uncontendedSeconds());
    double maxExtraSeconds =
        members.stream()
            .mapToDouble(sync -> sync.backlogSeconds() - findMachine(sync).uncontendedSeconds())
            .max()
            .orElse(Double.NaN);
    return new ResultLine(name)
        .addField("count", times.getCount())
        .addField("p50_s", times.getSecondsAt(50))
        .addField("p99_s", times.getSecondsAt(99))
        .addField("max_s", times.getSecondsAt(100))
        .addField("p50_over_baseline", baselineRatios.getSecondsAt(50))
        .addField("p99_over_baseline", baselineRatios.getSecondsAt(99))
        .addField("p50_over_lone", uncontendedRatios.getSecondsAt(50))
        .addField("p99_over_lone", uncontendedRatios.getSecondsAt(99))
        .addField("max_minus_lone_s", maxExtraSeconds)
        .addField("failed_connections", members.stream().mapToLong(SyncRecord::failureCount).sum());
  }

  private MachineRecord findMachine(SyncRecord sync) {
    return Objects.requireNonNull(machinesByIndex.get(sync.machineIndex()));
  }

  private static Latencies collectLatencies(
      List<SyncRecord> members, ToDoubleFunction<SyncRecord> figure) {
    Latencies latencies = new Latencies();
    members.stream().mapToDouble(figure).forEach(latencies::recordSeconds);
    return latencies;
  }

  private void printConvergence(PrintWriter output) {
    new ResultLine("last_push")
        .addField("after_start_s", toStormSeconds(lastPushMillis))
        .print(output);
    printRange(
        output,
        "depot_logged_after_last_push_s",
        depots,
        depot -> getDelaySeconds(depot.findLogCompleteMillis()));
    for (Role role : List.of(Role.DEPOT, Role.DEVICE)) {
      printRange(
          output,
          (role == Role.DEPOT ? "depot" : "laptop") + "_converged_after_last_push_s",
          listConvergences(role),
          convergence -> getDelaySeconds(convergence.convergedMillis()));
    }
  }

  private void printDepotResources(PrintWriter output) {
    long endMillis =
        convergences.stream()
            .mapToLong(ConvergenceRecord::convergedMillis)
            .max()
            .orElse(Long.MAX_VALUE);
    printRange(
        output,
        "depot_cpu_s",
        depots,
        depot -> depot.sumIncreases(DepotRecord::cpuSeconds, endMillis));
    printRange(output, "depot_applied_edits_per_busy_s", depots, DepotTimeline::computeApplyRate);
    printRange(
        output,
        "depot_memory_mb",
        depots,
        depot -> depot.findMaximum(DepotRecord::memoryBytes) / 1e6);
    printRange(
        output,
        "depot_sent_mb",
        depots,
        depot -> depot.sumIncreases(DepotRecord::sentByteCount, endMillis) / 1e6);
    printRange(
        output,
        "depot_received_mb",
        depots,
        depot -> depot.sumIncreases(DepotRecord::receivedByteCount, endMillis) / 1e6);
    printRange(
        output,
        "depot_log_mb",
        depots,
        depot -> depot.findMaximum(DepotRecord::logByteCount) / 1e6);
  }

  /** Keeps a site's first record: a restarted depot records its convergence again. */
  private Collection<ConvergenceRecord> listConvergences(Role role) {
    Map<Integer, ConvergenceRecord> recordsByIndex = new TreeMap<>();
    convergences.stream()
        .filter(convergence -> convergence.role() == role)
        .forEach(convergence -> recordsByIndex.putIfAbsent(convergence.index(), convergence));
    return recordsByIndex.values();
  }

  private List<String> listProblems() {
    List<String> problems = new ArrayList<>();
    int depotCount = plan.depotAddresses().size();
    checkCount(problems, "synced laptops", plan.laptopCount(), syncs.size());
    checkCount(problems, "checked laptops", plan.laptopCount(), checks.size());
    checkCount(problems, "converged depots", depotCount, listConvergences(Role.DEPOT).size());
    checkCount(problems, "converged laptops", depotCount, listConvergences(Role.DEVICE).size());
    checkCount(
        problems,
        "distinct digests",
        1,
        convergences.stream().map(ConvergenceRecord::digest).distinct().count());
    long savedRowCount = saves.stream().mapToLong(save -> save.seconds().size() + 1L).sum();
    convergences.stream()
        .mapToLong(ConvergenceRecord::savedRowCount)
        .distinct()
        .forEach(rowCount -> checkCount(problems, "saved rows", savedRowCount, rowCount));
    for (CheckRecord check : checks) {
      if (!check.authorHash().equals(findCoveredAuthors(check))) {
        problems.add(
            "laptop " + check.laptopIndex() + " shows other authors than its vector covers");
      }
      check.differences().stream()
          .limit(1)
          .forEach(text -> problems.add("laptop " + check.laptopIndex() + ": " + text));
    }
    return problems;
  }

  /** Returns the laptop itself and the author of each batch below its applied vector. */
  private String findCoveredAuthors(CheckRecord check) {
    Stream<Integer> coveredSiteIds =
        batches.stream()
            .filter(
                batch ->
                    batch.endOffset() <= check.appliedVector().getOrDefault(batch.streamId(), 0L))
            .map(BatchRecord::siteId);
    return CheckRecord.hashSiteIds(
        Stream.concat(coveredSiteIds, Stream.of(plan.laptopSiteIds().get(check.laptopIndex()))));
  }

  private static void checkCount(List<String> problems, String name, long expected, long actual) {
    if (expected != actual) {
      problems.add(name + ": expected=" + expected + ", actual=" + actual);
    }
  }

  private static <T> void printRange(
      PrintWriter output, String name, Collection<T> samples, ToDoubleFunction<T> figure) {
    if (!samples.isEmpty()) {
      new ResultLine(name)
          .addField("count", samples.size())
          .addField("min", samples.stream().mapToDouble(figure).min().orElseThrow())
          .addField("median", ResultLine.computeMedian(samples, figure))
          .addField("max", samples.stream().mapToDouble(figure).max().orElseThrow())
          .print(output);
    }
  }

  String renderPlot() {
    List<Series> timeSeries = new ArrayList<>();
    List<Series> percentileSeries = new ArrayList<>();
    for (String group : List.of("no_fault", "fault")) {
      List<SyncRecord> members = syncsByGroup.getOrDefault(group, List.of());
      String name = group.replace('_', ' ') + " (" + members.size() + " laptops)";
      timeSeries.add(
          new Series(
              name,
              members.stream()
                  .map(
                      sync ->
                          new Point(toStormSeconds(sync.connectMillis()), sync.backlogSeconds()))
                  .toList()));
      Latencies times = collectLatencies(members, SyncRecord::backlogSeconds);
      percentileSeries.add(
          new Series(
              name,
              IntStream.rangeClosed(1, members.isEmpty() ? 0 : 100)
                  .mapToObj(rank -> new Point(rank, times.getSecondsAt(rank)))
                  .toList()));
    }
    return SvgChart.renderDocument(
        List.of(
            new SvgChart("Backlog time (s)", "connect time (s)", timeSeries),
            new SvgChart("Backlog time (s)", "percentile", percentileSeries),
            createDepotChart("Depot log (MB)", DepotRecord::logByteCount),
            createDepotChart("Depot log not yet applied (MB)", DepotRecord::unappliedByteCount)));
  }

  private SvgChart createDepotChart(String title, ToDoubleFunction<DepotRecord> byteCount) {
    List<DepotRecord> samples =
        new ArrayList<>(depots.stream().flatMap(depot -> depot.samples().stream()).toList());
    Collections.shuffle(samples, new Random(plan.seed()));
    List<Point> points =
        samples.stream()
            .limit(MAX_PLOTTED_SAMPLE_COUNT)
            .map(
                sample ->
                    new Point(
                        toStormSeconds(sample.epochMillis()),
                        byteCount.applyAsDouble(sample) / 1e6))
            .toList();
    return new SvgChart(
        title, "time (s)", List.of(new Series("random samples of all depots", points)));
  }

  private double toStormSeconds(long epochMillis) {
    return (epochMillis - startMillis) / 1000.0;
  }

  private double getDelaySeconds(long epochMillis) {
    return (epochMillis - lastPushMillis) / 1000.0;
  }
}
