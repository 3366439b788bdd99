package io.syncline.storage.partition;

import static io.syncline.storage.partition.PartitionedReplicas.queryTexts;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.syncline.core.batch.Batch;
import io.syncline.core.batch.BatchHeader;
import io.syncline.core.batch.BatchValidator;
import io.syncline.core.batch.PartitionGroup;
import io.syncline.core.partition.Partitions;
import io.syncline.pages.sqlite.Database;
import io.syncline.planner.publish.Adoption;
import io.syncline.storage.Replica;
import io.syncline.storage.ReplicaRepair;
import io.syncline.storage.capture.Violations;
import io.syncline.storage.sqlite.PartitionStore;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Which definitions and writes a partitioned fleet accepts, and how it migrates. */
class PartitionSchemaTest extends PartitionTestBase {
  private static final String INSERT_SQL =
      "INSERT INTO job VALUES ('north', 1, 'new'), ('south', 1, 'secret')";

  @Test
  void refusesWritesOutsideTheSubscription() {
    fleet.commitSql(north, "INSERT INTO job VALUES ('north', 1, 'new')");

    for (String sql :
        List.of(
            "INSERT INTO job VALUES ('south', 2, 'new')",
            "INSERT OR IGNORE INTO job VALUES ('North', 2, 'new')",
            "INSERT OR FAIL INTO job VALUES ('north', 2, 'new'), ('south', 2, 'new')",
            "REPLACE INTO job VALUES (CAST('north' AS BLOB), 2, 'new')",
            "INSERT INTO job VALUES ('north' || char(0), 2, 'new')",
            "INSERT INTO job VALUES ('north', 1, 'new') ON CONFLICT DO UPDATE SET region = 'south'",
            "UPDATE job SET region = 'south'")) {
      assertThatThrownBy(() -> north.getDatabase().executeScript(sql), sql)
          .hasMessageContaining("job.region must be a partition that this site holds");
    }
    assertThatThrownBy(
            () -> fleet.commitSql(headquarters, "INSERT INTO job VALUES ('west', 2, 'new')"))
        .hasMessageContaining("job.region");
    fleet.syncAll();

    assertThat(listJobs(headquarters)).containsExactly("north 1 new").isEqualTo(listJobs(north));
    assertThat(queryTexts(north, "SELECT * FROM syncline_subscription")).containsExactly("north");
    assertThat(queryTexts(north, "SELECT * FROM _syncline_refused_partition")).isEmpty();
  }

  @Test
  void refusesDefinitionsThatCrossPartitions() {
    Map.of(
            "CREATE TABLE visit(id INTEGER PRIMARY KEY, Region TEXT NOT NULL)",
                "not in the primary key",
            "CREATE TABLE visit(region INTEGER PRIMARY KEY)", "WITHOUT ROWID",
            "CREATE TABLE visit(region TEXT COLLATE NOCASE PRIMARY KEY)", "without a collation",
            "CREATE TABLE visit(region PRIMARY KEY)", "must be TEXT or INTEGER",
            "ALTER TABLE part ADD region TEXT", "cannot gain the partition column",
            "ALTER TABLE part RENAME name TO region", "cannot gain the partition column",
            "CREATE TABLE visit(area TEXT PRIMARY KEY, id, FOREIGN KEY(area, id) REFERENCES job)",
                "a shared table cannot refer",
            "CREATE TABLE visit(region TEXT PRIMARY KEY, area, id, FOREIGN KEY(area, id) REFERENCES job)",
                "can refer to another partition",
            "INSERT INTO job VALUES ('west', 1, 'new')", "unknown partition 'west'")
        .forEach(
            (sql, message) ->
                assertThatThrownBy(() -> fleet.publishMigration(sql), sql)
                    .hasMessageContaining(message));

    assertThat(headquarters.getSchema().getLatestVersion()).isEqualTo(1);
  }

  @Test
  void renamedColumnKeepsItsRoleInOldAndNewTables() {
    fleet.commitSql(north, "INSERT INTO job VALUES ('north', 1, 'new')");
    fleet.publishMigration("ALTER TABLE job RENAME region TO area");

    String plan =
        fleet.publishMigration(
            """
        CREATE TABLE visit(area TEXT, id INT, code UNIQUE, part REFERENCES part ON DELETE CASCADE, PRIMARY KEY(id, area));
        CREATE TABLE price(id INTEGER PRIMARY KEY)""");
    fleet.syncAll();

    assertThat(plan)
        .contains(
            "table visit is partitioned by area",
            "table price is shared",
            "UNIQUE (code) of visit lacks",
            "shared table part acts only");
    assertThat(queryTexts(headquarters, "SELECT area FROM job")).containsExactly("north");
    assertThatThrownBy(() -> fleet.commitSql(north, "UPDATE job SET area = 'south'"))
        .hasMessageContaining("job.area must be");
  }

