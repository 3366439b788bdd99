package io.syncline.sync.protocol;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.syncline.core.batch.Batch;
import io.syncline.core.batch.BatchHeader;
import io.syncline.core.batch.SegmentLink;
import io.syncline.core.codec.ByteSource;
import io.syncline.core.codec.Hash;
import io.syncline.core.time.Clock;
import io.syncline.storage.log.BatchCursor;
import io.syncline.storage.log.Entry;
import io.syncline.storage.log.Interval;
import io.syncline.storage.log.LoggedBatch;
import io.syncline.storage.log.Range;
import io.syncline.storage.log.StreamLog;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class BatchSelectionTest {
  private static final long STREAM_ID = 7L << 45;
  private static final int BATCH_COUNT = 60;
  private static final int BODY_BYTES = 1 << 20;
  private static final long EDITS_PER_BATCH = 100_000;

  @TempDir Path directory;
  private final List<BatchSelection> selections = new ArrayList<>();
  private StreamLog log;

  /** Stores each batch as two fragments. */
  @BeforeEach
  void appendBatches() {
    log = StreamLog.open(directory.resolve("log.db"), Clock.SYSTEM);
    Hash previousHash = Hash.ZERO;
    for (int index = 0; index < BATCH_COUNT; index++) {
      byte[] encoded = encodeBatch(index);
      List<Entry> entries =
          List.of(
              new Entry(Arrays.copyOf(encoded, 1_000), true, false),
              new Entry(Arrays.copyOfRange(encoded, 1_000, encoded.length), false, true));
      Range range = Range.create(STREAM_ID, 2L * index, previousHash, entries, ByteString.EMPTY);
      log.appendRange(range);
      previousHash = range.endHash();
    }
  }

  @AfterEach
  void closeLog() {
    selections.forEach(BatchSelection::close);
    log.close();
  }

  @Test
  void readsBodiesThatExceedTheHeapLimit() {
    List<Batch> batches = selectBatches(BATCH_COUNT * EDITS_PER_BATCH).getBatches();

    assertThat(batches).hasSize(BATCH_COUNT);
    for (int index = BATCH_COUNT - 1; index >= 0; index--) {
      assertThat(batches.get(index).getEncoded().readAll()).isEqualTo(encodeBatch(index));
    }
  }

  @Test
  void readsAnyRangeOfBodiesThatStayInTheLog() {
    List<Batch> batches = selectBatches(Long.MAX_VALUE, /* leavesBodiesInLog= */ true).getBatches();

    assertThat(batches).hasSize(BATCH_COUNT);
    for (int index = BATCH_COUNT - 1; index >= 0; index--) {
      ByteSource expected = Batch.decode(encodeBatch(index)).body();
      for (int offset : List.of(0, 4_090, 4_096, BODY_BYTES - 10)) {
        assertThat(batches.get(index).body().read(offset, 10)).isEqualTo(expected.read(offset, 10));
      }
    }
  }

  @Test
  void stopsAtEditCountButTakesOneBatch() {
    assertThat(selectBatches(250_000).getEndOffsets()).isEqualTo(Map.of(STREAM_ID, 4L));
    assertThat(selectBatches(1).getEndOffsets()).isEqualTo(Map.of(STREAM_ID, 2L));
  }

  private BatchSelection selectBatches(long maxEditCount) {
    return selectBatches(maxEditCount, /* leavesBodiesInLog= */ false);
  }

  private BatchSelection selectBatches(long maxEditCount, boolean leavesBodiesInLog) {
    List<Interval> intervals = List.of(new Interval(STREAM_ID, 0, 2 * BATCH_COUNT));
    BatchSelection selection = new BatchSelection(directory, leavesBodiesInLog);
    selections.add(selection);
    BatchCursor cursor = selection.openCursor(log.getReader(), intervals);
    LoggedBatch batch;
    do {
      batch = cursor.readNextBatch();
    } while (batch != null && selection.addBatch(batch, maxEditCount));
    return selection;
  }

  private static byte[] encodeBatch(int index) {
    byte[] body = new byte[BODY_BYTES];
    new SplittableRandom(index).nextBytes(body);
    BatchHeader header =
        new BatchHeader(
            BatchHeader.FORMAT_VERSION,
            index + 1,
            1,
            Hash.ZERO,
            0,
            1,
            0,
            1,
            EDITS_PER_BATCH,
            1,
            BODY_BYTES,
            1,
            1,
            SegmentLink.DETACHED,
            null,
            /* needsLevel5= */ false);
    return ByteSource.concatenate(header.encode(), ByteSource.of(body)).readAll();
  }
}
