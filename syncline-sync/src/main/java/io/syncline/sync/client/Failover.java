package io.syncline.sync.client;

import io.syncline.core.SynclineException;
import io.syncline.core.codec.MalformedDataException;
import io.syncline.core.util.Release;
import io.syncline.core.util.Text;
import io.syncline.storage.collection.StaleSnapshotException;
import io.syncline.storage.log.CorruptRangeException;
import io.syncline.storage.log.RangeConflictException;
import io.syncline.sync.connection.PeerVersion;
import io.syncline.sync.protocol.NodeServices;
import io.syncline.sync.protocol.OutboundHandshake;
import io.syncline.sync.protocol.wire.Hello;
import io.syncline.sync.runtime.Address;
import io.syncline.sync.runtime.Backoff;
import io.syncline.sync.runtime.Futures;
import io.syncline.sync.runtime.TransportException;
import io.syncline.sync.wire.ClockSkewException;
import io.syncline.sync.wire.ForeignPartitionException;
import io.syncline.sync.wire.Link;
import io.syncline.sync.wire.PeerBusyException;
import io.syncline.sync.wire.ProtocolException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.StringJoiner;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Runs an exchange against one depot after another until one succeeds. It goes through the
 * addresses again, after a jittered delay, only while that can help: a depot was busy or slow, or a
 * connection broke.
 */
final class Failover<T> implements DepotDialer.Listener {
  private static final int SILENT_HEARTBEAT_COUNT = 4;

  /** Replaces it where leaving a slow depot loses nothing, because the exchange has succeeded. */
  private static final int SHORT_SILENT_HEARTBEAT_COUNT = 2;

  private static final int MAX_PASS_COUNT = 3;

  /** A depot whose clock is not verified may be the wrong one, so this many are asked. */
  private static final int MAX_SKEW_COUNT = 3;

  /** Each depot whose snapshot is unusable has cost a download, so only this many are asked. */
  static final int MAX_STALE_DEPOT_COUNT = 3;

  private static final int MAX_BUSY_HEARTBEAT_COUNT = 600;

  private final NodeServices services;
  private final Supplier<List<Address>> addressSource;
  private final boolean prefersFirst;
  private final Exchange<T> exchange;
  private final CompletableFuture<T> result = new CompletableFuture<>();
  private final Map<Address, RuntimeException> failures = new LinkedHashMap<>();

  /**
   * The depots that lack a partition of the site. They explain a failure only if no other was
   * tried.
   */
  private final Map<Address, RuntimeException> refusals = new LinkedHashMap<>();

  private final Deque<Address> remainingAddresses = new ArrayDeque<>();
  private List<Address> addresses;
  private @Nullable DepotDialer dialer;
  private DepotDialer.@Nullable Attempt attempt;
  private @Nullable SilentDepotProbe silenceProbe;
  private @Nullable T provisionalResult;
  private int failedPassCount;
  private int heartbeatCount;

  /**
   * The whole heartbeats that the link's TCP and TLS handshakes took, which extend its timeouts.
   */
  private int latencyHeartbeatCount;

  private int skewCount;
  private int staleCount;
  private int dialingHeartbeatCount;
  private long passStartProgress;
  private long busyDelayMillis;
  private boolean isRetryUseful;

  /** What is done with each depot. */
  interface Exchange<T> {
    /** Completes when the site is ready to send its Hello. */
    CompletableFuture<Hello.Builder> prepareHello();

    /** Takes over the link. */
    CompletableFuture<T> startSession(OutboundHandshake.Agreement agreement);

    /** Returns whether {@code outcome} stands only if no other depot gives a better one. */
    default boolean isProvisional(T outcome) {
      return false;
    }

    /** Returns a number that grows when an attempt achieves something durable. */
    default long getProgress() {
      return 0;
    }
  }

  /** Asks for a new connection to the same depot, without delay. */
  static final class ReconnectException extends RuntimeException {
    private static final long serialVersionUID = 1;
  }

  Failover(
      NodeServices services,
      Supplier<List<Address>> addressSource,
      boolean prefersFirst,
      Exchange<T> exchange) {
    this.prefersFirst = prefersFirst;
    this.services = services;
    this.addressSource = addressSource;
    addresses = addressSource.get();
    this.exchange = exchange;
  }

  CompletableFuture<T> start() {
    startPass();
    return result;
  }

  /** Reads the addresses again, because the site's partitions decide which depots can serve it. */
  void updateAddresses() {
    addresses = addressSource.get();
  }

  /** Returns the address of the last depot that answered, or null. */
  @Nullable Address getLastAddress() {
    return attempt == null ? null : attempt.address();
  }

