package io.syncline.pages.wal;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.syncline.core.time.Clock;
import io.syncline.pages.file.WalPosition;
import io.syncline.pages.sqlite.Database;
import io.syncline.pages.sqlite.StorageException;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(60)
class WalManagerTest {
  private static final String INSERT_LARGE_ROW = "INSERT INTO job VALUES (zeroblob(18000000))";
  private static final String INSERT_SMALL_ROW = "INSERT INTO job VALUES ('small')";
  private static final int SALT_OFFSET = 16;

  private final List<Runnable> checkpoints = new ArrayList<>();
  private Database application;
  private Database replica;
  private WalManager manager;
  @TempDir Path directory;

  @BeforeEach
  void openDatabase() {
    application = Database.create(directory.resolve("data.db"), Clock.SYSTEM);
    application.executeScript("CREATE TABLE job(note)");
    replica = Database.open(application.getFile(), Clock.SYSTEM);
    manager = new WalManager(replica.getFile(), checkpoints::add);
    new WriteScheduler(manager, Clock.SYSTEM, nanos -> {}).registerConnection(replica);
  }

  @AfterEach
  void closeDatabase() {
    manager.close();
    replica.close();
    application.close();
  }

  @Test
  void onlyOwnCheckpointCopiesLargeTransaction() {
    replica.execute(INSERT_LARGE_ROW);
    application.execute(INSERT_SMALL_ROW);
    application.checkpointWal();
    assertThat(readPosition().getPendingFrameCount()).isGreaterThan(4_000);

    assertThat(checkpoints).hasSize(1);
    checkpoints.get(0).run();

    assertThat(readPosition().getPendingFrameCount()).isZero();
    assertThat(application.queryLong("PRAGMA wal_checkpoint(TRUNCATE)")).isZero();
  }

  @Test
  void closingEndsTheDelayOfACheckpoint() {
    manager.setCheckpointDelay(Long.MAX_VALUE);
    replica.execute(INSERT_LARGE_ROW);
    CompletableFuture<Void> checkpoint = CompletableFuture.runAsync(checkpoints.get(0));
    replica.execute(INSERT_LARGE_ROW);
    assertThat(readPosition().getPendingFrameCount()).isGreaterThan(8_000);

    manager.close();
    checkpoint.join();
    manager = new WalManager(replica.getFile(), checkpoints::add);

    assertThat(readPosition().getPendingFrameCount()).isZero();
  }

  @Test
  void slowTransactionOfApplicationDoesNotInheritLargeCheckpoint() {
    replica.execute("INSERT INTO job VALUES (zeroblob(70000000))");
    application.executeScript("BEGIN IMMEDIATE; " + INSERT_SMALL_ROW);
    replica.executeScript("PRAGMA busy_timeout = 250");

    assertThatThrownBy(() -> replica.execute(INSERT_SMALL_ROW))
        .isInstanceOf(StorageException.class);
    application.executeScript("COMMIT");

    assertThat(readPosition().getPendingFrameCount()).isGreaterThan(16_384);
    checkpoints.get(0).run();
    assertThat(readPosition().getPendingFrameCount()).isZero();
  }

  @Test
  void applicationDoesNotInheritLargeCheckpointFromOlderReader() throws InterruptedException {
    manager.setCheckpointDelay(1);
    try (Database reader = Database.open(replica.getFile(), Clock.SYSTEM);
        CheckpointConnection client = new CheckpointConnection(replica.getFile())) {
      reader.executeScript("BEGIN; SELECT count(*) FROM job");
      replica.execute("INSERT INTO job VALUES (zeroblob(70000000))");
      CompletableFuture<Void> checkpoint = CompletableFuture.runAsync(checkpoints.get(0));
      for (int refusalCount = 0; refusalCount < 20; Thread.sleep(5)) {
        assertThat(checkpoint).as("the checkpoint that the reader blocks").isNotDone();
        refusalCount = client.runPassiveCheckpoint() ? 0 : refusalCount + 1;
      }
      application.execute(INSERT_SMALL_ROW);
      assertThat(readPosition().getPendingFrameCount()).isGreaterThan(16_384);

      reader.executeScript("COMMIT");
      checkpoint.join();
    }

    assertThat(readPosition().getPendingFrameCount()).isLessThan(10);
  }

  @Test
  void closingEndsACheckpointThatAReaderBlocks() {
    manager.setCheckpointDelay(1);
    application.executeScript("BEGIN; SELECT count(*) FROM job");
    replica.execute("INSERT INTO job VALUES (zeroblob(70000000))");
    CompletableFuture<Void> checkpoint = CompletableFuture.runAsync(checkpoints.get(0));

    manager.close();
    checkpoint.join();
    manager = new WalManager(replica.getFile(), checkpoints::add);

    assertThat(application.queryLong("SELECT count(*) FROM job")).isZero();
    assertThat(replica.queryLong("SELECT count(*) FROM job")).isEqualTo(1);
  }

