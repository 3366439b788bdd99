package io.syncline.sim.simulation;

import io.syncline.sim.simulation.check.FeedChecker;
import io.syncline.sim.simulation.check.HistoryRecorder;
import io.syncline.sim.simulation.check.Violation;
import io.syncline.sim.simulation.fault.Fault;
import io.syncline.sim.simulation.fault.FaultInjector;
import io.syncline.sim.simulation.fleet.ReferenceRow;
import io.syncline.sim.simulation.fleet.SimulatedFleet;
import io.syncline.sim.simulation.fleet.SimulatedSite;
import io.syncline.sim.simulation.fleet.SiteListener;
import io.syncline.sim.simulation.regional.RegionalLayout;
import io.syncline.sim.simulation.regional.RegionalMonitor;
import io.syncline.sim.simulation.runtime.Trace;
import io.syncline.sim.simulation.workload.VersionRows;
import io.syncline.sim.simulation.workload.WorkloadPartitions;
import io.syncline.sync.client.DeviceNode;
import io.syncline.sync.protocol.SyncSettings;
import io.syncline.sync.runtime.Futures;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.logging.LogRecord;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** One seed: random commits, rounds and faults, then a period without faults, then the checks. */
final class Simulation implements SiteListener {
  private static final double FAULT_END_PROBABILITY = 0.08;
  private static final int STEPS_PER_SUBSCRIPTION_CHANGE = 15;
  private static final List<Integer> MAX_STEP_DELAYS_MILLIS =
      List.of(5, 50, 50, 300, 300, 1_500, 6_000);

  private final long seed;
  private final RandomGenerator random;
  private final RunProfile profile;
  private final SimulatedFleet fleet;
  private final HistoryRecorder recorder;
  private @Nullable FeedChecker feedChecker;
  private final @Nullable RegionalLayout layout;
  private @Nullable RegionalMonitor monitor;

  Simulation(long seed, Path directory, boolean isPartitioned, @Nullable RegionalLayout layout) {
    this.layout = layout;
    this.seed = seed;
    random = new SplittableRandom(~seed);
    profile = RunProfile.generateProfile(random, isPartitioned, layout);
    fleet = new SimulatedFleet(directory, seed, profile.settings());
    recorder = new HistoryRecorder(fleet);
  }

  void enableFeeds() {
    feedChecker = new FeedChecker(recorder.getHistory(), seed);
  }

  RunResult runAndCheck(FleetTemplates templates) {
    Trace trace = fleet.getScheduler().getTrace();
    try (NodeLog log = new NodeLog(this::recordLogMessage);
        fleet) {
      if (layout == null) {
        templates.populateFleet(fleet, profile.depotCount(), profile.deviceCount());
      } else {
        templates.populateFleet(fleet, layout);
        trace.recordStep(layout.toString());
      }
      trace.recordStep(profile.toString());
      runFleet(templates.isPartitioned() && seed % 2 == 0);
    } catch (RuntimeException e) {
      recorder.recordFailure("the run", e);
    }
    fleet
        .getNetwork()
        .getHandlerFailures()
        .forEach(failure -> recorder.recordIfUnexpected("a connection handler", failure));
    new Coverage(recorder.getHistory()).countCases(fleet);
    List<Violation> violations = new ArrayList<>(Violation.findViolations(recorder.getHistory()));
    if (monitor != null) {
      violations.addAll(monitor.findViolations());
    }
    return new RunResult(
        seed, violations, trace.getHash(), trace.getLines(), recorder.getHistory().counters());
  }

  @Override
  public void onReplicaCommit(SimulatedSite site) {
    recorder.observeReplica(site);
    if (site.hasReplica()) {
      VersionRows.findDifference(site.getDatabase())
          .ifPresent(difference -> recorder.getHistory().failures().add(site + ": " + difference));
    }
  }

  @Override
  public void onLogCommit(SimulatedSite site) {
    if (monitor != null && site.isDepot()) {
      monitor.observeLog(site);
    }
  }

