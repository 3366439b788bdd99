package io.syncline.storage;

import static org.assertj.core.api.Assertions.assertThat;

import io.syncline.core.time.Clock;
import io.syncline.pages.sqlite.Database;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class LiveFileCopierTest {
  private static final String INCREMENT_ALL = "UPDATE item SET version = version + 1";

  @TempDir Path directory;
  private final LiveFileCopier copier = new LiveFileCopier(Clock.SYSTEM);
  private Database writer;
  private Database source;
  private int copyCount;

  @BeforeEach
  void createDatabase() {
    writer = Database.create(directory.resolve("data.db"), Clock.SYSTEM);
    writer.executeScript(
        """
        PRAGMA synchronous = OFF; CREATE TABLE item(version, filler);
        WITH RECURSIVE n(i) AS (VALUES (1) UNION ALL SELECT i + 1 FROM n WHERE i < 500)
        INSERT INTO item SELECT 0, zeroblob(3000) FROM n""");
    source = Database.open(writer.getFile(), Clock.SYSTEM);
  }

  @AfterEach
  void closeDatabase() {
    source.close();
    writer.close();
    copier.close();
  }

  @Test
  void includesCommitsThatWereOnlyInTheWal() {
    writer.execute(INCREMENT_ALL);

    assertThat(copyAndReadVersion()).isOne();
  }

  @Test
  void includesCommitsThatAnOlderReaderKeepsInTheWal() {
    try (Database reader = Database.open(writer.getFile(), Clock.SYSTEM)) {
      reader.executeScript("BEGIN; SELECT count(*) FROM item");
      writer.execute(INCREMENT_ALL);

      assertThat(copyAndReadVersion()).isOne();
    }
  }

  @Test
  void copiesOneCommitWhileAnotherConnectionWritesAndCheckpoints() {
    AtomicBoolean isStopped = new AtomicBoolean();
    CompletableFuture<Void> writes =
        CompletableFuture.runAsync(
            () -> {
              while (!isStopped.get()) {
                writer.execute(INCREMENT_ALL);
                writer.checkpointWal();
              }
            },
            task -> new Thread(task).start());
    try {
      for (int index = 0; index < 40; index++) {
        long committedVersion = source.queryLong("SELECT min(version) FROM item");
        assertThat(copyAndReadVersion()).isGreaterThanOrEqualTo(committedVersion);
      }
    } finally {
      isStopped.set(true);
      writes.join();
    }
  }

  /** Fails unless all rows of the copy have the same version. */
  private long copyAndReadVersion() {
    Path target = directory.resolve("copy" + copyCount++ + ".db");
    copier.copyDatabase(source, target);
    try (Database copy = Database.open(target, Clock.SYSTEM)) {
      long version = copy.queryLong("SELECT min(version) FROM item");
      assertThat(copy.queryLong("SELECT count(*) FROM item WHERE version = ?", version))
          .isEqualTo(500);
      return version;
    }
  }
}
