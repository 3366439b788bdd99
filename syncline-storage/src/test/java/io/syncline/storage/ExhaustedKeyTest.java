package io.syncline.storage;

import static io.syncline.storage.ReplicaFixture.mergeBatches;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.file.Path;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Key assignment after a row with the largest possible key. */
class ExhaustedKeyTest {
  private static final String INSERT_MAX_KEY = "INSERT INTO job VALUES(" + Long.MAX_VALUE + ", 0)";
  private static final String DELETE_MAX_KEY = "DELETE FROM job WHERE id = " + Long.MAX_VALUE;

  private ReplicaFixture fixture;
  private Replica author;

  @BeforeEach
  void createReplica(@TempDir Path directory) {
    fixture = new ReplicaFixture(directory);
    fixture.publishMigration("CREATE TABLE job(id INTEGER PRIMARY KEY, cents INT)");
    author = fixture.createReplica();
  }

  @AfterEach
  void closeReplicas() {
    fixture.close();
  }

  @Test
  void assignsKeysAgainAfterAnotherSiteDeletesTheRow() {
    Replica peer = fixture.createReplica();
    mergeBatches(peer, fixture.commitBatch(author, INSERT_MAX_KEY));
    fixture.applyMigrations(author);
    assertThatThrownBy(this::insertRow).hasMessageContaining("delete the rows near 2^63 and sync");

    mergeBatches(author, fixture.commitBatch(peer, DELETE_MAX_KEY));
    fixture.applyMigrations(author);

    assertThat(insertRow() >> 13 & 262_143).isEqualTo(author.getSiteId());
  }

  @Test
  void neverReassignsKeyOfDeletedRow() {
    fixture.executeSql(author, "INSERT INTO job VALUES(1 << 62, 0)"); // Ahead of the clock.
    insertRow();
    long deletedKey = insertRow();
    fixture.executeSql(author, INSERT_MAX_KEY + "; DELETE FROM job");
    fixture.applyMigrations(author);

    assertThat(insertRow()).isGreaterThan(deletedKey);
  }

  private long insertRow() {
    return author.getDatabase().queryLong("INSERT INTO job(cents) VALUES(1) RETURNING id");
  }
}
