package io.syncline.sim.checker;

import io.syncline.core.SynclineException;
import io.syncline.core.util.Text;
import io.syncline.sim.checker.Event.FaultKind;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;

/** Operates the sites of one machine. Closing it kills every process that it started. */
final class Recorder implements AutoCloseable {
  private final Path planDirectory;
  private final Path dataDirectory;
  private final Path recordDirectory;
  private final CheckPlan plan;
  private final Timeline timeline;
  private final Map<RecordedSite, SiteDriver> drivers = new LinkedHashMap<>();
  private final ExecutorService executor = Executors.newCachedThreadPool();
  private volatile boolean isClosed;

  Recorder(Path planDirectory, Path dataDirectory, Path recordDirectory) throws IOException {
    this.planDirectory = planDirectory;
    this.dataDirectory = Files.createDirectories(dataDirectory);
    this.recordDirectory = Files.createDirectories(recordDirectory);
    plan = CheckPlan.readPlan(planDirectory);
    timeline = new Timeline(plan);
  }

  void addDepot(int depotIndex, String listenHost) throws IOException {
    checkIndex("depot", depotIndex, plan.depotAddresses().size());
    RecordedSite site = createSite(CheckPlan.getDepotName(depotIndex));
    drivers.put(site, new DepotDriver(site, depotIndex, listenHost));
  }

  void addDevice(int deviceIndex) throws IOException {
    checkIndex("device", deviceIndex, plan.deviceCount());
    RecordedSite site = createSite(CheckPlan.getDeviceName(deviceIndex));
    drivers.put(site, new DeviceDriver(site, deviceIndex));
  }

  /**
   * Runs a whole fleet: the load starts once all sites exist, and the run ends with their audits.
   */
  void recordFleet() throws InterruptedException, ExecutionException, TimeoutException {
    Runtime.getRuntime().addShutdownHook(new Thread(this::close));
    List<Future<?>> setUpTasks = new ArrayList<>();
    drivers.forEach((site, driver) -> setUpTasks.add(submitTask(site, driver::setUpSite)));
    for (Future<?> task : setUpTasks) {
      task.get(plan.drainTimeoutSeconds(), TimeUnit.SECONDS);
    }
    timeline.setStartMillis(timeline.getTimeMillis());
    List<Future<?>> tasks = new ArrayList<>();
    drivers.forEach((site, driver) -> tasks.add(submitTask(site, () -> runTasks(site, driver))));
    while (!timeline.hasTimedOut() && !tasks.stream().allMatch(Future::isDone)) {
      Thread.sleep(200);
    }
  }

  /** Runs part of a fleet until the drain timeout, because other machines may still need it. */
  void recordMachine(long startMillis) throws InterruptedException {
    Runtime.getRuntime().addShutdownHook(new Thread(this::close));
    timeline.setStartMillis(startMillis);
    drivers.forEach(
        (site, driver) ->
            executor.execute(
                () ->
                    runTask(
                        site,
                        () -> {
                          driver.setUpSite();
                          runTasks(site, driver);
                        })));
    while (!timeline.hasTimedOut()) {
      Thread.sleep(200);
    }
  }

  private void runTasks(RecordedSite site, SiteDriver driver)
      throws IOException, InterruptedException, ExecutionException {
    for (Future<?> task :
        driver.listTasks().stream().map(task -> submitTask(site, task)).toList()) {
      task.get();
    }
    driver.keepRunning();
  }

  private Future<?> submitTask(RecordedSite site, SiteDriver.Task task) {
    return executor.submit(() -> runTask(site, task));
  }

  private void runTask(RecordedSite site, SiteDriver.Task task) {
    try {
      task.runTask();
    } catch (Exception e) {
      try {
        if (!isClosed) {
          site.recordFailure(e.toString());
        }
      } catch (IOException logException) {
        throw new UncheckedIOException(logException);
      }
    }
  }

  private RecordedSite createSite(String name) throws IOException {
    RecordedSite site =
        new RecordedSite(
            name,
            dataDirectory.resolve(name),
            planDirectory,
            plan,
            timeline,
            new EventLog(recordDirectory, name),
            new CommandRunner(recordDirectory.resolve(name + ".log"), plan));
    if (site.log().readEvents().stream()
        .anyMatch(
            event -> event instanceof Event.Fault fault && fault.kind() == FaultKind.UPGRADE)) {
      site.runner().upgradeRelease();
    }
    site.recordFault(FaultKind.RECORDER_START);
    return site;
  }

  private static void checkIndex(String role, int index, int count) {
    if (index < 0 || index >= count) {
      throw new SynclineException(
          Text.format("%s index %d is outside the plan's range 0 to %d", role, index, count - 1));
    }
  }

  @Override
  public void close() {
    isClosed = true;
    executor.shutdownNow();
    drivers.keySet().forEach(site -> site.runner().close());
  }
}