  private void runFleet(boolean changesSubscriptions) {
    long startMillis = fleet.getScheduler().getEpochMillis();
    fleet.setListener(this);
    FaultInjector injector = new FaultInjector(fleet, recorder, profile.depotCount());
    if (layout != null) {
      monitor = new RegionalMonitor(fleet, recorder.getHistory(), injector::isMember);
      injector.setSubscriptionListener(monitor::recordSubscription);
    }
    injector.startSites();
    fleet.getScheduler().runFor(random.nextInt(2_000));
    for (int stepIndex = 0; stepIndex < profile.stepCount(); stepIndex++) {
      if (changesSubscriptions && random.nextInt(STEPS_PER_SUBSCRIPTION_CHANGE) == 0) {
        changeSubscription(injector);
      }
      runStep(injector);
      int maxDelayMillis =
          MAX_STEP_DELAYS_MILLIS.get(random.nextInt(MAX_STEP_DELAYS_MILLIS.size()));
      fleet.getScheduler().runFor(random.nextInt(maxDelayMillis));
      injector.endFaults(FAULT_END_PROBABILITY);
      if (feedChecker != null) {
        feedChecker.checkRunningFleet(fleet.getSites());
      }
    }
    long retentionMillis = profile.settings().retentionMillis();
    boolean truncatesLogs =
        retentionMillis < SyncSettings.DEFAULT.retentionMillis()
            || retentionMillis < fleet.getScheduler().getEpochMillis() - startMillis;
    new Drain(fleet, recorder, injector, truncatesLogs).drainFleet();
    recorder.recordFinalState(injector.getMembers());
    if (feedChecker != null) {
      feedChecker.checkDrainedFleet(injector.getMembers());
    }
    for (SimulatedSite site : injector.getMembers()) {
      if (site.hasReplica()) {
        ReferenceRow.findUnexpectedDifference(site.getReplica().getDatabase())
            .ifPresent(
                difference ->
                    recorder
                        .getHistory()
                        .failures()
                        .add(site + " lists the difference " + difference));
      }
    }
  }

  private void runStep(FaultInjector injector) {
    double choice = random.nextDouble();
    if (choice < 0.35) {
      injector.commitTransaction(site -> profile.commitsOnDepots() || !site.isDepot());
    } else if (choice < 0.68 || profile.faults().isEmpty()) {
      runDeviceCommand();
    } else {
      Fault fault = profile.faults().get(random.nextInt(profile.faults().size()));
      if (injector.injectFault(fault)) {
        recorder.getHistory().addToCounter("fault " + fault, 1);
      }
    }
  }

  private void changeSubscription(FaultInjector injector) {
    if (fleet.getHeadquarters().isRunning()) {
      List<SimulatedSite> devices =
          fleet.getSites().stream().filter(site -> !site.isDepot()).toList();
      String name = devices.get(random.nextInt(devices.size())).getSiteName();
      var unused = injector.subscribeDevice(name, WorkloadPartitions.generateSubscription(random));
    }
  }

  /** Mostly starts a round; otherwise starts watching, replays offline or exits. */
  private void runDeviceCommand() {
    List<SimulatedSite> devices =
        fleet.getSites().stream().filter(site -> !site.isDepot() && site.isRunning()).toList();
    if (devices.isEmpty()) {
      return;
    }
    SimulatedSite device = devices.get(random.nextInt(devices.size()));
    SimulatedSite depot = chooseDepot(device);
    Trace trace = fleet.getScheduler().getTrace();
    CompletableFuture<?> command =
        device.hasPreviousRelease()
            ? startPreviousCommand(device, depot)
            : switch (random.nextInt(20)) {
              case 0 -> {
                if (!profile.allowsWatching()) {
                  yield recorder.startRound(device);
                }
                trace.recordStep(device + " watches");
                yield device.watch();
              }
              case 1 -> {
                trace.recordStep(device + " replays offline");
                yield device.callDevice(DeviceNode::replayOffline);
              }
              case 2 -> {
                trace.recordStep(device + " exits");
                device.stop();
                yield CompletableFuture.completedFuture(true);
              }
              case 3, 4, 5, 6, 7 -> recorder.startRound(device);
              default -> recorder.startRound(device, depot);
            };
    Futures.handleOutcome(
        command, result -> {}, failure -> recorder.recordIfUnexpected(device.getName(), failure));
  }

  /**
   * Most regional depots refuse {@code device}, so three of four rounds go to one that holds its
   * partitions.
   */
  private SimulatedSite chooseDepot(SimulatedSite device) {
    List<SimulatedSite> depots = new ArrayList<>(fleet.getDepots());
    if (layout != null && device.hasReplica() && random.nextInt(4) != 0) {
      depots.removeIf(
          depot -> !depot.getEnrolledSubscription().covers(device.getReplica().getSubscription()));
    }
    return depots.get(random.nextInt(depots.size()));
  }

  private CompletableFuture<?> startPreviousCommand(SimulatedSite device, SimulatedSite depot) {
    boolean isWatching = profile.allowsWatching() && random.nextInt(10) == 0;
    fleet
        .getScheduler()
        .getTrace()
        .recordStep(device + (isWatching ? " watches and" : "") + " syncs with " + depot);
    recorder
        .getHistory()
        .addToCounter(
            "rounds of the previous release with an upgraded depot",
            depot.hasPreviousRelease() ? 0 : 1);
    return device.callPreviousNode(
        node -> {
          if (isWatching) {
            node.watchDepots();
          }
          return node.syncOnce(List.of(depot.getAddress()));
        });
  }

  private void recordLogMessage(LogRecord record) {
    fleet.getScheduler().getTrace().recordNote("log: " + record.getMessage());
    if (record.getThrown() != null) {
      recorder.recordIfUnexpected(record.getMessage(), record.getThrown());
    }
  }
}
