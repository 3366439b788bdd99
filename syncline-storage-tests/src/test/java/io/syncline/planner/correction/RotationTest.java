package io.syncline.planner.correction;

import io.syncline.core.util.Text;
import io.syncline.storage.Replica;
import io.syncline.storage.merge.WriterMode;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Of several rotations of UNIQUE values, only the one behind a lost value is listed. */
@Tag("full")
class RotationTest {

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
        WITH RECURSIVE counter(id) AS (VALUES (1) UNION SELECT id + 1 FROM counter WHERE id < 20) INSERT INTO customer SELECT id FROM counter;
        INSERT INTO job SELECT id + 10000, id, NULL FROM customer; INSERT INTO line SELECT id + 10000, id, -1 FROM job""");
    fleet.syncAll();
    laptop = fleet.getReplicas().get(1);
  }

  @AfterEach
  void closeFleet() {
    fleet.close();
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 4})
  void listsOnlyRotationOfLostValue(int seed) {
    fleet.publishMigration(
        "CREATE TABLE bill(id INTEGER PRIMARY KEY, customer_id INT NOT NULL UNIQUE, total INT); INSERT INTO bill SELECT id, customer_id, customer_id * 10 FROM job");
    List<Integer> ids = new ArrayList<>(IntStream.rangeClosed(1, 12).boxed().toList());
    Collections.shuffle(ids, new Random(seed));
    int length = 3 + seed % 2;
    fleet.editRows(
        fleet.getHeadquarters(), "UPDATE bill SET total = 0 WHERE customer_id = " + ids.get(0));
    String cases =
        IntStream.range(0, ids.size())
            .mapToObj(
                index ->
                    Text.format(
                        " WHEN %d THEN %d",
                        ids.get(index), ids.get(index / length * length + (index + 1) % length)))
            .collect(Collectors.joining());
    fleet.editRows(
        laptop,
        "UPDATE job SET customer_id = CASE customer_id" + cases + " END WHERE customer_id <= 12");
    fleet.syncAll();

    fleet.assertListedWrites(
        ids.stream()
            .limit(length)
            .sorted()
            .map(
                id ->
                    Text.format(
                        "[%d] {customer_id=%d}",
                        10_000 + id, ids.get((ids.indexOf(id) + 1) % length)))
            .toArray(String[]::new));
  }
}
