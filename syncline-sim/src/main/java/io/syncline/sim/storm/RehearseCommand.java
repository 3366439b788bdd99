package io.syncline.sim.storm;

import io.syncline.cli.Main;
import io.syncline.cli.process.SynclineLauncher;
import io.syncline.core.SynclineException;
import io.syncline.sim.bench.Timer;
import io.syncline.sim.storm.StormRecords.ConvergenceRecord;
import io.syncline.sync.runtime.Address;
import java.io.IOException;
import java.net.BindException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** Runs every step of a storm on this machine, each depot and laptop machine as a process. */
@Command(name = "rehearse", description = "Runs a small storm on this machine.")
final class RehearseCommand implements Callable<Integer> {
  private static final long AGED_EDIT_COUNT = 20_000_000;
  private static final Duration TIMEOUT = Duration.ofMinutes(30);
  private static final Duration POLL_INTERVAL = Duration.ofMillis(100);

  @Spec private CommandSpec specification;

  @Option(
      names = "--directory",
      required = true,
      paramLabel = "DIR",
      description = "New directory for the sites, the measurements and storm.svg.")
  private Path directory;

  @Option(names = "--depots", description = "Number of depots (default: 3).")
  private int depotCount = 3;

  @Option(names = "--laptops", description = "Number of laptops (default: 24).")
  private int laptopCount = 24;

  @Option(names = "--machines", description = "Number of laptop processes (default: 2).")
  private int machineCount = 2;

  @Option(
      names = "--scale",
      description = "Fraction of the 2 GB base and of the edits per site (default: 0.02).")
  private double scale = 0.02;

  @Option(
      names = "--window",
      paramLabel = "SECONDS",
      description = "Period over which the laptops connect (default: 20).")
  private double windowSeconds = 20;

  @Option(
      names = "--kill-depot",
      description = "Kills the last depot at a third of the window, and restarts it at two thirds.")
  private boolean isDepotKilled;

  private final List<InjectedFault> faults = new ArrayList<>();
  private final List<Process> processes = new CopyOnWriteArrayList<>();

  @Override
  public Integer call() throws Exception {
    Runtime.getRuntime().addShutdownHook(new Thread(this::killProcesses));
    try {
      awaitSuccess(
          startStep(
              "plan",
              "--depots",
              String.join(",", findFreeAddresses()),
              "--laptops",
              laptopCount,
              "--machines",
              machineCount,
              "--aged-edits",
              (long) (scale * AGED_EDIT_COUNT),
              "--scale",
              scale));
      List<Process> depots = startMachines("depot", depotCount, "--sample-millis", 250);
      startMachines("prepare", machineCount).forEach(RehearseCommand::awaitSuccess);
      waitForDepots(
          depots,
          "were ready",
          index ->
              Files.exists(
                  getOutputDirectory("depot", index).resolve(DepotCommand.READY_FILE_NAME)));
      runStorm(depots);
    } finally {
      killProcesses();
    }
    StormReport report =
        new StormReport(
            StormPlan.read(directory.resolve("bundle")), directory.resolve("output"), faults);
    Files.writeString(directory.resolve("storm.svg"), report.renderPlot());
    return report.printFigures(specification.commandLine().getOut()) ? 0 : 1;
  }

  private void killProcesses() {
    processes.forEach(process -> process.destroyForcibly().onExit().join());
  }

  private void runStorm(List<Process> depots) throws Exception {
    long startEpochSeconds = System.currentTimeMillis() / 1000 + 8 + (long) (scale * 120);
    List<Process> machines =
        startMachines(
            "laptops",
            machineCount,
            "--start-time",
            startEpochSeconds,
            "--window",
            windowSeconds,
            "--timeout",
            TIMEOUT.toSeconds());
    if (isDepotKilled) {
      long thirdMillis = (long) (windowSeconds * 1000 / 3);
      Timer.sleepMillis(startEpochSeconds * 1000 + thirdMillis - System.currentTimeMillis());
      long killMillis = System.currentTimeMillis();
      depots.remove(depotCount - 1).destroyForcibly().waitFor();
      Timer.sleepMillis(thirdMillis);
      depots.add(startMachine("depot", depotCount - 1, "--sample-millis", 250));
      faults.add(new InjectedFault(Set.of(depotCount - 1), killMillis, System.currentTimeMillis()));
    }
    machines.forEach(RehearseCommand::awaitSuccess);
    waitForDepots(
        depots,
        "converged",
        index ->
            StormRecords.hasRecords(getOutputDirectory("depot", index), ConvergenceRecord.class));
  }

  private void waitForDepots(List<Process> depots, String event, IntPredicate condition)
      throws Exception {
    Timer.waitUntil(
        "the depots " + event,
        TIMEOUT,
        POLL_INTERVAL,
        () -> {
          depots.stream().filter(depot -> !depot.isAlive()).forEach(RehearseCommand::awaitSuccess);
          return IntStream.range(0, depotCount).allMatch(condition);
        });
  }

  /** Each depot needs the ports after its own too, for the lone syncs. */
  private List<String> findFreeAddresses() throws IOException {
    InetAddress host = InetAddress.getLoopbackAddress();
    List<String> addresses = new ArrayList<>();
    List<ServerSocket> sockets = new ArrayList<>();
    try {
      while (addresses.size() < depotCount) {
        ServerSocket socket = new ServerSocket(0, 0, host);
        sockets.add(socket);
        if (reserveNextPorts(socket, sockets)) {
          addresses.add(new Address(host.getHostAddress(), socket.getLocalPort()).toString());
        }
      }
    } finally {
      for (ServerSocket socket : sockets) {
        socket.close();
      }
    }
    return addresses;
  }

  private boolean reserveNextPorts(ServerSocket first, List<ServerSocket> sockets)
      throws IOException {
    try {
      for (int offset = 1; offset <= 1 + machineCount / depotCount; offset++) {
        sockets.add(new ServerSocket(first.getLocalPort() + offset, 0, first.getInetAddress()));
      }
      return true;
    } catch (BindException e) {
      return false;
    }
  }

  private List<Process> startMachines(String step, int count, Object... arguments)
      throws IOException {
    List<Process> started = new ArrayList<>();
    while (started.size() < count) {
      started.add(startMachine(step, started.size(), arguments));
    }
    return started;
  }

  private Process startMachine(String step, int index, Object... arguments) throws IOException {
    String role = step.equals("depot") ? "depot" : "machine";
    Stream<Object> machineArguments =
        Stream.of(
            "--index",
            index,
            "--directory",
            directory.resolve(role + index),
            "--output",
            getOutputDirectory(role, index));
    return startStep(step, Stream.concat(machineArguments, Stream.of(arguments)).toArray());
  }

  private Path getOutputDirectory(String role, int index) {
    return directory.resolve("output").resolve(role + index);
  }

  private Process startStep(String step, Object... arguments) throws IOException {
    List<String> command =
        new ArrayList<>(
            List.of("bench", "storm", step, "--bundle", directory.resolve("bundle").toString()));
    Stream.of(arguments).map(Object::toString).forEach(command::add);
    Process process =
        SynclineLauncher.createJavaProcessBuilder(
                step.equals("depot") ? "serve" : "bench", List.of(), Main.class.getName(), command)
            .redirectOutput(ProcessBuilder.Redirect.DISCARD)
            .redirectError(ProcessBuilder.Redirect.INHERIT)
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
