package io.syncline.cli.command;

import io.syncline.cli.cluster.LocalCluster;
import io.syncline.cli.output.Report;
import io.syncline.cli.output.TextFormat;
import io.syncline.cli.process.ExitCode;
import io.syncline.cli.report.StatusReport;
import io.syncline.core.schema.Obstacle;
import io.syncline.storage.schema.publish.Adoption;
import io.syncline.sync.site.Headquarters;
import io.syncline.sync.site.Site;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.List;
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

  @Mixin UnreplicatedOption unreplicatedOption;
  @Mixin ReportOption reportOption;

  @Override
  public Integer call() {
    checkUsage(
        adoptedFile != null
            || (!isChecking && baselineVersion == 1 && unreplicatedOption.tableNames.isEmpty()),
        "--unreplicated, --check and --schema-version need --from FILE.db");
    checkUsage(baselineVersion >= 1, "--schema-version must be at least 1");
    Adoption.Request request =
        adoptedFile == null
            ? null
            : new Adoption.Request(adoptedFile, baselineVersion, unreplicatedOption.tableNames);
    if (request != null && isChecking) {
      return listObstacles(request);
    }
    try (Site site =
        Headquarters.adoptOrCreateFleet(
            directory,
            LocalCluster.HEADQUARTERS,
            request,
            getContext().clock(),
            new SecureRandom())) {
      reportOption.printCreatedSite(getContext(), site);
    }
    return ExitCode.DONE;
  }

  private int listObstacles(Adoption.Request request) {
    Adoption.CheckResult diagnostics = Adoption.checkDatabase(request);
    List<Obstacle> obstacles = diagnostics.obstacles();
    StringBuilder text = new StringBuilder(request.sourceFile().toString());
    if (obstacles.isEmpty()) {
      text.append(
          diagnostics.warnings().isEmpty() ? " can be adopted as it is." : " can be adopted.");
    } else {
      text.append(" has " + TextFormat.formatCount(obstacles.size(), "obstacle") + ":");
    }
    obstacles.forEach(obstacle -> text.append("\n- " + obstacle));
    diagnostics.warnings().forEach(warning -> text.append("\nNote: " + warning));
    reportOption.printOutcome(
        getContext(),
        new Report()
            .addField("obstacle_count", obstacles.size())
            .addField("obstacles", obstacles.stream().map(StatusReport::describeObstacle).toList())
            .addField("notes", diagnostics.warnings()),
        text.toString());
    return obstacles.isEmpty() ? ExitCode.DONE : ExitCode.FAILED;
  }
}
