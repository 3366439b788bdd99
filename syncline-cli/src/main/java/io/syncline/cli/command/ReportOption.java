package io.syncline.cli.command;

import io.syncline.cli.output.JsonFormat;
import io.syncline.cli.output.Report;
import io.syncline.cli.output.TextFormat;
import io.syncline.cli.process.ProcessContext;
import io.syncline.cli.report.StatusReport;
import io.syncline.core.util.Text;
import io.syncline.storage.Replica;
import io.syncline.sync.security.SiteIdentity;
import io.syncline.sync.site.Site;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import picocli.CommandLine.Option;

/** The {@code --json} option of every command that reports. */
final class ReportOption {
  @Option(names = "--json", description = "Print one JSON object.")
  boolean isJson;

  /** Prints {@code report} as JSON or as text. */
  void printReport(ProcessContext context, Report report) {
    if (isJson) {
      JsonFormat.writeJson(report, context.standardOutput());
      context.standardOutput().println();
    } else {
      report.printText(context.standardOutput());
    }
    context.standardOutput().flush();
  }

  void printWrittenFile(ProcessContext context, Path file) throws IOException {
    long byteCount = Files.size(file);
    printOutcome(
        context,
        new Report().addField("file", file).addField("byte_count", byteCount),
        "Wrote " + file + " (" + TextFormat.formatBytes(byteCount) + ").");
  }

  void printCreatedSite(ProcessContext context, Site site) {
    try (Replica replica = site.openReplica()) {
      SiteIdentity identity = site.getIdentity();
      printOutcome(
          context,
          StatusReport.createReport(site, replica),
          Text.format(
              "Created %s at schema version %d. Its database is %s.%nNext: syncline %s",
              identity.name(),
              replica.getSchema().getVersion(),
              site.getDatabaseFile(),
              identity.role().isDepot()
                  ? "serve " + site.getDirectory() + " --listen HOST:PORT"
                  : "sync " + site.getDirectory()));
    }
  }

  /** Prints {@code report} as JSON, or else {@code summary}. */
  void printOutcome(ProcessContext context, Report report, String summary) {
    context.standardOutput().println(isJson ? JsonFormat.formatJson(report) : summary);
    context.standardOutput().flush();
  }
}
