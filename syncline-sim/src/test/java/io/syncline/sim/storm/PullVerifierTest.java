package io.syncline.sim.storm;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import io.syncline.core.codec.Hash;
import io.syncline.storage.log.Entry;
import io.syncline.storage.log.Range;
import io.syncline.sync.protocol.RangeCodec;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The client has the entries 0 to 6 of a stream, which came in three ranges. */
class PullVerifierTest {
  private static final long STREAM_ID = 7;
  private static final int ORIGINAL_BYTE = 1;

  private final Set<ByteString> verifiedContents = new HashSet<>();
  private final PullVerifier verifier =
      new PullVerifier(
          new StormPlan(
              0.01,
              1,
              0,
              0,
              0,
              1000,
              List.of("127.0.0.1:7400"),
              1,
              List.of(10),
              List.of(20, 21, 22)),
          verifiedContents);

  @BeforeEach
  void receiveFirstRanges() {
    IntStream.of(0, 2, 4).forEach(start -> receiveRange(start, start + 2, ORIGINAL_BYTE));
  }

  @ParameterizedTest
  @CsvSource({"6, 9, 9", "3, 9, 9", "1, 5, 6", "0, 6, 6"})
  void acceptsContinuationAndOverlap(int startOffset, int endOffset, long expectedHead) {
    receiveRange(startOffset, endOffset, ORIGINAL_BYTE);

    assertThat(verifier.getHeads().getOffset(STREAM_ID)).isEqualTo(expectedHead);
  }

  @ParameterizedTest
  @CsvSource({"7, 9, 1", "6, 9, 2", "3, 9, 2", "1, 5, 2"})
  void refusesGapAndFork(int startOffset, int endOffset, int dataByte) {
    assertThatThrownBy(() -> receiveRange(startOffset, endOffset, dataByte))
        .hasMessageContaining("no signed continuation of offset=6");
  }

  private void receiveRange(int startOffset, int endOffset, int dataByte) {
    List<Entry> entries =
        IntStream.range(0, endOffset)
            .mapToObj(
                offset ->
                    new Entry(
                        new byte[] {(byte) dataByte}, /* isFirst= */ false, /* isLast= */ false))
            .toList();
    Hash previousHash =
        startOffset == 0
            ? Hash.ZERO
            : Range.create(
                    STREAM_ID, 0, Hash.ZERO, entries.subList(0, startOffset), ByteString.EMPTY)
                .endHash();
    Range range =
        Range.create(
            STREAM_ID,
            startOffset,
            previousHash,
            entries.subList(startOffset, endOffset),
            ByteString.EMPTY);
    verifiedContents.add(ByteString.copyFrom(range.encodeSignedContent()));
    verifier.verifyRange(RangeCodec.encodeRange(range), null);
  }
}
