package io.syncline.planner.correction;

import static org.assertj.core.api.Assertions.assertThat;

import io.syncline.storage.Replica;
import io.syncline.storage.merge.WriterMode;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.Parameter;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * A late INSERT has a key that a file inserts too. Its author lists a conflict only if another
 * application replaces the value without having seen it.
 */
@ParameterizedClass
@ValueSource(booleans = {false, true})
class SeededKeyTest {
  private static final String SEED_SQL =
      "INSERT OR IGNORE INTO setting VALUES ('language', 'de', NULL)";
  private static final String RIVAL_SQL = "INSERT INTO setting VALUES ('language', 'es', NULL)";
  private static final String QUERY = "SELECT value FROM setting";

  @Parameter boolean awaitsCorrections;
  private CorrectionFleet fleet;
  private Replica author;
  private Replica otherLaptop;

  @BeforeEach
  void createFleet(@TempDir Path directory) {
    fleet =
        new CorrectionFleet(
            directory,
            3,
            awaitsCorrections ? WriterMode.PAGE : WriterMode.SQL,
            "CREATE TABLE setting(name TEXT PRIMARY KEY, value, note)");
    fleet.setAwaitsCorrections(awaitsCorrections);
    author = fleet.getReplicas().get(1);
    otherLaptop = fleet.getReplicas().get(2);
    fleet.editRows(author, "INSERT INTO setting VALUES ('language', 'fr', NULL)");
  }

  @AfterEach
  void closeFleet() {
    fleet.close();
  }

  @Test
  void visibleAndKnowinglyReplacedValuesAreNoConflict() {
    fleet.publishMigration(SEED_SQL);
    fleet.syncAll();
    fleet.assertRows(QUERY, "'fr'");
    assertThat(listConflicts()).isEmpty();

    fleet.editRows(otherLaptop, "UPDATE setting SET value = 'it', note = 'new'");
    fleet.syncAll();
    assertThat(listConflicts()).isEmpty();
    fleet.editRows(otherLaptop, "DELETE FROM setting");
    fleet.syncAll();
    assertThat(listConflicts()).isEmpty();
  }

  @Test
  void valuesThatAuthorReplacesAreNoConflict() {
    fleet.publishMigration(SEED_SQL);
    fleet.syncAll();
    fleet.editRows(author, "UPDATE setting SET value = 'it', note = 'new'");
    fleet.syncAll();
    assertThat(listConflicts()).isEmpty();
  }

  @Test
  void valueThatFileReplacesIsListedAsMissed() {
    fleet.publishMigration(SEED_SQL.replace("IGNORE", "REPLACE"));
    fleet.syncAll();
    fleet.assertRows(QUERY, "'de'");
    assertThat(
            CorrectionFleet.queryRows(author.getDatabase(), "SELECT value FROM _syncline_missed"))
        .contains("'fr'");
    assertThat(listConflicts()).isEmpty();
  }

  @Test
  void valueLosesToUpdateOfSeed() {
    fleet.publishMigration(SEED_SQL);
    fleet.migrateSite(otherLaptop);
    fleet.editRows(otherLaptop, "UPDATE setting SET value = 'it'");
    correctAuthorFirst();
    fleet.assertRows(QUERY, "'it'");
    assertThat(listConflicts()).containsExactly("'overwritten'|'fr'");
  }

  @Test
  void valueLosesToDeleteOfSeed() {
    fleet.publishMigration(SEED_SQL);
    fleet.migrateSite(otherLaptop);
    fleet.editRows(otherLaptop, "DELETE FROM setting");
    correctAuthorFirst();
    fleet.assertRows(QUERY);
    assertThat(listConflicts()).contains("'deleted'|'fr'");
  }

  @Test
  void valueLosesToLateInsertBeforeMigration() {
    fleet.editRows(otherLaptop, RIVAL_SQL);
    fleet.publishMigration(SEED_SQL);
    correctAuthorFirst();
    fleet.assertRows(QUERY, "'es'");
    assertThat(listConflicts()).contains("'duplicate_key'|'fr'");
  }

  @Test
  void valueLosesToLateInsertAfterMigration() {
    fleet.publishMigration(SEED_SQL);
    fleet.editRows(otherLaptop, RIVAL_SQL);
    correctAuthorFirst();
    fleet.assertRows(QUERY, "'es'");
    assertThat(listConflicts()).contains("'duplicate_key'|'fr'");
  }

  /** Delivers the edits of the other laptop only after the author has merged its correction. */
  private void correctAuthorFirst() {
    fleet.pushBatches(author);
    fleet.pullBatches(fleet.getHeadquarters(), batch -> true);
    fleet.correctLateEdits(() -> {});
    fleet.pushBatches(fleet.getHeadquarters());
    fleet.migrateSite(author);
    fleet.pullBatches(author, batch -> true);
    assertThat(CorrectionFleet.queryRows(author.getDatabase(), QUERY)).containsExactly("'fr'");
    assertThat(listConflicts()).isEmpty();
    fleet.syncAll();
  }

  private List<String> listConflicts() {
    return CorrectionFleet.queryRows(
        author.getDatabase(), "SELECT kind, lost_value FROM syncline_conflicts");
  }
}
