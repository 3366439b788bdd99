package io.syncline.cli.command;

import io.syncline.cli.output.JsonFormat;
import io.syncline.cli.output.Report;
import io.syncline.cli.process.ProcessContext;
import picocli.CommandLine.Option;

/** The {@code --json} option of every command that reports. */
final class ReportOption {
  @Option(names = "--json", description = "Print one JSON object.")
  boolean isJson;

  /** Prints {@code report} as JSON or as text. */
  void printReport(ProcessContext context, Report report) {
    if (isJson) {
      context.standardOutput().println(JsonFormat.formatJson(report));
    } else {
      report.printText(context.standardOutput());
    }
    context.standardOutput().flush();
  }

  /** Prints {@code report} as JSON, or else {@code summary}. */
  void printOutcome(ProcessContext context, Report report, String summary) {
    context.standardOutput().println(isJson ? JsonFormat.formatJson(report) : summary);
    context.standardOutput().flush();
  }
}
