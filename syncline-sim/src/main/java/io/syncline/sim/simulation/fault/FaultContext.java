package io.syncline.sim.simulation.fault;

import io.syncline.sim.simulation.check.HistoryRecorder;
import io.syncline.sim.simulation.fleet.CrashKind;
import io.syncline.sim.simulation.fleet.SimulatedFleet;
import io.syncline.sim.simulation.fleet.SimulatedSite;
import io.syncline.sync.runtime.Futures;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.random.RandomGenerator;

/** What the fault groups share: the fleet, the sites that have left it, and the loss budget. */
final class FaultContext {
  /** Syncline keeps three copies, so it tolerates the loss of two depots' disks. */
  private static final int MAX_DEPOT_LOSS_COUNT = 2;

  final SimulatedFleet fleet;
  final HistoryRecorder recorder;
  final RandomGenerator random;
  final boolean isRegional;

  /** Hosts that are never started again. */
  final Set<SimulatedSite> destroyedSites = new HashSet<>();

  /** Hosts that connect with another site's credentials. */
  final Set<SimulatedSite> impersonators = new HashSet<>();

  /** Sites whose revocation was requested; it may not have reached any depot. */
  final Set<String> revokedSiteNames = new TreeSet<>();

  private final int toleratedLossCount;
  private int depotLossCount;
  private boolean isHeadquartersRestored;

  /** A partition with one holder survives its loss because the devices push again. */
  FaultContext(SimulatedFleet fleet, HistoryRecorder recorder, int minHolderCount) {
    this.fleet = fleet;
    this.recorder = recorder;
    random = fleet.getScheduler().createRandom();
    toleratedLossCount = Math.min(MAX_DEPOT_LOSS_COUNT, Math.max(1, minHolderCount - 1));
    isRegional =
        fleet.getDepots().stream().anyMatch(depot -> !depot.getEnrolledSubscription().isAll());
  }

  /** Returns whether {@code site} must converge with the others. */
  boolean isMember(SimulatedSite site) {
    return !destroyedSites.contains(site) && !impersonators.contains(site) && !isRevoked(site);
  }

  boolean isRevoked(SimulatedSite site) {
    return revokedSiteNames.contains(site.getSiteName());
  }

  boolean canLoseDepot() {
    return depotLossCount < toleratedLossCount;
  }

  int getDepotLossCount() {
    return depotLossCount;
  }

  void recordDepotLoss(SimulatedSite depot) {
    depotLossCount++;
    isHeadquartersRestored |= depot.equals(fleet.getHeadquarters());
  }

  /** A reservation is safe while some disk that took part in it survives. */
  boolean canPublish() {
    return !isHeadquartersRestored || (depotLossCount == 1 && fleet.getDepots().size() > 1);
  }

  Optional<SimulatedSite> chooseSite(Predicate<SimulatedSite> filter) {
    List<SimulatedSite> sites =
        fleet.getSites().stream()
            .filter(site -> !destroyedSites.contains(site) && filter.test(site))
            .toList();
    return sites.isEmpty() ? Optional.empty() : Optional.of(chooseElement(sites));
  }

  /** Applies {@code action} to a random site that passes {@code filter}, if there is one. */
  boolean applyToSite(Predicate<SimulatedSite> filter, Consumer<SimulatedSite> action) {
    Optional<SimulatedSite> site = chooseSite(filter);
    site.ifPresent(action);
    return site.isPresent();
  }

  <T> T chooseElement(List<T> elements) {
    return elements.get(random.nextInt(elements.size()));
  }

  boolean drawOutcome(double probability) {
    return random.nextDouble() < probability;
  }

  /** Cuts the power of {@code site} and waits until its files are closed. */
  void powerOff(SimulatedSite site) {
    site.crash(CrashKind.POWER_LOSS);
    fleet.stopSite(site);
  }

  void startSite(SimulatedSite site) {
    site.start();
    observeOperation(site + " starts", site.getStartup());
  }

  void upgradeSite(SimulatedSite site) {
    if (site.hasPreviousRelease()) {
      recordStep("upgrade " + site);
      site.upgradeRelease();
    }
  }

  /** Records the outcome of an operation that is allowed to fail with a clear error. */
  void observeOperation(String description, CompletableFuture<?> operation) {
    recordStep(description);
    Futures.handleOutcome(
        operation,
        result -> recordStep(description + ": done"),
        failure -> {
          fleet.getScheduler().getTrace().recordNote(description + ": " + failure);
          recorder.recordIfUnexpected(description, failure);
        });
  }

  void recordStep(String description) {
    fleet.getScheduler().getTrace().recordStep(description);
  }
}
