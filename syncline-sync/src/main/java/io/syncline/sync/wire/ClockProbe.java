package io.syncline.sync.wire;

import io.syncline.core.time.Clock;
import io.syncline.core.util.Text;
import io.syncline.sync.connection.ControlService;
import io.syncline.sync.control.ControlStore;
import io.syncline.sync.protocol.wire.Hello;
import io.syncline.sync.protocol.wire.Message;
import io.syncline.sync.protocol.wire.Refusal;
import io.syncline.sync.runtime.Address;
import io.syncline.sync.runtime.Environment;
import io.syncline.sync.runtime.EventLoop;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Shows this site's clock to a depot before asking it for a snapshot. A depot with unsent edits of
 * its own cannot write one until another site has confirmed its clock, and the requester may be the
 * only site there is.
 */
public final class ClockProbe implements Link.Listener {
  private static final long TIMEOUT_MILLIS = 5_000;

  private final Clock clock;
  private final Link link;
  private final CompletableFuture<Optional<ClockSkewException>> closed = new CompletableFuture<>();
  private @Nullable ClockSkewException refusal;

  private ClockProbe(Clock clock) {
    this.clock = clock;
    link = new Link(clock, new TrafficCounters(), 0, this);
  }

  /**
   * Completes when the depot has seen the time or cannot be reached. Never fails. The result is the
   * refusal, if the clocks differ by more than the limit.
   */
  public static CompletableFuture<Optional<ClockSkewException>> sendProbe(
      Environment environment, ControlService control, Address address) {
    ClockProbe probe = new ClockProbe(environment.getClock());
    probe.link.setConnection(control.connect(address, probe.link));
    EventLoop.Timer timeout =
        environment.getEventLoop().schedule(TIMEOUT_MILLIS, probe.link::close);
    return probe.closed.whenComplete((result, failure) -> timeout.cancel());
  }

  /**
   * Fails if a reachable depot with a verified clock refuses this site's. Callable from any thread.
   */
  public static CompletableFuture<Void> checkClock(Environment environment, ControlStore store) {
    ControlService control = new ControlService(environment, store);
    return environment
        .getEventLoop()
        .startOperation(
            () ->
                CompletableFuture.allOf(
                        Stream.concat(
                                store.getDepotAddresses().stream(),
                                store.getView().getDepots().stream()
                                    .filter(depot -> !depot.identity().equals(store.getIdentity()))
                                    .flatMap(depot -> Stream.ofNullable(depot.address())))
                            .distinct()
                            .map(
                                address ->
                                    sendProbe(environment, control, address)
                                        .thenAccept(ClockProbe::throwIfVerified))
                            .toArray(CompletableFuture<?>[]::new))
                    .whenComplete((result, failure) -> control.close()));
  }

  private static void throwIfVerified(Optional<ClockSkewException> refusal) {
    if (refusal.isPresent() && refusal.get().isPeerVerified()) {
      throw refusal.get();
    }
  }

  @Override
  public void onOpen() {
    Hello.Builder hello =
        Hello.newBuilder()
            .setProtocolVersion(Handshakes.PROTOCOL_VERSION)
            .setMode(Hello.Mode.CLOCK_PROBE)
            .setEpochMillis(clock.getEpochMillis());
    link.send(Message.newBuilder().setHello(hello));
  }

  @Override
  public void onMessage(Message message) {
    if (message.hasRefusal() && message.getRefusal().getReason() == Refusal.Reason.CLOCK_SKEW) {
      long offsetMillis =
          clock.getEpochMillis()
              - ClockComparison.checkEpochMillis(message.getRefusal().getEpochMillis());
      refusal =
          new ClockSkewException(
              Text.format(
                  "refused for clock skew: this site's clock is %s the clock of %s, and the limit is 5 minutes; correct the clock that is wrong and try again",
                  ClockComparison.describeOffset(offsetMillis), link.getPeer().name()),
              offsetMillis,
              message.getRefusal().getIsClockVerified(),
              message.getRefusal().getIsClockUndisputed(),
              message.getRefusal().getClockContinuity(),
              message.getRefusal().hasClockReading()
                  ? ClockComparison.decodeReading(message.getRefusal().getClockReading())
                  : null);
    }
    link.close();
  }

  @Override
  public void onClose(@Nullable RuntimeException failure) {
    closed.complete(Optional.ofNullable(refusal));
  }
}
