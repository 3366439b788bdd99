package io.syncline.sim.simulation.fault;

import io.syncline.sim.simulation.fleet.Frames;
import io.syncline.sim.simulation.fleet.SimulatedSite;
import io.syncline.sim.simulation.runtime.NetworkSettings;
import io.syncline.sim.simulation.runtime.SimulatedNetwork;
import io.syncline.sync.protocol.wire.Message.BodyCase;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.BooleanSupplier;

/**
 * Partitions, resets, delays and a defective peer. A connection never duplicates a frame; lost
 * acknowledgements and failover make the nodes deliver batches more than once.
 */
final class NetworkFaults implements FaultGroup {
  private static final List<NetworkSettings> SLOW_NETWORKS =
      List.of(
          new NetworkSettings(100_000, 600_000, 1_000_000, 64 << 10),
          new NetworkSettings(1_000, 300_000, 50_000, 256),
          new NetworkSettings(100, 1_000, 200_000, 64));

  private final FaultContext context;
  private final SimulatedNetwork network;
  private boolean isActive;
  private boolean losesNextReceipt;

  NetworkFaults(FaultContext context) {
    this.context = context;
    network = context.fleet.getNetwork();
    network.addObserver(this::dropReceiptIfArmed);
  }

  @Override
  public Map<Fault, BooleanSupplier> getInjectors() {
    return Map.of(
        Fault.PARTITION,
        () -> partitionSites(false),
        Fault.ONE_WAY_PARTITION,
        () -> partitionSites(true),
        Fault.CONNECTION_RESET,
        () -> context.applyToSite(SimulatedSite::isRunning, this::resetConnections),
        Fault.NETWORK_DELAY,
        this::slowNetwork,
        Fault.DUPLICATE_PUSH,
        this::armReceiptLoss,
        Fault.MALFORMED_FRAMES,
        () -> context.applyToSite(site -> !site.isDepot(), this::corruptFrames));
  }

  @Override
  public void endFaults(double probability) {
    if (isActive && context.drawOutcome(probability)) {
      isActive = false;
      context.recordStep("the network heals");
      network.setSettings(NetworkSettings.DEFAULT);
      network.stopCorruptingFrames();
      network.unblockAllLinks();
    }
  }

  private boolean partitionSites(boolean isOneWay) {
    List<SimulatedSite> sources = new ArrayList<>();
    List<SimulatedSite> destinations = new ArrayList<>();
    context
        .fleet
        .getSites()
        .forEach(site -> (context.random.nextBoolean() ? sources : destinations).add(site));
    blockLinks(sources, destinations, isOneWay);
    return !sources.isEmpty() && !destinations.isEmpty();
  }

  void blockLinks(List<SimulatedSite> sources, List<SimulatedSite> destinations, boolean isOneWay) {
    context.recordStep("partition " + sources + (isOneWay ? " -> " : " <-> ") + destinations);
    for (SimulatedSite source : sources) {
      for (SimulatedSite destination : destinations) {
        network.blockLink(source.getName(), destination.getName());
        if (!isOneWay) {
          network.blockLink(destination.getName(), source.getName());
        }
      }
    }
    isActive = true;
  }

  private void resetConnections(SimulatedSite site) {
    context.recordStep("reset the connections of " + site);
    network.resetConnections(site.getName());
  }

  private boolean armReceiptLoss() {
    boolean wasArmed = losesNextReceipt;
    losesNextReceipt = true;
    return !wasArmed;
  }

  /** The depot has stored the batches, and the device pushes them again. */
  private void dropReceiptIfArmed(String sourceHost, String destinationHost, byte[] frame) {
    if (losesNextReceipt && Frames.getKind(frame) == BodyCase.RECEIPT) {
      losesNextReceipt = false;
      context.recordStep("a receipt from " + sourceHost + " to " + destinationHost + " is lost");
      network.resetConnections(destinationHost);
    }
  }

  private boolean slowNetwork() {
    network.setSettings(context.chooseElement(SLOW_NETWORKS));
    context.recordStep("the network has " + network.getSettings());
    isActive = true;
    return true;
  }

  private void corruptFrames(SimulatedSite device) {
    context.recordStep(device + " sends malformed frames");
    network.startCorruptingFrames(device.getName());
    isActive = true;
  }
}
