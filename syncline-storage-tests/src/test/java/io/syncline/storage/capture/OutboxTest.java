package io.syncline.storage.capture;

import static org.assertj.core.api.Assertions.assertThat;

import io.syncline.storage.outbox.EditCursor;
import io.syncline.storage.outbox.Outbox;
import io.syncline.storage.outbox.ReadPosition;
import io.syncline.storage.outbox.UnsealedEdit;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class OutboxTest extends CapturedSiteTestBase {
  @BeforeEach
  void createJobTable() {
    createSite("CREATE TABLE job(id INTEGER PRIMARY KEY, a, b)");
  }

  @Test
  void decodesEditsUnderTheirOwnSchemaVersions() {
    site.execute("INSERT INTO job VALUES(1, 'a', 'b'), (2, 'a', 'b')");
    site.migrate("ALTER TABLE job DROP COLUMN a; ALTER TABLE job ADD COLUMN c");
    site.execute("INSERT INTO job VALUES(3, 'b', 'c')");
    assertThat(site.describeEdits())
        .contains("INSERT job[1] a='a' b='b'", "INSERT job[3] b='b' c='c'");
    assertThat(site.readEdits()).extracting(UnsealedEdit::schemaVersion).containsExactly(1, 1, 2);
    assertThat(site.readEdits())
        .extracting(UnsealedEdit::isCommitPoint)
        .containsExactly(false, true, true);
  }

  @Test
  void resetToDefaultKeepsPositionOfItsUpdate() {
    site.migrate("ALTER TABLE job ADD COLUMN state NOT NULL DEFAULT 'new'");
    site.executeAsMerge("INSERT INTO job(id, state) VALUES(1, 'open'), (2, 'open')");
    site.execute(
        """
        UPDATE OR REPLACE job SET state = NULL WHERE id = 1;
        UPDATE job SET a = 1;
        UPDATE OR REPLACE job SET state = NULL, b = 2""");
    ReadPosition position = site.outbox.createPosition(null);

    assertThat(site.describeEdits())
        .containsExactly(
            "UPDATE job[1] state='new'",
            "UPDATE job[1] a=1",
            "UPDATE job[2] a=1",
            "UPDATE job[1] b=2",
            "UPDATE job[2] b=2 state='new'");
    assertThat(site.outbox.revalidatePosition(position)).isFalse();
  }

  @Test
  void keepsRemainingTimestampsAfterPartialSeal() {
    site.execute("INSERT INTO job(id) VALUES(1), (2); UPDATE job SET a = a");
    site.execute(Outbox.RECORD_COMMIT_POINT_SQL);
    site.execute("INSERT INTO job(id) VALUES(3)");
    List<UnsealedEdit> edits = site.readEdits();
    UnsealedEdit sealed = edits.get(1);
    assertThat(sealed.isCommitPoint()).isTrue();
    ReadPosition position = site.outbox.createPosition(null);
    try (EditCursor prefix =
        site.outbox.readEdits(position, sealed.sequence(), site.getCatalog())) {
      assertThat(prefix).toIterable().containsExactly(edits.get(0), sealed);
    }
    try (EditCursor rest = site.outbox.readEdits(position, Long.MAX_VALUE, site.getCatalog())) {
      assertThat(rest).toIterable().containsExactly(edits.get(2));
    }

    site.outbox.removeThrough(sealed.sequence(), sealed.change().getMaxClock());
    assertThat(site.readEdits()).containsExactly(edits.get(2));
  }

  @Test
  void countsOnlyRecordsAfterCheckpointUntilRemoval() {
    site.execute(
        "WITH n(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n LIMIT 30000)"
            + " INSERT INTO job(id) SELECT i FROM n");
    site.execute(Outbox.RECORD_COMMIT_POINT_SQL);
    long checkpointSequence = site.outbox.getLastSequence();
    site.outbox.checkpointEditCount();
    site.execute("UPDATE job SET a = a WHERE id = 1; DELETE FROM job WHERE id < 3");
    site.outbox.checkpointEditCount();
    String selectCountedSequence = "SELECT " + OutboxSql.COUNTED_SEQUENCE;
    assertThat(site.database.queryLong(selectCountedSequence)).isEqualTo(checkpointSequence);
    assertThat(site.outbox.getEditCount()).isEqualTo(30_002);

    site.outbox.removeThrough(checkpointSequence, 0);
    assertThat(site.database.queryLong(selectCountedSequence)).isZero();
    assertThat(site.outbox.getEditCount()).isEqualTo(2);
  }

  @Test
  void neverReusesSequenceOrClock() {
    site.execute("INSERT INTO job(id) VALUES(1)");
    UnsealedEdit first = site.readEdits().get(0);
    site.outbox.removeThrough(first.sequence(), first.change().getMaxClock());
    assertThat(site.outbox.getEditCount()).isZero();
    assertThat(site.outbox.getLastSequence()).isEqualTo(first.sequence());

    site.execute("DELETE FROM job");
    UnsealedEdit second = site.readEdits().get(0);
    assertThat(second.sequence()).isGreaterThan(first.sequence());
    assertThat(second.change().getMaxClock()).isGreaterThan(first.change().getMaxClock());
  }

  @Test
  void discardsRecordsOfWritesThatChangedNothing() {
    site.execute("INSERT INTO job(id) VALUES(1)");
    site.outbox.clear();
    site.execute("UPDATE job SET a = a; INSERT OR IGNORE INTO job(id) VALUES(1)");
    assertThat(site.readEdits()).isEmpty();
    assertThat(site.database.queryLong("SELECT count(*) FROM _syncline_outbox")).isOne();
  }

  @Test
  void repairsMoreRowsThanOnePassHolds() {
    site.execute(
        """
        CREATE TEMP TRIGGER skip AFTER INSERT ON job BEGIN SELECT RAISE(IGNORE); END;
        WITH n(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n WHERE i < 60000)
        INSERT INTO job(id) SELECT i FROM n""");
    assertThat(site.readEdits()).hasSize(60_000);
  }
}
