package io.syncline.storage.log;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assertions.assertThrows;

import com.google.protobuf.ByteString;
import io.syncline.core.codec.ByteSource;
import io.syncline.core.codec.Hash;
import io.syncline.core.time.Clock;
import io.syncline.pages.sqlite.Database;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class StreamLogTest {
  private static final long STREAM_ID = 7L << 45;
  private static final long OTHER_STREAM_ID = 8L << 45;

  @TempDir Path directory;
  private StreamLog log;
  private long nowMillis = 1_000_000;

  private final Clock clock =
      new Clock() {
        @Override
        public long getEpochMillis() {
          return nowMillis;
        }

        @Override
        public long getMonotonicNanos() {
          return 0;
        }
      };

  @BeforeEach
  void openLog() {
    log = StreamLog.open(directory.resolve("log.db"), clock);
  }

  @AfterEach
  void closeLog() {
    log.close();
  }

  @Test
  void readsAnySuffixOfJoinedRecordsAsOneVerifiableRange() {
    appendRanges(0, 3, 5, 9);

    Range range = readRange(4, 9).orElseThrow();

    assertThat(range.startOffset()).isEqualTo(4);
    assertThat(range.signature()).isEqualTo(createRange(5, 9).signature());
    assertThat(Entry.extendChain(range.previousHash(), range.entries()))
        .isEqualTo(createRange(5, 9).endHash());
  }

  @Test
  void appendsOnlyTheNewPartOfAnOverlappingRange() {
    appendRanges(0, 5);

    assertThat(log.appendRange(createRange(2, 8))).isEqualTo(3);
    assertThat(log.appendRange(createRange(0, 6))).isZero();
    assertThat(readBatchNumbers(0, 8)).containsExactly(0, 1, 2, 3, 4, 5, 6, 7);
  }

  @Test
  void refusesAGapAndAFork() {
    appendRanges(0, 5);
    Range fork = Range.create(STREAM_ID, 5, Hash.ZERO, createEntries(5, 6), ByteString.EMPTY);

    assertThatThrownBy(() -> log.appendRange(createRange(6, 7)))
        .isInstanceOf(RangeConflictException.class);
    assertThatThrownBy(() -> log.appendRange(fork)).hasMessageContaining("two different histories");
    assertThat(log.getHeadOffset(STREAM_ID)).isEqualTo(5);
  }

  @Test
  void keepsLaterRecordsWhileADamagedOneIsFetchedAgain() {
    appendRanges(0, 3, 6, 9, 12);
    executeSql("UPDATE stream_range SET record = zeroblob(length(record)) WHERE start_offset = 3");

    log.isolateDamage(assertThrows(CorruptRangeException.class, () -> readRange(0, 12)));
    assertThat(log.readChangedHeads().ownChanges()).contains(new StreamHead(0, STREAM_ID, 3));
    log.appendRange(createRange(3, 7));

    assertThat(log.getHeadOffset(STREAM_ID)).isEqualTo(12);
    assertThat(readBatchNumbers(0, 12)).isEqualTo(IntStream.range(0, 12).boxed().toList());
  }

  @Test
  void isolatesDamagedRecordThatItHasCached() throws IOException {
    appendRanges(0, 3, 6);
    Path file = directory.resolve("log.db");
    byte[] record;
    try (Database database = Database.open(file, clock)) {
      record =
          database
              .queryFirst(
                  "SELECT record FROM stream_range WHERE start_offset = 3", row -> row.getBytes(0))
              .orElseThrow();
      database.executeScript("PRAGMA wal_checkpoint(TRUNCATE)");
    }
    assertThat(readBatchNumbers(0, 6)).hasSize(6);
    byte[] content = Files.readAllBytes(file);
    int offset =
        new String(content, StandardCharsets.ISO_8859_1)
            .indexOf(new String(record, StandardCharsets.ISO_8859_1));
    content[offset + record.length / 2] ^= 1;
    Files.write(file, content, StandardOpenOption.WRITE);

    try (StreamLog reader = StreamLog.open(file, clock)) {
      log.isolateDamage(
          assertThrows(
              CorruptRangeException.class,
              () -> reader.getReader().readRange(new Interval(STREAM_ID, 3, 6), 0)));
    }

    assertThat(log.getHeadOffset(STREAM_ID)).isEqualTo(3);
  }

  @Test
  void detectsAMissingRecord() {
    appendRanges(0, 3, 6, 9);
    executeSql("DELETE FROM stream_range WHERE start_offset = 3");

    assertThatThrownBy(() -> readRange(0, 9))
        .isInstanceOf(CorruptRangeException.class)
        .hasMessageContaining("offset=3");
  }

  @Test
  void truncatesOnlyOldRecordsWithinTheLimit() {
    appendRanges(0, 3, 6);
    nowMillis += 100;
    appendRanges(6, 9);

    assertThat(log.getTruncator().truncateStreams(new VersionVector(Map.of(STREAM_ID, 5L)), 50))
        .isEqualTo(1);
    assertThat(log.getTruncator().truncateStreams(log.getHeads(), 50)).isEqualTo(1);

    assertThat(log.getLogStartOffset(STREAM_ID)).isEqualTo(6);
    assertThat(readRange(5, 9)).isEmpty();
    assertThat(readBatchNumbers(6, 9)).containsExactly(6, 7, 8);
  }

  @Test
  void returnsAFragmentedBatchOnlyOnceItIsWhole() {
    byte[] content = new byte[20 << 20];
    new SplittableRandom(1).nextBytes(content);
    int fragmentCount = 80;
    int fragmentBytes = content.length / fragmentCount;
    Hash hash = Hash.ZERO;
    for (int index = 0; index < fragmentCount; index++) {
      assertThat(log.getBatchHeads().isEmpty()).isTrue();
      byte[] data = Arrays.copyOfRange(content, index * fragmentBytes, (index + 1) * fragmentBytes);
      Range range =
          Range.create(
              STREAM_ID,
              index,
              hash,
              List.of(new Entry(data, index == 0, index == fragmentCount - 1)),
              ByteString.EMPTY);
      log.appendRange(range);
      hash = range.endHash();
    }

    assertThat(openCursor(0, fragmentCount - 1).readNextBatch()).isNull();
    assertThat(openCursor(1, fragmentCount).readNextBatch()).isNull();
    ByteSource encoded = openCursor(0, fragmentCount).readNextBatch().encoded();
    assertThat(Arrays.equals(encoded.readAll(), content)).isTrue();
    assertThat(encoded.read(fragmentBytes - 1, 2))
        .containsExactly(content[fragmentBytes - 1], content[fragmentBytes]);
  }

  @Test
  void interleavesStreamsByArrival() {
    log.appendRange(
        Range.create(OTHER_STREAM_ID, 0, Hash.ZERO, createEntries(0, 1), ByteString.EMPTY));
    appendRanges(0, 1);

    BatchCursor cursor =
        log.getReader().openBatchCursor(new VersionVector().listMissing(log.getHeads()));

    assertThat(cursor.readNextBatch().streamId()).isEqualTo(OTHER_STREAM_ID);
    assertThat(cursor.readNextBatch().streamId()).isEqualTo(STREAM_ID);
  }

  @Test
  void noticesAnotherConnectionsAppend() {
    assertThat(log.readChangedHeads().allHeads()).isEmpty();
    try (StreamLog other = StreamLog.open(directory.resolve("log.db"), clock)) {
      other.appendRange(createRange(0, 2));
    }

    assertThat(log.readChangedHeads().allHeads()).containsEntry(STREAM_ID, 2L);
    assertThat(log.readChangedHeads()).isEqualTo(new StreamLog.HeadChanges(null, List.of()));
  }

  @Test
  void resumesAnUploadFromOverlappingFragments() {
    UploadStore uploads = log.getUploads();

    assertThat(uploads.addFragment(2, Hash.ZERO, 0, new byte[] {0, 1, 2})).isTrue();
    assertThat(uploads.addFragment(2, Hash.ZERO, 4, new byte[] {4})).isFalse();
    assertThat(uploads.addFragment(2, Hash.ZERO, 2, new byte[] {2, 3, 4})).isTrue();

    assertThat(uploads.listUploads(2)).containsEntry(Hash.ZERO, 5L);
    assertThat(uploads.openUpload(2, Hash.ZERO).readAll()).containsExactly(0, 1, 2, 3, 4);
  }

  @Test
  void keepsTheLatestSiteRecordUnlessAWrongClockDatedIt() {
    SiteRecordStore records = log.getSiteRecords();
    byte[] content = {1};

    assertThat(records.mergeRecord(1, 2, nowMillis, 1, content)).isTrue();
    assertThat(records.mergeRecord(1, 2, nowMillis, 1, content)).isFalse();
    assertThat(records.mergeRecord(1, 2, nowMillis - 1, 1, content)).isFalse();
    assertThat(records.mergeRecord(1, 2, nowMillis + 2 * Clock.MAX_SKEW_MILLIS, 1, content))
        .isFalse();
    nowMillis -= 2 * Clock.MAX_SKEW_MILLIS;
    assertThat(records.mergeRecord(1, 2, nowMillis, 1, content)).isTrue();
    assertThat(records.listChanges(0, 100)).hasSize(1);
  }

  @Test
  void refusesANewerFormat() {
    executeSql("PRAGMA user_version = 4");

    assertThatThrownBy(() -> StreamLog.open(directory.resolve("log.db"), clock))
        .hasMessageContaining("formatVersion=4")
        .hasMessageContaining("upgrade");
  }

  @Test
  void keepsRecordThatStartsBeforeAnOverlappingSnapshotRange() {
    appendRanges(0, 2, 6);

    log.addDetachedRange(createRange(4, 9));

    assertThat(log.getHeadOffset(STREAM_ID)).isEqualTo(9);
    assertThat(readBatchNumbers(0, 9)).containsExactly(0, 1, 2, 3, 4, 5, 6, 7, 8);
  }

  @Test
  void ignoresSnapshotRangeWithinADetachedRecord() {
    log.addDetachedRange(createRange(2, 8));
    log.addDetachedRange(createRange(4, 6));
    log.addDetachedRange(createRange(5, 8));

    appendRanges(0, 2);

    assertThat(readBatchNumbers(0, 8)).containsExactly(0, 1, 2, 3, 4, 5, 6, 7);
  }

  @Test
  void retainsNoStreamWithAMissingRecord() {
    appendRanges(0, 2, 4, 6);
    executeSql("DELETE FROM stream_range WHERE start_offset = 2");

    log.retainStreams(range -> true);

    assertThat(log.getHeadOffset(STREAM_ID)).isZero();
  }

  @Test
  void importsEveryRecordBeforeTheFirstRejectedOrDamagedEntry() {
    SplittableRandom random = new SplittableRandom(1);
    int[] boundaries = {0, 2, 3, 7, 8, 12, 20};
    appendRanges(boundaries);
    executeSql("CREATE TABLE intact AS SELECT * FROM stream_range");
    for (int caseIndex = 0; caseIndex < 60; caseIndex++) {
      int headOffset = random.nextInt(8);
      int rejectedOffset = random.nextInt(headOffset, 30);
      int damagedOffset = random.nextInt(8, 30);
      executeSql(
          "REPLACE INTO stream_range SELECT * FROM intact; DELETE FROM stream_range WHERE "
              + damagedOffset
              + " BETWEEN start_offset AND end_offset - 1");
      int endOffset = Math.min(rejectedOffset, damagedOffset);
      int expectedOffset =
          Arrays.stream(boundaries)
              .filter(offset -> offset <= endOffset)
              .reduce(headOffset, Math::max);
      try (StreamLog target = StreamLog.open(directory.resolve(caseIndex + ".db"), clock)) {
        if (headOffset > 0) {
          target.appendRange(createRange(0, headOffset));
        }

        LogImport.Result result =
            new LogImport(log, target, batch -> batch.readAll()[0] != rejectedOffset)
                .importStreams();

        assertThat(target.getHeadOffset(STREAM_ID))
            .as("caseIndex=%d", caseIndex)
            .isEqualTo(expectedOffset);
        assertThat(result.hasPostponedEntries() || result.hasLostEntries())
            .as("caseIndex=%d", caseIndex)
            .isEqualTo(expectedOffset < 20);
      }
    }
  }

  @Test
  void importsRecordsBeyondAGapAndReportsIt() {
    appendRanges(0, 4, 9);
    log.restartStream(STREAM_ID, 4);
    try (StreamLog target = StreamLog.open(directory.resolve("target.db"), clock)) {
      assertThat(new LogImport(log, target, batch -> true).importStreams().hasLostEntries())
          .isTrue();

      target.appendRange(createRange(0, 4));

      assertThat(target.getHeadOffset(STREAM_ID)).isEqualTo(9);
    }
  }

  private void appendRanges(int... boundaries) {
    for (int index = 1; index < boundaries.length; index++) {
      log.appendRange(createRange(boundaries[index - 1], boundaries[index]));
    }
  }

  private Optional<Range> readRange(long startOffset, long endOffset) {
    return log.getReader().readRange(new Interval(STREAM_ID, startOffset, endOffset), 1 << 20);
  }

  private BatchCursor openCursor(long startOffset, long endOffset) {
    return log.getReader()
        .openBatchCursor(List.of(new Interval(STREAM_ID, startOffset, endOffset)));
  }

  private List<Integer> readBatchNumbers(long startOffset, long endOffset) {
    return Stream.generate(openCursor(startOffset, endOffset)::readNextBatch)
        .takeWhile(Objects::nonNull)
        .map(batch -> (int) batch.encoded().readAll()[0])
        .toList();
  }

  private void executeSql(String sql) {
    try (Database database = Database.open(directory.resolve("log.db"), clock)) {
      database.executeScript(sql);
    }
  }

  private static Range createRange(int startOffset, int endOffset) {
    Hash previousHash = Entry.extendChain(Hash.ZERO, createEntries(0, startOffset));
    return Range.create(
        STREAM_ID,
        startOffset,
        previousHash,
        createEntries(startOffset, endOffset),
        ByteString.copyFromUtf8("signature " + endOffset));
  }

  private static List<Entry> createEntries(int startOffset, int endOffset) {
    return IntStream.range(startOffset, endOffset)
        .mapToObj(offset -> Entry.ofWholeBatch(new byte[] {(byte) offset}))
        .toList();
  }
}
