package io.syncline.sim.simulation.fault;

import io.syncline.sim.simulation.check.DiskContents;
import io.syncline.sim.simulation.check.History;
import io.syncline.sim.simulation.fleet.SimulatedFleet;
import io.syncline.sim.simulation.fleet.SimulatedSite;
import io.syncline.sim.simulation.workload.Transaction;
import io.syncline.sim.simulation.workload.WorkloadPartitions;
import io.syncline.sync.security.Role;
import io.syncline.sync.site.Headquarters;
import java.util.BitSet;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/** New sites, revoked devices, and destroyed or stolen depots. */
final class MembershipFaults implements FaultGroup {
  private static final int MAX_JOIN_COUNT = 2;

  private final FaultContext context;
  private final SimulatedFleet fleet;
  private final Backups backups;
  private final BitSet revokedEditIds = new BitSet();

  /** Hosts whose revocation every depot has known since the last loss of a depot. */
  private final Set<String> enforcedSiteNames = new HashSet<>();

  /** Sites whose {@code revoke} has returned. Until then the serving process need not know. */
  private final Set<String> confirmedSiteNames = new HashSet<>();

  private int knownDepotLossCount;
  private int joinCount;
  private Backups.@Nullable Copy copyBeforeRevocation;
  private boolean hasStolenDepot;

  MembershipFaults(FaultContext context, Backups backups) {
    this.backups = backups;
    this.context = context;
    fleet = context.fleet;
  }

  @Override
  public Map<Fault, BooleanSupplier> getInjectors() {
    return Map.of(
        Fault.JOIN,
        this::enrollSite,
        Fault.REVOCATION_ROLLBACK,
        this::advanceRevocationRollback,
        Fault.DEVICE_REVOCATION,
        this::revokeDevice,
        Fault.DESTROYED_DEPOT,
        () ->
            context.canLoseDepot()
                && fleet.getHeadquarters().isRunning()
                && context.applyToSite(
                    site -> site.getCredentials().getIdentity().role() == Role.DEPOT,
                    this::destroyDepot),
        Fault.STOLEN_DEPOT,
        () ->
            context.canLoseDepot()
                && fleet.getHeadquarters().isRunning()
                && context.applyToSite(
                    site ->
                        site.getCredentials().getIdentity().role() == Role.DEPOT
                            && context.isMember(site),
                    this::stealDepot));
  }

  /** An operator repeats a revocation that failed or that a restore has undone. */
  @Override
  public void endFaults(double probability) {
    SimulatedSite headquarters = fleet.getHeadquarters();
    for (SimulatedSite site : fleet.getSites()) {
      if (headquarters.findSite().isPresent()
          && context.isRevoked(site)
          && !headquarters.hasRevocation(site)
          && context.drawOutcome(probability)) {
        revokeSite(site);
      }
    }
  }

  /** Records who may not see {@code transaction}. */
  void classifyTransaction(SimulatedSite author, Transaction transaction) {
    clearRevocationsAfterDepotLoss();
    History history = context.recorder.getHistory();
    if (context.impersonators.contains(author)) {
      history.unauthorizedEditIds().or(transaction.getEditIds());
    }
    for (SimulatedSite site : fleet.getSites()) {
      if (context.impersonators.contains(site) || !isRevocationEnforced(site)) {
        continue;
      }
      if (hasStolenDepot && site.equals(author)) {
        recordForgery(transaction);
      } else if (site.equals(author)) {
        revokedEditIds.or(transaction.getEditIds());
        history.unauthorizedEditIds().or(transaction.getEditIds());
      } else {
        history
            .confidentialEditIds()
            .computeIfAbsent(site.getName(), name -> new BitSet())
            .or(transaction.getEditIds());
      }
    }
  }

  /** A restored depot that reaches no peer cannot know a revocation, and serves the site again. */
  void clearRevocationsAfterDepotLoss() {
    if (knownDepotLossCount != context.getDepotLossCount()) {
      knownDepotLossCount = context.getDepotLossCount();
      context.recorder.checkAuthorization();
      context.recorder.getHistory().unauthorizedEditIds().andNot(revokedEditIds);

      context.recorder.getHistory().forgedEditIds().clear();
      context.recorder.getHistory().depotHosts().clear();
      enforcedSiteNames.clear();
    }
  }

