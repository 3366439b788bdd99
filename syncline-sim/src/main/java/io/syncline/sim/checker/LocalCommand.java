package io.syncline.sim.checker;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Path;
import java.util.List;
import java.util.Random;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** {@code syncline check local}: plans, records and verifies a run on loopback. */
@Command(
    name = "local",
    description = "Runs a whole check on this machine. Exits with 1 if a promise was broken.")
public final class LocalCommand implements Callable<Integer> {
  private static final String LOOPBACK_HOST = "127.0.0.1";

  @Parameters(
      paramLabel = "DIR",
      description = "A new directory for the plan, the sites and the records.")
  Path rootDirectory;

  @Option(names = "--depots", paramLabel = "N", description = "Including headquarters. Default: 3.")
  int depotCount = 3;

  @Mixin PlanOptions options;

  @Spec CommandSpec spec;

  @Override
  public Integer call() throws Exception {
    CheckPlan plan = options.createPlan(findFreeAddresses(depotCount));
    return VerifyCommand.printReport(
        plan, recordRun(plan, rootDirectory), spec.commandLine().getOut());
  }

  /** Returns the record directory. */
  static Path recordRun(CheckPlan plan, Path rootDirectory) throws Exception {
    Path planDirectory = rootDirectory.resolve("plan");
    Path recordDirectory = rootDirectory.resolve("records");
    PlanCommand.createFleet(plan, planDirectory);
    try (Recorder recorder =
        new Recorder(planDirectory, rootDirectory.resolve("sites"), recordDirectory)) {
      for (int index = 0; index < plan.depotAddresses().size(); index++) {
        recorder.addDepot(index, LOOPBACK_HOST);
      }
      for (int index = 0; index < plan.deviceCount(); index++) {
        recorder.addDevice(index);
      }
      recorder.recordFleet();
    }
    return recordDirectory;
  }

  /** Avoids the ephemeral range, where another socket could take the port of a killed depot. */
  public static List<String> findFreeAddresses(int count) {
    return new Random()
        .ints(1000, 20_000, 30_000)
        .distinct()
        .filter(LocalCommand::isPortFree)
        .limit(count)
        .mapToObj(port -> LOOPBACK_HOST + ":" + port)
        .toList();
  }

  private static boolean isPortFree(int port) {
    try (ServerSocket socket = new ServerSocket(port, 1, InetAddress.getLoopbackAddress())) {
      return socket.isBound();
    } catch (IOException e) {
      return false;
    }
  }
}
