package io.syncline.planner.correction;

import static org.assertj.core.api.Assertions.assertThat;

import io.syncline.core.util.Text;
import io.syncline.storage.Replica;
import io.syncline.storage.merge.WriterMode;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * A write that can be in effect is never listed as {@code missed_migration}. The file accepts only
 * groups of writes whose amounts sum to 0, and only the correction of row 1 yields.
 */
@Tag("full")
class PossiblyMissedWriteTest {
  private static final String MIGRATION_FORMAT =
      """
      CREATE TABLE balance(id INTEGER PRIMARY KEY, total INT NOT NULL);
      INSERT INTO balance SELECT 1, CASE WHEN total(amount) = 0 THEN 0 END FROM %1$s;
      CREATE TABLE bill(id INTEGER PRIMARY KEY, total INT);
      INSERT INTO bill SELECT id, sum(amount) * 10 FROM %1$s GROUP BY id""";

  private CorrectionFleet fleet;

  @BeforeEach
  void createFleet(@TempDir Path directory) {
    fleet =
        new CorrectionFleet(
            directory,
            2,
            WriterMode.SQL,
            """
        CREATE TABLE posting(id INTEGER PRIMARY KEY, amount INT);
        WITH RECURSIVE counter(id) AS (VALUES (1) UNION SELECT id + 1 FROM counter WHERE id < 9) INSERT INTO posting SELECT id, 0 FROM counter;
        INSERT INTO posting VALUES (10, 70), (11, -70)""");
    fleet.syncAll();
  }

  @AfterEach
  void closeFleet() {
    fleet.close();
  }

  @Test
  void listsOnlyGroupOfLostValueAtMaxExhaustiveSize() {
    correctLateEdit("posting", formatUpdate("11, 100, 12, 200, 14, 400, -37, -700, 0"));
    assertListedEntries(formatUpdateEntries(IntStream.of(1, 3, 5, 7)));
  }

  @Test
  void listsBothGroupsAboveMaxExhaustiveSize() {
    correctLateEdit("posting", formatUpdate("11, 100, 12, 200, 14, 400, 18, -700, -55"));
    assertListedEntries(formatUpdateEntries(IntStream.rangeClosed(1, 9)));
  }

  @Test
  void listsOperationOfEachWrite() {
    correctLateEdit(
        "posting",
        "UPDATE posting SET amount = 30 WHERE id = 1; DELETE FROM posting WHERE id = 10; INSERT INTO posting VALUES (12, 40)");
    assertListedEntries(
        List.of(
            "possibly_missed UPDATE [1]",
            "possibly_missed DELETE [10]",
            "possibly_missed INSERT [12]"));
  }

  @Test
  void listsSoleCauseAsMissed() {
    correctLateEdit("posting", "UPDATE posting SET amount = NULL WHERE id < 3");
    assertListedEntries(List.of("missed_migration UPDATE [1]"));
  }

  @Test
  void keepsReasonForCausesOfEarlierCorrection() {
    fleet.publishMigration(
        "CREATE TABLE ledger(id INTEGER PRIMARY KEY, amount INT); INSERT INTO ledger SELECT id, sum(amount) * 2 FROM posting GROUP BY id");
    correctLateEdit("ledger", formatUpdate("11, -11, 0, 0, 0, 0, 0, 0, 0"));
    assertListedEntries(formatUpdateEntries(IntStream.of(1, 2)));
  }

  private void correctLateEdit(String sourceTable, String lateSql) {
    fleet.publishMigration(Text.format(MIGRATION_FORMAT, sourceTable));
    fleet.editRows(fleet.getHeadquarters(), "UPDATE bill SET total = 99 WHERE id = 1");
    fleet.editRows(fleet.getReplicas().get(1), lateSql);
    fleet.syncAll();
  }

  private static String formatUpdate(String amounts) {
    return Text.format("UPDATE posting SET amount = '[%s]' ->> (id - 1) WHERE id <= 9", amounts);
  }

  private static List<String> formatUpdateEntries(IntStream ids) {
    return ids.mapToObj(id -> "possibly_missed UPDATE [" + id + "]").toList();
  }

  /** Compares the entries of site 2 on each site. */
  private void assertListedEntries(List<String> expectedEntries) {
    for (Replica site : fleet.getReplicas()) {
      assertThat(site.getQuarantine().listDroppedValues(0, 100))
          .as("siteId=%d", site.getSiteId())
          .filteredOn(entry -> entry.edit().timestamp().siteId() == 2)
          .map(entry -> entry.reason() + " " + entry.edit().operation() + " " + entry.edit().key())
          .isEqualTo(expectedEntries);
      assertThat(fleet.listWarnings(site)).anyMatch(text -> text.contains("possibly_missed"));
    }
  }
}