  @Test
  void walIsNotRestartedWhileAnotherConnectionHoldsCheckpointLock() throws IOException {
    application.checkpointWal();
    int salt = readSalt();
    List<StorageException> errors = new ArrayList<>();

    try (CheckpointConnection client = new CheckpointConnection(application.getFile())) {
      application.executeScript("BEGIN IMMEDIATE");
      client.tryCheckpointAfter(
          () -> {
            application.executeScript("ROLLBACK");
            replica.executeScript("PRAGMA busy_timeout = 5");
            try {
              replica.execute(INSERT_SMALL_ROW);
            } catch (StorageException e) {
              errors.add(e);
            }
          });
    }

    assertThat(readSalt()).isEqualTo(salt);
    assertThat(errors).singleElement().matches(StorageException::isBusy);
    replica.execute(INSERT_SMALL_ROW);
    assertThat(readSalt()).isEqualTo(salt + 1);
    assertThat(countRecoveredRows()).isEqualTo(1);
  }

  @Test
  void transactionAppendsBesideReaderOfCheckpointedWal() throws IOException {
    application.executeScript("BEGIN; SELECT count(*) FROM job");
    replica.checkpointWal();
    assertThat(readPosition().isRestartable()).isTrue();
    replica.executeScript("PRAGMA busy_timeout = 0");

    replica.execute(INSERT_SMALL_ROW);

    assertThat(application.queryLong("SELECT count(*) FROM job")).isZero();
    assertThat(countRecoveredRows()).isEqualTo(1);
  }

  @Test
  void commitAfterInvalidChecksumSurvivesRecovery() throws IOException {
    replica.execute(INSERT_SMALL_ROW);
    application.execute(INSERT_SMALL_ROW);
    try (RandomAccessFile wal = new RandomAccessFile(replica.getWalFile().toFile(), "rw")) {
      wal.seek(wal.length() - application.queryLong("PRAGMA page_size") - Long.BYTES);
      wal.writeLong(0);
    }

    replica.execute(INSERT_SMALL_ROW);

    assertThat(countRecoveredRows()).isEqualTo(3);
  }

  @Test
  void truncatingCheckpointOfApplicationDoesNotDeadlockWithBarrier() {
    replica.execute(INSERT_LARGE_ROW);
    CompletableFuture<Long> busyFlag =
        CompletableFuture.supplyAsync(
            () -> application.queryLong("PRAGMA wal_checkpoint(TRUNCATE)"));
    try (Database probe = Database.open(replica.getFile(), Clock.SYSTEM)) {
      while (WriteLockPoller.tryBeginTransaction(probe, 0)) {
        probe.executeScript("ROLLBACK");
        WriteLockPoller.pauseBeforeRetry(0);
      }
    }

    replica.execute(INSERT_SMALL_ROW);

    assertThat(busyFlag.join()).isZero();
  }

  @Test
  void trimmingReleasesSpaceOfLargeWal() {
    replica.execute("INSERT INTO job VALUES (zeroblob(?))", Database.MAX_IDLE_WAL_BYTES);
    checkpoints.get(0).run();

    manager.trimFile(replica);

    assertThat(replica.getWalFile().toFile().length()).isLessThan(Database.MAX_IDLE_WAL_BYTES / 2);
    assertThat(application.queryLong("SELECT length(note) FROM job"))
        .isEqualTo(Database.MAX_IDLE_WAL_BYTES);
  }

  @Test
  void walAboveLimitIsRestartedOnceLongReaderEnds() {
    Path file = directory.resolve("small-pages.db");
    try (Database creator = Database.createWithRollbackJournal(file)) {
      creator.executeScript("PRAGMA page_size = 512; CREATE TABLE job(note)");
    }
    try (Database writer = Database.open(file, Clock.SYSTEM);
        Database reader = Database.open(file, Clock.SYSTEM);
        WalManager limiter = new WalManager(file, checkpoints::add)) {
      new WriteScheduler(limiter, Clock.SYSTEM, nanos -> {}).registerConnection(writer);
      reader.executeScript("BEGIN; SELECT count(*) FROM job");
      writer.execute("INSERT INTO job VALUES (zeroblob(34000000))");
      limiter.limitSize(100_000);
      writer.execute(INSERT_SMALL_ROW);
      assertThat(limiter.getInspector().readPosition().frameCount()).isGreaterThan(65_536);

      reader.executeScript("COMMIT");
      limiter.limitSize(100_000);
      writer.execute(INSERT_SMALL_ROW);

      assertThat(limiter.getInspector().readPosition().frameCount()).isLessThan(10);
    }
  }

  private WalPosition readPosition() {
    return manager.getInspector().readPosition();
  }

  private int readSalt() throws IOException {
    return ByteBuffer.wrap(Files.readAllBytes(replica.getWalFile())).getInt(SALT_OFFSET);
  }

  /** Opens a copy without the wal-index, as after a crash. */
  private long countRecoveredRows() throws IOException {
    Files.copy(replica.getWalFile(), directory.resolve("copy.db-wal"));
    try (Database copy =
        Database.open(Files.copy(replica.getFile(), directory.resolve("copy.db")), Clock.SYSTEM)) {
      return copy.queryLong("SELECT count(*) FROM job");
    }
  }
}
