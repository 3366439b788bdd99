package io.syncline.sim.simulation.fault;

import io.syncline.sim.simulation.check.DiskContents;
import io.syncline.sim.simulation.fleet.SimulatedSite;
import io.syncline.sync.files.DurableFiles;
import io.syncline.sync.security.Role;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;

/** Restored, cloned and emptied disks. They are permanent; the sites restart like crashed ones. */
final class DiskFaults implements FaultGroup {
  private static final int MAX_SITE_COUNT = 12;
  private static final int MAX_REGIONAL_SITE_COUNT = 18;
  private static final List<List<String>> LOST_FILE_SETS =
      List.of(
          List.of("data.db", "log.db", "control.db", "identity"),
          List.of("data.db", "log.db", "control.db"),
          List.of("data.db", "log.db"),
          List.of("data.db"),
          List.of("log.db"));

  private final FaultContext context;
  private final Backups backups;

  DiskFaults(FaultContext context, Backups backups) {
    this.context = context;
    this.backups = backups;
  }

  @Override
  public Map<Fault, BooleanSupplier> getInjectors() {
    return Map.of(
        Fault.DEVICE_RESTORE, () -> restoreSite(this::isDevice),
        Fault.DEPOT_RESTORE,
            () -> context.canLoseDepot() && restoreSite(DiskFaults::isOrdinaryDepot),
        Fault.HEADQUARTERS_RESTORE,
            () -> context.canLoseDepot() && restoreSite(context.fleet.getHeadquarters()::equals),
        Fault.EMPTIED_DEPOT,
            () ->
                context.canLoseDepot()
                    && context.applyToSite(DiskFaults::isOrdinaryDepot, this::emptyDepot),
        Fault.DEVICE_CLONE, () -> cloneDevice().isPresent(),
        Fault.IMPERSONATION, this::addImpersonator);
  }

  @Override
  public void endFaults(double probability) {}

  /** Restores an earlier copy. Without one, and sometimes with one, makes a copy for later. */
  private boolean restoreSite(Predicate<SimulatedSite> filter) {
    SimulatedSite site = context.chooseSite(filter.and(SimulatedSite::hasDatabase)).orElse(null);
    if (site == null) {
      return false;
    }
    Optional<Backups.Copy> copy = backups.chooseCopy(site);
    if (copy.isEmpty() || context.random.nextInt(3) == 0) {
      backups.createCopy(site, context.random.nextBoolean());
      return false;
    }
    backups.restoreCopy(copy.get(), site);
    if (site.isDepot()) {
      context.recordDepotLoss(site);
    }
    return true;
  }

  /** Without {@code log.db} only the depot's own edits are sure to remain; without both, none. */
  private void emptyDepot(SimulatedSite depot) {
    List<String> lostFiles = context.chooseElement(LOST_FILE_SETS);
    context.recordStep(depot + " loses " + lostFiles);
    context.powerOff(depot);
    context.upgradeSite(depot);
    if (lostFiles.contains("identity")) {
      DurableFiles.deleteRecursively(depot.getDirectory());
    }
    for (String name : lostFiles) {
      List.of("", "-wal", "-shm")
          .forEach(
              suffix ->
                  DurableFiles.deleteRecursively(depot.getDirectory().resolve(name + suffix)));
    }
    depot.clearUnsyncedWrites();
    BitSet ownEditIds =
        lostFiles.contains("data.db")
            ? new BitSet()
            : context.recorder.getDiskContents(depot).ownEditIds();
    context.recorder.recordDiskReplacement(
        depot, new DiskContents(ownEditIds, new BitSet(), new BitSet()));
    context.recordDepotLoss(depot);
  }

  private Optional<SimulatedSite> cloneDevice() {
    return context
        .chooseSite(
            site ->
                isDevice(site)
                    && site.hasDatabase()
                    && context.fleet.getSites().size()
                        < (context.isRegional ? MAX_REGIONAL_SITE_COUNT : MAX_SITE_COUNT))
        .map(
            device ->
                backups
                    .chooseCopy(device)
                    .orElseGet(() -> backups.createCopy(device, context.random.nextBoolean())))
        .map(backups::addClone);
  }

  /** Adds a clone of one device that connects with the credentials of another. */
  private boolean addImpersonator() {
    if (!context.impersonators.isEmpty()) {
      return false;
    }
    SimulatedSite clone = cloneDevice().orElse(null);
    return clone != null
        && context.applyToSite(
            site ->
                isDevice(site)
                    && !site.getCredentials()
                        .getIdentity()
                        .equals(clone.getCredentials().getIdentity()),
            other -> {
              context.recordStep(clone + " connects as " + other);
              context.impersonators.add(clone);
              context.recorder.recordImpersonation(clone);
              context
                  .fleet
                  .getNetwork()
                  .substituteCredentials(clone.getName(), other.getCredentials().credentials());
            });
  }

  private boolean isDevice(SimulatedSite site) {
    return !site.isDepot() && context.isMember(site);
  }

  private static boolean isOrdinaryDepot(SimulatedSite site) {
    return site.getCredentials().getIdentity().role() == Role.DEPOT;
  }
}
