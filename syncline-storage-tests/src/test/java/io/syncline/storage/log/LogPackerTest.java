package io.syncline.storage.log;

import static org.assertj.core.api.Assertions.assertThat;

import com.github.luben.zstd.Zstd;
import com.google.protobuf.ByteString;
import io.syncline.core.codec.Hash;
import io.syncline.core.codec.MalformedDataException;
import io.syncline.core.time.Clock;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class LogPackerTest {
  private static final long STREAM_ID = 7L << 45;
  private static final int MAX_RECORD_BYTES = 8_000;

  @TempDir Path directory;
  private final Random random = new Random(1);
  private final List<Range> appended = new ArrayList<>();
  private StreamLog log;

  @BeforeEach
  void openLog() {
    log = StreamLog.open(directory.resolve("log.db"), Clock.SYSTEM);
  }

  @AfterEach
  void closeLog() {
    log.close();
  }

  @Test
  void packedRecordsServeEverySuffixWithItsSignature() {
    appendRecords(150, 200);
    appendRecords(2, 10_000);
    appendRecords(150, 200);
    long byteCount = log.countRetainedBytes();

    for (Optional<LogPacker.Step> step = prepareStep(); step.isPresent(); step = prepareStep()) {
      log.getPacker().storeStep(step.get());
    }

    assertThat(log.getReader().listRecords(new Interval(STREAM_ID, 0, 273), Long.MAX_VALUE))
        .extracting(stored -> stored.entries().size())
        .containsExactly(40, 40, 40, 30, 1, 1, 40, 40, 40, 1);
    assertThat(log.countRetainedBytes()).isEqualTo(byteCount);
    for (int offset = 0; offset < appended.size(); offset++) {
      Range range =
          log.getReader().readRange(new Interval(STREAM_ID, offset, offset + 1), 0).orElseThrow();
      Range last = appended.get((int) range.getEndOffset() - 1);
      assertThat(range.previousHash()).isEqualTo(appended.get(offset).previousHash());
      assertThat(Entry.extendChain(range.previousHash(), range.entries()))
          .isEqualTo(last.endHash());
      assertThat(range.signature()).isEqualTo(last.signature());
    }
  }

  @Test
  void discardsAStepWhoseRecordsWereTruncated() {
    appendRecords(50, 200);
    LogPacker.Step step = prepareStep().orElseThrow();
    log.getTruncator().truncateStreams(new VersionVector(Map.of(STREAM_ID, 10L)), 0);

    log.getPacker().storeStep(step);

    assertThat(log.getReader().listRecords(new Interval(STREAM_ID, 10, 50), Long.MAX_VALUE))
        .hasSize(40);
  }

  @Test
  void joinedFramesRestoreAnyBytes() {
    for (int index = 0; index < 200; index++) {
      List<Entry> entries =
          Stream.generate(() -> createEntry(random.nextInt(80))).limit(6).toList();
      PackedEntries joined =
          (PackedEntries)
              PackedEntries.joinParts(
                  List.of(
                      entries.subList(0, 2),
                      PackedEntries.packEntries(entries.subList(2, 4), PackedEntries.FAST_LEVEL),
                      entries.subList(4, 6)));

      assertThat(
              Entry.encodeEntries(
                  new byte[0],
                  PackedEntries.decodeFrames(joined.getFrames(), joined.getDecompressedSize())))
          .isEqualTo(Entry.encodeEntries(new byte[0], entries));
    }
  }

  @Test
  void rejectsMalformedBlocksWithADataError() {
    int rejectedCount = 0;
    for (int index = 0; index < 2_000; index++) {
      PackedEntries packed =
          PackedEntries.packEntries(List.of(createEntry(60)), PackedEntries.FAST_LEVEL);
      byte[] block = Zstd.decompress(packed.getFrames(), packed.getDecompressedSize());
      block[random.nextInt(block.length)] = (byte) random.nextInt(256);
      try {
        PackedEntries.decodeFrames(Zstd.compress(block), block.length + random.nextInt(3) - 1);
      } catch (MalformedDataException e) {
        rejectedCount++;
      }
    }

    assertThat(rejectedCount).isGreaterThan(700);
  }

  private Optional<LogPacker.Step> prepareStep() {
    return log.getPacker().prepareStep(STREAM_ID, MAX_RECORD_BYTES);
  }

  private void appendRecords(int recordCount, int byteCount) {
    log.callInTransaction(
        () -> {
          for (int index = 0; index < recordCount; index++) {
            int offset = appended.size();
            appended.add(
                Range.create(
                    STREAM_ID,
                    offset,
                    offset == 0 ? Hash.ZERO : appended.get(offset - 1).endHash(),
                    List.of(createEntry(byteCount)),
                    ByteString.copyFromUtf8("signature" + offset)));
            log.appendRange(appended.get(offset));
          }
          return true;
        });
  }

  private Entry createEntry(int byteCount) {
    byte[] data = new byte[byteCount];
    for (int index = 0; index < byteCount; index++) {
      data[index] = (byte) (random.nextInt(5) == 0 ? random.nextInt(256) : 'a' + random.nextInt(4));
    }
    return Entry.ofWholeBatch(data);
  }
}
