package io.syncline.cli.command;

import io.syncline.cli.cluster.LocalCluster;
import io.syncline.cli.demo.DemoScenario;
import io.syncline.cli.output.TextFormat;
import io.syncline.cli.process.ExitCode;
import io.syncline.cli.process.SynclineLauncher;
import io.syncline.core.SynclineException;
import io.syncline.core.time.Clock;
import io.syncline.sync.files.DurableFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
    description = "Start a small real fleet, run offline edits through it, and verify the result.",
    footer = {"%nExamples:", "  syncline demo", "  syncline demo --keep"})
final class DemoCommand extends BaseCommand {
  @Option(names = "--keep", description = "Keep the sites. They are always kept after a failure.")
  boolean isKept;

  @Override
  public Integer call() throws IOException {
    Clock clock = getContext().clock();
    long startNanos = clock.getMonotonicNanos();
    Path root = Files.createTempDirectory("syncline-demo-");
    LocalCluster cluster = new LocalCluster(root, SynclineLauncher.SHORT_RUN_OPTIONS);
    Runtime.getRuntime().addShutdownHook(new Thread(cluster::stopNodes));
    try {
      new DemoScenario(
              cluster,
              root.resolve("migrations"),
              getContext().standardOutput(),
              InProcessCommand::runCommand)
          .runScenario();
    } catch (SynclineException exception) {
      printWarning("the sites and their logs are in " + root);
      throw exception;
    } finally {
      cluster.stopNodes();
    }
    if (isKept) {
      printLine("The sites are in " + root + ".");
    } else {
      DurableFiles.deleteRecursively(root);
    }
    Duration duration = Duration.ofNanos(clock.getMonotonicNanos() - startNanos);
    printLine("Every check passed in " + TextFormat.formatDuration(duration) + ".");
    return ExitCode.DONE;
  }
}
