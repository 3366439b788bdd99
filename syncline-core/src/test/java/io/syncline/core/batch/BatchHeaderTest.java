package io.syncline.core.batch;

import static org.assertj.core.api.Assertions.assertThat;

import io.syncline.core.codec.ByteReader;
import io.syncline.core.codec.Hash;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class BatchHeaderTest {
  private static final Hash HASH = Hash.compute(new byte[] {1});
  private static final long MAX_COUNT = BatchHeader.MAX_COUNT;

  @ParameterizedTest
  @CsvSource({"0, true,", "-7, false,", "7, true, 0", "0, true, 1", "-1, false, 2047"})
  void decodesVersion3(int predecessorSegmentId, boolean isFirst, Integer siblingCount) {
    BatchHeader header =
        new BatchHeader(
            BatchHeader.EXTENDED_FORMAT_VERSION,
            262_143,
            MAX_COUNT,
            HASH,
            1L << 50,
            Integer.MAX_VALUE,
            -1,
            Integer.MAX_VALUE,
            MAX_COUNT,
            MAX_COUNT,
            MAX_COUNT,
            1L << 56,
            1L << 60,
            new SegmentLink(predecessorSegmentId, isFirst),
            siblingCount == null ? null : createGroup(siblingCount),
            /* needsLevel5= */ !isFirst);
    ByteReader reader = new ByteReader(header.encode());

    assertThat(BatchHeader.read(reader)).isEqualTo(header);
    assertThat(reader.hasRemaining()).isFalse();
    assertThat(header.getPartitionId()).isEqualTo(siblingCount == null ? 0 : 9);
    assertThat(header.encode()).hasSizeLessThanOrEqualTo(BatchHeader.MAX_BYTE_COUNT);
  }

  private static PartitionGroup createGroup(int siblingCount) {
    List<PartitionGroup.Link> links =
        IntStream.range(0, siblingCount)
            .mapToObj(
                index ->
                    new PartitionGroup.Link(
                        PartitionGroup.MAX_PARTITION_ID - index,
                        index % 2 == 0 ? 65_535 : Long.MAX_VALUE))
            .toList();
    return new PartitionGroup(9, Integer.MAX_VALUE, links, links);
  }
}
