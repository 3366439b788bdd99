package io.syncline.sim.simulation;

import io.syncline.core.util.Text;
import io.syncline.sim.simulation.check.HistoryRecorder;
import io.syncline.sim.simulation.fault.FaultInjector;
import io.syncline.sim.simulation.fleet.ReferenceRow;
import io.syncline.sim.simulation.fleet.SimulatedFleet;
import io.syncline.sim.simulation.fleet.SimulatedSite;
import io.syncline.sim.simulation.workload.Observation;
import io.syncline.storage.inspect.ReplicaStatus;
import io.syncline.sync.depot.DepotNode;
import io.syncline.sync.depot.DepotStats;
import io.syncline.sync.security.SiteIdentity;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/** Ends every fault and syncs until nothing is unsent or held, or records why that failed. */
final class Drain {
  /** The delays between the passes add up to five minutes. */
  private static final int MAX_PASS_COUNT = 24;

  private static final long PASS_DELAY_MILLIS = 1_000;

  /** By this pass, each depot has had a minute for its comparison. */
  private static final int FIRST_DECISION_PASS_INDEX = 11;

  /** By this pass, the decisions have restored any held value. */
  private static final int FIRST_REWRITE_PASS_INDEX = 18;

  private final SimulatedFleet fleet;
  private final HistoryRecorder recorder;
  private final FaultInjector injector;
  private final boolean truncatesLogs;

  Drain(
      SimulatedFleet fleet,
      HistoryRecorder recorder,
      FaultInjector injector,
      boolean truncatesLogs) {
    this.truncatesLogs = truncatesLogs;
    this.fleet = fleet;
    this.recorder = recorder;
    this.injector = injector;
  }

  void drainFleet() {
    fleet.getScheduler().getTrace().recordStep("the faults stop");
    String obstacle = "";
    for (int passIndex = 0; passIndex < MAX_PASS_COUNT; passIndex++) {
      injector.endFaults(1);
      fleet.getScheduler().runFor(PASS_DELAY_MILLIS * (passIndex + 1));
      obstacle = syncDevices().or(this::findObstacle).orElse(null);
      if (obstacle == null) {
        return;
      }
      if (injector.isRegional() && passIndex >= FIRST_DECISION_PASS_INDEX) {
        new LostPartSkipper(fleet, recorder, injector.getMembers()).skipLostParts();
      }
      if (truncatesLogs && passIndex >= FIRST_DECISION_PASS_INDEX) {
        injector.getMembers().stream()
            .filter(site -> site.isRunning() && site.hasReplica())
            .forEach(this::resolveDifference);
        if (passIndex >= FIRST_REWRITE_PASS_INDEX && injector.hasDestroyedReferenceValue()) {
          rewriteReferenceValue();
        }
      }
    }
    recorder
        .getHistory()
        .failures()
        .add(Text.format("not drained after %d passes: %s", MAX_PASS_COUNT, obstacle));
  }

  /** Decides a difference that {@code site} lists. Only a truncated log makes that necessary. */
  private void resolveDifference(SimulatedSite site) {
    ReferenceRow.findResolution(site.getDatabase())
        .ifPresent(
            resolution -> {
              fleet.getScheduler().getTrace().recordStep(site + " compares with " + resolution);
              recorder.getHistory().addToCounter("decision " + resolution, 1);
              fleet.awaitResult(site.compareContents(resolution).handle((result, failure) -> true));
            });
  }

  /** Without an intact copy or a log entry, only a user can restore the value. */
  private void rewriteReferenceValue() {
    injector.getMembers().stream()
        .filter(SimulatedSite::hasReplica)
        .findFirst()
        .ifPresent(
            site -> {
              fleet.getScheduler().getTrace().recordStep(site + " rewrites the reference row");
              recorder
                  .getHistory()
                  .addToCounter("values rewritten after the loss of every copy", 1);
              ReferenceRow.rewriteValue(site.getDatabase());
            });
  }

  /** Revoked devices sync too, as a last attempt to get in. */
  private Optional<String> syncDevices() {
    Map<SimulatedSite, CompletableFuture<Boolean>> rounds = new LinkedHashMap<>();
    for (SimulatedSite site : fleet.getSites()) {
      if (!site.isDepot() && site.isRunning()) {
        rounds.put(site, recorder.startRound(site));
      }
    }
    List<SimulatedSite> members = injector.getMembers();
    rounds.keySet().retainAll(members);
    for (Map.Entry<SimulatedSite, CompletableFuture<Boolean>> round : rounds.entrySet()) {
      if (!fleet.awaitResult(round.getValue())) {
        return Optional.of("the round of " + round.getKey() + " failed");
      }
    }
    return Optional.empty();
  }

  private Optional<String> findObstacle() {
    List<Observation> observations = new ArrayList<>();
    for (SimulatedSite site : injector.getMembers()) {
      if (!site.isRunning() || !site.hasReplica()) {
        return Optional.of(site + " has not started");
      }
      DepotStats stats = site.findDepot().map(DepotNode::getStats).orElse(null);
      if (stats != null
          && (!stats.isReady() || stats.unappliedByteCount() > 0 || stats.problem() != null)) {
        return Optional.of(
            Text.format(
                "%s has unavailableReason=%s, unappliedByteCount=%d, problem=%s",
                site, stats.unavailableReason(), stats.unappliedByteCount(), stats.problem()));
      }
      ReplicaStatus status = site.getReplica().getStatus();
      // Only an operator resolves the edits that devices received from a revoked depot.
      List<String> heldReasons =
          site.getDatabase()
              .queryList("SELECT reason FROM syncline_quarantine", row -> row.getString(0));
      if (!injector.getMembers().containsAll(fleet.getDepots())) {
        heldReasons.removeIf("revoked_depot"::equals);
      }
      if (status.pendingEditCount() > 0
          || !heldReasons.isEmpty()
          || status.schemaVersion() < status.latestSchemaVersion()) {
        return Optional.of(site + " has " + status + " with the reasons " + heldReasons);
      }
      if (!ReferenceRow.isIntact(site.getReplica().getDatabase())) {
        return Optional.of(site + " has a flipped bit");
      }
      Observation observation = recorder.observeReplica(site);
      SiteIdentity identity = site.getCredentials().getIdentity();
      if (fleet
          .getHeadquarters()
          .findSite()
          .filter(
              headquarters ->
                  !headquarters
                      .getControlStore()
                      .getView()
                      .getSubscription(identity)
                      .equals(observation.subscription()))
          .isPresent()) {
        return Optional.of(site + " still holds " + observation.subscription());
      }
      for (Observation other : observations) {
        if (!other.findMissingEdits(observation.editIds()).isEmpty()
            || !observation.findMissingEdits(other.editIds()).isEmpty()
            || other.schemaVersion() != observation.schemaVersion()) {
          return Optional.of(site + " differs from " + other.hostName());
        }
      }
      observations.add(observation);
    }
    return Optional.empty();
  }
}
