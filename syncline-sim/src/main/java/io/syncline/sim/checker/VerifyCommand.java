package io.syncline.sim.checker;

import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** {@code syncline check verify}: checks collected records. */
@Command(
    name = "verify",
    description = "Checks the records of a run. Exits with 1 if a promise was broken.")
final class VerifyCommand implements Callable<Integer> {
  @Parameters(
      index = "0",
      paramLabel = "PLAN_DIR",
      description = "The directory that 'check plan' wrote.")
  Path planDirectory;

  @Parameters(index = "1", paramLabel = "RECORD_DIR", description = "The records of all machines.")
  Path recordDirectory;

  @Spec CommandSpec spec;

  @Override
  public Integer call() throws IOException {
    return printReport(
        CheckPlan.readPlan(planDirectory), recordDirectory, spec.commandLine().getOut());
  }

  /** Returns the exit code. */
  static int printReport(CheckPlan plan, Path recordDirectory, PrintWriter output) {
    Report report =
        HistoryVerifier.verifyHistory(
            plan, siteName -> new EventLog(recordDirectory, siteName).readEvents());
    output.println(report.formatReport());
    output.flush();
    return report.getViolatedRules().isEmpty() ? 0 : 1;
  }
}
