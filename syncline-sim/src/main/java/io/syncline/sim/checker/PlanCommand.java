package io.syncline.sim.checker;

import io.syncline.core.SynclineException;
import io.syncline.core.util.Text;
import io.syncline.sim.simulation.fleet.ReferenceRow;
import io.syncline.sync.files.DurableFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code syncline check plan}: creates the fleet's identities and the plan. */
@Command(name = "plan", description = "Writes the directory that every machine of a run needs.")
final class PlanCommand implements Callable<Integer> {
  static final String HEADQUARTERS_BACKUP = "headquarters.backup";

  @Parameters(paramLabel = "PLAN_DIR", description = "A new directory.")
  Path planDirectory;

  @Option(
      names = "--depot",
      paramLabel = "HOST:PORT",
      required = true,
      split = ",",
      description = "Each depot's address; the first is headquarters.")
  List<String> depotAddresses;

  @Mixin PlanOptions options;

  @Override
  public Integer call() throws IOException, InterruptedException, SQLException {
    createFleet(options.createPlan(depotAddresses), planDirectory);
    return 0;
  }

  static void createFleet(CheckPlan plan, Path planDirectory)
      throws IOException, InterruptedException, SQLException {
    if (Files.exists(planDirectory)) {
      throw new SynclineException(planDirectory + " exists; name a new directory");
    }
    Path workDirectory = Files.createDirectories(planDirectory.resolve("work"));
    try (SiteClient client = new SiteClient(workDirectory, false, plan)) {
      client.executeAll(Workload.INITIAL_SCHEMA);
      client.executeSql(ReferenceRow.CREATE_SQL);
    }
    Path headquarters = workDirectory.resolve("headquarters");
    Path siteList = Files.write(workDirectory.resolve("sites.csv"), listEnrollments(plan));
    try (CommandRunner runner = new CommandRunner(planDirectory.resolve("plan.log"), plan)) {
      runner.requireSuccess("init", headquarters, "--from", workDirectory.resolve("data.db"));
      runner.requireSuccess(
          "enroll",
          headquarters,
          "--csv",
          siteList,
          "--output",
          planDirectory.resolve("credentials"));
      runner.requireSuccess("sql", headquarters, ReferenceRow.INSERT_SQL);
      runner.requireSuccess("backup", headquarters, planDirectory.resolve(HEADQUARTERS_BACKUP));
    }
    DurableFiles.deleteRecursively(workDirectory);
    plan.writePlan(planDirectory);
  }

  /** A depot joins from headquarters or a neighbor. Devices are spread over all depots. */
  private static List<String> listEnrollments(CheckPlan plan) {
    List<String> addresses = plan.depotAddresses();
    List<String> lines = new ArrayList<>(List.of("name,role,depot"));
    for (int index = 1; index < addresses.size(); index++) {
      lines.add(
          Text.format(
              "%s,depot,%s %s",
              CheckPlan.getDepotName(index),
              addresses.get(0),
              addresses.get(1 + index % (addresses.size() - 1))));
    }
    for (int index = 0; index < plan.deviceCount(); index++) {
      lines.add(
          Text.format(
              "%s,device,%s %s",
              CheckPlan.getDeviceName(index),
              addresses.get(index % addresses.size()),
              addresses.get((index + 1) % addresses.size())));
    }
    return lines;
  }
}
