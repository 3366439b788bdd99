package io.syncline.sim.storm;

import io.syncline.core.SynclineException;
import io.syncline.sim.bench.Timer;
import io.syncline.sim.checker.LocalCommand;
import io.syncline.sim.storm.StormRecords.DigestRecord;
import io.syncline.sim.storm.StormRecords.MilestoneRecord;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** Runs every machine of a storm as a process on this one. */
@Command(name = "rehearse", description = "Runs a small storm on this machine.")
final class RehearseCommand implements Callable<Integer> {
  private static final long AGED_EDIT_COUNT = 20_000_000;
  private static final Duration TIMEOUT = Duration.ofMinutes(10);

  @Spec private CommandSpec specification;

  @Option(
      names = "--directory",
      required = true,
      paramLabel = "DIR",
      description = "New directory for the sites, the measurements and storm.svg.")
  private Path directory;

  @Option(names = "--depots", description = "Number of depots (default: 3).")
  private int depotCount = 3;

  @Option(
      names = "--laptops",
      description = "Number of laptops, with the simulated ones (default: 75).")
  private int laptopCount = 75;

  @Option(names = "--backlog-writers", description = "Authors of the backlog (default: 27).")
  private int writerCount = PlanCommand.DEFAULT_WRITER_COUNT;

  @Option(
      names = "--scale",
      description = "Fraction of the 2 GB base and of the edits per site (default: 0.02).")
  private double scale = 0.02;

  @Option(
      names = "--window",
      paramLabel = "SECONDS",
      description = "Period over which the laptops connect (default: 20).")
  private long windowSeconds = 20;

  @Option(
      names = "--lead-time",
      paramLabel = "SECONDS",
      description = "Time from the start of the depots to that of the storm (default: 20).")
  private long leadSeconds = 20;

  @Option(
      names = "--kill-depot",
      description = "Kills the last depot at a third of the window, and restarts it at two thirds.")
  private boolean isDepotKilled;

  private final List<InjectedFault> faults = new ArrayList<>();
  private final List<Process> processes = new CopyOnWriteArrayList<>();

  @Override
  public Integer call() throws Exception {
    if (isDepotKilled && depotCount < 2) {
      throw new SynclineException(
          "--kill-depot needs a depot besides headquarters; got depotCount=" + depotCount);
    }
    Runtime.getRuntime()
        .addShutdownHook(new Thread(() -> processes.forEach(RehearseCommand::killProcessTree)));
    awaitSuccess(
        startStep(
            "plan",
            List.of(
                "--depots=" + String.join(",", LocalCommand.findFreeAddresses(depotCount)),
                "--laptops=" + laptopCount,
                "--backlog-writers=" + writerCount,
                "--lead-time=" + leadSeconds,
                "--window=" + windowSeconds,
                "--aged-edits=" + (long) (scale * AGED_EDIT_COUNT),
                "--scale=" + scale)));
    StormPlan plan = StormPlan.read(directory.resolve("bundle"));
    try {
      runStorm(plan);
    } finally {
      processes.forEach(RehearseCommand::killProcessTree);
    }
    StormReport report = new StormReport(plan, directory.resolve("output"), faults, SlowLinks.NONE);
    Files.writeString(directory.resolve("storm.svg"), report.renderPlot());
    return report.printFigures(specification.commandLine().getOut()) ? 0 : 1;
  }

  private void runStorm(StormPlan plan) throws Exception {
    List<Process> machines = new ArrayList<>();
    for (int index = 0; index < plan.countMachines(); index++) {
      machines.add(startMachine(index));
    }
    if (isDepotKilled) {
      int depotIndex = depotCount - 1;
      waitUntil(
          "the last depot had the backlog",
          machines,
          () -> StormRecords.hasRecords(getOutputDirectory(depotIndex), MilestoneRecord.class));
      Machine.sleepUntilEpochMillis(
          MachineCommand.readStartMillis(getSiteRoot(depotIndex)) + plan.windowMillis() / 3);
      long killMillis = System.currentTimeMillis();
      killProcessTree(machines.get(depotIndex));
      Timer.sleepMillis(plan.windowMillis() / 3);
      machines.set(depotIndex, startMachine(depotIndex));
      faults.add(new InjectedFault(Set.of(depotIndex), killMillis, System.currentTimeMillis()));
    }
    waitUntil(
        "the storm ended",
        machines,
        () ->
            machines.stream().skip(depotCount).noneMatch(Process::isAlive)
                && IntStream.range(0, depotCount)
                    .allMatch(
                        index ->
                            StormRecords.hasRecords(
                                getOutputDirectory(index), DigestRecord.class)));
  }

  /** Fails as soon as one of {@code machines} has failed. */
  private void waitUntil(String description, List<Process> machines, BooleanSupplier condition)
      throws Exception {
    Timer.waitUntil(
        description,
        TIMEOUT.plusSeconds(leadSeconds + 3 * windowSeconds),
        Machine.POLL_INTERVAL,
        () -> {
          machines.stream()
              .filter(machine -> !machine.isAlive())
              .forEach(RehearseCommand::awaitSuccess);
          return condition.getAsBoolean();
        });
  }

  private static void killProcessTree(Process process) {
    if (process.isAlive()) {
      List<ProcessHandle> descendants = process.descendants().toList();
      process.destroyForcibly().onExit().join();
      descendants.forEach(ProcessHandle::destroyForcibly);
    }
  }

  private Process startMachine(int index) throws IOException {
    return startStep(
        "machine",
        List.of(
            "--index=" + index,
            "--directory=" + getSiteRoot(index),
            "--output=" + getOutputDirectory(index)));
  }

  private Path getSiteRoot(int index) {
    return directory.resolve("machine" + index);
  }

  private Path getOutputDirectory(int index) {
    return directory.resolve("output").resolve("machine" + index);
  }

  private Process startStep(String step, List<String> options) throws IOException {
    List<String> arguments =
        new ArrayList<>(List.of("bench", "storm", step, "--bundle=" + directory.resolve("bundle")));
    arguments.addAll(options);
    Process process =
        SiteProcess.createLauncher(arguments)
            .redirectOutput(ProcessBuilder.Redirect.DISCARD)
            .start();
    processes.add(process);
    return process;
  }

  private static void awaitSuccess(Process process) {
    int exitCode = process.onExit().join().exitValue();
    if (exitCode != 0) {
      throw new SynclineException(
          "a step of the storm exited with code " + exitCode + "; its error is above");
    }
  }
}
