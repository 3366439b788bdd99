package io.syncline.sync.format;

import static io.syncline.sync.Polling.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.syncline.core.batch.Batch;
import io.syncline.core.util.FeatureLevel;
import io.syncline.sync.connection.PeerVersion;
import io.syncline.sync.control.ControlProto.ControlFrame;
import io.syncline.sync.depot.FleetStatus;
import io.syncline.sync.protocol.RangeCodec;
import io.syncline.sync.protocol.wire.Message;
import io.syncline.sync.runtime.Connection;
import io.syncline.sync.runtime.Environment;
import io.syncline.sync.site.RecordingHandler;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** Sends a recorded round of the laptop to the running headquarters, and decodes its answers. */
@Tag("full")
class RecordedProtocolTest extends FixtureTestBase {
  private static final int NEWER_VERSION = 99;
  private static final ByteString CONTROL_FRAME_MARKER = ByteString.copyFrom(new byte[] {0});

  private final RecordingHandler handler = new RecordingHandler();
  private List<byte[]> laptopFrames;
  private Environment environment;
  private Connection connection;

  @BeforeEach
  void readLaptopFrames() throws IOException {
    laptopFrames = FrameFile.readFrames(root.resolve("laptop-to-hq.frames"));
  }

  @Test
  void acceptsRecordedRoundUnlessItsReleaseIsTooOld() throws Exception {
    connectAsLaptop();
    var summary = parseControlFrame(laptopFrames.get(0)).getSummary();
    String release = PeerVersion.parseRelease(summary.getRelease());
    if (!FeatureLevel.LOWEST.isSupportedBy(release)) {
      sendFrame(laptopFrames.get(0));
      assertThat(parseControlFrame(handler.awaitFrame()).hasSummary()).isTrue();
      assertThat(parseControlFrame(handler.awaitFrame()).getRefusal())
          .contains(
              "laptop runs release " + release,
              "upgrade Syncline on laptop",
              "keeps its unsent edits");
      return;
    }
    for (byte[] frame : laptopFrames) {
      sendFrame(frame);
      Message message = parseMessage(frame);
      if (message.hasHello()) {
        awaitMessage(Message::hasWelcome);
      } else if (message.hasPush()) {
        assertThat(awaitMessage(Message::hasReceipt).getReceipt().getBatchCount()).isPositive();
      }
    }

    assertThat(awaitMessage(Message::hasReportReply).getReportReply().hasReplicated()).isTrue();
    assertThat(FleetStatus.readSites(fleet.getSite("hq")))
        .extracting(site -> site.lastSync().release())
        .contains(release);
    waitUntil(
        "the depot applies the pushed edits",
        () -> readJobs("depot").containsAll(List.of("sealed='new'", "unsealed='new'")));
  }

  @Test
  void decodesRecordedAnswers() throws IOException {
    List<byte[]> frames = FrameFile.readFrames(root.resolve("hq-to-laptop.frames"));
    List<Message> messages = parseMessages(frames);

    assertThat(parseControlFrame(frames.get(0)).getSummary().getChainLength()).isPositive();
    assertThat(findMessage(messages, Message::hasWelcome).getWelcome().getEpochMillis())
        .isGreaterThanOrEqualTo(FixtureFleet.RESTART_TIME.toEpochMilli());
    assertThat(messages.stream().mapToInt(message -> message.getReceipt().getBatchCount()).sum())
        .isEqualTo(2);
    List<String> pulledValues = new ArrayList<>();
    RangeCodec.decodeEntries(findMessage(messages, Message::hasRange).getRange().getEntries())
        .forEach(
            entry ->
                Batch.decode(entry.getData())
                    .forEachRow(
                        (tableId, row) ->
                            row.cells()
                                .forEach(cell -> pulledValues.add(cell.value().toString()))));
    assertThat(pulledValues).containsExactly("'pulled'");
  }

  @Test
  void refusesNewerDataProtocol() throws Exception {
    Message.Builder hello = findMessage(parseMessages(laptopFrames), Message::hasHello).toBuilder();
    hello.setHello(hello.getHello().toBuilder().setProtocolVersion(NEWER_VERSION));
    connectAsLaptop();
    ControlFrame.Builder summary = parseControlFrame(laptopFrames.get(0)).toBuilder();
    summary.setSummary(summary.getSummary().toBuilder().setMaxProtocolVersion(NEWER_VERSION));
    sendFrame(CONTROL_FRAME_MARKER.concat(summary.build().toByteString()).toByteArray());
    sendFrame(hello.build().toByteArray());

    assertThat(awaitMessage(Message::hasRefusal).getRefusal().getDescription())
        .contains("protocolVersion=" + NEWER_VERSION, "upgrade");
  }

  @Test
  void refusesNewerControlProtocol() throws Exception {
    ControlFrame.Builder summary = parseControlFrame(laptopFrames.get(0)).toBuilder();
    summary.setSummary(summary.getSummary().toBuilder().setMinProtocolVersion(NEWER_VERSION));
    connectAsLaptop();
    sendFrame(CONTROL_FRAME_MARKER.concat(summary.build().toByteString()).toByteArray());

    assertThat(parseControlFrame(handler.awaitFrame()).hasSummary()).isTrue();
    assertThat(parseControlFrame(handler.awaitFrame()).getRefusal())
        .contains("and " + NEWER_VERSION, "upgrade");
  }

  private void connectAsLaptop() {
    fleet.startDepots("hq", "depot");
    // Until then a Welcome can refuse pushes, which a recording cannot react to.
    waitUntil("the depots have compared their clocks", fleet::areDepotsConnected);
    environment = fleet.createEnvironment();
    var credentials = fleet.getSite("laptop").getCredentials();
    environment
        .getEventLoop()
        .execute(
            () ->
                environment
                    .getTransport()
                    .connect(credentials, FixtureFleet.HEADQUARTERS_ADDRESS, handler));
    connection = handler.awaitOpen();
  }

  private void sendFrame(byte[] frame) {
    environment.getEventLoop().execute(() -> connection.send(frame));
  }

  /** Skips other messages, and fails on an unexpected refusal or rejection. */
  private Message awaitMessage(Predicate<Message> isExpected) throws Exception {
    Message message = parseMessage(handler.awaitFrame());
    while (!isExpected.test(message)) {
      assertThat(message.hasRefusal() || message.hasRejection()).as("%s", message).isFalse();
      message = parseMessage(handler.awaitFrame());
    }
    return message;
  }

  private static Message findMessage(List<Message> messages, Predicate<Message> isExpected) {
    return messages.stream().filter(isExpected).findFirst().orElseThrow();
  }

  private static List<Message> parseMessages(List<byte[]> frames) throws IOException {
    List<Message> messages = new ArrayList<>();
    for (byte[] frame : frames) {
      messages.add(parseMessage(frame));
    }
    return messages;
  }

  /** Returns an empty message for a control frame. */
  private static Message parseMessage(byte[] frame) throws IOException {
    return ByteString.copyFrom(frame).startsWith(CONTROL_FRAME_MARKER)
        ? Message.getDefaultInstance()
        : Message.parseFrom(frame);
  }

  private static ControlFrame parseControlFrame(byte[] frame) throws IOException {
    return ControlFrame.parseFrom(
        ByteString.copyFrom(frame).substring(CONTROL_FRAME_MARKER.size()));
  }
}
