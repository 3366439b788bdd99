package io.syncline.sim.bench;

import io.syncline.core.time.Clock;
import io.syncline.sim.bench.workload.Author;
import io.syncline.sim.bench.workload.BulkStatements;
import io.syncline.sim.bench.workload.ContentsChecker;
import io.syncline.sim.bench.workload.Edit;
import io.syncline.sim.bench.workload.ExpectedContents;
import io.syncline.sim.bench.workload.RowStatement;
import io.syncline.sim.bench.workload.SqlClient;
import io.syncline.sim.bench.workload.TableSpec;
import io.syncline.sim.bench.workload.Workload;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.SplittableRandom;
import picocli.CommandLine.Command;

/** Runs the same SQL alternately on a plain file, on a replica, and on one through the driver. */
@Command(
    name = "local",
    description = "Times local commits, bulk writes and reads against plain SQLite.")
public final class LocalBenchmark extends BenchmarkCommand {
  private static final int COMMIT_EDIT_DIVISOR = 4;
  private static final int BULK_EDIT_FACTOR = 5;
  private static final int READS_PER_EDIT = 10;

  /** A connection and the seconds that each run of each kind of work took on it. */
  private record Target(
      String name, Path file, SqlClient client, Map<String, List<Double>> secondsByWork) {
    Target(String name, Path file, SqlClient client) {
      this(name, file, client, new LinkedHashMap<>());
    }

    double computeMedianSeconds(String work) {
      List<Double> seconds = Objects.requireNonNull(secondsByWork.get(work));
      return ResultLine.computeMedian(seconds.subList(1, seconds.size()), Double::doubleValue);
    }
  }

  private interface Work {
    void run(SqlClient client) throws SQLException;
  }

  @Override
  void runBenchmark() throws Exception {
    Workload workload = options.createWorkload(FleetBuilder.computeWeekStartMillis());
    Path directory = options.recreateDirectory("run");
    Path plainFile = directory.resolve("plain.db");
    SiteFiles.restoreFiles(options.getBaseFile(workload), plainFile);
    FleetBuilder.adoptDatabase(directory.resolve("replica"), plainFile, Clock.SYSTEM);
    FleetBuilder.adoptDatabase(directory.resolve("driver"), plainFile, Clock.SYSTEM);
    Path replicaFile = FleetBuilder.getDatabaseFile(directory.resolve("replica"));
    try (SqlClient plain = SqlClient.open(plainFile, "synchronous=FULL");
        SqlClient replica = SqlClient.open(replicaFile, "synchronous=FULL");
        SqlClient driver = SqlClient.openThroughDriver(directory.resolve("driver"))) {
      List<Target> targets =
          List.of(
              new Target("plain", plainFile, plain),
              new Target("replica", replicaFile, replica),
              new Target(
                  "driver", FleetBuilder.getDatabaseFile(directory.resolve("driver")), driver));
      measureTargets(workload, targets);
      Optional<BulkStatements> statements =
          BulkStatements.create(workload, options.getEditCount() * BULK_EDIT_FACTOR);
      if (statements.isPresent()) {
        measureStatements(statements.get(), targets);
      }
      printSummary(targets);
    }
  }

  private void measureTargets(Workload workload, List<Target> targets) throws Exception {
    int commitEditCount = options.getEditCount() / COMMIT_EDIT_DIVISOR;
    int runEditCount = commitEditCount + options.getEditCount() * BULK_EDIT_FACTOR;
    Author author = workload.createAuthor(1, 1, runEditCount * (1 + options.repeatCount));
    List<Edit> edits = workload.generateEdits(author);
    for (int startIndex = 0; startIndex < edits.size(); startIndex += runEditCount) {
      List<List<RowStatement>> transactions =
          splitTransactions(edits.subList(startIndex, startIndex + commitEditCount));
      List<RowStatement> bulk =
          edits.subList(startIndex + commitEditCount, startIndex + runEditCount).stream()
              .map(RowStatement::of)
              .toList();
      measureWork(
          targets,
          "commit",
          client -> {
            for (List<RowStatement> transaction : transactions) {
              client.commit(transaction);
            }
          });
      measureWork(targets, "bulk", client -> client.commit(bulk));
      measureWork(targets, "read", client -> readRows(workload.tables().get(0), client));
    }
    ContentsChecker checker =
        new ContentsChecker(ExpectedContents.of(workload, List.of(author)), 1);
    targets.forEach(target -> checker.checkContents(target.file()));
  }

  /** Each statement commits by itself. Assigned keys come last, because they are the largest. */
  private void measureStatements(BulkStatements statements, List<Target> targets) throws Exception {
    String selectNextKey = "SELECT max(id) + ? FROM " + statements.target().name();
    for (int index = 0; index <= options.repeatCount; index++) {
      measureWork(targets, "update", client -> client.execute(statements.createUpdate()));
      String insert = statements.createInsert(targets.get(0).client().queryLong(selectNextKey, 1));
      measureWork(targets, "insert_select", client -> client.execute(insert));
    }
    for (int index = 0; index <= options.repeatCount; index++) {
      String insert = statements.createInsertWithAssignedKeys();
      measureWork(targets, "assigned_keys", client -> client.execute(insert));
    }
    for (Target target : targets.subList(1, targets.size())) {
      statements.checkEqualRows(targets.get(0).file(), target.file());
    }
  }

  private static List<List<RowStatement>> splitTransactions(List<Edit> edits) {
    List<List<RowStatement>> transactions = new ArrayList<>();
    for (int index = 0; index < edits.size(); index++) {
      if (index == 0 || edits.get(index - 1).endsTransaction()) {
        transactions.add(new ArrayList<>());
      }
      transactions.get(transactions.size() - 1).add(RowStatement.of(edits.get(index)));
    }
    return transactions;
  }

  /** Looks up rows through a secondary index. */
  private void readRows(TableSpec table, SqlClient client) throws SQLException {
    String query = "SELECT sum(quantity) FROM " + table.name() + " WHERE parent_id = ?";
    SplittableRandom random = new SplittableRandom(options.seed);
    for (int index = 0; index < options.getEditCount() * READS_PER_EDIT; index++) {
      client.queryLong(query, 1 + random.nextInt(table.rowCount() / 3));
    }
  }

  private void measureWork(List<Target> targets, String name, Work work) throws Exception {
    ResultLine line = new ResultLine("run " + name);
    for (Target target : targets) {
      target.client().execute("PRAGMA wal_checkpoint(TRUNCATE)");
      double seconds = Timer.measureSeconds(() -> work.run(target.client()));
      target.secondsByWork().computeIfAbsent(name, absent -> new ArrayList<>()).add(seconds);
      line.addField(target.name() + "_s", seconds);
    }
    printLine(line);
  }

  private void printSummary(List<Target> targets) {
    ResultLine line = new ResultLine("local");
    Target plain = targets.get(0);
    for (Target target : targets.subList(1, targets.size())) {
      for (String work : plain.secondsByWork().keySet()) {
        line.addField(
            target.name() + "_" + work + "_ratio",
            target.computeMedianSeconds(work) / plain.computeMedianSeconds(work));
      }
    }
    printLine(line.addField("contents", "ok"));
  }
}
