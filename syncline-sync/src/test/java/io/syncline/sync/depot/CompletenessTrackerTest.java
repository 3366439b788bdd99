package io.syncline.sync.depot;

import static org.assertj.core.api.Assertions.assertThat;

import io.syncline.storage.log.VersionVector;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;

class CompletenessTrackerTest {
  private final CompletenessTracker tracker = new CompletenessTracker();

  @Test
  void stopsAtTheLastSampleOfAnUnreachableDepot() {
    tracker.recordHeads(2, 900, createHeads(1), createHeads(1));
    assertThat(tracker.computeCompleteMillis(Set.of(2, 3), createHeads(1), 1000)).isZero();

    tracker.recordHeads(3, 100, createHeads(1), createHeads(1));
    assertThat(tracker.computeCompleteMillis(Set.of(2, 3), createHeads(1), 1000)).isEqualTo(100);
  }

  @Test
  void advancesOnlyToSamplesThatTheLogCovers() {
    tracker.recordHeads(2, 100, createHeads(5), createHeads(1));
    tracker.recordHeads(2, 200, createHeads(9), createHeads(4));
    assertThat(tracker.computeCompleteMillis(Set.of(2), createHeads(4), 1000)).isZero();
    assertThat(tracker.computeCompleteMillis(Set.of(2), createHeads(8), 1000)).isEqualTo(100);
  }

  private static VersionVector createHeads(long offset) {
    return new VersionVector(Map.of(7L, offset));
  }
}
