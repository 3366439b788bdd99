package io.syncline.sim.checker;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code syncline check record}: runs one machine's sites. Run it again after a power loss. */
@Command(
    name = "record",
    description = "Runs this machine's sites and records what they commit and read.")
final class RecordCommand implements Callable<Integer> {
  @Parameters(paramLabel = "PLAN_DIR", description = "The directory that 'check plan' wrote.")
  Path planDirectory;

  @Option(names = "--data", paramLabel = "DIR", required = true, description = "Holds the sites.")
  Path dataDirectory;

  @Option(
      names = "--records",
      paramLabel = "DIR",
      required = true,
      description = "Holds the records and logs.")
  Path recordDirectory;

  @Option(
      names = "--start",
      paramLabel = "EPOCH_SECONDS",
      required = true,
      description = "When the load starts. Leave time for all sites to join.")
  long startSeconds;

  @Option(
      names = "--depot",
      paramLabel = "INDEX",
      split = ",",
      description = "This machine's depots, from 0.")
  List<Integer> depotIndexes = new ArrayList<>();

  @Option(
      names = "--device",
      paramLabel = "INDEX",
      split = ",",
      description = "This machine's devices, from 0.")
  List<Integer> deviceIndexes = new ArrayList<>();

  @Option(
      names = "--listen-host",
      paramLabel = "HOST",
      description = "The address that depots bind. Default: 127.0.0.1.")
  String listenHost = "127.0.0.1";

  @Override
  public Integer call() throws IOException, InterruptedException {
    try (Recorder recorder = new Recorder(planDirectory, dataDirectory, recordDirectory)) {
      for (int depotIndex : depotIndexes) {
        recorder.addDepot(depotIndex, listenHost);
      }
      for (int deviceIndex : deviceIndexes) {
        recorder.addDevice(deviceIndex);
      }
      recorder.recordMachine(startSeconds * 1000);
    }
    return 0;
  }
}
