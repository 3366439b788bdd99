package io.syncline.storage;

import static io.syncline.storage.ReplicaFixture.mergeBatches;
import static org.assertj.core.api.Assertions.assertThat;

import io.syncline.core.batch.Batch;
import io.syncline.core.util.Text;
import io.syncline.storage.batch.Acknowledgements;
import io.syncline.storage.report.OwnRowKeys;
import io.syncline.storage.report.ViolationReview;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * An acknowledgement lasts exactly as long as its violation. Ana's line 1 breaks three constraints.
 */
class ViolationReviewTest {
  private static final Acknowledgements.Filter ALL_ENTRIES =
      new Acknowledgements.Filter(List.of(), List.of(), Long.MAX_VALUE);

  @TempDir Path directory;
  private ReplicaFixture fleet;
  private Replica ana;

  @BeforeEach
  void createViolations() {
    fleet = new ReplicaFixture(directory);
    fleet.publishMigration(
        """
        CREATE TABLE job(id INTEGER PRIMARY KEY);
        CREATE TABLE line(id INTEGER PRIMARY KEY, job_id INTEGER REFERENCES job(id), serial TEXT UNIQUE,
          low INTEGER, high INTEGER, CHECK (line.low <= abs(high)))""");
    ana = fleet.createReplica();
    fleet.commitBatch(ana, "INSERT INTO job VALUES (1); INSERT INTO line VALUES (1, 1, 'S', 1, 9)");
    Replica ben = fleet.joinFrom(ana);
    fleet.commitBatch(ana, "UPDATE line SET serial = 'T', low = 8");
    Batch batch =
        fleet.commitBatch(
            ben,
            "DELETE FROM job; UPDATE line SET high = 2; INSERT INTO line VALUES (2, NULL, 'T', 0, 0)");
    mergeBatches(ana, batch);
    assertThat(countOpenEntries()).isEqualTo(3);
  }

  @AfterEach
  void closeFleet() {
    fleet.close();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "ALTER TABLE job RENAME TO \"work order\"",
        "ALTER TABLE line RENAME TO item",
        "ALTER TABLE job RENAME id TO number",
        "ALTER TABLE line RENAME job_id TO \"job id\"",
        "ALTER TABLE line RENAME serial TO code",
        "ALTER TABLE line RENAME high TO \"upper bound\"",
        "UPDATE line SET serial = lower(serial)"
      })
  void keepsAcknowledgementsThroughAMigration(String sql) {
    assertThat(createReview().markEntries(false, ALL_ENTRIES, true)).isEqualTo(3);

    fleet.publishMigration(sql);
    fleet.applyMigrations(ana);

    assertThat(countOpenEntries()).isZero();
    assertThat(createReview().markEntries(false, ALL_ENTRIES, false)).isEqualTo(3);
  }

  @Test
  void listsAViolationThatRecurs() {
    createReview().markEntries(false, ALL_ENTRIES, true);
    Replica carl = fleet.joinFrom(ana);

    mergeBatches(ana, fleet.commitBatch(carl, "INSERT INTO job VALUES (1)"));
    assertThat(countOpenEntries()).isZero();
    mergeBatches(ana, fleet.commitBatch(carl, "DELETE FROM job"));

    assertThat(countOpenEntries()).isOne();
  }

  @Test
  void convertsAcknowledgementsByDescription() {
    new Acknowledgements(ana.getDatabase())
        .markViolations(
            createReview().readOpenEntries(false, 10).entries().stream()
                .map(entry -> entry.id().withConstraint(entry.violation().constraint()))
                .toList(),
            true);
    assertThat(countOpenEntries()).isZero();

    fleet.publishMigration("ALTER TABLE job RENAME TO task");
    fleet.applyMigrations(ana);

    assertThat(countOpenEntries()).isZero();
  }

  @Tag("full")
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void countsAcknowledgesAndResolvesSeveralPages(boolean includesAllSites) {
    fleet.commitBatch(
        ana,
        """
        WITH RECURSIVE series(i) AS (SELECT 10 UNION ALL SELECT i + 1 FROM series LIMIT 45000)
        INSERT INTO line(id, job_id) SELECT i, 1 FROM series""");
    long violationCount = includesAllSites ? 45_004 : 45_003;
    ViolationReview.Page page = createReview().readOpenEntries(includesAllSites, 5);
    assertThat(page.totalCount()).isEqualTo(violationCount);
    assertThat(page.entries()).extracting(entry -> entry.violation().kind()).hasSize(5).isSorted();
    assertThat(createReview().markEntries(includesAllSites, ALL_ENTRIES, true))
        .isEqualTo(violationCount);
    assertThat(createReview().readOpenEntries(includesAllSites, 5).totalCount()).isZero();

    fleet.commitBatch(ana, "INSERT INTO job VALUES (1)");
    createReview().removeResolvedAcknowledgements();
    fleet.commitBatch(ana, "DELETE FROM job");
    assertThat(createReview().readOpenEntries(includesAllSites, 5).totalCount()).isEqualTo(45_001);
  }

  private int countOpenEntries() {
    createReview().updateWarning();
    return createReview().readOpenEntries(/* includesAllSites= */ false, 10).entries().size();
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void checkWithKnownKeysEqualsScan(long seed) {
    Random random = new Random(seed);
    Replica cleo = fleet.joinFrom(ana);
    OwnRowKeys ownKeys = new OwnRowKeys();
    for (int stepIndex = 0; stepIndex < 40; stepIndex++) {
      int id = random.nextInt(8);
      String sql =
          switch (random.nextInt(4)) {
            case 0 -> Text.format("INSERT OR IGNORE INTO job VALUES (%d)", id % 3);
            case 1 -> Text.format("DELETE FROM job WHERE id = %d", id % 3);
            case 2 -> Text.format("DELETE FROM line WHERE id = %d", id);
            default ->
                Text.format(
                    "INSERT OR REPLACE INTO line VALUES (%d, %d, 'S%d', 0, 0)",
                    id, random.nextInt(3), random.nextInt(4));
          };
      sql += Text.format("; INSERT INTO job VALUES (%d)", 100 + stepIndex);
      if (random.nextBoolean()) {
        fleet.commitBatch(ana, sql);
      } else {
        mergeBatches(ana, fleet.commitBatch(cleo, sql));
      }

      assertThat(createReview().updateWarning(ownKeys, () -> false)).isTrue();
      Optional<String> warning = createReview().findWarning();
      createReview().updateWarning();
      assertThat(warning).as("stepIndex=%d", stepIndex).isEqualTo(createReview().findWarning());
    }
  }

  @Test
  void cancelledCheckKeepsTheWarningAndLearnsNoKeys() {
    OwnRowKeys ownKeys = new OwnRowKeys();
    fleet.commitBatch(ana, "INSERT INTO job VALUES (1)");

    assertThat(createReview().updateWarning(ownKeys, () -> true)).isFalse();
    assertThat(createReview().findWarning()).get().asString().contains("3 constraint violations");

    assertThat(createReview().updateWarning(ownKeys, () -> false)).isTrue();
    assertThat(createReview().findWarning()).get().asString().contains("2 constraint violations");
  }

  private ViolationReview createReview() {
    return new ViolationReview(ana.getDatabase(), ana.getSchema().getCatalog(), ana.getSiteId());
  }
}
