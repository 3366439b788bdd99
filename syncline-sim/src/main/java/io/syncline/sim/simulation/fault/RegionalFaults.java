package io.syncline.sim.simulation.fault;

import io.syncline.core.partition.Partitions;
import io.syncline.core.partition.Subscription;
import io.syncline.sim.simulation.fleet.CrashKind;
import io.syncline.sim.simulation.fleet.SimulatedFleet;
import io.syncline.sim.simulation.fleet.SimulatedSite;
import io.syncline.sim.simulation.workload.WorkloadPartitions;
import io.syncline.sync.integrity.Resolution;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;

/**
 * The sequences of faults that endanger a fleet with regional depots, and that other faults seldom
 * form.
 */
final class RegionalFaults implements FaultGroup {
  private static final int MAX_WAIT_MILLIS = 10_000;

  /** Longer than the silence after which a depot drops a neighbor. */
  private static final int MAX_OUTAGE_MILLIS = 45_000;

  private final FaultContext context;
  private final SimulatedFleet fleet;
  private final FaultInjector injector;
  private final NetworkFaults network;
  private final MembershipFaults membership;

  RegionalFaults(
      FaultContext context,
      FaultInjector injector,
      NetworkFaults network,
      MembershipFaults membership) {
    this.context = context;
    this.injector = injector;
    this.network = network;
    this.membership = membership;
    fleet = context.fleet;
  }

  @Override
  public Map<Fault, BooleanSupplier> getInjectors() {
    return Map.of(
        Fault.HOLDER_OUTAGE,
        () -> context.applyToSite(this::isRegionalDepot, this::syncDuringOutage),
        Fault.HOME_DEPOT_LOSS,
        () ->
            context.canLoseDepot()
                && context.applyToSite(this::isRegionalDepot, this::destroyAfterReceipt),
        Fault.REGION_CHANGE,
        () ->
            isActive(fleet.getHeadquarters())
                && context.applyToSite(
                    site -> !site.isDepot() && isActive(site), this::changeRegion),
        Fault.FOREIGN_COMPARISON,
        () -> context.applyToSite(this::isActive, this::compareWithRandomDepot));
  }

  /** The groups that own the network and the processes end these faults. */
  @Override
  public void endFaults(double probability) {}

  /**
   * The depot keeps its other neighbors, to which it passes the shared part of each transaction.
   */
  private void syncDuringOutage(SimulatedSite depot) {
    int partitionId =
        Partitions.computeId(context.chooseElement(depot.getEnrolledSubscription().getNames()));
    List<SimulatedSite> holders =
        fleet.getDepots().stream()
            .filter(
                other ->
                    !other.equals(depot) && other.getEnrolledSubscription().contains(partitionId))
            .toList();
    network.blockLinks(List.of(depot), holders, /* isOneWay= */ false);
    if (context.random.nextBoolean()) {
      fleet.getScheduler().runFor(context.random.nextInt(MAX_OUTAGE_MILLIS));
    }
    Predicate<SimulatedSite> isServed =
        site ->
            !site.isDepot()
                && isActive(site)
                && depot.getEnrolledSubscription().covers(site.getReplica().getSubscription());
    context.applyToSite(
        isServed,
        device -> {
          injector.commitTransaction(device::equals);
          awaitEnd(context.recorder.startRound(device, depot));
        });
  }

  private void destroyAfterReceipt(SimulatedSite depot) {
    syncDuringOutage(depot);
    membership.destroyDepot(depot);
  }

  /**
   * The device has unsent edits, and headquarters fails once the depots have the new subscription.
   */
  private void changeRegion(SimulatedSite device) {
    injector.commitTransaction(device::equals);
    awaitEnd(
        injector.subscribeDevice(
            device.getSiteName(),
            Subscription.of(List.of(context.chooseElement(WorkloadPartitions.REGIONS)))));
    context.recordStep("headquarters crashes");
    fleet.getHeadquarters().crash(CrashKind.KILL);
    if (device.isRunning()) {
      awaitEnd(context.recorder.startRound(device));
    }
  }

  /** A depot that lacks a partition of {@code site} must not make it list or remove a row. */
  private void compareWithRandomDepot(SimulatedSite site) {
    context
        .chooseSite(depot -> isRegionalDepot(depot) && !depot.equals(site))
        .ifPresent(
            depot ->
                context.observeOperation(
                    site + " compares with " + depot,
                    site.compareContents(Resolution.AUTOMATIC, depot)));
  }

  private void awaitEnd(CompletableFuture<?> operation) {
    fleet.getScheduler().runUntil(operation::isDone, MAX_WAIT_MILLIS);
  }

  private boolean isRegionalDepot(SimulatedSite site) {
    return site.isDepot() && isActive(site) && !site.getEnrolledSubscription().isAll();
  }

  private boolean isActive(SimulatedSite site) {
    return context.isMember(site)
        && site.isRunning()
        && site.hasReplica()
        && !site.getHost().isPaused();
  }
}
