package io.syncline.sim.simulation.fault;

import io.syncline.sim.simulation.fleet.SimulatedSite;
import java.util.Map;
import java.util.function.BooleanSupplier;

/** Upgrades the sites of the previous release one at a time, in any order. */
final class UpgradeFaults implements FaultGroup {
  private final FaultContext context;

  UpgradeFaults(FaultContext context) {
    this.context = context;
  }

  @Override
  public Map<Fault, BooleanSupplier> getInjectors() {
    return Map.of();
  }

  /** Servers tend to be first, and some devices stay behind until the faults end. */
  @Override
  public void endFaults(double probability) {
    for (SimulatedSite site : context.fleet.getSites()) {
      if (site.hasPreviousRelease()
          && (probability >= 1 || context.drawOutcome(probability / (site.isDepot() ? 2 : 5)))) {
        context.upgradeSite(site);
      }
    }
  }
}
