package io.syncline.sim.bench;

import io.syncline.core.SynclineException;
import io.syncline.core.batch.Batch;
import io.syncline.core.migration.Migration;
import io.syncline.core.time.Clock;
import io.syncline.pages.sqlite.Database;
import io.syncline.planner.publish.Adoption;
import io.syncline.sim.bench.workload.ChurnGenerator;
import io.syncline.sim.bench.workload.Workload;
import io.syncline.storage.Replica;
import io.syncline.storage.migration.ReplicaSchema;
import io.syncline.sync.protocol.Pruner;
import io.syncline.sync.protocol.SyncSettings;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/**
 * Measures file sizes over many simulated days. The replicas are real; the authors, the clock and
 * the network are not.
 */
@Command(
    name = "growth",
    description =
        "File sizes under churn at a constant row count, with 2%% of laptops three weeks behind.")
public final class GrowthBenchmark extends BenchmarkCommand implements Clock {
  private static final long START_MILLIS = 1_800_000_000_000L;
  private static final long DAY_MILLIS = Duration.ofDays(1).toMillis();
  private static final int ABSENCE_DAY_COUNT = 21;

  /** The reference fleet makes 80 million edits a week on 10 million rows. */
  private static final double DAILY_EDITS_PER_ROW = 8.0 / 7;

  @Option(
      names = "--days",
      description = "Simulated days, rounded up to three weeks (default: 462).")
  int dayCount = 462;

  @Option(names = "--chart", paramLabel = "FILE", description = "Writes the sizes as an SVG chart.")
  @Nullable Path chartFile;

  private final Map<String, List<SvgChart.Point>> pointsByName = new LinkedHashMap<>();
  private volatile long epochMillis = START_MILLIS;

  @Override
  public long getEpochMillis() {
    return epochMillis;
  }

  @Override
  public long getMonotonicNanos() {
    return TimeUnit.MILLISECONDS.toNanos(epochMillis - START_MILLIS);
  }

  @Override
  void runBenchmark() throws IOException {
    Workload workload = options.createWorkload(START_MILLIS);
    Path directory = options.recreateDirectory("growth");
    Path plainFile = Files.copy(options.getBaseFile(workload), directory.resolve("plain.db"));
    Path headquartersFile = directory.resolve("1.db");
    SyncSettings settings = SyncSettings.DEFAULT;
    try (Database plain = Database.open(plainFile, this);
        GrowthSite headquarters =
            new GrowthSite(
                createHeadquarters(plainFile, headquartersFile),
                Pruner.UNLIMITED_HISTORY_MILLIS,
                this);
        GrowthSite depot = joinSite(headquarters, 2, settings.depotHistoryMillis());
        GrowthSite laptop = joinSite(headquarters, 3, settings.deviceHistoryMillis());
        GrowthSite absentLaptop = joinSite(headquarters, 4, settings.deviceHistoryMillis())) {
      plain.executeScript(
          "PRAGMA journal_mode = OFF; PRAGMA synchronous = OFF; PRAGMA cache_size = -200000");
      ReplicaSchema schema = headquarters.replica.getSchema();
      ChurnGenerator generator =
          new ChurnGenerator(
              workload,
              schema.getCatalog(),
              schema.getSchemaHash(1),
              settings.deviceHistoryMillis());
      Map<String, GrowthSite> sites =
          new TreeMap<>(
              Map.of(
                  "headquarters",
                  headquarters,
                  "depot",
                  depot,
                  "laptop",
                  laptop,
                  "absent_laptop",
                  absentLaptop));
      List<Batch> undelivered = new ArrayList<>();
      for (int day = 1; day <= dayCount || !undelivered.isEmpty(); day++) {
        undelivered.addAll(
            plain.callInTransaction(
                () -> generator.generateDay(epochMillis, DAILY_EDITS_PER_ROW, plain)));
        epochMillis = START_MILLIS + day * DAY_MILLIS;
        boolean isReturnDay = day % ABSENCE_DAY_COUNT == 0;
        List<Batch> batches =
            undelivered.stream()
                .filter(
                    batch -> isReturnDay || batch.header().siteId() != ChurnGenerator.FIRST_SITE_ID)
                .toList();
        undelivered.removeAll(batches);
        Stream.of(headquarters, depot)
            .parallel()
            .forEach(site -> site.mergeBatches(batches, site.replica));
        laptop.mergeBatches(batches, depot.replica);
        if (isReturnDay) {
          generator.recordAbsentAuthorSync(epochMillis);
          depot.replica.writeSnapshot(directory.resolve("snapshot.db"));
          absentLaptop.replica.mergeSnapshot(directory.resolve("snapshot.db"));
          absentLaptop.collectClocks();
        }
        if (day % 7 == 0) {
          recordSizes(day, sites, plain);
        }
      }
      reportResult(sites, laptop);
    }
    writeChart();
  }