  @Test
  void moveTakesChildrenAndListsConcurrentWrites() {
    fleet.publishMigration(
        "CREATE TABLE visit(region TEXT, job_id INT, id INT, PRIMARY KEY(region, id), FOREIGN KEY(region, job_id) REFERENCES job ON UPDATE CASCADE)");
    Replica east = fleet.addSite("east");
    fleet.commitSql(headquarters, INSERT_SQL + "; INSERT INTO visit VALUES ('north', 1, 10)");
    fleet.syncAll();
    fleet.commitSql(
        north, "UPDATE job SET state = 'done'; INSERT INTO visit VALUES ('north', 1, 11)");

    headquarters.getDatabase().executeScript("PRAGMA foreign_keys = ON");
    fleet.commitSql(headquarters, "UPDATE job SET region = 'east' WHERE region = 'north'");
    fleet.syncAll();

    assertThat(listJobs(north)).isEmpty();
    assertThat(listJobs(east)).containsExactly("east 1 new");
    assertThat(queryTexts(east, "SELECT id FROM visit")).containsExactly("10");
    assertThat(queryTexts(north, "SELECT kind FROM syncline_conflicts")).containsExactly("deleted");
    assertThat(
            new Violations(headquarters.getDatabase(), headquarters.getSchema().getCatalog())
                .listViolations(10))
        .map(violation -> violation.key().toString())
        .containsExactly("['north', 11]");
  }

