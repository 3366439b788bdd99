package io.syncline.planner.correction;

import static org.assertj.core.api.Assertions.assertThat;

import io.syncline.core.util.Text;
import io.syncline.storage.Replica;
import io.syncline.storage.merge.WriterMode;
import java.nio.file.Path;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** However many corrections yield, exactly the late edits behind them are listed. */
@Tag("full")
class CauseFinderTest {
  private static final String WAITING_COUNT_QUERY =
      "SELECT uncorrected_edit_count FROM syncline_status";

  private CorrectionFleet fleet;
  private Replica laptop;

  @BeforeEach
  void createFleet(@TempDir Path directory) {
    fleet =
        new CorrectionFleet(
            directory,
            2,
            WriterMode.SQL,
            """
        CREATE TABLE customer(id INTEGER PRIMARY KEY);
        CREATE TABLE job(id INTEGER PRIMARY KEY, customer_id INT, note TEXT);
        CREATE TABLE line(id INTEGER PRIMARY KEY, job_id INT, amount INT);
        WITH RECURSIVE counter(id) AS (VALUES (1) UNION SELECT id + 1 FROM counter WHERE id < 2000) INSERT INTO customer SELECT id FROM counter;
        INSERT INTO job SELECT id + 10000, id, NULL FROM customer; INSERT INTO line SELECT id + 10000, id, -1 FROM job""");
    fleet.syncAll();
    laptop = fleet.getReplicas().get(1);
  }

  @AfterEach
  void closeFleet() {
    fleet.close();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "UPDATE bill SET total = 0 WHERE id % 50 = 0",
        "INSERT INTO bill SELECT -id, -id - 30000 FROM bill WHERE id % 50 = 0"
      })
  void listsExactlyTheCausesAndCorrectsBetweenSteps(String newSchemaSql) {
    fleet.publishMigration(
        """
        CREATE TABLE bill(id INTEGER PRIMARY KEY, total INT); CREATE UNIQUE INDEX bill_total ON bill(total) WHERE total < -1;
        INSERT INTO bill SELECT customer_id, sum(amount) FROM line JOIN job ON job.id = job_id GROUP BY 1""");
    fleet.editRows(fleet.getHeadquarters(), newSchemaSql);
    fleet.editRows(laptop, "UPDATE line SET amount = -id - 10000");
    assertThat(receiveEditsAndRunStep()).isTrue();
    assertThat(fleet.getHeadquarters().getDatabase().queryLong(WAITING_COUNT_QUERY)).isEqualTo(40);

    fleet.editRows(laptop, "UPDATE line SET amount = 7 WHERE id = 20001");
    receiveEditsAndRunStep();
    assertThat(
            fleet.getHeadquarters().getDatabase().queryLong("SELECT total FROM bill WHERE id = 1"))
        .isEqualTo(7);

    fleet.syncAll();
    fleet.assertRows(WAITING_COUNT_QUERY, "0");
    fleet.assertListedWrites(
        IntStream.rangeClosed(1, 40)
            .mapToObj(
                index -> Text.format("[%d] {amount=%d}", 20000 + 50 * index, -30000 - 50 * index))
            .toArray(String[]::new));
  }

  @Test
  void listsNoEditWithoutWhichTheFileFails() {
    fleet.publishMigration(
        """
        CREATE TABLE bill(id INTEGER PRIMARY KEY, customer_id INT NOT NULL UNIQUE, total INT);
        INSERT INTO bill SELECT line.id, customer_id, amount FROM line LEFT JOIN job ON job.id = job_id""");
    fleet.editRows(fleet.getHeadquarters(), "UPDATE bill SET total = 0 WHERE id = 20009");
    fleet.editRows(
        laptop,
        "INSERT INTO line VALUES (-1, -2, 5); UPDATE job SET customer_id = 5 - customer_id WHERE customer_id < 5");
    fleet.editRows(
        laptop,
        "UPDATE line SET amount = 8 WHERE id IN (20009, 20010); INSERT INTO job VALUES (-2, 20009, NULL)");
    fleet.syncAll();
    fleet.assertListedWrites("[20009] {amount=8}");
  }

  @Test
  void listsNoLineWhoseJobHasMovedToAnotherTotal() {
    fleet.publishMigration(
        """
        CREATE TABLE bill(id INTEGER PRIMARY KEY, total INT);
        INSERT INTO bill SELECT id, (SELECT total(amount) FROM line JOIN job ON job.id = job_id WHERE customer_id = customer.id) FROM customer WHERE id < 3""");
    fleet.editRows(fleet.getHeadquarters(), "UPDATE bill SET total = 99 WHERE id = 1");
    fleet.editRows(
        laptop,
        "UPDATE line SET amount = 8 WHERE id = 20001; UPDATE job SET customer_id = 2 WHERE id = 10001");
    fleet.syncAll();
    fleet.assertRows("SELECT * FROM bill", "1|99", "2|7");
    fleet.assertListedWrites("[10001] {customer_id=2}");
  }

  @Test
  void listsNoUnusedColumnOfEditOnWhichTheFileFails() {
    fleet.publishMigration(
        "CREATE TABLE bill(id INTEGER PRIMARY KEY, customer_id INT NOT NULL); INSERT INTO bill SELECT id, customer_id FROM job");
    fleet.editRows(laptop, "UPDATE job SET customer_id = NULL, note = 'shown' WHERE id = 10001");
    fleet.syncAll();
    fleet.assertRows("SELECT note FROM job WHERE id = 10001", "'shown'");
    fleet.assertListedWrites("[10001] {customer_id=NULL}");
  }

  private boolean receiveEditsAndRunStep() {
    fleet.pushBatches(laptop);
    fleet.pullBatches(fleet.getHeadquarters(), batch -> true);
    return fleet.runCorrectionStep(() -> {});
  }
}
