package io.syncline.storage.merge;

import static org.assertj.core.api.Assertions.assertThat;

import io.syncline.core.Clock;
import io.syncline.storage.sqlite.Database;
import java.nio.file.Path;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(60)
class DeferredCheckpointTest {
  private Database application;
  private DeferredCheckpoint checkpoint;

  @BeforeEach
  void startCheckpoint(@TempDir Path directory) {
    application = Database.create(directory.resolve("data.db"), Clock.SYSTEM);
    application.executeScript("CREATE TABLE job(note)");
    checkpoint = DeferredCheckpoint.startPostponed(application.getFile());
    do { // The snapshot is taken on the checkpoint's thread.
      application.executeScript("INSERT INTO job VALUES ('new'); PRAGMA wal_checkpoint");
    } while (countPendingFrames() == 0);
  }

  @AfterEach
  void closeDatabase() {
    checkpoint.finish();
    application.close();
  }

  @Test
  void keepsApplicationFromCheckpointingUntilFinished() {
    assertThat(checkpoint.tryPostpone()).isTrue();
    application.executeScript("INSERT INTO job VALUES (zeroblob(8000000))");
    assertThat(countPendingFrames()).isGreaterThan(1_000);

    checkpoint.finish();

    assertThat(countPendingFrames()).isZero();
    assertThat(checkpoint.tryPostpone()).isFalse();
  }

  @Test
  void copiesEarlierTransactionsAndThenHoldsNewSnapshot() throws InterruptedException {
    checkpoint.callWhileCopying(() -> true);
    while (countPendingFrames() > 0) {
      Thread.sleep(10);
    }

    application.executeScript("INSERT INTO job VALUES (zeroblob(8000000))");

    assertThat(countPendingFrames()).isGreaterThan(1_000);
  }

  @Test
  void runsAfterDelay() throws InterruptedException {
    checkpoint.startDelay();
    while (!checkpoint.isDone()) {
      Thread.sleep(10);
    }

    assertThat(countPendingFrames()).isZero();
  }

  private long countPendingFrames() {
    return application
        .queryFirst("PRAGMA wal_checkpoint(NOOP)", row -> row.getLong(1) - row.getLong(2))
        .orElseThrow();
  }
}
