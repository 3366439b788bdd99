package io.syncline.sim.simulation.fault;

import io.syncline.core.partition.Subscription;
import io.syncline.sim.simulation.check.HistoryRecorder;
import io.syncline.sim.simulation.fleet.ReferenceRow;
import io.syncline.sim.simulation.fleet.SimulatedFleet;
import io.syncline.sim.simulation.fleet.SimulatedSite;
import io.syncline.sync.runtime.Futures;
import java.nio.file.Files;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;

/** Injects and ends the faults of one run. */
public final class FaultInjector {
  private final FaultContext context;
  private final MembershipFaults membership;
  private final List<FaultGroup> groups;
  private final Map<Fault, BooleanSupplier> injectors = new EnumMap<>(Fault.class);
  private BiConsumer<String, Subscription> subscriptionListener = (name, subscription) -> {};
  private boolean hasFlippedBit;
  private boolean hasRemovedLastCopy;

  /** Takes the least number of depots that hold a partition of the workload. */
  public FaultInjector(SimulatedFleet fleet, HistoryRecorder recorder, int minHolderCount) {
    context = new FaultContext(fleet, recorder, minHolderCount);
    Backups backups = new Backups(context);
    LeakTracker leaks = new LeakTracker(context);
    membership = new MembershipFaults(context, backups);
    NetworkFaults network = new NetworkFaults(context);
    groups =
        List.of(
            network,
            new UpgradeFaults(context),
            new ProcessFaults(context),
            new ClockFaults(context),
            new DiskFaults(context, backups),
            new FileFaults(context, backups, leaks),
            new SchemaFaults(context, backups),
            membership,
            new RegionalFaults(context, this, network, membership));
    groups.forEach(group -> injectors.putAll(group.getInjectors()));
  }

  public void setSubscriptionListener(BiConsumer<String, Subscription> listener) {
    subscriptionListener = listener;
  }

  /** Call it while headquarters runs. */
  public CompletableFuture<?> subscribeDevice(String name, Subscription subscription) {
    context.recordStep("subscribe " + name + " to " + subscription);
    subscriptionListener.accept(name, subscription);
    CompletableFuture<Integer> change = context.fleet.subscribeDevice(name, subscription);
    Futures.handleOutcome(
        change,
        depotCount -> context.recorder.getHistory().addToCounter("subscription changes", 1),
        failure -> context.recorder.recordIfUnexpected("subscribe " + name, failure));
    return change;
  }

  public boolean isRegional() {
    return context.isRegional;
  }

  public boolean isMember(SimulatedSite site) {
    return context.isMember(site);
  }

  public void startSites() {
    context.fleet.getSites().forEach(context::startSite);
  }

  /** Returns false if {@code fault} is not possible now, or if it was only prepared. */
  public boolean injectFault(Fault fault) {
    hasFlippedBit |= fault == Fault.FLIPPED_BIT;
    boolean canLoseValue = hasFlippedBit && hasIntactReferenceValue();
    boolean isInjected = Objects.requireNonNull(injectors.get(fault)).getAsBoolean();
    if (canLoseValue) {
      hasRemovedLastCopy = !hasIntactReferenceValue();
    }
    membership.clearRevocationsAfterDepotLoss();
    return isInjected;
  }

  /**
   * Returns whether a fault has removed the last intact copy of the {@link ReferenceRow}. It is
   * false if Syncline has overwritten that copy.
   */
  public boolean hasDestroyedReferenceValue() {
    return hasRemovedLastCopy && !hasIntactReferenceValue();
  }

  private boolean hasIntactReferenceValue() {
    return getMembers().stream()
        .map(site -> site.getDirectory().resolve(SimulatedSite.DATABASE_FILE_NAME))
        .anyMatch(file -> Files.exists(file) && ReferenceRow.hasIntactValue(file));
  }

  /** Ends each active fault with about {@code probability}; 1 ends all of them. */
  public void endFaults(double probability) {
    groups.forEach(group -> group.endFaults(probability));
  }

  /** Commits a transaction on a random site that passes {@code filter}. */
  public void commitTransaction(Predicate<SimulatedSite> filter) {
    context.applyToSite(
        filter.and(site -> site.hasDatabase() && !site.getHost().isPaused()),
        site -> membership.classifyTransaction(site, context.recorder.commitTransaction(site)));
  }

  /**
   * Returns the sites that must converge: those that are not revoked, destroyed or impersonating.
   */
  public List<SimulatedSite> getMembers() {
    return context.fleet.getSites().stream().filter(context::isMember).toList();
  }
}
