package io.syncline.sync.device;

import io.syncline.core.SynclineException;
import io.syncline.storage.log.CorruptRangeException;
import io.syncline.storage.log.RangeConflictException;
import io.syncline.sync.protocol.Backoff;
import io.syncline.sync.protocol.ClockSkewException;
import io.syncline.sync.protocol.NodeServices;
import io.syncline.sync.protocol.OutboundHandshake;
import io.syncline.sync.protocol.PeerBusyException;
import io.syncline.sync.protocol.ProtocolException;
import io.syncline.sync.protocol.wire.Hello;
import io.syncline.sync.runtime.Address;
import io.syncline.sync.runtime.Futures;
import io.syncline.sync.runtime.TransportException;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.StringJoiner;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Runs an exchange against one depot after another until one succeeds. It goes through the
 * addresses again, after a jittered delay, only while that can help: a depot was busy or slow, or a
 * connection broke.
 */
final class Failover<T> {
  private static final int SILENT_TICK_COUNT = 4;
  private static final int MAX_PASS_COUNT = 3;

  /** A depot whose clock is not verified may be the wrong one, so this many are asked. */
  private static final int MAX_SKEW_COUNT = 3;

  /** Ends the search in a large fleet whose depots all time out. */
  private static final int MAX_CONNECTING_TICK_COUNT = 30;

  private static final int MAX_BUSY_TICK_COUNT = 600;

  private final NodeServices services;
  private final List<Address> addresses;
  private final Exchange<T> exchange;
  private final CompletableFuture<T> result = new CompletableFuture<>();
  private final Map<Address, RuntimeException> failures = new LinkedHashMap<>();
  private @Nullable OutboundHandshake attempt;
  private int addressIndex;
  private int failedPassCount;
  private int tickCount;
  private int skewCount;
  private int connectingTickCount;
  private int attemptTickCount;
  private long passStartProgress;
  private long busyDelayMillis;
  private boolean isRetryUseful;

  /** What is done with each depot. */
  interface Exchange<T> {
    /** Completes when the site is ready to send its Hello. */
    CompletableFuture<Hello.Builder> prepareHello();

    /** Takes over the link. */
    CompletableFuture<T> startSession(OutboundHandshake.Agreement agreement);

    /** Returns a number that grows when an attempt achieves something durable. */
    default long getProgress() {
      return 0;
    }
  }

  /** Asks for a new connection to the same depot, without delay. */
  static final class ReconnectException extends RuntimeException {
    private static final long serialVersionUID = 1;
  }

  Failover(NodeServices services, List<Address> addresses, Exchange<T> exchange) {
    this.services = services;
    this.addresses = addresses;
    this.exchange = exchange;
  }

  CompletableFuture<T> start() {
    tryNextAddress();
    return result;
  }

  /** Call once per heartbeat, also after the result while the link stays in use. */
  void runHeartbeat() {
    tickCount++;
    attemptTickCount++;
    if (attempt != null && !attempt.getLink().isClosed()) {
      connectingTickCount += attempt.hasOpened() ? 0 : 1;
      attempt.getLink().runHeartbeat(SILENT_TICK_COUNT << failedPassCount);
    }
  }

  /** Fails the result if it is not complete, and closes the link. */
  void cancel(RuntimeException cause) {
    result.completeExceptionally(cause);
    if (attempt != null) {
      attempt.getLink().close();
    }
  }

  private void tryNextAddress() {
    if (result.isDone()) {
      return;
    }
    if (addressIndex == addresses.size() || connectingTickCount >= MAX_CONNECTING_TICK_COUNT) {
      finishPass();
      return;
    }
    OutboundHandshake handshake =
        new OutboundHandshake(services, addresses.get(addressIndex), exchange.prepareHello());
    attempt = handshake;
    attemptTickCount = 0;
    Futures.handleOutcome(
        handshake.getResult().thenCompose(exchange::startSession),
        result::complete,
        failure -> handleFailure(handshake, failure));
  }

  private void handleFailure(OutboundHandshake handshake, RuntimeException failure) {
    handshake.getLink().close();
    if (result.isDone()) {
      return;
    }
    if (failure instanceof ReconnectException) {
      tryNextAddress();
    } else if (isSpecificToDepot(failure)) {
      failures.put(addresses.get(addressIndex++), failure);
      if (failure instanceof PeerBusyException busy) {
        busyDelayMillis = Math.max(busyDelayMillis, busy.getRetryMillis());
      }
      isRetryUseful |=
          isTransient(failure)
              && (handshake.hasOpened()
                  || (attemptTickCount >= SILENT_TICK_COUNT && failedPassCount == 0));
      tryNextAddress();
    } else {
      result.completeExceptionally(failure);
    }
  }

  private void finishPass() {
    boolean isBusy = busyDelayMillis > 0 && tickCount < MAX_BUSY_TICK_COUNT;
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
    addressIndex = 0;
    busyDelayMillis = 0;
    isRetryUseful = false;
    connectingTickCount = isBusy || hasProgress ? 0 : connectingTickCount;
    passStartProgress = exchange.getProgress();
    services.getEnvironment().getEventLoop().schedule(delayMillis, this::tryNextAddress);
  }

  /** Prefers a failure that says more than that a depot did not answer. */
  private RuntimeException summarizeFailures() {
    StringJoiner causes = new StringJoiner("; ").setEmptyValue("no depot address is known");
    for (Map.Entry<Address, RuntimeException> entry : failures.entrySet()) {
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
    return new DepotUnreachableException(causes.toString());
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