  private Replica createHeadquarters(Path plainFile, Path file) {
    List<Migration> migrations = Adoption.adoptDatabase(plainFile, file, 1, this);
    Replica replica = Replica.create(file, 1, this);
    migrations.forEach(replica.getSchema()::addMigration);
    replica.applyPendingMigrations();
    return replica;
  }

  private GrowthSite joinSite(GrowthSite source, int siteId, long historyMillis) {
    Path file = source.replica.getDatabase().getFile().resolveSibling(siteId + ".db");
    source.replica.writeSnapshot(file);
    GrowthSite site =
        new GrowthSite(Replica.createFromSnapshot(file, siteId, this), historyMillis, this);
    site.collectClocks();
    return site;
  }

  private void recordSizes(int day, Map<String, GrowthSite> sites, Database plain) {
    long plainPageCount = plain.queryLong("PRAGMA page_count");
    ResultLine line =
        new ResultLine("week")
            .addField("day", day)
            .addField("plain_bytes", plainPageCount * options.pageSize);
    sites.forEach(
        (name, site) -> {
          double ratio =
              (double) site.replica.getDatabase().queryLong("PRAGMA page_count") / plainPageCount;
          pointsByName
              .computeIfAbsent(name, unused -> new ArrayList<>())
              .add(new SvgChart.Point(day, ratio));
          line.addField(name + "_ratio", ratio);
        });
    printLine(line);
  }

  private void reportResult(Map<String, GrowthSite> sites, GrowthSite laptop) {
    if (sites.values().stream().map(site -> site.replica.computeDigest()).distinct().count() > 1) {
      throw new SynclineException(
          "a collected replica differs from headquarters, which collects nothing");
    }
    ResultLine line = new ResultLine("growth").addField("contents", "ok");
    pointsByName.forEach(
        (name, points) ->
            line.addField(
                name + "_max_ratio",
                points.stream().mapToDouble(SvgChart.Point::y).max().orElseThrow()));
    printLine(
        line.addField(
                "max_lock_seconds",
                sites.values().stream().mapToLong(site -> site.maxLockNanos).max().orElseThrow()
                    / 1e9)
            .addField("late_edits", laptop.maxLateEditCount)
            .addField("max_restoration_seconds", laptop.maxRestorationNanos / 1e9)
            .addField("history_bytes", laptop.maxHistoryByteCount));
  }

  private void writeChart() throws IOException {
    if (chartFile != null) {
      Files.writeString(
          chartFile,
          SvgChart.renderDocument(
              List.of(
                  createChart("laptop", "absent_laptop"), createChart("headquarters", "depot"))));
    }
  }

  private SvgChart createChart(String... names) {
    return new SvgChart(
        "Size of data.db, relative to plain SQLite",
        "Day",
        Stream.of(names)
            .map(
                name ->
                    new SvgChart.Series(
                        name.replace('_', ' '), pointsByName.getOrDefault(name, List.of())))
            .toList());
  }
}
