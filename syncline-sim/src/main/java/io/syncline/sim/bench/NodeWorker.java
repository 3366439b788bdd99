package io.syncline.sim.bench;

import io.syncline.core.time.Clock;
import io.syncline.sync.client.DeviceNode;
import io.syncline.sync.client.SyncListener;
import io.syncline.sync.depot.DepotNode;
import io.syncline.sync.device.SyncProgress;
import io.syncline.sync.device.SyncResult;
import io.syncline.sync.protocol.SyncSettings;
import io.syncline.sync.runtime.Address;
import io.syncline.sync.runtime.Environment;
import io.syncline.sync.runtime.Futures;
import io.syncline.sync.site.Site;
import io.syncline.sync.transport.NettyRuntime;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;

/**
 * Runs a depot or a laptop for the benchmark that started this process, one site after another, so
 * that its code stays compiled between runs. Requests and responses are lines of JSON.
 */
@Command(name = "worker", hidden = true)
public final class NodeWorker implements Callable<Integer> {
  enum Action {
    /** Responds with the address, serves until the next line, and responds again. */
    SERVE,
    /** Runs one round, or without an address replays offline. Responds with a SyncSample. */
    SYNC,
    /** Like SYNC, but also merges what reaches the depot during the round. */
    WATCH
  }

  /** With {@code hasJdbcWriter}, an application in this process commits during the round. */
  record Request(
      Action action,
      String directory,
      @Nullable Address depot,
      CatchUp catchUp,
      boolean hasJdbcWriter) {}

  /**
   * The measurements of one round.
   *
   * @param result null for an offline replay
   * @param secondsByEvent when each phase first and last reported progress
   * @param checkpointSeconds from the end of the round until the site is closed
   * @param privateBytes the peak memory of the process, from opening the site until closing it
   */
  record SyncSample(
      double seconds,
      double checkpointSeconds,
      long privateBytes,
      @Nullable SyncResult result,
      Map<String, Double> secondsByEvent,
      List<Double> commitSeconds) {}

  private final BufferedReader input =
      new BufferedReader(new InputStreamReader(System.in, StandardCharsets.UTF_8));

  @Override
  public Integer call() throws Exception {
    try (NettyRuntime runtime = new NettyRuntime(2)) {
      for (String line = input.readLine(); line != null; line = input.readLine()) {
        Request request = Json.parse(line, Request.class);
        Environment environment = runtime.createEnvironment(Clock.SYSTEM);
        printResponse(
            request.action() == Action.SERVE
                ? serveDepot(environment, request)
                : syncLaptop(environment, request));
      }
    }
    return 0;
  }

  private Address serveDepot(Environment environment, Request request) throws Exception {
    SyncSettings settings = request.catchUp().createSettings();
    try (Site site = Site.open(Path.of(request.directory()), Clock.SYSTEM);
        DepotNode depot =
            Futures.awaitResult(
                DepotNode.start(
                    environment, site, settings, FleetBuilder.ANY_LOOPBACK_PORT, null))) {
      Timer.waitUntil(
          "the depot was ready",
          Duration.ofMinutes(5),
          Duration.ofMillis(10),
          () -> depot.getStats().isReady());
      printResponse(depot.getAddress());
      input.readLine();
      return depot.getAddress();
    }
  }

  private static SyncSample syncLaptop(Environment environment, Request request) throws Exception {
    PhaseRecorder phases = new PhaseRecorder();
    List<Double> commitSeconds = new ArrayList<>();
    SyncResult result;
    double seconds;
    ProcessMemory memory = new ProcessMemory(ProcessHandle.current());
    try (memory;
        Site site = Site.open(Path.of(request.directory()), Clock.SYSTEM);
        DeviceNode device =
            new DeviceNode(environment, site, request.catchUp().createSettings(), phases)) {
      ProbeWriter writer =
          request.hasJdbcWriter() ? ProbeWriter.startThroughDriver(site.getDirectory()) : null;
      phases.startNanos = System.nanoTime();
      Duration startCpuTime = ProcessHandle.current().info().totalCpuDuration().orElseThrow();
      result = runRound(device, request);
      seconds = Timer.getSecondsSince(phases.startNanos);
      phases.secondsByEvent.put(
          "cpu_s",
          ProcessHandle.current()
                  .info()
                  .totalCpuDuration()
                  .orElseThrow()
                  .minus(startCpuTime)
                  .toMillis()
              / 1e3);
      if (writer != null) {
        commitSeconds.addAll(writer.stop());
      }
    }
    return new SyncSample(
        seconds,
        Timer.getSecondsSince(phases.startNanos) - seconds,
        memory.getPeakBytes(),
        result,
        phases.secondsByEvent,
        commitSeconds);
  }

  private static @Nullable SyncResult runRound(DeviceNode device, Request request) {
    if (request.depot() == null) {
      Futures.awaitResult(device.replayOffline());
      return null;
    }
    if (request.action() == Action.WATCH) {
      device.watchDepots(List.of(request.depot()));
    }
    return Futures.awaitResult(device.syncOnce(List.of(request.depot())));
  }

  private static void printResponse(Object response) throws IOException {
    System.out.println(Json.format(response));
  }

  private static final class PhaseRecorder implements SyncListener {
    final Map<String, Double> secondsByEvent = Collections.synchronizedMap(new LinkedHashMap<>());
    volatile long startNanos;

    @Override
    public void onProgress(SyncProgress progress) {
      String phase = progress.phase().name().toLowerCase(Locale.ROOT);
      double seconds = Timer.getSecondsSince(startNanos);
      secondsByEvent.putIfAbsent(phase + "_first_s", seconds);
      secondsByEvent.put(phase + "_last_s", seconds);
    }
  }
}
