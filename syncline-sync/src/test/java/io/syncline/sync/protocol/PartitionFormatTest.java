package io.syncline.sync.protocol;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.syncline.core.codec.ByteSource;
import io.syncline.core.time.Clock;
import io.syncline.storage.log.Range;
import io.syncline.storage.log.StreamHead;
import io.syncline.storage.log.StreamLog;
import io.syncline.storage.log.VersionVector;
import io.syncline.sync.client.LoopbackFleet;
import io.syncline.sync.depot.OwnStream;
import io.syncline.sync.protocol.wire.CompressedRange;
import io.syncline.sync.security.VerifyingKey;
import io.syncline.sync.site.Site;
import io.syncline.sync.wire.VectorCodec;
import java.nio.file.Path;
import java.util.List;
import java.util.Random;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Streams and vectors keep a partition other than 0, which no site writes yet. */
class PartitionFormatTest {
  private static final int PARTITION_ID = 7;

  @TempDir Path directory;

  @Test
  void keepsThePartitionOfAStreamInTheLogTheSignatureAndVectors() throws Exception {
    try (LoopbackFleet fleet = new LoopbackFleet(directory, SyncSettings.DEFAULT);
        StreamLog log = StreamLog.open(directory.resolve("log.db"), Clock.SYSTEM)) {
      Site site = fleet.getHeadquarters();
      for (int partitionId : new int[] {0, PARTITION_ID}) {
        new OwnStream(partitionId, site.getCredentials(), new Random(1), SyncSettings.DEFAULT)
            .appendBatches(log, List.of(ByteSource.of(new byte[] {1})));
      }
      VersionVector heads = log.getHeads().restrictTo(Set.of(PARTITION_ID));
      Range range =
          log.getReader().readRange(new VersionVector().listMissing(heads).get(0), 0).orElseThrow();
      CompressedRange encoded = RangeCodec.encodeRange(range);
      VerifyingKey key =
          site.getControlStore().getView().findDepotKey(site.getIdentity().siteId()).orElseThrow();

      assertThat(
              VectorCodec.expandCompact(VectorCodec.encodeCompact(heads), log.getHeads())
                  .orElseThrow()
                  .listHeads())
          .containsExactly(new StreamHead(PARTITION_ID, range.streamId(), 1));
      assertThat(RangeCodec.decodeRange(encoded, key).partitionId()).isEqualTo(PARTITION_ID);
      assertThatThrownBy(
              () -> RangeCodec.decodeRange(encoded.toBuilder().clearPartitionId().build(), key))
          .hasMessageContaining("is not signed by its depot");
    }
  }
}
