package io.syncline.storage;

import static io.syncline.storage.ReplicaFixture.mergeBatches;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.syncline.storage.capture.KeyLayout;
import java.nio.file.Path;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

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
    assertThatThrownBy(this::insertRow)
        .hasMessageContaining("delete the rows near that limit and sync");

    mergeBatches(author, fixture.commitBatch(peer, DELETE_MAX_KEY));
    fixture.applyMigrations(author);

    assertThat(insertRow())
        .isLessThan(1L << 53)
        .matches(key -> KeyLayout.isKeyOfSite(key, author.getSiteId()));
  }

  @ParameterizedTest
  @ValueSource(longs = {1L << 52, 1L << 62})
  void neverReassignsKeyOfDeletedRow(long firstKey) {
    fixture.executeSql(author, "INSERT INTO job VALUES(" + firstKey + ", 0)");
    insertRow();
    long deletedKey = insertRow();
    fixture.executeSql(author, INSERT_MAX_KEY + "; DELETE FROM job WHERE id > " + firstKey);
    fixture.applyMigrations(author);

    assertThat(insertRow()).isGreaterThan(deletedKey);
  }

  @Test
  void assignsNoLargeKeyAfterLargeExplicitKeyIsDeleted() {
    fixture.executeSql(author, "INSERT INTO job VALUES(1 << 60, 0); DELETE FROM job");
    assertThatThrownBy(this::insertRow).hasMessageContaining("no key is left below 2^53");
    fixture.applyMigrations(author);

    assertThat(insertRow()).isLessThan(1L << 53);
  }

  private long insertRow() {
    return author.getDatabase().queryLong("INSERT INTO job(cents) VALUES(1) RETURNING id");
  }
}
