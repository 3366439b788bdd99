package io.syncline.sync.protocol;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.syncline.core.time.Clock;
import io.syncline.storage.log.BatchCursor;
import io.syncline.storage.log.Interval;
import io.syncline.storage.log.Range;
import io.syncline.storage.log.StreamLog;
import io.syncline.storage.log.VersionVector;
import io.syncline.sync.protocol.wire.Hello;
import io.syncline.sync.protocol.wire.Message;
import io.syncline.sync.protocol.wire.Welcome;
import io.syncline.sync.security.VerifyingKey;
import io.syncline.sync.wire.Handshakes;
import io.syncline.sync.wire.VectorCodec;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HexFormat;
import java.util.List;
import java.util.Properties;
import java.util.stream.LongStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Reads a log and frames that version 1 wrote. Later releases must pass it with the same files. */
class ProtocolFormatTest {
  private final Properties frames = new Properties();

  @TempDir Path directory;

  @BeforeEach
  void loadFixtures() throws IOException {
    try (InputStream text = getClass().getResourceAsStream("version1/frames.properties");
        InputStream log = getClass().getResourceAsStream("version1/log.db")) {
      frames.load(text);
      Files.copy(log, directory.resolve("log.db"));
    }
  }

  @Test
  void readsTheLogAndVerifiesTheSameRangeFromTheWire() throws IOException {
    Range received =
        RangeCodec.decodeRange(parseFrame("range").getRange(), new VerifyingKey(readBytes("key")));

    try (StreamLog log = StreamLog.open(directory.resolve("log.db"), Clock.SYSTEM)) {
      List<Interval> everything = new VersionVector().listMissing(log.getHeads());
      BatchCursor cursor = log.getReader().openBatchCursor(everything);
      assertThat(new String(cursor.readNextBatch().encoded().readAll(), UTF_8)).isEqualTo("whole");
      assertThat(new String(cursor.readNextBatch().encoded().readAll(), UTF_8))
          .isEqualTo("fragmented".repeat(100));
      assertThat(log.getReader().readRange(everything.get(0), 1 << 20).orElseThrow().endHash())
          .isEqualTo(received.endHash());
    }
  }

  @Test
  void readsAHandshake() throws IOException {
    VersionVector vector = new VersionVector();
    LongStream.rangeClosed(1, 9)
        .forEach(generation -> vector.setOffset(1L << 45 | generation << 31, generation));
    Hello hello = parseFrame("hello").getHello();
    Welcome welcome = parseFrame("welcome").getWelcome();

    Handshakes.checkProtocolVersion(hello);

    assertThat(hello.getMode()).isEqualTo(Hello.Mode.WATCH);
    assertThat(hello.getEpochMillis()).isEqualTo(1_000);
    assertThat(VectorCodec.expandCompact(hello.getVector(), vector)).contains(vector);
    assertThat(welcome.getIsClockVerified()).isTrue();
    assertThat(VectorCodec.decodeVector(welcome.getVectorDifference()).getOffsets())
        .containsValue(4L);
  }

  @Test
  void readsAPushItsReceiptAndAReport() throws IOException {
    assertThat(RangeCodec.decodeEntries(parseFrame("push").getPush().getBatches()).get(0).getData())
        .asString(UTF_8)
        .isEqualTo("whole");
    assertThat(parseFrame("receipt").getReceipt().getBatchCount()).isEqualTo(2);
    assertThat(parseFrame("receipt").getReceipt().getEndOffset()).isEqualTo(4);
    assertThat(parseFrame("report").getReport().getStatus().getPinnedVersion()).isEqualTo(3);
  }

  private Message parseFrame(String name) throws IOException {
    return Message.parseFrom(readBytes(name));
  }

  private ByteString readBytes(String name) {
    return ByteString.copyFrom(HexFormat.of().parseHex(frames.getProperty(name)));
  }
}
