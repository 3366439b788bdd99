package io.syncline.sim.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.syncline.core.migration.Migration;
import io.syncline.core.schema.Catalog;
import io.syncline.pages.sqlite.Database;
import io.syncline.sim.simulation.fleet.BitFlips;
import io.syncline.sim.simulation.fleet.CrashKind;
import io.syncline.sim.simulation.fleet.SimulatedSite;
import io.syncline.storage.Replica;
import io.syncline.storage.integrity.DifferencePage;
import io.syncline.storage.integrity.DisputedValueStore;
import io.syncline.storage.integrity.FileWarnings;
import io.syncline.storage.integrity.RowReference;
import io.syncline.storage.integrity.RowRepair;
import io.syncline.storage.integrity.RowVersion;
import io.syncline.storage.log.StreamLog;
import io.syncline.storage.migration.ResidualBlocks;
import io.syncline.sync.client.DeviceNode;
import io.syncline.sync.integrity.ComparisonResult;
import io.syncline.sync.integrity.Resolution;
import io.syncline.sync.security.Role;
import io.syncline.sync.site.Headquarters;
import io.syncline.sync.site.SnapshotFile;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Contents that differ although the version vectors are equal. */
@Tag("full")
class ContentComparisonTest extends SimulatedFleetTestBase {
  private SimulatedSite headquarters;
  private SimulatedSite laptop;

