package io.syncline.storage;

import static io.syncline.storage.ReplicaFixture.mergeBatches;
import static io.syncline.storage.ReplicaFixture.queryRows;
import static org.assertj.core.api.Assertions.assertThat;

import io.syncline.core.batch.Batch;
import io.syncline.core.row.RowState;
import io.syncline.core.schema.Table;
import io.syncline.pages.sqlite.Database;
import io.syncline.storage.row.HiddenValues;
import io.syncline.storage.row.RowClocks;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Saves hidden values in steps while a second replica instance writes the same file. */
class HiddenValuesTest {
  private ReplicaFixture fixture;
  private Replica site;
  private Replica secondInstance;
  private Replica migratedSite;
  private Batch lateEdit;
  private Table previous;
  private long schemaCookie;

  @BeforeEach
  void createSites(@TempDir Path directory) {
    fixture = new ReplicaFixture(directory);
    fixture.publishMigration(
        """
        CREATE TABLE invoice(id INTEGER PRIMARY KEY, surcharge INTEGER, rate INTEGER);
        CREATE TABLE job(id INTEGER PRIMARY KEY, state TEXT)""");
    site = fixture.createReplica();
    fixture.executeSql(
        site,
        """
        WITH n(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n WHERE i < 50000)
        INSERT INTO invoice SELECT i, 5, 95 FROM n""");
    site.sealEdits();
    lateEdit =
        fixture.commitBatch(fixture.joinFrom(site), "UPDATE invoice SET rate = 10 WHERE id < 3");
    migratedSite = fixture.joinFrom(site);
    fixture.publishMigration("UPDATE invoice SET rate = rate + surcharge");
    fixture.applyMigrations(migratedSite);
    secondInstance = Replica.open(site.getDatabase().getFile(), fixture);
    previous = site.getSchema().getCatalog().getTable(1);
    schemaCookie = site.getDatabase().readSchemaCookie();
  }

  @AfterEach
  void closeSites() {
    secondInstance.close();
    fixture.close();
  }

  @Test
  void keepsClocksOfAnotherTableThatIsSealedBeforeEachStep() {
    AtomicInteger stepCount = new AtomicInteger();
    List<RowState> expectedClocks = new ArrayList<>();
    saveValuesInSteps(
        () -> {
          fixture.commitBatch(
              secondInstance, "INSERT INTO job VALUES (" + stepCount.incrementAndGet() + ", 'a')");
          expectedClocks.add(readClocks(2).get(stepCount.get() - 1));
        });

    assertThat(stepCount).hasValueGreaterThan(1);
    assertThat(readClocks(2)).isEqualTo(expectedClocks);
    assertThat(readClocks(1))
        .hasSize(50_000)
        .allMatch(clock -> clock.cells().stream().allMatch(cell -> cell.value() != null));
  }

  @Test
  void keepsClocksOfTableThatAnotherInstanceHasMigrated() {
    fixture.applyMigrations(secondInstance);
    fixture.commitBatch(secondInstance, "UPDATE invoice SET rate = 300 WHERE id = 1");

    saveValuesInSteps(() -> {});

    mergeBatches(site, lateEdit);
    assertThat(queryRows(site, "SELECT rate FROM invoice WHERE id < 4"))
        .containsExactly("300", "15", "100");
  }

  private void saveValuesInSteps(Runnable beforeTransaction) {
    Database database = site.getDatabase();
    HiddenValues.saveValuesInSteps(
        database,
        previous,
        migratedSite.getSchema().getCatalog().getTable(1),
        schemaCookie,
        transaction -> {
          beforeTransaction.run();
          database.runInTransaction(transaction);
        });
  }

  private List<RowState> readClocks(int tableId) {
    List<RowState> clocks = new ArrayList<>();
    new RowClocks(site.getDatabase())
        .forEachClock(site.getSchema().getCatalog().getTable(tableId), clocks::add);
    return clocks;
  }
}