  private boolean isRevocationEnforced(SimulatedSite site) {
    if (confirmedSiteNames.contains(site.getCredentials().getIdentity().name())
        && fleet.getDepots().stream()
            .filter(context::isMember)
            .allMatch(depot -> depot.hasRevocation(site))) {
      enforcedSiteNames.add(site.getName());
    }
    return enforcedSiteNames.contains(site.getName());
  }

  private boolean revokeDevice() {
    return context.revokedSiteNames.isEmpty()
        && fleet.getHeadquarters().isRunning()
        && context.applyToSite(site -> !site.isDepot(), this::stealSite);
  }

  /** Copies a depot and revokes a device. Once every depot knows that, restores the copy. */
  private boolean advanceRevocationRollback() {
    Backups.Copy copy = copyBeforeRevocation;
    if (context.revokedSiteNames.isEmpty()) {
      context.applyToSite(
          site -> site.isDepot() && site.hasDatabase() && fleet.getDepots().size() > 1,
          depot -> {
            copyBeforeRevocation = backups.createCopy(depot, context.random.nextBoolean());
            revokeDevice();
          });
    } else if (copy != null
        && !enforcedSiteNames.isEmpty()
        && context.isMember(copy.source())
        && context.canLoseDepot()) {
      backups.restoreCopy(copy, copy.source());
      context.recordDepotLoss(copy.source());
      return true;
    }
    return false;
  }

  private boolean enrollSite() {
    if (joinCount == MAX_JOIN_COUNT
        || !fleet.getHeadquarters().isRunning()
        || !context.canPublish()) {
      return false;
    }
    Role role =
        context.random.nextInt(3) == 0 && fleet.getDepots().size() > 1 ? Role.DEPOT : Role.DEVICE;
    String name = "new-" + role + ++joinCount;
    context.observeOperation(
        "enroll " + name,
        (context.isRegional
                ? fleet.enrollSubscribedSite(
                    name, role, WorkloadPartitions.generateSubscription(context.random))
                : fleet.enrollSite(name, role))
            .thenAccept(
                credentials ->
                    context.recorder.recordDiskReplacement(
                        fleet.addHost(name, credentials), DiskContents.EMPTY)));
    return true;
  }

  void destroyDepot(SimulatedSite depot) {
    context.recordStep(depot + " is destroyed");
    context.powerOff(depot);
    context.destroyedSites.add(depot);
    context.recordDepotLoss(depot);
    context.revokedSiteNames.add(depot.getName());
  }

  /**
   * The depot keeps running and committing. With a thief's software it also serves the devices that
   * still connect to it.
   */
  private void stealDepot(SimulatedSite depot) {
    context.recordStep(depot + " is stolen");
    context.recordDepotLoss(depot);
    hasStolenDepot = true;
    stealSite(depot);
  }

  /** A site that learns of its revocation stops by itself, unless a thief has modified it. */
  private void stealSite(SimulatedSite site) {
    if (context.random.nextBoolean()) {
      fleet.getNetwork().hideRevocation(site.getName());
    }
    revokeSite(site);
  }

  /**
   * A stolen depot exchanges edits with revoked devices and with those that lack its revocation.
   */
  private void recordForgery(Transaction transaction) {
    History history = context.recorder.getHistory();
    history.forgedEditIds().or(transaction.getEditIds());
    fleet.getDepots().stream()
        .filter(context::isMember)
        .forEach(depot -> history.depotHosts().add(depot.getName()));
  }

  private void revokeSite(SimulatedSite site) {
    String name = site.getCredentials().getIdentity().name();
    context.revokedSiteNames.add(name);
    confirmedSiteNames.remove(name);
    context.observeOperation(
        "revoke " + name,
        fleet
            .getHeadquarters()
            .callSite((environment, open) -> new Headquarters(environment, open).revokeSite(name))
            .thenRun(() -> confirmedSiteNames.add(name)));
  }
}
