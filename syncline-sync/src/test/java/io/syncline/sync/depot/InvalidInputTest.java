package io.syncline.sync.depot;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.syncline.core.codec.Hash;
import io.syncline.core.time.Clock;
import io.syncline.storage.Replica;
import io.syncline.storage.log.Entry;
import io.syncline.storage.log.Range;
import io.syncline.storage.log.StreamIds;
import io.syncline.storage.log.VersionVector;
import io.syncline.sync.client.LoopbackFleet;
import io.syncline.sync.connection.ControlService;
import io.syncline.sync.protocol.RangeCodec;
import io.syncline.sync.protocol.SyncSettings;
import io.syncline.sync.protocol.wire.Hello;
import io.syncline.sync.protocol.wire.Message;
import io.syncline.sync.protocol.wire.Push;
import io.syncline.sync.protocol.wire.Refusal;
import io.syncline.sync.runtime.Environment;
import io.syncline.sync.runtime.Futures;
import io.syncline.sync.security.Role;
import io.syncline.sync.security.SiteIdentity;
import io.syncline.sync.site.Headquarters;
import io.syncline.sync.site.Site;
import io.syncline.sync.wire.Link;
import io.syncline.sync.wire.TrafficCounters;
import io.syncline.sync.wire.VectorCodec;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** An enrolled device sends what the product never would; the depot answers and changes nothing. */
class InvalidInputTest {
  @TempDir Path directory;
  private LoopbackFleet fleet;
  private Site device;

  @BeforeEach
  void startFleet() {
    fleet = new LoopbackFleet(directory, SyncSettings.DEFAULT);
    device = fleet.joinSite("device", Role.DEVICE);
  }

  @AfterEach
  void checkDepotStillServes() throws Exception {
    try (LoopbackFleet closed = fleet) {
      Site other = closed.joinSite("witness", Role.DEVICE);
      assertThat(Futures.awaitResult(closed.createDevice(other).syncOnce()).pulledEditCount())
          .isZero();
      assertThat(closed.getHeadquartersNode().getStats().streamCount()).isZero();
    }
  }

  @Test
  void rejectsAnotherSitesBatch() {
    byte[] batch = sealBatch(fleet.joinSite("other", Role.DEVICE));

    assertThat(
            exchangeFrames(createHello().build(), createPush(batch))
                .getRejection()
                .getDescription())
        .contains("a site writes only as itself");
  }

  @Test
  void rejectsATruncatedBatch() {
    byte[] batch = sealBatch(device);

    assertThat(
            exchangeFrames(
                    createHello().build(), createPush(Arrays.copyOf(batch, batch.length - 1)))
                .hasRejection())
        .isTrue();
  }

  @Test
  void refusesEntriesThatDecompressBeyondTheLimit() {
    Message push = createPush(new byte[RangeCodec.MAX_ENTRIES_BYTES + 1]);

    assertThat(exchangeFrames(createHello().build(), push).getRefusal().getDescription())
        .contains("exceed the limit");
  }

  @Test
  void refusesARelayedRangeThatItsDepotDidNotSign() {
    assertThat(relayRange(SiteIdentity.HEADQUARTERS_SITE_ID, device))
        .contains("not signed by its depot");
  }

  @Test
  void refusesARelayedRangeThatARevokedDepotSigned() {
    Site depot = fleet.joinSite("stolen", Role.DEPOT);
    Futures.awaitResult(
        new Headquarters(fleet.createEnvironment(), fleet.getHeadquarters()).revokeSite("stolen"));

    assertThat(relayRange(depot.getIdentity().siteId(), depot)).contains("revoked depot");
  }

  @Test
  void refusesADeviceAsANeighbor() {
    assertThat(
            exchangeFrames(createHello().setMode(Hello.Mode.GOSSIP).build())
                .getRefusal()
                .getDescription())
        .contains("may not connect");
  }

  @Test
  void refusesANewerProtocol() {
    assertThat(
            exchangeFrames(createHello().setProtocolVersion(2).build())
                .getRefusal()
                .getDescription())
        .contains("protocolVersion=2", "upgrade");
  }

  @Test
  void refusesAPushAfterAFailedClockCheck() {
    Hello hello =
        createHello()
            .setEpochMillis(System.currentTimeMillis() + 2 * Clock.MAX_SKEW_MILLIS)
            .build();

    assertThat(exchangeFrames(hello, createPush(sealBatch(device))).getRefusal().getReason())
        .isEqualTo(Refusal.Reason.CLOCK_SKEW);
  }

  /** Relays a range of a new stream of {@code depotId}, and returns the refusal. */
  private String relayRange(int depotId, Site signingSite) {
    long streamId = StreamIds.createStreamId(depotId, new VersionVector(), new SplittableRandom(1));
    Range range =
        Range.create(
            streamId,
            0,
            Hash.ZERO,
            List.of(Entry.ofWholeBatch(sealBatch(device))),
            ByteString.EMPTY);
    Hello hello =
        createHello()
            .setVector(VectorCodec.encodeFull(new VersionVector(Map.of(streamId, 1L))))
            .build();
    Message relay =
        Message.newBuilder()
            .setRange(
                RangeCodec.encodeRange(
                    RangeCodec.signRange(range, signingSite.getCredentials().signer())))
            .build();

    return exchangeFrames(hello, relay).getRefusal().getDescription();
  }

  private static Hello.Builder createHello() {
    return Hello.newBuilder().setProtocolVersion(1).setEpochMillis(System.currentTimeMillis());
  }

  private static Message createPush(byte[] batch) {
    return Message.newBuilder()
        .setPush(
            Push.newBuilder()
                .setBatches(RangeCodec.encodeEntries(List.of(Entry.ofWholeBatch(batch)))))
        .build();
  }

  private static byte[] sealBatch(Site site) {
    try (Replica replica = site.openReplica()) {
      replica.getDatabase().execute("INSERT INTO job VALUES ('j1', 'new')");
      replica.sealEdits();
      return replica.getSealedBatches().listMissing(Map.of(), 0, 1).get(0).getEncoded().readAll();
    }
  }

  /** Sends the messages at once, and returns the depot's first refusal or rejection. */
  private Message exchangeFrames(Hello hello, Message... messages) {
    Environment environment = fleet.createEnvironment();
    ScriptedPeer peer = new ScriptedPeer(hello, List.of(messages));
    ControlService control = new ControlService(environment, device.getControlStore());
    environment
        .getEventLoop()
        .execute(() -> control.connect(fleet.getHeadquartersNode().getAddress(), peer.link));
    return Futures.awaitResult(
        peer.answer
            .orTimeout(60, TimeUnit.SECONDS)
            .whenCompleteAsync((answer, failure) -> control.close(), environment.getEventLoop()));
  }

  private static final class ScriptedPeer implements Link.Listener {
    final Link link = new Link(Clock.SYSTEM, new TrafficCounters(), 1 << 20, this);
    final CompletableFuture<Message> answer = new CompletableFuture<>();
    final Hello hello;
    final List<Message> messages;

    ScriptedPeer(Hello hello, List<Message> messages) {
      this.hello = hello;
      this.messages = messages;
    }

    @Override
    public void onOpen() {
      link.send(Message.newBuilder().setHello(hello));
      messages.forEach(message -> link.send(message.toBuilder()));
    }

    @Override
    public void onMessage(Message message) {
      if (message.hasRefusal() || message.hasRejection()) {
        answer.complete(message);
      }
    }

    @Override
    public void onClose(RuntimeException failure) {
      answer.completeExceptionally(Link.describeClose(failure));
    }
  }
}
