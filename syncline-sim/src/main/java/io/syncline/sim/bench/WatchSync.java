package io.syncline.sim.bench;

import io.syncline.cli.Main;
import io.syncline.cli.process.SynclineLauncher;
import io.syncline.core.SynclineException;
import io.syncline.sim.bench.NodeWorker.SyncSample;
import io.syncline.sync.runtime.Address;
import java.io.BufferedReader;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** Times the first round of a {@code syncline sync --watch} process that has started offline. */
final class WatchSync {
  private static final Duration IDLE_INTERVAL = Duration.ofSeconds(4);
  private static final double MAX_IDLE_CPU_SECONDS = 0.15;

  private WatchSync() {}

  /**
   * The time runs from the first connection that reaches {@code depot} until the result is printed.
   *
   * @param optionsProfile selects the JVM options of the launcher
   */
  static SyncSample measureSync(
      String directory, Address depot, String optionsProfile, boolean hasWriter) throws Exception {
    try (ThrottlingProxy proxy = new ThrottlingProxy(depot, ThrottlingProxy.Link.LOOPBACK)) {
      proxy.refuseConnections();
      ProcessBuilder builder =
          SynclineLauncher.createJavaProcessBuilder(
                  optionsProfile,
                  WorkerProcess.listExtraOptions("device"),
                  Main.class.getName(),
                  List.of("sync", directory, "--watch", "--depot", proxy.getAddress().toString()))
              .redirectError(ProcessBuilder.Redirect.INHERIT);
      Process process = WorkerProcess.restrictCores(builder).start();
      try (ProcessMemory memory = new ProcessMemory(process.toHandle());
          BufferedReader output = process.inputReader(StandardCharsets.UTF_8)) {
        double idleCpuSeconds = awaitIdleProcess(process);
        ProbeWriter writer =
            hasWriter
                ? ProbeWriter.startOnPlainConnection(
                    FleetBuilder.getDatabaseFile(Path.of(directory)))
                : null;
        long startNanos = proxy.awaitFirstConnection();
        String resultLine = output.readLine();
        double seconds = Timer.getSecondsSince(startNanos);
        if (resultLine == null || !resultLine.startsWith("Synced")) {
          throw new SynclineException("syncline sync --watch printed resultLine=" + resultLine);
        }
        Map<String, Double> cpuSeconds = new LinkedHashMap<>();
        cpuSeconds.put("cpu_s", readCpuSeconds(process) - idleCpuSeconds);
        cpuSeconds.put("offline_cpu_s", idleCpuSeconds);
        List<Double> commitSeconds = writer == null ? List.of() : writer.stop();
        process.toHandle().destroy();
        process.onExit().join();
        return new SyncSample(
            seconds,
            Timer.getSecondsSince(startNanos) - seconds,
            memory.getPeakBytes(),
            null,
            cpuSeconds,
            commitSeconds);
      } finally {
        process.destroyForcibly();
      }
    }
  }

  /** Returns the CPU time that {@code process} has used by then. */
  private static double awaitIdleProcess(Process process) {
    double previousSeconds;
    double cpuSeconds = 0;
    do {
      Timer.sleepUntil(System.nanoTime() + IDLE_INTERVAL.toNanos());
      previousSeconds = cpuSeconds;
      cpuSeconds = readCpuSeconds(process);
    } while (cpuSeconds - previousSeconds > MAX_IDLE_CPU_SECONDS);
    return cpuSeconds;
  }

  private static double readCpuSeconds(Process process) {
    return process.info().totalCpuDuration().orElseThrow().toMillis() / 1e3;
  }
}
