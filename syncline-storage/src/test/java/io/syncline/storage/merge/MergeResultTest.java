package io.syncline.storage.merge;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class MergeResultTest {
  @Test
  void combinedResultNamesNoKeysOfTableThatSnapshotReplaced() {
    MergeResult snapshot = new MergeResult();
    snapshot.addReplacedTable("job");
    MergeResult combined = new MergeResult();

    combined.addResult(snapshot);

    assertThat(combined.getChangedTables()).containsExactly("job");
    assertThat(combined.findChangedKeys("job")).isEmpty();
  }
}
