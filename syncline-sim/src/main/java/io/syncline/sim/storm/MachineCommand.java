package io.syncline.sim.storm;

import io.syncline.cli.process.ExitCode;
import io.syncline.core.SynclineException;
import io.syncline.sync.runtime.Address;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** Runs one machine's whole part in a storm. The same command restarts a killed depot. */
@Command(
    name = "machine",
    description =
        "Builds this machine's sites, waits for the other machines, and runs the sites. A depot runs until it is killed.")
final class MachineCommand implements Callable<Integer> {
  private static final String PREPARED_FILE_NAME = "prepared";
  private static final String START_TIME_FILE_NAME = "start-time";

  @Option(
      names = "--bundle",
      required = true,
      paramLabel = "DIR",
      description = "The output of 'plan'.")
  private Path bundleDirectory;

  @Option(
      names = "--index",
      required = true,
      description =
          "Index of the machine, from 0: first the depots, then the measured laptops, then the machines of the simulated ones.")
  private int index;

  @Option(
      names = "--directory",
      required = true,
      paramLabel = "DIR",
      description = "Directory for the sites.")
  private Path siteRoot;

  @Option(
      names = "--output",
      required = true,
      paramLabel = "DIR",
      description = "Directory for the measurements.")
  private Path outputDirectory;

  @Option(
      names = "--listen-host",
      description = "Interface on which a depot listens (default: that of its planned address).")
  private @Nullable String listenHost;

  @Option(names = "--prepare-only", description = "Builds the sites and exits.")
  private boolean isPrepareOnly;

  @Option(
      names = "--timeout",
      paramLabel = "SECONDS",
      description = "Limit for each wait (default: 3600).")
  private long timeoutSeconds = 3600;

  /**
   * Returns the start of the storm, once the machine of {@code siteRoot} has passed the barrier.
   */
  static long readStartMillis(Path siteRoot) throws IOException {
    return Long.parseLong(Files.readString(siteRoot.resolve(START_TIME_FILE_NAME)));
  }

  @Override
  public Integer call() throws Exception {
    StormPlan plan = StormPlan.read(bundleDirectory);
    Machine machine = createMachine(plan);
    if (isPrepareOnly) {
      Files.createDirectories(siteRoot);
      machine.prepareSites(plan, new Bundle(bundleDirectory));
      Files.createFile(siteRoot.resolve(PREPARED_FILE_NAME));
      return 0;
    }
    if (!Files.exists(siteRoot.resolve(PREPARED_FILE_NAME))) {
      prepareInChildProcess();
    }
    if (!Files.exists(siteRoot.resolve(START_TIME_FILE_NAME))) {
      Files.writeString(
          siteRoot.resolve(START_TIME_FILE_NAME),
          Long.toString(awaitStartMillis(plan, machine.getTimeout())));
    }
    long startMillis = readStartMillis(siteRoot);
    System.out.println("start_time=" + startMillis / 1000);
    var unused =
        Machine.startTask(
            "usage", new UsageRecorder(machine.getName(), outputDirectory)::recordUntilExit);
    machine.runSites(plan, startMillis);
    return 0;
  }

  private Machine createMachine(StormPlan plan) {
    if (index < 0 || index >= plan.countMachines()) {
      throw new SynclineException(
          "index=" + index + " is outside the plan's 0.." + (plan.countMachines() - 1));
    }
    Machine.Options options =
        new Machine.Options(siteRoot, outputDirectory, Duration.ofSeconds(timeoutSeconds));
    int laptopIndex = index - plan.depotAddresses().size();
    int clientIndex = laptopIndex - plan.countMeasuredLaptops();
    if (laptopIndex < 0) {
      return new DepotMachine(index, options, listenHost);
    }
    return clientIndex < 0
        ? new LaptopMachine(laptopIndex, options)
        : new ClientMachine(clientIndex, options);
  }

  /** In this process, the heap of the preparation would take memory from the page cache. */
  private void prepareInChildProcess() throws IOException, InterruptedException {
    SiteProcess.runCommand(
        SiteProcess.createLauncher(
            List.of(
                "bench",
                "storm",
                "machine",
                "--prepare-only",
                "--bundle=" + bundleDirectory,
                "--index=" + index,
                "--directory=" + siteRoot,
                "--output=" + outputDirectory)),
        ExitCode.DONE);
  }

  private long awaitStartMillis(StormPlan plan, Duration timeout) throws Exception {
    return index == 0
        ? StartBarrier.releaseMachines(plan, plan.getListenAddress(0, listenHost), timeout)
        : StartBarrier.awaitRelease(Address.parse(plan.depotAddresses().get(0)), index, timeout);
  }
}