  /** Call once per heartbeat, also after the result while the link stays in use. */
  void runHeartbeat() {
    heartbeatCount++;
    dialingHeartbeatCount++;
    int maxSilentHeartbeatCount =
        (result.isDone() && addresses.size() > 1) || provisionalResult != null
            ? SHORT_SILENT_HEARTBEAT_COUNT
            : SILENT_HEARTBEAT_COUNT << failedPassCount;
    if (attempt != null && !attempt.handshake().getLink().isClosed()) {
      Link link = attempt.handshake().getLink();
      link.runHeartbeat(maxSilentHeartbeatCount + latencyHeartbeatCount);
      if (maxSilentHeartbeatCount == SHORT_SILENT_HEARTBEAT_COUNT) {
        link.scheduleSilenceTimeout(
            services.getEnvironment().getEventLoop(),
            (maxSilentHeartbeatCount + latencyHeartbeatCount)
                * services.getSettings().heartbeatMillis());
      }
    } else if (dialer != null) {
      dialer.runHeartbeat(maxSilentHeartbeatCount);
    }
  }

  /** Fails the result if it is not complete, and closes the links. */
  void cancel(RuntimeException cause) {
    result.completeExceptionally(cause);
    stopSilenceProbe();
    if (dialer != null) {
      dialer.stopDialing();
    }
    if (attempt != null) {
      attempt.handshake().getLink().close();
    }
  }

  @Override
  public void onConnection(DepotDialer.Attempt opened) {
    attempt = opened;
    long handshakeMillis =
        TimeUnit.NANOSECONDS.toMillis(
            services.getClock().getMonotonicNanos() - opened.startNanos());
    latencyHeartbeatCount =
        (int)
            Math.min(
                SILENT_HEARTBEAT_COUNT << failedPassCount,
                handshakeMillis / services.getSettings().heartbeatMillis());
    if (failedPassCount == 0 && !remainingAddresses.isEmpty()) {
      silenceProbe =
          new SilentDepotProbe(
              services, opened.handshake().getLink(), remainingAddresses, latencyHeartbeatCount);
    }
    Futures.handleOutcome(
        opened.handshake().getResult().thenCompose(this::startSession),
        this::acceptOutcome,
        failure -> handleFailure(opened, failure));
  }

  @Override
  public void onConnectionFailure(DepotDialer.Attempt failed, RuntimeException failure) {
    boolean isSilent = dialingHeartbeatCount >= SILENT_HEARTBEAT_COUNT << failedPassCount;
    // A depot at its limit of TLS handshakes closes the oldest. A refused socket has sent nothing.
    boolean hasStartedHandshake =
        failed.handshake().getLink().getConnection().getSentByteCount() > 0;
    recordFailure(failed.address(), failure, isSilent ? failedPassCount == 0 : hasStartedHandshake);
  }

  @Override
  public void onNoAddressLeft() {
    if (provisionalResult != null) {
      result.complete(provisionalResult);
    } else {
      finishPass();
    }
  }

  private void startPass() {
    remainingAddresses.addAll(addresses);
    dialNextDepot();
  }

  private void dialNextDepot() {
    cancelIfRevoked();
    if (result.isDone()) {
      return;
    }
    if (remainingAddresses.isEmpty()) {
      onNoAddressLeft();
      return;
    }
    dialingHeartbeatCount = 0;
    dialer = new DepotDialer(services, remainingAddresses, exchange.prepareHello(), this);
    dialer.startDialing(prefersFirst);
  }

  private CompletableFuture<T> startSession(OutboundHandshake.Agreement agreement) {
    PeerVersion version = agreement.link().getPeerVersion();
    if (!version.supportsLevel(services.getControl().getView().getFeatureLevel())) {
      throw new ProtocolException(
          Text.format(
              "%s runs release %s, which cannot read the edits of release %s; they are saved, so upgrade the depot and sync again",
              agreement.link().getPeer(), version.release(), Release.NUMBER));
    }
    return exchange.startSession(agreement);
  }

  private void stopSilenceProbe() {
    if (silenceProbe != null) {
      silenceProbe.stopProbe();
    }
  }

  private void acceptOutcome(T outcome) {
    stopSilenceProbe();
    if (exchange.isProvisional(outcome)) {
      provisionalResult = outcome;
      dialNextDepot();
    } else {
      result.complete(outcome);
    }
  }