  @BeforeEach
  void addSites() {
    headquarters =
        fleet.createHeadquarters(
            JOB_SCHEMA
                + "; CREATE TABLE note(job TEXT COLLATE NOCASE NOT NULL, number REAL NOT NULL, body, PRIMARY KEY(job, number DESC))");
    laptop = addDevice("laptop");
    commitSql(headquarters, "INSERT INTO job VALUES ('a', 'value-0'), ('b', 'other')");
    syncAndCompare(laptop);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void repairsFlippedValueOnEitherSideFromLog(boolean isDepotDamaged) {
    SimulatedSite damaged = isDepotDamaged ? headquarters : laptop;
    flipBit(damaged, "value-0".getBytes(StandardCharsets.UTF_8));
    assertThat(readJobs(damaged)).contains("a=value-1");

    assertThat(syncAndCompare(laptop).problem()).isNull();

    assertThat(readJobs(laptop)).isEqualTo(readJobs(headquarters)).contains("a=value-0");
    assertThat(readDifferences(damaged)).containsExactly("job ['a'] 1 \"state\" = 'value-1'");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void restoresFlippedRowClockOnEitherSide(boolean isDepotDamaged) {
    SimulatedSite tablet = addDevice("tablet");
    commitSql(tablet, "UPDATE job SET state = 'stale' WHERE id = 'a'");
    commitSql(headquarters, "UPDATE job SET state = 'latest' WHERE id = 'a'");
    syncAndCompare(laptop);
    flipRowClockBits(isDepotDamaged ? headquarters : laptop);

    syncAndCompare(laptop);
    fleet.getScheduler().runFor(70_000);
    syncAndCompare(laptop);
    settleFleet();

    assertThat(readJobs(laptop)).contains("a=latest");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void repairsFlippedValueFromLogAfterItsClockIsCollected(boolean isDepotDamaged) {
    fleet.skipTime(Duration.ofDays(21));
    fleet.getScheduler().runFor(10_000);
    syncAndCompare(laptop);

    repairsFlippedValueOnEitherSideFromLog(isDepotDamaged);
  }

  /** The first flip makes a value greater, and the second makes it smaller. */
  @ParameterizedTest
  @ValueSource(strings = {"value-0", "value-"})
  void snapshotDoesNotSpreadFlippedValue(String pattern) {
    flipBit(headquarters, pattern.getBytes(StandardCharsets.UTF_8));
    Path file = directory.resolve("headquarters.snapshot");
    SnapshotFile.exportSnapshot(headquarters.findSite().orElseThrow(), file);

    SnapshotFile.importSnapshot(laptop.findSite().orElseThrow(), file);

    assertThat(syncAndCompare(laptop).problem()).isNull();
    assertThat(readJobs(laptop))
        .isEqualTo(readJobs(headquarters))
        .containsExactly("a=value-0", "b=other");
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void rebuildMakesLastDepotCheckFlippedValueAgainstItsLog(int flipCount) {
    SimulatedSite stolen = fleet.addSite("stolen", Role.DEPOT);
    syncDevice(laptop, stolen);
    fleet.stopSite(stolen);
    fleet.awaitResult(
        headquarters.callSite(
            (environment, site) -> new Headquarters(environment, site).revokeSite("stolen")));
    flipBit(headquarters, "value-0".getBytes(StandardCharsets.UTF_8));
    if (flipCount == 2) {
      flipBit(headquarters, "value-".getBytes(StandardCharsets.UTF_8));
    }

    ComparisonResult result = syncAndCompare(laptop);

    assertThat(result.problem()).isNull();
    if (flipCount == 1) {
      assertThat(result.warnings()).isEmpty();
      assertThat(readDifferences(laptop)).isEmpty();
    } else {
      assertThat(result.warnings()).singleElement().asString().contains("syncline_differences");
      assertThat(readDifferences(laptop)).contains("job ['a'] 1 \"state\" = 'value-0'");
    }
    assertThat(readJobs(laptop)).isEqualTo(readJobs(headquarters)).contains("a=value-0");
  }

  @Test
  void replacementHoldsValueOnlyIfItsTimestampIsUncollected() {
    Path file = directory.resolve("snapshot.db");
    fleet.skipTime(Duration.ofDays(21));
    commitSql(headquarters, "UPDATE job SET state = 'intact' WHERE id = 'a'");
    syncAndCompare(laptop);
    writeWithoutCapture(headquarters, "UPDATE job SET state = 'damaged'");
    headquarters.getReplica().writeSnapshot(file);
    // The snapshot now lacks the edits whose timestamps the laptop has collected.
    try (Database snapshot = Database.createWithRollbackJournal(file)) {
      snapshot.execute("DELETE FROM _syncline_vector");
    }

    laptop.getReplica().rebuildFromSnapshot(file, () -> {});

    checkListedValue(laptop, "intact", false);
  }

  @Test
  void keepingSiteSendsHeldValueInsteadOfItsReplacement() {
    Path file = directory.resolve("snapshot.db");
    writeWithoutCapture(headquarters, "UPDATE job SET state = 'damaged' WHERE id = 'a'");
    headquarters.getReplica().writeSnapshot(file);
    writeWithoutCapture(headquarters, "UPDATE job SET state = 'value-0' WHERE id = 'a'");
    laptop.getReplica().rebuildFromSnapshot(file, () -> {});

    keepSiteRows(laptop);
    settleFleet();

    assertThat(readJobs(laptop)).contains("a=value-0");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '#',
      quoteCharacter = '"',
      value = {
        "UPDATE job SET state = upper(state) # a=VALUE-0",
        "UPDATE job SET state = id || state; UPDATE job SET state = upper(state) # a=AVALUE-0"
      })
  void keepingSiteTransformsHeldValue(String migrationSql, String expectedJob) {
    rebuildFromDamagedSnapshot("UPDATE job SET state = 'damaged' WHERE id = 'a'");
    migrateLaptop(migrationSql);
    applyToHeldRows(RowRepair.Action.REVIEW_HELD);
    assertThat(listLastingWarnings(laptop)).singleElement().asString().contains("--keep site");

    applyToHeldRows(RowRepair.Action.REPLICATE_HELD);

    assertThat(readJobs(laptop)).contains(expectedJob);
    assertThat(listLastingWarnings(laptop)).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "UPDATE job SET state = 'edited'",
        "REPLACE INTO job VALUES ('a', 'edited')",
        "DELETE FROM job"
      })
  void editReleasesTransformedHeldValue(String editSql) {
    rebuildFromDamagedSnapshot("UPDATE job SET state = 'damaged' WHERE id = 'a'");
    migrateLaptop("UPDATE job SET state = upper(state)");
    commitSql(laptop, editSql);
    laptop.getReplica().sealEdits();

    applyToHeldRows(RowRepair.Action.REVIEW_HELD);

    assertThat(listLastingWarnings(laptop)).isEmpty();
  }

  @ParameterizedTest
  @EnumSource(names = {"REPLICATE_HELD", "RELEASE_HELD"})
  void rebuildHoldsRowThatSnapshotLacks(RowRepair.Action decision) {
    rebuildFromDamagedSnapshot("DELETE FROM job WHERE id = 'a'");
    checkListedValue(laptop, "value-0", false);

    applyToHeldRows(decision);

    assertThat(readJobs(laptop).contains("a=value-0"))
        .isEqualTo(decision == RowRepair.Action.REPLICATE_HELD);
    assertThat(listLastingWarnings(laptop)).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "ALTER TABLE job ADD unit; UPDATE job SET unit = 'piece'",
        "ALTER TABLE job ADD unit DEFAULT 'PIECE'; UPDATE job SET unit = lower(unit)",
        "ALTER TABLE job ADD unit DEFAULT 'piece'"
      })
  void keepingSiteBackfillsHeldRow(String migrationSql) {
    rebuildFromDamagedSnapshot("DELETE FROM job WHERE id = 'a'");
    migrateLaptop(migrationSql);

    applyToHeldRows(RowRepair.Action.REPLICATE_HELD);

    assertThat(queryStrings(laptop, "SELECT state || ' ' || quote(unit) FROM job WHERE id = 'a'"))
        .containsExactly("value-0 'piece'");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '#',
      quoteCharacter = '"',
      value = {
        "ALTER TABLE job ADD unit # state = 'later' # later NULL",
        "ALTER TABLE job ADD unit # unit = 'box' # value-0 'box'",
        "ALTER TABLE job ADD unit; UPDATE job SET unit = upper(state) # state = 'later' # later 'VALUE-0'",
        "ALTER TABLE job ADD unit; UPDATE job SET unit = upper(state) # unit = 'box' # value-0 'box'"
      })
  void keepingSitePreservesLaterUpdateOfHeldRow(
      String migrationSql, String assignment, String expectedValues) {
    for (SimulatedSite site : List.of(headquarters, laptop)) {
      writeWithoutCapture(site, "INSERT INTO job VALUES ('adopted', 'value-0')");
    }
    rebuildFromDamagedSnapshot("DELETE FROM job WHERE id LIKE 'a%'");
    migrateLaptop(migrationSql);
    for (String key : List.of("adopted", "a")) {
      commitSql(headquarters, "UPDATE job SET " + assignment + " WHERE id = '" + key + "'");
      fleet.getScheduler().runFor(1_000);
      laptop
          .getReplica()
          .mergeBatches(headquarters.getReplica().getSealedBatches().listBatches(0, 10), Map.of());
    }

    applyToHeldRows(RowRepair.Action.REPLICATE_HELD);
    laptop.getReplica().getQuarantine().retryFailedBatches();
    syncDevice(laptop);

    assertThat(
            queryStrings(
                laptop,
                "SELECT state || ' ' || quote(unit) FROM job WHERE id LIKE 'a%' ORDER BY id"))
        .containsExactly(expectedValues, expectedValues);
  }

  @ParameterizedTest
  @CsvSource({
    "DELETE FROM job WHERE length(state) = 7, 1",
    "DELETE FROM note, 0",
    "UPDATE job SET state = upper(state), 0"
  })
  void keepingSiteListsHeldRowThatResidualStatementMissed(
      String migrationSql, String expectedCount) {
    rebuildFromDamagedSnapshot("DELETE FROM job WHERE id = 'a'");
    writeWithoutCapture(headquarters, "DELETE FROM job WHERE id = 'a'");
    migrateLaptop(migrationSql);

    applyToHeldRows(RowRepair.Action.REPLICATE_HELD);

    assertThat(queryStrings(laptop, "SELECT dropped_value_count FROM syncline_status"))
        .containsExactly(expectedCount);
  }

  @Test
  void warnsOfHeldRowAfterKeyChangeUntilDepotIsKept() {
    rebuildFromDamagedSnapshot("DELETE FROM job WHERE id = 'a'");
    migrateLaptop(
        """
        CREATE TABLE new_job(id TEXT NOT NULL PRIMARY KEY, state TEXT);
        INSERT INTO new_job SELECT upper(id), state FROM job;
        DROP TABLE job;
        ALTER TABLE new_job RENAME TO job""");

    fleet.awaitResult(laptop.compareContents(Resolution.KEEP_SITE, headquarters));
    assertThat(listLastingWarnings(laptop)).singleElement().asString().contains("--keep depot");
    assertThat(readDifferences(laptop)).containsExactly("job ['a'] 0 \"state\" = 'value-0'");

    assertThat(keepDepotRows(laptop).problem()).isNull();
    assertThat(readDifferences(laptop)).containsExactly("job ['a'] 1 \"state\" = 'value-0'");
  }

  @Test
  void rebuildHoldsNoDeletedOrUnsentRow() {
    commitSql(headquarters, "DELETE FROM job WHERE id = 'a'");
    commitSql(laptop, "INSERT INTO job VALUES ('c', 'sealed')");
    laptop.getReplica().sealEdits();
    commitSql(laptop, "INSERT INTO job VALUES ('d', 'unsealed')");

    rebuildFromDamagedSnapshot("SELECT 1");

    assertThat(readJobs(laptop)).containsExactly("b=other", "c=sealed", "d=unsealed");
    assertThat(readDifferences(laptop)).isEmpty();
  }

  @Test
  void pushesEditOfRowWhoseClockIsCorrupt() {
    flipRowClockBits(laptop);
    commitSql(laptop, "UPDATE job SET state = 'done' WHERE id = 'a'");

    syncAndCompare(laptop);

    assertThat(readJobs(headquarters)).contains("a=done");
    assertThat(syncAndCompare(laptop).problem()).isNull();
  }

  @Test
  void repairsOldDatabaseBesideNewerWal() throws IOException {
    fleet.stopSite(laptop);
    byte[] oldContent = Files.readAllBytes(getDatabaseFile(laptop));
    fleet.startSite(laptop);
    commitSql(
        headquarters,
        "UPDATE job SET state = 'done' WHERE id = 'a'; INSERT INTO job VALUES ('c', 'new')");
    syncAndCompare(laptop);
    fleet.stopSite(laptop);
    fleet.startSite(laptop);
    fleet.awaitResult(laptop.watch());
    commitSql(headquarters, "INSERT INTO note VALUES ('a', 1, 'text')");
    laptop.crash(CrashKind.KILL);
    fleet.stopSite(laptop);
    Files.write(getDatabaseFile(laptop), oldContent);
    fleet.startSite(laptop);
    commitSql(headquarters, "UPDATE job SET state = 'open' WHERE id = 'c'");

    assertThat(syncAndCompare(laptop).problem()).isNull();

    assertThat(readJobs(laptop)).containsExactly("a=done", "b=other", "c=open");
    assertThat(laptop.getReplica().getStatus().quarantinedEditCount()).isZero();
  }

  @Test
  void logOfHeadquartersOverrulesMajorityOfDepots() {
    fleet.addSite("north", Role.DEPOT);
    fleet.addSite("south", Role.DEPOT);
    fleet.getScheduler().runFor(20_000);

    SimulatedSite east = fleet.addSite("east", Role.DEPOT);
    SimulatedSite west = fleet.addSite("west", Role.DEPOT);
    fleet.getScheduler().runFor(70_000);
    for (SimulatedSite depot : List.of(east, west)) {
      try (StreamLog log = depot.findSite().orElseThrow().openLog()) {
        log.getHeads().createCopy().getOffsets().forEach(log::restartStream);
      }
      flipBit(depot, "value-0".getBytes(StandardCharsets.UTF_8));
    }

    syncDevice(laptop, east, west);

    assertThat(fleet.awaitResult(laptop.callDevice(DeviceNode::awaitComparison)).problem())
        .isNull();
    assertThat(readJobs(east)).isEqualTo(readJobs(west)).contains("a=value-1");
    assertThat(readJobs(laptop)).contains("a=value-0");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void majorityWithoutHeadquartersReplacesNothing(boolean isHeadquartersStopped) {
    writeWithoutCapture(headquarters, "INSERT INTO job VALUES ('old', 'adopted-0')");
    SimulatedSite tablet = addDevice("tablet");
    List<SimulatedSite> depots =
        Stream.of("north", "south", "west").map(name -> fleet.addSite(name, Role.DEPOT)).toList();
    fleet.getScheduler().runFor(70_000);
    fleet.stopSite(headquarters);
    depots.forEach(
        depot -> writeWithoutCapture(depot, "UPDATE job SET state = 'damaged' WHERE id = 'old'"));
    if (!isHeadquartersStopped) {
      fleet.startSite(headquarters);
    }
    fleet.skipTime(Duration.ofHours(2));
    fleet.getScheduler().runFor(200_000);

    syncDevice(tablet, depots.get(0), depots.get(1));
    fleet.awaitResult(tablet.callDevice(DeviceNode::awaitComparison));

    assertThat(readJobs(tablet)).contains("old=adopted-0");
    assertThat(readDifferences(isHeadquartersStopped ? tablet : headquarters))
        .containsExactly("job ['old'] 0 \"state\" = 'adopted-0'");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void onlyDepotRegainsLostRowThatHeldBatchWrites(boolean isUpdateHeld) {
    writeWithoutCapture(headquarters, "INSERT INTO job VALUES ('old', 'adopted')");
    SimulatedSite tablet = addDevice("tablet");
    commitSql(tablet, "UPDATE job SET state = 'open' WHERE id = 'old'");
    syncAndCompare(tablet);
    writeWithoutCapture(headquarters, "DELETE FROM job WHERE id = 'old'");
    if (isUpdateHeld) {
      commitSql(tablet, "UPDATE job SET state = 'done' WHERE id = 'old'");
      syncDevice(tablet);
      assertThat(syncAndCompare(tablet).problem()).contains("--keep site");
    }

    keepSiteRows(tablet);
    commitSql(tablet, "INSERT INTO job VALUES ('c', 'new')");

    assertThat(syncAndCompare(tablet).problem()).isNull();
    fleet.getScheduler().runFor(5_000);
    assertThat(readJobs(headquarters)).isEqualTo(readJobs(tablet)).hasSize(4);
    assertThat(headquarters.getReplica().getStatus().quarantinedEditCount()).isZero();
  }

  @Test
  void restartedDepotComparesAllRowsAtOnce() {
    SimulatedSite north = fleet.addSite("north", Role.DEPOT);
    fleet.getScheduler().runFor(70_000);
    flipBit(north, "value-0".getBytes(StandardCharsets.UTF_8));

    fleet.getScheduler().runFor(20_000);

    assertThat(readJobs(north)).contains("a=value-0");
  }

  @Test
  void newDepotComparesAllRowsAtOnce() {
    SimulatedSite north = fleet.addSite("north", Role.DEPOT);
    flipBit(north, "value-0".getBytes(StandardCharsets.UTF_8));

    fleet.getScheduler().runFor(70_000);

    assertThat(readJobs(north)).contains("a=value-0");
  }

  @Test
  void majorityOfDepotsOnlyListsUnloggedValue() {
    writeWithoutCapture(headquarters, "INSERT INTO job VALUES ('old', 'adopted-0')");
    SimulatedSite north = fleet.addSite("north", Role.DEPOT);
    SimulatedSite south = fleet.addSite("south", Role.DEPOT);
    flipBit(north, "adopted-0".getBytes(StandardCharsets.UTF_8));

    fleet.skipTime(Duration.ofHours(2));
    fleet.getScheduler().runFor(200_000);

    assertThat(List.of(headquarters, south))
        .allSatisfy(depot -> assertThat(readJobs(depot)).contains("old=adopted-0"));
    assertThat(readDifferences(north)).containsExactly("job ['old'] 0 \"state\" = 'adopted-1'");

    keepDepotRows(north);
    fleet.skipTime(Duration.ofHours(2));
    fleet.getScheduler().runFor(200_000);

    assertThat(List.of(headquarters, north, south))
        .allSatisfy(depot -> assertThat(readJobs(depot)).contains("old=adopted-0"));
    assertThat(readDifferences(headquarters)).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void majorityOfDevicesOnlyListsUnloggedValue(boolean isDepotDamaged) {
    writeWithoutCapture(headquarters, "INSERT INTO job VALUES ('old', 'adopted-0')");
    SimulatedSite first = addDevice("first");
    SimulatedSite second = addDevice("second");
    flipBit(isDepotDamaged ? headquarters : first, "adopted-0".getBytes(StandardCharsets.UTF_8));

    assertThat(syncAndCompare(first).problem()).contains("table job at key ['old']");
    syncAndCompare(second);
    assertThat(syncAndCompare(first).problem()).contains("--keep site");
    if (isDepotDamaged) {
      assertThat(readJobs(headquarters)).contains("old=adopted-1");
      keepSiteRows(first);
      syncAndCompare(second);
    } else {
      keepDepotRows(first);
    }

    assertThat(syncAndCompare(first).problem()).isNull();
    assertThat(List.of(headquarters, first, second))
        .allSatisfy(site -> assertThat(readJobs(site)).contains("old=adopted-0"));
  }

  @ParameterizedTest
  @EnumSource(names = {"KEEP_SITE", "KEEP_DEPOT"})
  void keepsRowInsertedWithoutCaptureUntilUserDecides(Resolution resolution) {
    SimulatedSite tablet = addDevice("tablet");
    writeWithoutCapture(laptop, "INSERT INTO job VALUES ('hidden', 'new')");
    syncAndCompare(laptop);
    syncAndCompare(tablet);
    assertThat(syncAndCompare(laptop).problem()).contains("['hidden']", "--keep site");

    ComparisonResult result =
        fleet.awaitResult(
            laptop.callDevice(device -> device.compareContents(List.of(), resolution)));

    assertThat(result.problem()).isNull();
    assertThat(readJobs(laptop))
        .isEqualTo(readJobs(headquarters))
        .hasSize(resolution == Resolution.KEEP_SITE ? 3 : 2);
  }

  /** The values differ from the logged one in many bits, differ in one, and are its predecessor. */
  @ParameterizedTest
  @CsvSource({
    "false, 0, done",
    "false, 21, done",
    "false, 0, value-3",
    "false, 21, value-3",
    "false, 0, value-0",
    "true, 0, done",
    "true, 21, done",
    "true, 0, value-3",
    "true, 0, value-0"
  })
  void keepsUpdateWithoutCaptureUntilUserDecides(
      boolean isDepotUpdated, int dayCount, String value) {
    SimulatedSite tablet = addDevice("tablet");
    commitSql(headquarters, "UPDATE job SET state = 'value-2' WHERE id = 'a'");
    settleFleet();
    fleet.skipTime(Duration.ofDays(dayCount));
    fleet.getScheduler().runFor(10_000);
    syncAndCompare(laptop);
    SimulatedSite author = isDepotUpdated ? headquarters : laptop;
    writeWithoutCapture(author, "UPDATE job SET state = '" + value + "' WHERE id = 'a'");

    syncAndCompare(laptop);
    syncAndCompare(tablet);
    syncAndCompare(laptop);
    boolean isHeld = isDepotUpdated || !value.equals("done");
    checkListedValue(author, value, isHeld);
    assertThat(readJobs(laptop)).contains(isHeld ? "a=value-2" : "a=" + value);
    assertThat(readJobs(tablet)).contains("a=value-2");

    fleet.awaitResult(
        author.compareContents(isHeld ? Resolution.KEEP_HELD : Resolution.KEEP_SITE, headquarters));
    settleFleet();
    assertThat(syncAndCompare(tablet).problem()).isNull();
    assertThat(listLastingWarnings(author)).isEmpty();
    assertThat(readJobs(tablet)).isEqualTo(readJobs(headquarters)).contains("a=" + value);
  }

  @ParameterizedTest
  @CsvSource({"false, value-0", "true, value-0", "true, unlogged"})
  void repairsStaleValueOnEitherSideFromLog(boolean isDepotDamaged, String staleValue) {
    SimulatedSite damaged = isDepotDamaged ? headquarters : laptop;
    commitSql(laptop, "UPDATE job SET state = 'done' WHERE id = 'a'");
    syncAndCompare(laptop);
    writeWithoutCapture(damaged, "UPDATE job SET state = '" + staleValue + "' WHERE id = 'a'");

    assertThat(syncAndCompare(laptop).problem()).isNull();
    keepSiteRows(damaged);

    assertThat(readJobs(laptop)).isEqualTo(readJobs(headquarters)).contains("a=done");
    checkListedValue(damaged, staleValue, true);
  }

  @Test
  void repairsDeviceThatJoinedFromDamagedDepot() {
    writeWithoutCapture(headquarters, "UPDATE job SET state = 'damaged' WHERE id = 'a'");
    SimulatedSite tablet = addDevice("tablet");
    assertThat(readJobs(tablet)).contains("a=damaged");
    syncAndCompare(laptop);

    assertThat(syncAndCompare(tablet).problem()).isNull();

    assertThat(readJobs(tablet)).isEqualTo(readJobs(headquarters)).contains("a=value-0");
    checkListedValue(headquarters, "damaged", true);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "UPDATE job SET state = 'later' WHERE id = 'a'",
        "UPDATE job SET state = 'later'; UPDATE job SET state = 'value-0'",
        "DELETE FROM job WHERE id = 'a'"
      })
  void laterEditSupersedesHeldValue(String sql) {
    writeWithoutCapture(headquarters, "UPDATE job SET state = 'held' WHERE id = 'a'");
    syncAndCompare(laptop);
    checkListedValue(headquarters, "held", true);
    commitSql(laptop, sql);
    List<String> expectedJobs = readJobs(laptop);
    settleFleet();

    fleet.awaitResult(headquarters.compareContents(Resolution.KEEP_HELD, headquarters));

    assertThat(readJobs(headquarters)).isEqualTo(expectedJobs);
    assertThat(listLastingWarnings(headquarters)).isEmpty();
    assertThat(readDifferences(headquarters)).containsExactly("job ['a'] 1 \"state\" = 'held'");
  }

  @ParameterizedTest
  @CsvSource({
    "0, worse,",
    "21, worse,",
    "21, damaged,",
    "0, worse, ALTER TABLE job ADD price; ALTER TABLE note DROP body",
    "0, worse, DROP TABLE note; CREATE TABLE extra(id INTEGER PRIMARY KEY)"
  })
  void snapshotDoesNotDiscardContradictedValue(
      int dayCount, String value, @Nullable String migration) {
    fleet.skipTime(Duration.ofDays(dayCount));
    fleet.getScheduler().runFor(10_000);
    syncAndCompare(laptop);
    writeWithoutCapture(headquarters, "UPDATE job SET state = '" + value + "' WHERE id = 'a'");
    Path file = directory.resolve("snapshot.db");
    headquarters.getReplica().writeSnapshot(file);
    if (migration != null) {
      fleet.awaitResult(fleet.publishMigration(headquarters, replica -> migration));
      syncAndCompare(laptop);
    }

    laptop.getReplica().mergeSnapshot(file);

    if (dayCount == 0) {
      assertThat(readJobs(laptop)).contains("a=value-0");
    } else {
      checkListedValue(laptop, "value-0", false);
    }
    assertThat(syncAndCompare(laptop).problem()).isNull();
    assertThat(readJobs(laptop)).contains("a=value-0");
  }

  @ParameterizedTest
  @CsvSource({"0, false", "0, true", "21, false"})
  void snapshotWithLateInputOfTransformCausesNoDifference(int dayCount, boolean isOwnEdit) {
    SimulatedSite tablet = addDevice("tablet");
    commitSql(isOwnEdit ? laptop : tablet, "UPDATE job SET state = 'late' WHERE id = 'a'");
    fleet.awaitResult(
        fleet.publishMigration(headquarters, replica -> "UPDATE job SET state = upper(state)"));
    Path file = directory.resolve("snapshot.db");
    if (isOwnEdit) {
      headquarters.getReplica().writeSnapshot(file);
    }
    fleet.skipTime(Duration.ofDays(dayCount));
    fleet.getScheduler().runFor(10_000);
    syncAndCompare(laptop);
    syncAndCompare(tablet);
    if (!isOwnEdit) {
      headquarters.getReplica().writeSnapshot(file);
    }

    laptop.getReplica().mergeSnapshot(file);

    assertThat(readDifferences(laptop)).isEmpty();
    assertThat(readJobs(laptop)).contains("a=LATE");
  }

  @Test
  void snapshotDoesNotSpreadFlippedValueInLargeReplica() {
    writeWithoutCapture(
        headquarters,
        """
        WITH RECURSIVE series(number) AS (SELECT 1 UNION ALL SELECT number + 1 FROM series WHERE number < 200)
        INSERT INTO note SELECT 'a', number, zeroblob(100000) FROM series;
        INSERT INTO note VALUES ('z', 1, 'adopted-0')""");
    SimulatedSite tablet = addDevice("tablet");
    flipBit(headquarters, "adopted-0".getBytes(StandardCharsets.UTF_8));
    Path file = directory.resolve("headquarters.snapshot");
    SnapshotFile.exportSnapshot(headquarters.findSite().orElseThrow(), file);

    SnapshotFile.importSnapshot(tablet.findSite().orElseThrow(), file);

    assertThat(queryStrings(tablet, "SELECT body FROM note WHERE job = 'z'"))
        .containsExactly("adopted-0");
  }

  @ParameterizedTest
  @CsvSource({"false, false", "false, true", "true, false"})
  void comparesEveryPartWithinWeekWhileBothSitesWrite(
      boolean isDepotDamaged, boolean isBitFlipped) {
    commitSql(
        headquarters,
        """
        WITH RECURSIVE series(number) AS (SELECT 1 UNION ALL SELECT number + 1 FROM series WHERE number < 300)
        INSERT INTO note SELECT char(65 + number % 3 + number % 2 * 32), number / 2.0, zeroblob(100000) FROM series""");
    syncAndCompare(laptop);
    writeWithoutCapture(
        isDepotDamaged ? headquarters : laptop,
        "UPDATE note SET body = "
            + (isBitFlipped ? "CAST(x'01' || zeroblob(99999) AS BLOB)" : "'damaged'")
            + " WHERE number IN (1, 1.5, 2, 149, 149.5, 150)");

    boolean isRepaired = isDepotDamaged || isBitFlipped;
    for (int day = 0; day < 7; day++) {
      fleet.skipTime(Duration.ofDays(1));
      syncDevice(laptop);
      CompletableFuture<ComparisonResult> comparison =
          laptop.callDevice(DeviceNode::awaitComparison);
      while (!comparison.isDone()) {
        headquarters
            .getReplica()
            .getDatabase()
            .execute("UPDATE job SET state = state || 'x' WHERE id = 'a'");
        laptop
            .getReplica()
            .getDatabase()
            .execute("UPDATE job SET state = state || 'y' WHERE id = 'b'");
        fleet.getScheduler().runFor(5);
      }
      ComparisonResult result = fleet.awaitResult(comparison);
      assertThat(result.problem() == null)
          .isEqualTo(isRepaired || readDifferences(laptop).isEmpty());
      assertThat(result.comparedByteCount()).isLessThan(20_000_000);
    }

    assertThat(readDifferences(isDepotDamaged ? headquarters : laptop)).hasSize(6);
    assertThat(readDifferences(isDepotDamaged ? laptop : headquarters)).isEmpty();
    assertThat(queryStrings(headquarters, "SELECT job FROM note WHERE body = 'damaged'")).isEmpty();
    assertThat(keepDepotRows(laptop).repairedRowCount()).isEqualTo(isRepaired ? 0 : 6);
    settleFleet();
  }

  @ParameterizedTest
  @ValueSource(strings = {"job", "note", "_syncline_vector"})
  void recoversCorruptDatabaseWithUnsentEditsAndLocalTable(String tableName) throws IOException {
    commitSql(
        laptop,
        "CREATE TABLE local_draft(body); INSERT INTO local_draft VALUES ('draft'); INSERT INTO job VALUES ('sealed', 'new')");
    laptop.getReplica().sealEdits();
    commitSql(laptop, "INSERT INTO job VALUES ('unsealed', 'new')");
    destroyRootPage(laptop, tableName);
    fleet.startSite(laptop);

    syncAndCompare(laptop);

    assertThat(readJobs(headquarters))
        .isEqualTo(readJobs(laptop))
        .containsExactly("a=value-0", "b=other", "sealed=new", "unsealed=new");
    assertThat(queryStrings(laptop, "SELECT body FROM local_draft")).containsExactly("draft");
    assertThat(laptop.getDirectory().resolve("corrupt-1/data.db")).exists();
  }

  @Test
  void corruptDepotRecoversFromItsPeerAndOnlyDepotStops() throws IOException {
    SimulatedSite north = fleet.addSite("north", Role.DEPOT);
    destroyRootPage(north, "_syncline_vector");
    fleet.startSite(north);
    assertThat(readJobs(north)).hasSize(2);

    fleet.stopSite(north);
    destroyRootPage(headquarters, "_syncline_vector");
    assertThatThrownBy(() -> fleet.startSite(headquarters))
        .hasMessageContainingAll("data.db is corrupt", "syncline recover");
  }

  @Test
  void reportsTwoLaptopsWithOneCredentialsFile() {
    SimulatedSite twin = fleet.addHost("twin", laptop.getCredentials());
    fleet.startSite(twin);
    fleet.getScheduler().runFor(1_000);
    commitSql(laptop, "INSERT INTO job VALUES ('c', 'new')");
    commitSql(twin, "INSERT INTO job VALUES ('d', 'new')");

    assertThat(syncAndCompare(laptop).warnings()).isEmpty();
    assertThat(syncAndCompare(twin).warnings())
        .singleElement()
        .asString()
        .contains("same credentials");
    assertThat(syncAndCompare(laptop).warnings())
        .singleElement()
        .asString()
        .contains("same credentials");
  }

  private ComparisonResult syncAndCompare(SimulatedSite device) {
    syncDevice(device);
    return fleet.awaitResult(device.callDevice(DeviceNode::awaitComparison));
  }

  private void rebuildFromDamagedSnapshot(String damageSql) {
    Path file = directory.resolve("snapshot.db");
    headquarters.getReplica().writeSnapshot(file);
    try (Database snapshot = Database.createWithRollbackJournal(file)) {
      snapshot.executeScript(damageSql + "; DELETE FROM _syncline_outbox");
    }
    laptop.getReplica().rebuildFromSnapshot(file, () -> {});
  }

  /** Applies a migration without a sync, whose comparison would repair the rows from the log. */
  private void migrateLaptop(String sql) {
    fleet.awaitResult(fleet.publishMigration(headquarters, replica -> sql));
    fleet.getScheduler().runFor(10_000);
    Migration migration = headquarters.getReplica().getSchema().findMigration(2).orElseThrow();
    laptop.getReplica().getSchema().addMigration(migration);
    new ResidualBlocks(laptop.getReplica().getDatabase())
        .copyMissingBlocks(
            migration, headquarters.findSite().orElseThrow().getControlStore()::findResidualBlock);
    laptop.getReplica().applyPendingMigrations();
  }

  /** Bypasses the comparison, which would repair the rows from the log. */
  private void applyToHeldRows(RowRepair.Action action) {
    Database database = laptop.getReplica().getDatabase();
    Catalog catalog = laptop.getReplica().getSchema().getCatalog();
    for (RowReference row :
        new DisputedValueStore(database).readRows(catalog, DifferencePage.START).rows()) {
      RowVersion version =
          database.callInSnapshot(
              () -> RowVersion.readVersion(database, catalog.getTable(row.tableId()), row.key()));
      laptop.getReplica().applyRepairs(List.of(new RowRepair(action, version, null, "")));
    }
  }

  private static void checkListedValue(SimulatedSite site, String value, boolean isRepaired) {
    assertThat(readDifferences(site))
        .containsExactly("job ['a'] " + (isRepaired ? 1 : 0) + " \"state\" = '" + value + "'");
    assertThat(listLastingWarnings(site))
        .singleElement()
        .asString()
        .contains(isRepaired ? "--keep held" : "--keep site");
  }

  private static List<String> listLastingWarnings(SimulatedSite site) {
    Replica replica = site.getReplica();
    return FileWarnings.listWarnings(
        replica.getDatabase(), replica.getSchema().getCatalog(), Long.MAX_VALUE);
  }

  private ComparisonResult keepDepotRows(SimulatedSite site) {
    return fleet.awaitResult(site.compareContents(Resolution.KEEP_DEPOT, headquarters));
  }

  private void keepSiteRows(SimulatedSite site) {
    fleet.awaitResult(site.compareContents(Resolution.KEEP_SITE, headquarters));
  }

  private void flipBit(SimulatedSite site, byte[] pattern) {
    fleet.stopSite(site);
    assertThat(BitFlips.flipLastBit(getDatabaseFile(site), pattern)).isPositive();
    fleet.startSite(site);
  }

  private void flipRowClockBits(SimulatedSite site) {
    site.getReplica()
        .getDatabase()
        .queryList("SELECT block FROM _syncline_clock_block", row -> row.getBytes(0))
        .forEach(block -> flipBit(site, block));
  }

  private void destroyRootPage(SimulatedSite site, String tableName) throws IOException {
    long offset =
        site.getReplica()
            .getDatabase()
            .queryLong(
                "SELECT (rootpage - 1) * page_size FROM sqlite_schema, pragma_page_size WHERE name = ?",
                tableName);
    fleet.stopSite(site);
    byte[] content = Files.readAllBytes(getDatabaseFile(site));
    content[(int) offset] ^= 0x40;
    Files.write(getDatabaseFile(site), content);
  }

  /** Has the effect of a client that disables triggers. */
  private static void writeWithoutCapture(SimulatedSite site, String sql) {
    Replica replica = site.getReplica();
    replica
        .getDatabase()
        .runInTransaction(
            () -> {
              long sequence = replica.getOutbox().getLastSequence();
              replica.getDatabase().executeScript(sql);
              replica
                  .getDatabase()
                  .execute("DELETE FROM _syncline_outbox WHERE sequence > ?", sequence);
            });
  }

  private static List<String> readDifferences(SimulatedSite site) {
    return queryStrings(
        site,
        "SELECT concat_ws(' ', table_name, row_key, is_repaired, site_row) FROM syncline_differences");
  }

  private static Path getDatabaseFile(SimulatedSite site) {
    return site.getDirectory().resolve(SimulatedSite.DATABASE_FILE_NAME);
  }
}