  /** Neither site holds the other's target. The second one seals before or after its pull. */
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "UPDATE job SET region = 'east' | true | concurrent_move | concurrent_move",
        "UPDATE job SET region = 'east' | false | concurrent_move | concurrent_move",
        "DELETE FROM job | true | | concurrent_move",
        "DELETE FROM job; INSERT INTO job VALUES ('east', 2, 'new') | false | | concurrent_move",
        "UPDATE job SET state = 'done' | true | | deleted"
      })
  void listsEditsThatAreConcurrentWithAMove(
      String otherSql, boolean sealsFirst, String firstKind, String secondKind) {
    Replica first = fleet.addSite("north", "south");
    Replica second = fleet.addSite("north", "east");
    fleet.commitSql(headquarters, "INSERT INTO job VALUES ('north', 1, 'new')");
    fleet.syncAll();
    fleet.pushSql(first, "UPDATE job SET region = 'south'");
    fleet.commitSql(second, otherSql);
    if (!sealsFirst) {
      PartitionedReplicas.mergeAndReplay(second, fleet.listBatches(second));
    }
    fleet.syncAll();

    String sql = "SELECT kind FROM syncline_conflicts";
    assertThat(queryTexts(first, sql)).isEqualTo(Stream.ofNullable(firstKind).toList());
    assertThat(queryTexts(second, sql)).containsExactly(secondKind);
  }

  @Test
  void migrationMovesRowsWithoutCorrections() {
    fleet.commitSql(headquarters, INSERT_SQL);
    fleet.syncAll();

    assertThat(fleet.publishMigration("UPDATE job SET region = 'east' WHERE region = 'north'"))
        .contains("listed and not corrected");
    fleet.syncAll();

    assertThat(listJobs(north)).isEmpty();
    assertThat(listJobs(headquarters)).containsExactly("east 1 new", "south 1 secret");
  }

  @Test
  void correctsLateEditsInTheirOwnPartitions() {
    Replica south = fleet.addSite("south");
    Replica slowNorth = fleet.addSite("north");
    fleet.commitSql(headquarters, INSERT_SQL + "; INSERT INTO job VALUES ('south', 9, 'void')");
    fleet.syncAll();
    fleet.commitSql(north, "INSERT INTO job VALUES ('north', 2, 'late')");
    fleet.commitSql(south, "INSERT INTO job VALUES ('south', 2, 'late secret')");
    fleet.commitSql(slowNorth, "INSERT INTO job VALUES ('north', 3, 'later')");
    fleet.getReplicas().remove(slowNorth);

    fleet.publishMigration(
        """
        CREATE TABLE note(region TEXT, id INT, text TEXT, PRIMARY KEY(region, id));
        DELETE FROM job WHERE state = 'void';
        INSERT INTO note SELECT region, id, upper(state) FROM job WHERE id > 0""");
    fleet.syncAll();
    fleet.getReplicas().add(slowNorth);
    fleet.syncAll();

    assertThat(queryTexts(north, "SELECT text FROM note")).containsExactly("LATE", "LATER", "NEW");
    assertThat(queryTexts(south, "SELECT text FROM note")).containsExactly("LATE SECRET", "SECRET");
    assertThat(queryTexts(headquarters, "SELECT text FROM note")).hasSize(5);
    assertThat(fleet.getReplicas()).flatMap(PartitionedReplicas::listHoldReasons).isEmpty();
    assertThat(north.getSchema().findMigration(2).orElseThrow().encode())
        .asString(ISO_8859_1)
        .doesNotContain("south");
  }

  @Test
  void keyChangeAwaitsOnlyTheEarlierEditsOfTheSubscription() {
    long northClock = fleet.pushSql(headquarters, INSERT_SQL).get(0).header().maxClock();

    fleet.publishMigration(
        """
        CREATE TABLE new_job(region TEXT, id INTEGER, state TEXT, PRIMARY KEY(region, state));
        INSERT INTO new_job SELECT * FROM job;
        DROP TABLE job;
        ALTER TABLE new_job RENAME TO job""");
    fleet.syncAll();

    assertThat(listJobs(north)).containsExactly("north 1 new");
    assertThat(
            north
                .getSchema()
                .findMigration(2)
                .orElseThrow()
                .getResidualEffects()
                .selectAppliedClocks(PartitionedReplicas.getSubscription(north)))
        .containsEntry(headquarters.getSiteId(), northClock);
  }

  @Test
  void everyEarlierNameOfTheColumnKeepsItsRole() {
    fleet.publishMigration("ALTER TABLE job RENAME region TO area");
    fleet.publishMigration("ALTER TABLE job RENAME area TO zone");
    fleet.publishMigration("DROP TABLE job");

    assertThat(
            fleet.publishMigration(
                "CREATE TABLE visit(area TEXT NOT NULL PRIMARY KEY); CREATE TABLE route(zone TEXT NOT NULL PRIMARY KEY)"))
        .contains("table visit is partitioned by area", "table route is partitioned by zone");
  }

  @Test
  void repairRefusesRowsAndReferencesOfOtherPartitions() {
    Database database = north.getDatabase();
    queryTexts(north, "SELECT name FROM sqlite_schema WHERE type = 'trigger' AND tbl_name = 'job'")
        .forEach(name -> database.executeScript("DROP TRIGGER " + name));
    database.executeScript(INSERT_SQL + "; DROP VIEW syncline_subscription");

    assertThatThrownBy(
            () -> new ReplicaRepair(north).repairReplica(headquarters.getDatabase().getFile()))
        .hasMessageContaining("same subscription");
    assertThatThrownBy(() -> new ReplicaRepair(north).repairFromLocalRows())
        .hasMessageContaining("[south]");
    database.executeScript("DELETE FROM job WHERE region = 'south'");
    new ReplicaRepair(north).repairFromLocalRows();
    fleet.syncAll();

    assertThat(listJobs(headquarters)).containsExactly("north 1 new");
    assertThat(queryTexts(north, "SELECT * FROM syncline_subscription")).containsExactly("north");
  }

  @Test
  void validatorRejectsRowOfAnotherPartition() {
    Batch batch = fleet.pushSql(headquarters, INSERT_SQL).get(1);
    BatchHeader header = batch.header();
    Batch mislabeled =
        batch.withHeader(
            header.withGroup(
                header.segmentLink(),
                new PartitionGroup(Partitions.computeId("north"), 0, List.of(), List.of())));

    assertThatThrownBy(
            () -> BatchValidator.validateBatch(mislabeled, headquarters.getSchema().getCatalog()))
        .hasMessageContaining("a row belongs to another partition");
  }

  @Test
  void refusesInvalidAndCollidingNames() {
    Map<Integer, String> namesById = new HashMap<>();
    String name =
        IntStream.iterate(0, index -> index + 1)
            .mapToObj(Integer::toString)
            .filter(
                candidate ->
                    namesById.putIfAbsent(Partitions.computeId(candidate), candidate) != null)
            .findFirst()
            .orElseThrow();
    PartitionStore store = new PartitionStore(headquarters.getDatabase());
    store.addNames(List.of(Objects.requireNonNull(namesById.get(Partitions.computeId(name)))));

    assertThatThrownBy(() -> store.addNames(List.of(name))).hasMessageContaining("same hash");
    assertThatThrownBy(() -> store.addNames(List.of("west", "a\nb")))
        .hasMessageContaining("'a?b' cannot name");
    assertThat(store.listNames()).hasSize(4);
  }

  @Test
  void adoptionListsTablesAndChecksValues() {
    Path file = fleet.createFile();
    try (Database source = Database.create(file, fleet)) {
      source.executeScript(
          """
          CREATE TABLE job(Region INTEGER, id INTEGER, PRIMARY KEY(region, id));
          CREATE TABLE part(name TEXT PRIMARY KEY);
          INSERT INTO job VALUES (7, 1), (-1, 1), (7, 2)""");
      Adoption.Request request = new Adoption.Request(file, 3, List.of(), "region");

      assertThat(Adoption.checkDatabase(request).partitionPlan())
          .containsExactly(
              "table job is partitioned by Region",
              "table part is shared: every site holds all its rows");
      assertThat(
              PartitionStore.readUsedNames(
                  source,
                  Adoption.adoptDatabase(request, fleet.createFile(), fleet).get(2).getCatalog()))
          .containsExactly("-1", "7");
      assertThat(
              Adoption.checkDatabase(new Adoption.Request(file, 1, List.of(), "regoin"))
                  .warnings()
                  .toString())
          .contains("no replicated table has the column regoin");
      source.executeScript("INSERT INTO job VALUES (1.5, 1)");
      assertThat(Adoption.checkDatabase(request).obstacles().toString())
          .contains("job.Region has the value 1.5");
    }
  }
}
