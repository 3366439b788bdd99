package io.syncline.sim.bench;

import io.syncline.cli.process.SynclineLauncher;
import io.syncline.core.SynclineException;
import io.syncline.sim.bench.NodeWorker.SyncSample;
import io.syncline.sync.runtime.Address;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.Writer;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Map;

/** Times a new {@code syncline sync} process from its start to its exit. */
final class ColdSync {
  /** When the command printed its result. Every client can query the merged rows by then. */
  static final String QUERYABLE_EVENT = "queryable_s";

  private ColdSync() {}

  static SyncSample measureSync(String directory, Address depot) throws IOException {
    List<String> arguments = List.of("sync", directory, "--depot", depot.toString());
    ProcessBuilder builder =
        SynclineLauncher.createProcessBuilder(WorkerProcess.listExtraOptions("device"), arguments)
            .redirectError(ProcessBuilder.Redirect.INHERIT);
    long startNanos = System.nanoTime();
    Process process = WorkerProcess.restrictCores(builder).start();
    try (ProcessMemory memory = new ProcessMemory(process.toHandle());
        BufferedReader output = process.inputReader(StandardCharsets.UTF_8)) {
      String resultLine = output.readLine();
      double queryableSeconds = Timer.getSecondsSince(startNanos);
      output.transferTo(Writer.nullWriter());
      int exitCode = process.onExit().join().exitValue();
      double seconds = Timer.getSecondsSince(startNanos);
      if (exitCode != 0 || resultLine == null) {
        throw new SynclineException(
            "syncline sync exited with exitCode=" + exitCode + "; its error is above");
      }
      return new SyncSample(
          seconds,
          seconds - queryableSeconds,
          memory.getPeakBytes(),
          null,
          Map.of(QUERYABLE_EVENT, queryableSeconds),
          List.of());
    }
  }
}
