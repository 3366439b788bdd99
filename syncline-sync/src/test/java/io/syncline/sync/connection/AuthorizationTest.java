package io.syncline.sync.connection;

import static io.syncline.sync.Polling.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.syncline.core.migration.Publication;
import io.syncline.sync.consensus.Ballot;
import io.syncline.sync.consensus.Voter;
import io.syncline.sync.control.ControlProto.BallotBody;
import io.syncline.sync.control.ControlProto.ChainEntry;
import io.syncline.sync.control.ControlProto.ControlFrame;
import io.syncline.sync.control.ControlProto.DepotAddress;
import io.syncline.sync.control.ControlProto.RecordBody;
import io.syncline.sync.control.ControlProto.Records;
import io.syncline.sync.control.ControlProto.Signed;
import io.syncline.sync.control.ControlProto.SkipRecord;
import io.syncline.sync.control.ControlRecord;
import io.syncline.sync.control.ControlStore;
import io.syncline.sync.control.Messages;
import io.syncline.sync.control.StorePosition;
import io.syncline.sync.enrollment.Authority;
import io.syncline.sync.runtime.Address;
import io.syncline.sync.runtime.Connection;
import io.syncline.sync.security.Role;
import io.syncline.sync.security.SecurityProto.StoredCertificate;
import io.syncline.sync.security.SiteCertificate;
import io.syncline.sync.site.AdjustableClock;
import io.syncline.sync.site.ControlFleet;
import io.syncline.sync.site.ControlFleetTestBase;
import io.syncline.sync.site.ControlNode;
import io.syncline.sync.site.Headquarters;
import io.syncline.sync.site.RecordingHandler;
import java.time.Instant;
import java.util.List;
import java.util.OptionalInt;
import java.util.SplittableRandom;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class AuthorizationTest extends ControlFleetTestBase {
  private ControlNode laptop;

  @BeforeEach
  void addLaptop() {
    laptop = fleet.addDevice("laptop", headquarters.startServing());
  }

  @Test
  void deliversCallerFramesWithCertifiedIdentity() throws InterruptedException {
    connectLaptop(headquarters);
    RecordingHandler accepted = headquarters.awaitAcceptedHandler();
    assertThat(accepted.awaitFrame()).containsExactly(1);
    assertThat(accepted.awaitOpen().getPeer()).isEqualTo(laptop.site.getIdentity());
  }

  @Test
  void cutsLiveConnectionAtAnotherDepotOnRevocation() throws InterruptedException {
    ControlNode depot = fleet.addVoter("depot");
    RecordingHandler handler = connectLaptop(depot);
    RecordingHandler accepted = depot.awaitAcceptedHandler();
    assertThat(ControlFleet.awaitResult(headquarters.getHeadquarters().revokeSite("laptop")))
        .isPositive();
    assertThat(handler.awaitClose().orElseThrow()).hasMessageContaining("has been revoked");
    assertThat(accepted.awaitClose()).isPresent();
  }

  @Test
  void doesNotCountHeadquartersAsAConfirmingDepot() {
    assertThat(ControlFleet.awaitResult(headquarters.getHeadquarters().revokeSite("laptop")))
        .isZero();
  }

  @Test
  void deliversNoFrameOfRevokedSite() {
    ControlNode secondProcess = fleet.openNode(root.resolve("hq"), fleet.clock);
    new Authority(secondProcess.site.getControlStore(), fleet.clock, new SplittableRandom(1))
        .revokeSite("laptop", OptionalInt.empty(), false);

    assertThat(connectLaptop(headquarters).awaitClose().orElseThrow())
        .hasMessageContaining("has been revoked");
    assertThat(headquarters.hasAcceptedHandler()).isFalse();
  }

  @Test
  void refusesToRevokeHeadquartersOrUnknownName() {
    Headquarters commands = headquarters.getHeadquarters();
    assertThatThrownBy(() -> ControlFleet.awaitResult(commands.revokeSite("hq")))
        .hasMessageContaining("it is headquarters");
    assertThatThrownBy(() -> ControlFleet.awaitResult(commands.revokeSite("nobody")))
        .hasMessageContaining("no site named 'nobody'");
  }

  @Test
  void refusesCommandsOfHeadquartersOnDevice() {
    assertThatThrownBy(laptop::getHeadquarters).hasMessageContaining("has no authority key");
  }

  @Test
  void refusesEveryKindOfRecordThatDeviceSigned() {
    ChainEntry.Builder entry = Authority.draftNextEntry(laptop.getView(), 1);
    Authority.setPublication(
        entry, new Publication(List.of(laptop.planMigration(ControlFleet.CREATE_JOB))));
    StoredCertificate certificate = laptop.site.getCredentials().certificate().toProto();
    DepotAddress.Builder address = DepotAddress.newBuilder().setVersion(9).setAddress("other:1");
    StorePosition initialPosition = headquarters.getView().getPosition();
    for (RecordBody.Builder body :
        List.of(
            RecordBody.newBuilder().setChainEntry(entry),
            RecordBody.newBuilder().setCertificate(certificate.toBuilder().setRole("DEPOT")),
            RecordBody.newBuilder().setRevokedSiteId(1),
            RecordBody.newBuilder().setSkip(SkipRecord.newBuilder().setSiteId(1)),
            RecordBody.newBuilder().setDepotAddress(address.setSiteId(1)),
            RecordBody.newBuilder().setDepotAddress(address.setSiteId(laptop.getSiteId())))) {
      ControlRecord record =
          ControlRecord.signRecord(body, 0, laptop.site.getCredentials().signer());
      Records.Builder records = Records.newBuilder().addRecords(record.signed());
      assertThat(
              sendFrame(
                  Messages.encodeFrame(ControlFrame.newBuilder().setRecords(records).build())))
          .hasMessageContaining("it is not signed by");
    }
    assertThat(headquarters.getView().getPosition()).isEqualTo(initialPosition);
  }

  @Test
  void refusesBallotOfDevice() {
    BallotBody body = BallotBody.newBuilder().setPosition(2).setNumber(Long.MAX_VALUE).build();
    Signed ballot = Ballot.signBallot(body, laptop.site.getCredentials().signer()).signed();
    assertThat(sendFrame(Messages.encodeFrame(ControlFrame.newBuilder().setBallot(ballot).build())))
        .hasMessageContaining("only headquarters");
    assertThatThrownBy(() -> new Voter(headquarters.site.getControlStore()).castVote(ballot))
        .hasMessageContaining("not signed by");
  }

  @Test
  void closesOnlyConnectionThatSentMalformedControlFrame() {
    assertThat(sendFrame(new byte[] {0, 10, 100})).hasMessageContaining("malformed");
    assertThat(sendFrame(new byte[] {0})).hasMessageContaining("unknown kind");
    headquarters.publishMigration(ControlFleet.CREATE_JOB);
    laptop.exchangeWith(headquarters);
    assertThat(laptop.getView().getSchemaVersion()).isOne();
  }

  @Test
  void refusesDeviceThatActsAsDepot() {
    ControlNode other = fleet.addDevice("other", headquarters);
    Address address =
        other
            .runOperation(
                () -> other.getService().listen(other.getAddress(), RecordingHandler::new))
            .getAddress();
    assertThatThrownBy(() -> laptop.runOperation(() -> laptop.getService().openSession(address)))
        .hasMessageContaining("is not a depot");
  }

  @Test
  void connectsWhateverYearDeviceClockShows() {
    for (String time : List.of("1970-01-01T00:00:00Z", "2099-12-31T00:00:00Z")) {
      AdjustableClock wrongClock = new AdjustableClock();
      wrongClock.setEpochMillis(Instant.parse(time).toEpochMilli());
      ControlNode node = fleet.openNode(root.resolve("laptop"), wrongClock);
      assertThat(node.connectTo(headquarters).getPeer().name()).isEqualTo("hq");
    }
  }

  @Test
  void renewsCertificateOfLaptopThatWasOfflineBeyondExpiry() {
    long initialExpiryMillis = laptop.site.getCredentials().certificate().expiryMillis();
    headquarters.stopServing();
    fleet.clock.addDays(800);
    headquarters.startServing();
    waitUntil(
        "the record arrives",
        () -> headquarters.getView().getPosition().authorityMillis() > initialExpiryMillis);
    laptop.exchangeWith(headquarters);
    assertThat(laptop.site.getCredentials().certificate().expiryMillis())
        .isGreaterThan(fleet.clock.getEpochMillis());
    assertThat(laptop.connectTo(headquarters).getPeerCertificate().expiryMillis())
        .isGreaterThan(fleet.clock.getEpochMillis());
  }

  @Test
  void acceptsSiteThatWasEnrolledWhileClockOfHeadquartersShowed1970() {
    long nowMillis = fleet.clock.getEpochMillis();
    fleet.clock.setEpochMillis(0);
    SiteCertificate certificate = fleet.enrollSite("late", Role.DEVICE).credentials().certificate();
    assertThat(PeerAuthorizer.findRefusal(certificate, laptop.site.getControlStore(), nowMillis))
        .isNull();
  }

  @Test
  void keepsAcceptingCertificatesWhileHeadquartersIsAbsent() {
    ControlNode depot = fleet.addVoter("depot");
    headquarters.stopServing();
    fleet.clock.addDays(2000);
    assertThat(laptop.connectTo(depot).getPeer().name()).isEqualTo("depot");
  }

  @Test
  void refusesExpiredCertificateThatHeadquartersDidNotRenew() {
    ControlNode restored =
        fleet.restoreNode(fleet.createBackup(headquarters, "backup"), "restored");
    SiteCertificate unknown = fleet.enrollSite("lost", Role.DEVICE).credentials().certificate();
    ControlStore store = restored.site.getControlStore();
    assertThat(PeerAuthorizer.findRefusal(unknown, store, fleet.clock.getEpochMillis())).isNull();
    fleet.clock.addDays(800);
    new Authority(store, fleet.clock, new SplittableRandom(1)).renewCertificates();
    assertThat(PeerAuthorizer.findRefusal(unknown, store, fleet.clock.getEpochMillis()))
        .contains("expired");
  }

  private RecordingHandler connectLaptop(ControlNode depot) {
    RecordingHandler handler =
        new RecordingHandler() {
          @Override
          public void onOpen(Connection connection) {
            connection.send(new byte[] {1});
            super.onOpen(connection);
          }
        };
    laptop.runOnLoop(() -> laptop.getService().connect(depot.getAddress(), handler));
    return handler;
  }

  /** Sends a frame after a normal exchange, and returns the failure that closes the connection. */
  private RuntimeException sendFrame(byte[] frame) {
    RecordingHandler handler = connectLaptop(headquarters);
    Connection connection = handler.awaitOpen();
    laptop.runOperation(() -> laptop.getService().awaitExchange(connection));
    laptop.runOnLoop(() -> connection.send(frame));
    return handler.awaitClose().orElseThrow();
  }
}
