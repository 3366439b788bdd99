package io.syncline.sim.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.syncline.core.migration.Migration;
import io.syncline.core.time.Clock;
import io.syncline.pages.sqlite.Database;
import io.syncline.sim.simulation.fleet.CrashKind;
import io.syncline.sim.simulation.fleet.SimulatedFleet;
import io.syncline.sim.simulation.fleet.SimulatedSite;
import io.syncline.sim.simulation.fleet.SiteListener;
import io.syncline.storage.row.GarbageCollectionHorizon;
import io.syncline.sync.client.DeviceNode;
import io.syncline.sync.control.ControlStore;
import io.syncline.sync.security.Role;
import io.syncline.sync.site.Headquarters;
import io.syncline.sync.site.Site;
import io.syncline.sync.site.SnapshotFile;
import io.syncline.sync.wire.ClockSkewException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A migration and the rows that headquarters computed for it are one unit. */
@Tag("full")
class MigrationRowsTest extends SimulatedFleetTestBase {
  private static final String MIGRATION =
      "UPDATE job SET state = (SELECT 'migrated'); DELETE FROM job WHERE id = 'c'; INSERT INTO job(id, state) VALUES ('d', 'seeded')";
  private static final String UNCORRECTED_MIGRATION =
      "PRAGMA syncline_corrections = OFF;" + MIGRATION;
  private static final String[] MIGRATED_JOBS = {"a=migrated", "b=migrated", "d=seeded"};

  private static final String LARGE_MIGRATION =
      "CREATE TABLE attachment(id INT PRIMARY KEY, content); INSERT INTO attachment VALUES (1, randomblob(9000000))";
  private static final int SLOW_BYTES_PER_SECOND = 100_000;

  private SimulatedSite headquarters;
  private SimulatedSite depot;
  private SimulatedSite laptop;

  @BeforeEach
  void addSites() {
    headquarters = fleet.createHeadquarters(JOB_SCHEMA);
    depot = fleet.addSite("depot", Role.DEPOT);
    laptop = addDevice("laptop");
    commitSql(laptop, "INSERT INTO job VALUES ('a', 'new'), ('b', 'new'), ('c', 'new')");
    settleFleet();
  }

  @Test
  void listsNoConflictForWritesThatHeadquartersHad() {
    headquarters.getReplica().getDatabase().execute("UPDATE job SET state = 'unsealed'");
    publishMigration(MIGRATION);

    assertJobsEverywhere(MIGRATED_JOBS);
    for (SimulatedSite site : fleet.getSites()) {
      assertThat(
              queryStrings(
                  site, "SELECT conflict_count + dropped_value_count FROM syncline_status"))
          .containsExactly("0");
    }
  }

  @Test
  void mergesRowsWithUnsealedEditsByTimestamp() {
    commitSql(laptop, "UPDATE job SET state = 'earlier' WHERE id = 'a'");
    publishMigration(UNCORRECTED_MIGRATION);
    fleet.getScheduler().runFor(10_000);
    commitSql(laptop, "UPDATE job SET state = 'later' WHERE id = 'b'");
    Path snapshotFile = directory.resolve("snapshot");
    SnapshotFile.exportSnapshot(getSite(depot), snapshotFile);

    SnapshotFile.importSnapshot(getSite(laptop), snapshotFile);

    assertThat(readJobs(laptop)).containsExactly("a=migrated", "b=later", "d=seeded");
    assertJobsEverywhere("a=migrated", "b=later", "d=seeded");
    assertThat(queryStrings(laptop, "SELECT lost_value || winner_site_id FROM syncline_conflicts"))
        .containsExactly("earlier1");
  }

  @Test
  void keepsNewerEditsThatPinnedSiteMergedBeforeTheRows() {
    checkNewerEditsOfReplacedRows("PRAGMA syncline_corrections = OFF;", "a=newer");
  }

