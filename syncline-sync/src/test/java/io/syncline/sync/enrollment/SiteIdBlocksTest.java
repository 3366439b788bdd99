package io.syncline.sync.enrollment;

import static org.assertj.core.api.Assertions.assertThat;

import io.syncline.sync.control.ControlProto.ChainEntry;
import java.util.BitSet;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class SiteIdBlocksTest {
  /** The last block is short, because it contains the ids of corrections. */
  @Test
  void reservationHasRequestedIdCount() {
    for (int seed = 0; seed < 2_000; seed++) {
      ChainEntry.Builder entry =
          ChainEntry.newBuilder().setReservedIdBlocks(SiteIdBlocks.createInitialBlocks());
      SiteIdBlocks.reserveBlocks(entry, 1_000, new SplittableRandom(seed));

      assertThat(SiteIdBlocks.findFreeIds(entry.getOwnedIdBlocks(), new BitSet()).cardinality())
          .as("seed=%d", seed)
          .isGreaterThanOrEqualTo(1_000);
    }
  }
}
