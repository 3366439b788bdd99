package io.syncline.cli.command;

import io.syncline.cli.output.ProgressBar;
import io.syncline.cli.output.Report;
import io.syncline.cli.output.TextFormat;
import io.syncline.cli.process.ExitCode;
import io.syncline.cli.process.ProcessContext;
import io.syncline.cli.report.FleetMember;
import io.syncline.cli.report.MigrationImpact;
import io.syncline.core.SynclineException;
import io.syncline.core.migration.Migration;
import io.syncline.planner.plan.MigrationPlan;
import io.syncline.planner.publish.MigrationDryRun;
import io.syncline.planner.publish.MigrationWorkflow;
import io.syncline.storage.Replica;
import io.syncline.sync.depot.ConfirmedClockRecords;
import io.syncline.sync.runtime.Futures;
import io.syncline.sync.site.DeferredBacklog;
import io.syncline.sync.site.Headquarters;
import io.syncline.sync.site.ScratchDirectory;
import io.syncline.sync.site.Site;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.io.PrintWriter;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    description = "At headquarters: show the plan, ask, and publish the new V<n>__name.sql files.",
    footer = {
      "%nExamples:",
      "  syncline migrate hq migrations --dry-run",
      "  syncline migrate hq migrations --yes"
    })
final class MigrateCommand extends SiteCommand {
  @Parameters(index = "1", paramLabel = "MIGRATIONS_DIR", description = "All migration files.")
  Path migrationDirectory;

  @Option(names = "--dry-run", description = "Apply the files to a copy, and publish nothing.")
  boolean isDryRun;

  @Option(names = "--yes", description = "Publish without asking.")
  boolean isConfirmed;

  @Option(
      names = "--assume-current",
      description =
          "After a restore or a restart of the machine: do not wait for other sites to confirm that headquarters has every migration. If it lacks one, the fleet splits.")
  boolean isAssumedCurrent;

  @Mixin UnreplicatedOption unreplicatedOption;
  @Mixin ReportOption reportOption;

  @Override
  int runOnSite(Site site) throws IOException {
    try (NodeRuntime runtime = new NodeRuntime(getContext());
        Replica replica = site.openReplica()) {
      Headquarters headquarters = new Headquarters(runtime.getEnvironment(), site);
      Futures.awaitResult(headquarters.exchangeRecords());
      applyPublishedMigrations(site, replica);
      DeferredBacklog.awaitMerge(site, replica); // Otherwise its edits would become late ones.
      MigrationWorkflow workflow = new MigrationWorkflow(replica.getSchema());
      List<MigrationPlan> plans =
          workflow.planDirectory(migrationDirectory, unreplicatedOption.tableNames);
      List<Report> reports = List.of();
      Report fleetReport = null;
      List<Migration> migrations = List.of();
      if (!plans.isEmpty()) {
        try (ScratchDirectory scratch = ScratchDirectory.createForExport(site);
            MigrationDryRun dryRun = workflow.runOnCopy(plans, scratch.path(), !isDryRun)) {
          reports = dryRun.getResults().stream().map(this::showPlan).toList();
          fleetReport = showImpact(site, replica, plans);
          if (!isDryRun) {
            if (!isAssumedCurrent) {
              Futures.awaitResult(headquarters.checkChainIsCurrent());
            }
            confirmPublishing(plans.size());
            migrations = dryRun.stageEdits();
          }
        }
      }
      if (migrations.stream()
          .anyMatch(migration -> !migration.getResidualEffects().listBlockHashes().isEmpty())) {
        ConfirmedClockRecords.checkNoUnconfirmedStep(site);
      }
      if (isAssumedCurrent && !isDryRun) {
        Futures.awaitResult(headquarters.assumeChainIsCurrent());
      }
      if (!migrations.isEmpty()) {
        publishMigrations(migrations, headquarters, site, replica);
      }
      printOutcome(
          reports,
          fleetReport,
          migrations.stream()
              .flatMap(migration -> workflow.findArchive(migration).stream())
              .toList(),
          replica.getSchema().getLatestVersion());
    }
    return ExitCode.DONE;
  }

