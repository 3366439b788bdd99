package io.syncline.sim.simulation.runtime;

import io.syncline.sync.runtime.Address;
import io.syncline.sync.security.Credentials;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.random.RandomGenerator;

/** Directed links between hosts, each open or blocked, and the sockets that use them. */
public final class SimulatedNetwork {
  private static final int FRAMES_PER_CORRUPTION = 6;

  /** The protobuf tag of the field {@code ControlFrame.refusal}. */
  private static final byte REFUSAL_TAG = 6 << 3 | 2;

  private record Link(String sourceHost, String destinationHost) {}

  private final Scheduler scheduler;
  private final RandomGenerator random;
  private final Map<Address, SimulatedTransport.ServerSocket> serverSockets = new HashMap<>();
  private final Set<Link> blockedLinks = new HashSet<>();
  private final Set<SimulatedConnection> connections = new LinkedHashSet<>();
  private final List<FrameObserver> observers = new ArrayList<>();
  private final List<FrameObserver> sendObservers = new ArrayList<>();
  private final List<RuntimeException> handlerFailures = new ArrayList<>();
  private final Set<String> corruptingHosts = new HashSet<>();
  private final Set<String> hostsIgnoringRevocation = new HashSet<>();
  private final Map<String, Credentials> substituteCredentials = new HashMap<>();
  private final Map<String, Long> bandwidthLimits = new HashMap<>();
  private NetworkSettings settings = NetworkSettings.DEFAULT;

  public SimulatedNetwork(Scheduler scheduler) {
    this.scheduler = scheduler;
    random = scheduler.createRandom();
  }

  public Scheduler getScheduler() {
    return scheduler;
  }

  public NetworkSettings getSettings() {
    return settings;
  }

  public void setSettings(NetworkSettings settings) {
    this.settings = settings;
  }

  /** Sets the bandwidth of each connection towards {@code destinationHost}. */
  public void limitBandwidth(String destinationHost, long bytesPerSecond) {
    bandwidthLimits.put(destinationHost, bytesPerSecond);
  }

  long getBytesPerSecond(String destinationHost) {
    return bandwidthLimits.getOrDefault(destinationHost, settings.bytesPerSecond());
  }

  /** Shows {@code observer} each frame as it is sent. */
  public void addSendObserver(FrameObserver observer) {
    sendObservers.add(observer);
  }

  /** Shows {@code observer} each frame as it reaches the receiving host. */
  public void addObserver(FrameObserver observer) {
    observers.add(observer);
  }

  /** Returns the exceptions that connection handlers threw, each of which closed a connection. */
  public List<RuntimeException> getHandlerFailures() {
    return List.copyOf(handlerFailures);
  }

  /** Holds back everything that {@code sourceHost} sends to {@code destinationHost}. */
  public void blockLink(String sourceHost, String destinationHost) {
    blockedLinks.add(new Link(sourceHost, destinationHost));
  }

  /** Opens every link. As with TCP retransmission, held frames are then delivered in order. */
  public void unblockAllLinks() {
    blockedLinks.clear();
    List.copyOf(connections).forEach(SimulatedConnection::resumeDelivery);
  }

  /** Resets every connection of {@code host}. Frames in flight are lost. */
  public void resetConnections(String host) {
    for (SimulatedConnection connection : List.copyOf(connections)) {
      if (connection.getHostName().equals(host)) {
        connection.abandon(true);
      }
    }
  }

  /** Makes {@code host} a defective peer, which truncates or overwrites some of its frames. */
  public void startCorruptingFrames(String host) {
    corruptingHosts.add(host);
  }

  public void stopCorruptingFrames() {
    corruptingHosts.clear();
  }

  /** Makes {@code host} connect with {@code credentials} instead of those that its node passes. */
  public void substituteCredentials(String host, Credentials credentials) {
    substituteCredentials.put(host, credentials);
  }

  /**
   * Makes {@code host} run as a thief's modified software would: it never learns of its revocation.
   */
  public void hideRevocation(String host) {
    hostsIgnoringRevocation.add(host);
  }

  /** Returns whether {@code host} has an open socket whose peer is on {@code peerHost}. */
  public boolean hasConnection(String host, String peerHost) {
    return connections.stream()
        .anyMatch(
            connection ->
                connection.getHostName().equals(host)
                    && connection.getRemoteAddress().host().equals(peerHost));
  }

  public Credentials resolveCredentials(String host, Credentials ownCredentials) {
    return substituteCredentials.getOrDefault(host, ownCredentials);
  }

  /** Returns the receiver's copy of a frame that {@code sourceHost} sends. */
  byte[] copyFrame(String sourceHost, String destinationHost, byte[] frame) {
    sendObservers.forEach(observer -> observer.observeFrame(sourceHost, destinationHost, frame));
    if (hostsIgnoringRevocation.contains(destinationHost)
        && frame.length > 1
        && frame[0] == 0
        && frame[1] == REFUSAL_TAG) {
      return new byte[] {0, REFUSAL_TAG, 0};
    }
    if (!corruptingHosts.contains(sourceHost) || random.nextInt(FRAMES_PER_CORRUPTION) != 0) {
      return frame.clone();
    }
    byte[] corruptFrame = Arrays.copyOf(frame, 1 + random.nextInt(frame.length));
    if (random.nextBoolean()) {
      random.nextBytes(corruptFrame);
    }
    return corruptFrame;
  }

  boolean isLinkOpen(String sourceHost, String destinationHost) {
    return blockedLinks.isEmpty() || !blockedLinks.contains(new Link(sourceHost, destinationHost));
  }

  long drawLatencyMicros() {
    return random.nextInt(settings.minLatencyMicros(), settings.maxLatencyMicros() + 1);
  }

  /** Returns false if {@code socket}'s address is in use. */
  boolean bindSocket(SimulatedTransport.ServerSocket socket) {
    return serverSockets.putIfAbsent(socket.getAddress(), socket) == null;
  }

  void unbindSocket(SimulatedTransport.ServerSocket socket) {
    serverSockets.remove(socket.getAddress(), socket);
  }

  Optional<SimulatedTransport.ServerSocket> findServerSocket(Address address) {
    return Optional.ofNullable(serverSockets.get(address));
  }

  void addConnection(SimulatedConnection connection) {
    connections.add(connection);
  }

  void removeConnection(SimulatedConnection connection) {
    connections.remove(connection);
  }

  void recordHandlerFailure(RuntimeException failure) {
    handlerFailures.add(failure);
  }

  void recordFrame(String sourceHost, String destinationHost, byte[] frame) {
    scheduler.getTrace().recordFrame(frame);
    observers.forEach(observer -> observer.observeFrame(sourceHost, destinationHost, frame));
  }
}
