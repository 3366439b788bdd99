package io.syncline.sim.bench;

import io.syncline.core.SynclineException;
import io.syncline.core.time.Clock;
import io.syncline.core.util.Text;
import io.syncline.pages.sqlite.Database;
import io.syncline.sim.bench.workload.ContentsChecker;
import io.syncline.sim.bench.workload.ExpectedContents;
import io.syncline.sim.bench.workload.SqlClient;
import io.syncline.sim.bench.workload.TableSpec;
import io.syncline.sim.bench.workload.Workload;
import io.syncline.sync.client.DeviceNode;
import io.syncline.sync.depot.DepotNode;
import io.syncline.sync.files.DurableFiles;
import io.syncline.sync.security.Role;
import io.syncline.sync.site.Site;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import picocli.CommandLine.Command;

/** Times adoption and join against a file copy, and measures a replica with every row edited. */
@Command(
    name = "files",
    description =
        "Times adoption and join against copying the file, and measures the size with every row edited.")
public final class FilesBenchmark extends BenchmarkCommand {
  private record Run(double copySeconds, double adoptSeconds, double joinSeconds) {}

  @Override
  void runBenchmark() throws Exception {
    Workload workload = options.createWorkload(FleetBuilder.computeWeekStartMillis());
    Path baseFile = options.getBaseFile(workload);
    Path directory = options.getDirectory().resolve("run");
    Path plainFile = directory.resolve("plain.db");
    Path headquarters = directory.resolve("headquarters");
    List<Run> runs = new ArrayList<>();
    while (runs.size() < options.repeatCount) {
      options.recreateDirectory("run");
      Run run =
          new Run(
              Timer.measureSeconds(
                  () ->
                      DurableFiles.publishFile(
                          Files.copy(baseFile, directory.resolve("copy.db")), plainFile)),
              Timer.measureSeconds(
                  () -> FleetBuilder.adoptDatabase(headquarters, baseFile, Clock.SYSTEM)),
              joinLaptop(workload, directory));
      printLine(
          new ResultLine("run")
              .addField("copy_s", run.copySeconds())
              .addField("adopt_s", run.adoptSeconds())
              .addField("join_s", run.joinSeconds()));
      runs.add(run);
    }
    double copySeconds = ResultLine.computeMedian(runs, Run::copySeconds);
    ResultLine line =
        new ResultLine("files")
            .addField("copy_s", copySeconds)
            .addField(
                "adopt_ratio", ResultLine.computeMedian(runs, Run::adoptSeconds) / copySeconds);
    line.addField("join_ratio", ResultLine.computeMedian(runs, Run::joinSeconds) / copySeconds);
    syncEditOfEveryRow(workload, directory);
    editEveryRow(workload, plainFile);
    for (String name : List.of("headquarters", "laptop")) {
      Path file = FleetBuilder.getDatabaseFile(directory.resolve(name));
      checkEqualRows(workload, plainFile, file);
      line.addField(
          name + "_all_edited_size_ratio", (double) Files.size(file) / Files.size(plainFile));
      line.addField(
          name + "_all_edited_used_ratio", (double) readUsedBytes(file) / Files.size(plainFile));
    }
    printLine(line.addField("contents", "ok"));
  }

  /** Returns the seconds of a join, which include writing the depot's snapshot. */
  private static double joinLaptop(Workload workload, Path directory) throws Exception {
    Path laptop = directory.resolve("laptop");
    double seconds;
    try (FleetBuilder fleet =
            new FleetBuilder(workload, directory.resolve("headquarters"), Clock.SYSTEM);
        DepotNode depot = fleet.startDepot(fleet.getSite())) {
      seconds = Timer.measureSeconds(() -> fleet.joinSite(laptop, Role.DEVICE, depot).close());
    }
    new ContentsChecker(ExpectedContents.of(workload, List.of()), 1)
        .checkContents(FleetBuilder.getDatabaseFile(laptop));
    return seconds;
  }

  private static void syncEditOfEveryRow(Workload workload, Path directory) throws Exception {
    try (FleetBuilder fleet =
            new FleetBuilder(workload, directory.resolve("headquarters"), Clock.SYSTEM);
        DepotNode depot = fleet.startDepot(fleet.getSite());
        Site laptop = Site.open(directory.resolve("laptop"), Clock.SYSTEM);
        DeviceNode device = fleet.createDevice(laptop);
        SqlClient reader = SqlClient.open(laptop.getDatabaseFile())) {
      device.watchDepots(List.of(depot.getAddress()));
      editEveryRow(workload, fleet.getSite().getDatabaseFile());
      Timer.waitUntil(
          "the laptop had every edit",
          Duration.ofHours(1),
          Duration.ofMillis(100),
          () -> reader.queryLong("SELECT count(*) FROM latency_probe WHERE id = ?", 1) == 1);
    }
  }

  /** Updates one table per transaction, then inserts a probe row that marks the end. */
  private static void editEveryRow(Workload workload, Path file) throws SQLException {
    try (SqlClient client = SqlClient.open(file)) {
      client.execute("PRAGMA busy_timeout=" + Duration.ofHours(1).toMillis());
      for (TableSpec table : workload.tables()) {
        client.execute("UPDATE " + table.name() + " SET updated_at = updated_at + 1");
      }
      client.insertProbe(1);
    }
  }

  /** Excludes free pages, which an author's outbox leaves behind and later writes reuse. */
  private static long readUsedBytes(Path file) {
    try (Database database = Database.open(file, Clock.SYSTEM)) {
      return database.queryLong(
          "SELECT (page_count - freelist_count) * page_size FROM pragma_page_count, pragma_freelist_count, pragma_page_size");
    }
  }

  private static void checkEqualRows(Workload workload, Path plainFile, Path file) {
    try (Database database = Database.open(file, Clock.SYSTEM)) {
      database.execute("ATTACH ? AS plain", plainFile.toString());
      for (TableSpec table : workload.tables()) {
        String name = table.name();
        long equalCount =
            database.queryLong(
                Text.format("SELECT count(*) FROM main.%s NATURAL JOIN plain.%s", name, name));
        long rowCount = database.queryLong("SELECT count(*) FROM main." + name);
        if (equalCount != table.rowCount() || rowCount != table.rowCount()) {
          throw new SynclineException(
              Text.format(
                  "%s in %s: expectedRowCount=%d, actualRowCount=%d, equalRowCount=%d",
                  name, file, table.rowCount(), rowCount, equalCount));
        }
      }
    }
  }
}