  private void publishMigrations(
      List<Migration> migrations, Headquarters headquarters, Site site, Replica replica) {
    try (ProgressBar bar = new ProgressBar(getContext())) {
      bar.updateProgress("migrate", ProgressBar.Unit.STEPS, 0, 2);
      Futures.awaitResult(headquarters.publishMigrations(migrations));
      bar.updateProgress("migrate", ProgressBar.Unit.STEPS, 1, 2);
      applyPublishedMigrations(site, replica);
    }
  }

  private static void applyPublishedMigrations(Site site, Replica replica) {
    site.applyMigrations(replica);
    Optional<String> failure = replica.getSchema().getMigrationFailure();
    if (failure.isPresent()) {
      throw new SynclineException("a published migration failed here: " + failure.get());
    }
  }

  /** Prints lines for a person, to standard error if standard output is reserved for JSON. */
  private void showLines(List<String> lines) {
    ProcessContext context = getContext();
    PrintWriter output = reportOption.isJson ? context.standardError() : context.standardOutput();
    lines.forEach(output::println);
    output.flush();
  }

  /**
   * Returns null if the log, which has the sites' reports, is unreadable. That stops no migration.
   */
  private @Nullable Report showImpact(Site site, Replica replica, List<MigrationPlan> plans) {
    try {
      MigrationImpact impact =
          new MigrationImpact(
              FleetMember.readMembers(site),
              replica.getSchema().getMigrations(),
              plans,
              Instant.ofEpochMilli(getContext().clock().getEpochMillis()));
      showLines(impact.describeImpact());
      return impact.createReport();
    } catch (SynclineException e) {
      printWarning("cannot read the state of the fleet: " + e.getMessage());
      return null;
    }
  }

  private Report showPlan(MigrationDryRun.Result result) {
    MigrationPlan plan = result.plan();
    List<String> lines = result.describePlan();
    showLines(lines);
    return new Report()
        .addField("version", plan.migration().getVersion())
        .addField("name", plan.migration().getName())
        .addField("changes", plan.changes())
        .addField("notes", plan.notes())
        .addField("plan", lines);
  }

  private void confirmPublishing(int migrationCount) throws IOException {
    if (isConfirmed) {
      return;
    }
    PrintWriter output = getContext().standardError();
    output.printf(
        Locale.ROOT,
        "Publish %s to the whole fleet? This cannot be undone. [y/N] ",
        TextFormat.formatCount(migrationCount, "migration"));
    String answer =
        new BufferedReader(
                new InputStreamReader(getContext().standardInput(), StandardCharsets.UTF_8))
            .readLine();
    if (!getContext().isTerminal()) {
      output.println();
    }
    if (answer == null || !answer.strip().matches("(?i)y|yes")) {
      throw new SynclineException("nothing was published; answer y, or pass --yes");
    }
  }

  private void printOutcome(
      List<Report> migrations, @Nullable Report fleet, List<Path> archives, int schemaVersion) {
    String count = TextFormat.formatCount(migrations.size(), "migration");
    StringBuilder summary = new StringBuilder();
    archives.forEach(archive -> summary.append("Archived dropped data in " + archive + ".\n"));
    if (migrations.isEmpty()) {
      summary.append("No new migration.");
    } else {
      summary.append(
          isDryRun ? "Dry run: " + count + " applied to a copy." : "Published " + count + ".");
    }
    reportOption.printOutcome(
        getContext(),
        new Report()
            .addField("schema_version", schemaVersion)
            .addField("published_count", isDryRun ? 0 : migrations.size())
            .addField("migrations", migrations)
            .addField("fleet", fleet)
            .addField("archives", archives),
        summary + " The fleet's schema version is " + schemaVersion + ".");
  }
}