  /** A corrected REPLACE assigns every column, so that no late write can win over it. */
  @Test
  void pinnedSiteHoldsNewerWritesOfCorrectedReplace() {
    checkNewerEditsOfReplacedRows("", "a=new");
  }

  private void checkNewerEditsOfReplacedRows(String pragma, String expectedPinnedJob) {
    laptop.getReplica().getSchema().setPin(1);
    publishMigration(pragma + "REPLACE INTO job VALUES ('a', 'migrated'), ('d', 'seeded')");
    commitSql(headquarters, "UPDATE job SET state = 'newer' WHERE id = 'a'");
    syncDevice(laptop);
    commitSql(headquarters, "UPDATE job SET state = 'newer' WHERE id IN ('b', 'd')");

    syncDevice(laptop);
    assertThat(readJobs(laptop)).containsExactly(expectedPinnedJob, "b=new", "c=new");

    laptop.getReplica().getSchema().clearPin();
    assertJobsEverywhere("a=newer", "b=newer", "c=new", "d=newer");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "PRAGMA syncline_keys = 'REUSE ON job'; UPDATE job SET id = 'z' WHERE id = 'a'; UPDATE job SET id = 'a' WHERE id = 'b'",
        "DELETE FROM job; INSERT INTO job VALUES ('a', 'other'), ('c', 'new'), ('z', 'new')"
      })
  void pinnedSiteHoldsNewerEditOfReusedKey(String sql) {
    laptop.getReplica().getSchema().setPin(1);
    publishMigration(sql);
    commitSql(headquarters, "DELETE FROM job WHERE id = 'a'");
    syncDevice(laptop);
    assertThat(readJobs(laptop)).containsExactly("a=new", "b=new", "c=new");
    laptop.getReplica().getSchema().clearPin();
    assertJobsEverywhere("c=new", "z=new");
  }

  @Test
  void pinnedSiteHoldsNewerWritesOfUpdatedColumn() {
    laptop.getReplica().getSchema().setPin(1);
    publishMigration(MIGRATION);
    commitSql(headquarters, "UPDATE job SET state = 'newer' WHERE id IN ('a', 'd')");

    syncDevice(laptop);
    assertThat(readJobs(laptop)).containsExactly("a=new", "b=new", "c=new");

    laptop.getReplica().getSchema().clearPin();
    assertJobsEverywhere("a=newer", "b=migrated", "d=newer");
  }

  @Test
  void staysOnPreviousVersionUntilDamagedBlockIsFetchedAgain() {
    laptop.getReplica().getSchema().setPin(1);
    publishMigration(MIGRATION);
    syncDevice(laptop);
    fleet.stopSite(laptop);
    executeSql(laptop, "data.db", "UPDATE _syncline_staged_edit SET content = x'00'");
    executeSql(
        laptop, "control.db", "UPDATE records SET encoded = x'00' WHERE kind = 'RESIDUAL_BLOCK'");
    fleet.startSite(laptop);
    laptop.getReplica().getSchema().clearPin();

    getSite(laptop).applyMigrations(laptop.getReplica());

    assertThat(laptop.getReplica().getSchema().getMigrationFailure().orElseThrow())
        .contains("waits for");
    assertThat(readJobs(laptop)).containsExactly("a=new", "b=new", "c=new");
    assertJobsEverywhere(MIGRATED_JOBS);
  }

  @Test
  void showsVersionWithItsRowsDuringRebuild() {
    passMigrationInIsolatedRegion().forEach(fleet::startSite);
    assertRebuildShowsVersionWithItsRows();
  }

  @Test
  void showsVersionWithItsRowsDuringRebuildThatRemovesCollectedEdits() {
    List<SimulatedSite> quorum = passMigrationInIsolatedRegion();
    fleet.getSites().stream()
        .filter(site -> site.isDepot() && !quorum.contains(site))
        .forEach(fleet::stopSite);
    quorum.forEach(fleet::startSite);
    assertRebuildShowsVersionWithItsRows();
  }

  private void assertRebuildShowsVersionWithItsRows() {
    fleet.getScheduler().runFor(60_000);
    fleet.awaitResult(
        headquarters.callSite(
            (environment, site) -> new Headquarters(environment, site).revokeSite("depot")));
    List<Long> rowCounts = new ArrayList<>();
    fleet.setListener(
        new SiteListener() {
          @Override
          public void onReplicaCommit(SimulatedSite site) {
            try (Database reader =
                Database.openReadOnly(laptop.getDirectory().resolve("data.db"))) {
              if (reader.queryLong("SELECT 1 FROM sqlite_schema WHERE name = 'copy'") != 0) {
                rowCounts.add(reader.queryLong("SELECT count(*) FROM copy"));
              }
            }
          }
        });

    assertThat(syncDevice(laptop, headquarters).isSnapshotLoaded()).isTrue();

    assertThat(rowCounts).containsOnly(3L);
  }

  /** Moves the laptop's horizon past an unknown migration, and returns its stopped voters. */
  private List<SimulatedSite> passMigrationInIsolatedRegion() {
    List<SimulatedSite> region = List.of(depot, fleet.addSite("neighbor", Role.DEPOT));
    List<SimulatedSite> quorum =
        List.of(headquarters, fleet.addSite("east", Role.DEPOT), fleet.addSite("west", Role.DEPOT));
    publishMigration("ALTER TABLE job ADD note");
    settleFleet();
    region.forEach(fleet::stopSite);
    publishMigration(
        UNCORRECTED_MIGRATION
            + "; CREATE TABLE copy(id TEXT PRIMARY KEY); INSERT INTO copy SELECT id FROM job");
    quorum.forEach(fleet::stopSite);
    region.forEach(fleet::startSite);
    fleet.getScheduler().runFor(60_000);
    commitSql(laptop, "UPDATE job SET state = 'later' WHERE id = 'b'");
    for (int week = 0; week < 3; week++) {
      syncDevice(laptop, depot);
      fleet.skipTime(Duration.ofDays(7));
      fleet.getScheduler().runFor(130_000);
      commitSql(laptop, "UPDATE job SET note = " + week + " WHERE id = 'a'");
      syncDevice(laptop, depot);
      fleet.awaitResult(laptop.callDevice(DeviceNode::awaitComparison));
    }
    long residualClock =
        headquarters
            .getReplica()
            .getSchema()
            .findMigration(3)
            .orElseThrow()
            .getResidualEffects()
            .clock();
    assertThat(GarbageCollectionHorizon.readHorizon(laptop.getReplica().getDatabase()).clock())
        .isGreaterThan(residualClock);
    return quorum;
  }

  @Test
  void convergesOnSiteThatHasCollectedTheClockOfALaterEdit() {
    passMigrationInIsolatedRegion().forEach(fleet::startSite);
    fleet.getScheduler().runFor(60_000);
    ControlStore source = getSite(headquarters).getControlStore();
    source
        .exportResidualBlocks()
        .forEachRemaining(getSite(laptop).getControlStore()::importRecords);
    getSite(laptop).getControlStore().importRecords(source.exportRecords());
    getSite(laptop).applyMigrations(laptop.getReplica());
    assertThat(laptop.getReplica().getSchema().getVersion()).isEqualTo(2);
    assertThat(laptop.getReplica().getSchema().getMigrationFailure().orElseThrow())
        .contains("waits for row clocks");

    assertThat(syncDevice(laptop, depot).pullProblem()).isNull();
    assertThat(readJobs(laptop)).containsExactly("a=migrated", "b=later", "d=seeded");
    assertJobsEverywhere("a=migrated", "b=later", "d=seeded");
  }

  @Test
  void restoresCollectedClocksOfTheRowsForAnEarlierEdit() {
    SimulatedSite absentLaptop = addDevice("absent");
    commitSql(absentLaptop, "UPDATE job SET state = 'earlier'");
    publishMigration(MIGRATION);
    for (int week = 0; week < 3; week++) {
      fleet.skipTime(Duration.ofDays(7));
      fleet.getScheduler().runFor(130_000);
      syncDevice(laptop);
      fleet.awaitResult(laptop.callDevice(DeviceNode::awaitComparison));
    }
    assertThat(queryStrings(laptop, "SELECT collected_before_time NOT NULL FROM syncline_status"))
        .containsExactly("1");

    assertJobsEverywhere(MIGRATED_JOBS);
  }

  @Test
  void listsEditsThatHeadquartersMergedAfterTheDryRun() {
    Migration migration =
        SimulatedFleet.planMigration(getSite(headquarters), replica -> UNCORRECTED_MIGRATION);
    commitSql(
        laptop,
        "UPDATE job SET state = 'late' WHERE id = 'c'; DELETE FROM job WHERE id = 'b'; INSERT INTO job VALUES ('e', 'added')");
    syncDevice(laptop, headquarters);
    fleet.waitUntil(
        "headquarters has merged the edits", () -> readJobs(headquarters).contains("e=added"));

    fleet.awaitResult(
        headquarters.callSite(
            (environment, site) ->
                new Headquarters(environment, site).publishMigration(migration)));

    settleFleet();
    assertThat(queryStrings(headquarters, "SELECT quote(value) FROM _syncline_missed"))
        .containsExactlyInAnyOrder("'late'", "NULL", "'added'");
  }

  @Test
  void transfersRowsThatTakeMinutes() {
    fleet.getNetwork().limitBandwidth(depot.getName(), SLOW_BYTES_PER_SECOND);
    fleet.getNetwork().limitBandwidth(laptop.getName(), SLOW_BYTES_PER_SECOND);

    publishMigration(LARGE_MIGRATION);
    fleet.stopSite(headquarters);

    assertThat(syncDevice(laptop, depot).schemaVersion()).isEqualTo(2);
    assertThat(queryStrings(laptop, "SELECT length(content) FROM attachment"))
        .containsExactly("9000000");
  }

  @Test
  void publishesNothingBeforeAVoterHasAllRows() {
    fleet.getNetwork().limitBandwidth(depot.getName(), SLOW_BYTES_PER_SECOND);
    var unused = fleet.publishMigration(headquarters, replica -> LARGE_MIGRATION);
    fleet.waitUntil(
        "the depot has a block",
        () -> getSite(depot).getControlStore().exportResidualBlocks().hasNext());

    headquarters.crash(CrashKind.KILL);
    fleet.getScheduler().runFor(60_000);

    assertThat(syncDevice(laptop, depot).pullProblem()).isNull();
    assertThat(laptop.getReplica().getSchema().getLatestVersion()).isOne();
  }

  @Test
  void refusesToDateRowsByAFastClock() {
    setClockOffset(headquarters, TWO_HOURS);
    fleet.getScheduler().runFor(10_000);

    assertThatThrownBy(() -> publishMigration(MIGRATION)).isInstanceOf(ClockSkewException.class);
    assertThat(getSite(headquarters).getControlStore().refreshView().getSchemaVersion()).isOne();
  }

  private static Site getSite(SimulatedSite site) {
    return site.findSite().orElseThrow();
  }

  private static void executeSql(SimulatedSite site, String fileName, String sql) {
    try (Database database = Database.open(site.getDirectory().resolve(fileName), Clock.SYSTEM)) {
      assertThat(database.execute(sql)).isPositive();
    }
  }

  private void publishMigration(String sql) {
    fleet.awaitResult(fleet.publishMigration(headquarters, replica -> sql));
  }

  private void assertJobsEverywhere(String... expectedJobs) {
    settleFleet();
    for (SimulatedSite site : fleet.getSites()) {
      assertThat(readJobs(site)).as(site.getName()).containsExactly(expectedJobs);
      assertThat(queryStrings(site, "SELECT row_key FROM syncline_differences")).isEmpty();
    }
  }
}
