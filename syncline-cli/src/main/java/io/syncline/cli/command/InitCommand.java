package io.syncline.cli.command;

import io.syncline.cli.cluster.LocalCluster;
import io.syncline.cli.output.Report;
import io.syncline.cli.output.TextFormat;
import io.syncline.cli.process.ExitCode;
import io.syncline.cli.report.StatusReport;
import io.syncline.core.schema.Table;
import io.syncline.core.schema.ValidationError;
import io.syncline.planner.publish.Adoption;
import io.syncline.storage.Replica;
import io.syncline.sync.site.Headquarters;
import io.syncline.sync.site.Site;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    description = "Create a fleet with DIR as its headquarters.",
    footer = {
      "%nExamples:",
      "  syncline init hq",
      "  syncline init hq --from app.db --check",
      "  syncline init hq --from app.db --partition-column region",
      "  syncline init hq --from app.db --schema-version 41"
    })
final class InitCommand extends BaseCommand {
  @Parameters(paramLabel = "DIR", description = "A missing or empty directory.")
  Path directory;

  @Option(
      names = "--from",
      paramLabel = "FILE.db",
      description = "Adopt a copy of this SQLite file: its schema and its rows.")
  @Nullable Path adoptedFile;

  @Option(
      names = "--check",
      description = "Only list every obstacle to adopting the file; exit with 1 if there is one.")
  boolean isChecking;

  @Option(
      names = "--schema-version",
      paramLabel = "N",
      description = "The file's version, to continue existing migration numbers. Default: 1.")
  int baselineVersion = 1;

  @Option(
      names = "--partition-column",
      paramLabel = "NAME",
      description =
          "Divide the rows of every table that has this column, so that a device can hold only some of its values. It cannot be added later, but may name a column that no table has yet.")
  @Nullable String partitionColumn;

  @Mixin UnreplicatedOption unreplicatedOption;
  @Mixin ReportOption reportOption;

  @Override
  public Integer call() {
    checkUsage(
        adoptedFile != null
            || (!isChecking && baselineVersion == 1 && unreplicatedOption.tableNames.isEmpty()),
        "--unreplicated, --check and --schema-version need --from FILE.db");
    checkUsage(
        partitionColumn == null || !partitionColumn.isBlank(),
        "--partition-column must not be empty");
    checkUsage(baselineVersion >= 1, "--schema-version must be at least 1");
    Adoption.Request request =
        adoptedFile == null
            ? null
            : new Adoption.Request(
                adoptedFile, baselineVersion, unreplicatedOption.tableNames, partitionColumn);
    if (request != null && isChecking) {
      return listObstacles(request);
    }
    try (Site site =
        Headquarters.adoptOrCreateFleet(
            directory,
            LocalCluster.HEADQUARTERS,
            request,
            partitionColumn,
            getContext().clock(),
            new SecureRandom())) {
      if (partitionColumn != null) {
        printPartitionPlan(site);
      }
      reportOption.printCreatedSite(getContext(), site);
    }
    return ExitCode.DONE;
  }

  private void printPartitionPlan(Site site) {
    List<Table> tables;
    try (Replica replica = site.openReplica()) {
      tables = replica.getSchema().getCatalog().getLiveTables();
    }
    if (!tables.isEmpty()
        && tables.stream().allMatch(table -> table.getPartitionColumn() == null)) {
      printWarning(Adoption.describeUnusedPartitionColumn(Objects.requireNonNull(partitionColumn)));
    }
    if (reportOption.isJson) {
      return;
    }
    for (Table table : tables) {
      printLine(
          TextFormat.escapeControlCharacters(
              "Table "
                  + table.getName()
                  + (table.getPartitionColumn() == null
                      ? " is shared: every site holds all its rows."
                      : " is partitioned.")));
    }
    printLine(
        "The fleet has "
            + TextFormat.formatCount(
                site.getControlStore().getView().getPartitionRecords().getNames().size(),
                "partition")
            + "; 'syncline partition add' adds further ones.");
  }

  private int listObstacles(Adoption.Request request) {
    Adoption.CheckResult diagnostics = Adoption.checkDatabase(request);
    List<ValidationError> obstacles = diagnostics.obstacles();
    StringBuilder text = new StringBuilder(request.sourceFile().toString());
    if (obstacles.isEmpty()) {
      text.append(
          diagnostics.warnings().isEmpty() ? " can be adopted as it is." : " can be adopted.");
    } else {
      text.append(" has " + TextFormat.formatCount(obstacles.size(), "obstacle") + ":");
    }
    obstacles.forEach(obstacle -> text.append("\n- " + obstacle));
    diagnostics.warnings().forEach(warning -> text.append("\nNote: " + warning));
    diagnostics.partitionPlan().forEach(line -> text.append("\n" + line));
    reportOption.printOutcome(
        getContext(),
        new Report()
            .addField("obstacle_count", obstacles.size())
            .addField("obstacles", obstacles.stream().map(StatusReport::describeObstacle).toList())
            .addField("notes", diagnostics.warnings())
            .addField("partition_plan", diagnostics.partitionPlan()),
        text.toString());
    return obstacles.isEmpty() ? ExitCode.DONE : ExitCode.FAILED;
  }
}