  private void handleFailure(DepotDialer.Attempt failed, RuntimeException failure) {
    stopSilenceProbe();
    failed.handshake().getLink().close();
    if (failure instanceof ReconnectException) {
      remainingAddresses.addFirst(failed.address());
    } else if (failure instanceof ForeignPartitionException
        && failed.handshake().getResult().isCompletedExceptionally()) {
      recordRefusal(failed.address(), failure);
    } else {
      recordFailure(failed.address(), failure, true);
    }
    dialNextDepot();
  }

  /**
   * The handshake can have delivered a new depot or subscription, so the pass gets the new
   * addresses.
   */
  private void recordRefusal(Address address, RuntimeException refusal) {
    refusals.put(address, refusal);
    Set<Address> triedAddresses = new HashSet<>(addresses);
    remainingAddresses.forEach(triedAddresses::remove);
    triedAddresses.addAll(refusals.keySet());
    updateAddresses();
    remainingAddresses.clear();
    addresses.stream()
        .filter(next -> !triedAddresses.contains(next))
        .forEach(remainingAddresses::add);
  }

  private void recordFailure(Address address, RuntimeException failure, boolean canRetryHelp) {
    if (!isSpecificToDepot(failure)) {
      cancel(failure);
      return;
    }
    cancelIfRevoked();
    failures.put(address, failure);
    if (failure instanceof PeerBusyException busy) {
      busyDelayMillis = Math.max(busyDelayMillis, busy.getRetryMillis());
    }
    isRetryUseful |= canRetryHelp && isTransient(failure);
  }

  private void cancelIfRevoked() {
    try {
      services.getSite().getControlStore().checkNotRevoked();
    } catch (SynclineException e) {
      cancel(e);
    }
  }

  private void finishPass() {
    boolean isBusy = busyDelayMillis > 0 && heartbeatCount < MAX_BUSY_HEARTBEAT_COUNT;
    boolean hasProgress = exchange.getProgress() > passStartProgress;
    failedPassCount = hasProgress || isBusy ? 0 : failedPassCount + 1;
    if (!(isBusy || isRetryUseful) || failedPassCount == MAX_PASS_COUNT) {
      result.completeExceptionally(summarizeFailures());
      return;
    }
    long heartbeatMillis = services.getSettings().heartbeatMillis();
    long baseMillis = isBusy ? 2 * busyDelayMillis : heartbeatMillis / 4;
    long delayMillis =
        Backoff.computeDelayMillis(
            failedPassCount,
            baseMillis,
            60 * heartbeatMillis,
            services.getEnvironment().getRandom());

    busyDelayMillis = 0;
    isRetryUseful = false;

    passStartProgress = exchange.getProgress();
    services.getEnvironment().getEventLoop().schedule(delayMillis, this::startPass);
  }

  /** Prefers a failure that says more than that a depot did not answer. */
  private RuntimeException summarizeFailures() {
    StringJoiner causes = new StringJoiner("; ").setEmptyValue("no depot address is known");
    List<Map.Entry<Address, RuntimeException>> entries =
        new ArrayList<>((failures.isEmpty() ? refusals : failures).entrySet());
    entries.sort(Comparator.comparing(entry -> !entry.getKey().equals(getLastAddress())));
    for (Map.Entry<Address, RuntimeException> entry : entries) {
      RuntimeException failure = entry.getValue();
      if (failure instanceof ClockSkewException) {
        return failure;
      } else if (!isTransient(failure)) {
        return new SynclineException(
            "cannot sync: " + describeFailure(entry.getKey(), failure), failure);
      } else if (causes.length() < 300) {
        causes.add(describeFailure(entry.getKey(), failure));
      }
    }
    return new DepotUnreachableException(causes.toString(), attempt != null);
  }

  /** Names the address, unless the failure does. */
  private static String describeFailure(Address address, RuntimeException failure) {
    String message = String.valueOf(failure.getMessage());
    return message.contains(address.toString()) ? message : address + ": " + message;
  }

  private boolean isSpecificToDepot(RuntimeException failure) {
    return failure instanceof ClockSkewException skew
        ? !skew.isPeerVerified() && ++skewCount < MAX_SKEW_COUNT
        : isTransient(failure)
            || failure instanceof TransportException
            || failure instanceof ProtocolException
            || failure instanceof ForeignPartitionException
            || failure instanceof MalformedDataException
            || (failure instanceof StaleSnapshotException && ++staleCount < MAX_STALE_DEPOT_COUNT)
            || failure instanceof RangeConflictException;
  }

  private static boolean isTransient(RuntimeException failure) {
    return failure instanceof PeerBusyException
        || failure instanceof CorruptRangeException
        || (failure instanceof RangeConflictException conflict && !conflict.isFork())
        || (failure instanceof TransportException broken
            && broken.getReason() == TransportException.Reason.UNREACHABLE);
  }
}
