package io.syncline.cli.command;

import io.syncline.cli.output.ProgressBar;
import io.syncline.cli.output.Report;
import io.syncline.cli.output.TextFormat;
import io.syncline.cli.process.ProcessContext;
import io.syncline.core.SynclineException;
import io.syncline.storage.Replica;
import io.syncline.storage.schema.MigrationPlan;
import io.syncline.storage.schema.MigrationWorkflow;
import io.syncline.sync.runtime.Futures;
import io.syncline.sync.site.Headquarters;
import io.syncline.sync.site.ScratchDirectory;
import io.syncline.sync.site.Site;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.io.PrintWriter;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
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

  @Mixin ReportOption reportOption;

  @Override
  int runOnSite(Site site) throws IOException {
    try (NodeRuntime runtime = new NodeRuntime(getContext());
        Replica replica = site.openReplica()) {
      Headquarters headquarters = new Headquarters(runtime.getEnvironment(), site);
      Futures.awaitResult(headquarters.exchangeRecords());
      applyPublishedMigrations(site, replica);
      MigrationWorkflow workflow = new MigrationWorkflow(replica.getSchema());
      List<MigrationPlan> plans = workflow.planDirectory(migrationDirectory);
      List<Report> reports = plans.stream().map(plan -> showPlan(workflow, plan)).toList();
      List<Path> archives = new ArrayList<>();
      if (plans.isEmpty() && isAssumedCurrent && !isDryRun) {
        Futures.awaitResult(headquarters.assumeChainIsCurrent());
      }
      if (!plans.isEmpty() && isDryRun) {
        try (ScratchDirectory scratch = ScratchDirectory.createForExport(site)) {
          workflow.runOnCopy(plans, scratch.path());
        }
      } else if (!plans.isEmpty()) {
        if (!isAssumedCurrent) {
          Futures.awaitResult(headquarters.checkChainIsCurrent());
        }
        confirmPublishing(plans.size());
        if (isAssumedCurrent) {
          Futures.awaitResult(headquarters.assumeChainIsCurrent());
        }
        try (ProgressBar bar = new ProgressBar(getContext())) {
          for (int index = 0; index < plans.size(); index++) {
            bar.updateProgress("migrate", ProgressBar.Unit.STEPS, index, plans.size());
            MigrationPlan plan = plans.get(index);
            workflow.prepareToPublish(plan).ifPresent(archives::add);
            Futures.awaitResult(headquarters.publishMigration(plan.migration()));
            applyPublishedMigrations(site, replica);
          }
        }
      }
      printOutcome(reports, archives, replica.getSchema().getLatestVersion());
    }
    return ExitCode.DONE;
  }

  private static void applyPublishedMigrations(Site site, Replica replica) {
    site.installMigrations(replica);
    replica.getSchema().applyPendingMigrations();
    Optional<String> failure = replica.getSchema().getMigrationFailure();
    if (failure.isPresent()) {
      throw new SynclineException("a published migration failed here: " + failure.get());
    }
  }

  /** Prints the plan for a person, to standard error if standard output is reserved for JSON. */
  private Report showPlan(MigrationWorkflow workflow, MigrationPlan plan) {
    ProcessContext context = getContext();
    PrintWriter output = reportOption.isJson ? context.standardError() : context.standardOutput();
    List<String> lines = workflow.describePlan(plan);
    lines.forEach(output::println);
    output.flush();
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

  private void printOutcome(List<Report> migrations, List<Path> archives, int schemaVersion) {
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
            .addField("archives", archives),
        summary + " The fleet's schema version is " + schemaVersion + ".");
  }
}
