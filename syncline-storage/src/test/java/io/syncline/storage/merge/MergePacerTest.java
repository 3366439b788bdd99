package io.syncline.storage.merge;

import static org.assertj.core.api.Assertions.assertThat;

import io.syncline.storage.ReplicaFixture;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class MergePacerTest {
  private static final long NANOS_PER_EDIT = 5_000;

  @TempDir Path directory;
  private ReplicaFixture clock;
  private MergePacer pacer;
  private long lastEditMillis;

  private void createPacer(boolean isServer) {
    clock = new ReplicaFixture(directory);
    WriterActivity activity =
        new WriterActivity(directory.resolve("data.db"), clock, () -> lastEditMillis);
    pacer = new MergePacer(activity, clock, isServer);
  }

  @Test
  void deviceBudgetFollowsRateAndStaysShort() {
    createPacer(false);
    assertThat(getMaxEditCount()).isBetween(500_000L, 600_000L);

    recordFullTransactions();

    assertThat(getMaxEditCount() * NANOS_PER_EDIT / 1e9).isBetween(2.4, 2.6);
  }

  @Test
  void recentLocalEditLimitsServerBudget() {
    createPacer(true);
    recordFullTransactions();
    lastEditMillis = clock.getEpochMillis();
    assertThat(pacer.getBudget(false).isContended()).isTrue();
    assertThat(getMaxEditCount()).isLessThan(20_000);

    clock.advanceClock(30_000);
    assertThat(pacer.getBudget(false).isContended()).isFalse();
    assertThat(getMaxEditCount()).isLessThan(600_000);

    clock.advanceClock(600_000);
    assertThat(getMaxEditCount()).isEqualTo(5_000_000);
  }

  private void recordFullTransactions() {
    for (int index = 0; index < 6; index++) {
      MergeBudget budget = pacer.getBudget(false);
      pacer.recordTransaction(
          budget.maxEditCount(), budget.maxEditCount() * NANOS_PER_EDIT, budget);
    }
  }

  private long getMaxEditCount() {
    return pacer.getBudget(false).maxEditCount();
  }
}
