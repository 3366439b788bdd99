package io.syncline.sim.simulation.regional;

import io.syncline.core.partition.Partitions;
import io.syncline.core.partition.Subscription;
import io.syncline.core.util.Text;
import io.syncline.sim.simulation.check.History;
import io.syncline.sim.simulation.check.Round;
import io.syncline.sim.simulation.fleet.SimulatedFleet;
import io.syncline.sim.simulation.fleet.SimulatedSite;
import io.syncline.sync.protocol.wire.Message;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * R3: a complete round covers the device's whole subscription, and reports isolation unless its
 * depot has a connection to another holder of each region.
 */
final class RoundCoverageChecker extends InvariantChecker {
  private final SimulatedFleet fleet;
  private final RegionalMonitor monitor;

  /** By depot and device: the regions that a Welcome may call connected, as of the last Hello. */
  private final Map<List<SimulatedSite>, Set<String>> permittedRegions = new HashMap<>();

  RoundCoverageChecker(SimulatedFleet fleet, RegionalMonitor monitor) {
    super("R3");
    this.fleet = fleet;
    this.monitor = monitor;
  }

  @Override
  void onSend(SimulatedSite source, SimulatedSite destination, Message message) {
    if (message.hasHello() && !source.isDepot()) {
      permittedRegions.put(
          List.of(destination, source), selectPermittedRegions(destination, source));
    } else if (message.hasWelcome()
        && !destination.isDepot()
        && !message.getWelcome().getIsIsolated()) {
      Set<String> regions = new HashSet<>(RegionalLayout.REGIONS);
      regions.removeAll(selectPermittedRegions(source, destination));
      regions.removeAll(permittedRegions.getOrDefault(List.of(source, destination), Set.of()));
      if (!regions.isEmpty()) {
        recordViolation(
            Text.format(
                "%s reports no isolation to %s, and reaches no other holder of %s",
                source, destination, regions));
      }
    }
  }

  private Set<String> selectPermittedRegions(SimulatedSite depot, SimulatedSite device) {
    Subscription signed =
        depot
            .findSite()
            .map(
                site ->
                    site.getControlStore().getView().getSubscription(device.getPresentedIdentity()))
            .orElse(Subscription.of(List.of()));
    Set<String> regions = new HashSet<>(RegionalLayout.REGIONS);
    regions.removeIf(
        region ->
            signed.contains(Partitions.computeId(region))
                && isIsolated(depot, Partitions.computeId(region)));
    return regions;
  }

  private boolean isIsolated(SimulatedSite depot, int partitionId) {
    return monitor.listRequiredHolders(partitionId).stream()
            .anyMatch(holder -> !holder.equals(depot))
        && fleet.getSites().stream()
            .filter(
                site ->
                    site.isDepot()
                        && !site.equals(depot)
                        && site.getEnrolledSubscription().contains(partitionId))
            .noneMatch(
                holder -> fleet.getNetwork().hasConnection(depot.getName(), holder.getName()));
  }

  @Override
  void checkHistory(History history) {
    for (Round round : history.rounds()) {
      Subscription held = round.depotAtStart().subscription();
      if (!round.isPullLimited() && !held.covers(round.deviceAtEnd().subscription())) {
        recordViolation(
            Text.format(
                "%s covers only %s of %s", round, held, round.deviceAtEnd().subscription()));
      }
    }
  }
}
