package io.syncline.storage.merge;

import static org.assertj.core.api.Assertions.assertThat;

import io.syncline.core.Clock;
import io.syncline.storage.sqlite.Database;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

@Timeout(120)
class WriterHandoffTest {
  private static final int COMMIT_COUNT = 3;

  @ParameterizedTest
  @CsvSource({"60, true", "250, true", "700, false"})
  void applicationCommitsBetweenConsecutiveTransactions(
      long lockMillis, boolean isWriterKnown, @TempDir Path directory) {
    Path file = directory.resolve("data.db");
    Clock clock = Clock.SYSTEM;
    try (Database merger = Database.create(file, clock);
        Database application = Database.open(file, clock)) {
      merger.executeScript("CREATE TABLE job(note)");
      WriterActivity activity =
          new WriterActivity(file, clock, () -> isWriterKnown ? clock.getEpochMillis() : 0);
      WriterHandoff handoff = new WriterHandoff(merger, clock, activity);
      CompletableFuture<Void> writer = null;
      do {
        CompletableFuture<Void> runningWriter = writer;
        writer =
            handoff.callAfterWriters(
                () ->
                    merger.callInTransaction(
                        () -> {
                          CompletableFuture<Void> started =
                              runningWriter != null ? runningWriter : startWriter(application);
                          LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(lockMillis));
                          return started;
                        }));
      } while (!writer.isDone());

      assertThat(writer).isCompleted();
      assertThat(merger.queryLong("SELECT count(*) FROM job")).isEqualTo(COMMIT_COUNT);
    }
  }

  private static CompletableFuture<Void> startWriter(Database application) {
    return CompletableFuture.runAsync(
        () -> application.executeScript("INSERT INTO job VALUES ('new');".repeat(COMMIT_COUNT)));
  }
}
