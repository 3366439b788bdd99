package io.syncline.sync.wire;

import static org.assertj.core.api.Assertions.assertThat;

import io.syncline.storage.log.StreamIds;
import io.syncline.storage.log.VersionVector;
import io.syncline.sync.protocol.wire.CompactVector;
import java.util.SplittableRandom;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.junit.jupiter.api.Test;

class VectorCodecTest {
  @Test
  void sizeFollowsTheDepotsAndNotTheirRestarts() {
    VersionVector vector = createVector(1, 120, 50);

    CompactVector compact = VectorCodec.encodeCompact(vector);

    assertThat(compact.getExplicit().getOffsetsCount()).isEqualTo(120);
    assertThat(VectorCodec.expandCompact(compact, vector)).contains(vector);
  }

  @Test
  void expandsAtAPeerThatKnowsNewerStreams() {
    VersionVector vector = createVector(1, 5, 10);
    VersionVector newer = vector.createCopy();
    newer.setOffset(StreamIds.createStreamId(3, newer, new SplittableRandom(2)), 9);

    assertThat(VectorCodec.expandCompact(VectorCodec.encodeCompact(vector), newer))
        .contains(vector);
  }

  @Property(seed = "1", tries = 200)
  void neverExpandsToAnotherVector(@ForAll long seed) {
    VersionVector vector = createVector(seed, 4, 5);
    VersionVector other = changeOffsets(vector, seed);

    assertThat(VectorCodec.expandCompact(VectorCodec.encodeCompact(vector), other).orElse(vector))
        .isEqualTo(vector);
    assertThat(
            vector.covers(VectorCodec.expandLowerBound(VectorCodec.encodeCompact(vector), other)))
        .isTrue();
    assertThat(VectorCodec.applyDifference(vector, VectorCodec.encodeDifference(vector, other)))
        .isEqualTo(other);
  }

  private static VersionVector changeOffsets(VersionVector vector, long seed) {
    SplittableRandom random = new SplittableRandom(seed);
    VersionVector changed = vector.createCopy();
    vector.getStreamIds().stream()
        .filter(streamId -> random.nextInt(10) == 0)
        .forEach(streamId -> changed.setOffset(streamId, random.nextInt(3) * 500L));
    return changed;
  }

  private static VersionVector createVector(long seed, int depotCount, int restartCount) {
    SplittableRandom random = new SplittableRandom(seed);
    VersionVector vector = new VersionVector();
    for (int depotId = 1; depotId <= depotCount; depotId++) {
      for (int restartIndex = 0; restartIndex < restartCount; restartIndex++) {
        vector.setOffset(
            StreamIds.createStreamId(depotId, vector, random), 1 + random.nextInt(1_000));
      }
    }
    return vector;
  }
}
