package io.syncline.planner.correction;

import static org.assertj.core.api.Assertions.assertThat;

import io.syncline.core.batch.Batch;
import io.syncline.core.util.Text;
import io.syncline.storage.ExpectedFailure;
import io.syncline.storage.Replica;
import io.syncline.storage.batch.CorrectionConfirmations;
import io.syncline.storage.collection.Collector;
import io.syncline.storage.collection.HistoryQuery;
import io.syncline.storage.collection.HistoryRestoration;
import io.syncline.storage.collection.StaleSnapshotException;
import io.syncline.storage.merge.WriterMode;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.concurrent.CancellationException;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * After every merge, replay and migration of a generated history, each site but headquarters shows
 * its own writes, and no value that nobody wrote. In the end no site waits. Set {@code
 * -Dsyncline.fuzz.seedCount} for a long run.
 */
@Tag("full")
class UncorrectedEditHistoryTest {
  private static final int STEP_COUNT = 90;
  private static final int STEPS_PER_FILE = 18;
  private static final int SITE_COUNT = 5;

  private static final String SCHEMA =
      """
      CREATE TABLE customer(id INTEGER PRIMARY KEY, region TEXT NOT NULL);
      CREATE TABLE job(code TEXT PRIMARY KEY, customer_id INT, state TEXT, note TEXT);
      CREATE TABLE memo(id INTEGER PRIMARY KEY);
      INSERT INTO customer VALUES (1, 'north');
      INSERT INTO job VALUES ('J2', 1, 'new', ''), ('J3', 1, 'new', ''), ('J4', 1, 'new', ''), ('J5', 1, 'new', '')""";

  private static final String MOVE_NOTE_SQL =
      """
      CREATE TABLE note(code TEXT PRIMARY KEY, body TEXT, color TEXT);
      INSERT INTO note(code, body) SELECT code, note FROM job;
      ALTER TABLE job DROP note""";

  private static final String MOVE_BODY_SQL =
      """
      CREATE TABLE remark(code TEXT PRIMARY KEY, body TEXT);
      INSERT INTO remark SELECT code, body FROM note;
      ALTER TABLE note DROP body""";

  /** The files apply in any order. {@code %1$s} has the columns of {@code job} but its key. */
  private enum File {
    LOOKUP(
        """
        CREATE TABLE state(id INTEGER PRIMARY KEY, name TEXT UNIQUE);
        INSERT INTO state(name) VALUES ('new'), ('open'), ('done');
        ALTER TABLE job ADD state_id INT;
        UPDATE job SET state_id = (SELECT id FROM state WHERE name = job.state);
        ALTER TABLE job DROP state"""),
    BACKFILL(
        """
        ALTER TABLE job ADD region TEXT NOT NULL DEFAULT 'placeholder';
        UPDATE job SET region = (SELECT region FROM customer WHERE id = customer_id)"""),
    KEY_CHANGE(
        """
        CREATE TABLE new_job(id INTEGER PRIMARY KEY, code TEXT, %1$s);
        INSERT INTO new_job(code, %1$s) SELECT code, %1$s FROM job;
        DROP TABLE job;
        ALTER TABLE new_job RENAME TO job"""),
    RENAME("ALTER TABLE memo RENAME TO memo_2; ALTER TABLE memo_2 RENAME TO memo");

    private final String sql;

    File(String sql) {
      this.sql = sql;
    }
  }

  /** Per author's site id, the last state of each of its jobs. */
  private final Map<Integer, Map<String, String>> statesByAuthor = new HashMap<>();

  private final List<String> events = new ArrayList<>();

  static LongStream listSeeds() {
    long firstSeed = Long.getLong("syncline.fuzz.firstSeed", 0);
    return LongStream.range(firstSeed, firstSeed + Long.getLong("syncline.fuzz.seedCount", 8));
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void everyStateHasOnlyWrittenValues(long seed, @TempDir Path directory) {
    runHistory(seed, /* loadsSnapshots= */ false, directory);
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void snapshotOfLaterVersionHidesNoWrite(long seed, @TempDir Path directory) {
    runHistory(seed, /* loadsSnapshots= */ true, directory);
  }

  private void runHistory(long seed, boolean loadsSnapshots, Path directory) {
    SplittableRandom random = new SplittableRandom(seed);
    events.add("seed=" + seed);
    WriterMode writerMode = random.nextBoolean() ? WriterMode.SQL : WriterMode.PAGE;
    try (CorrectionFleet fleet = new CorrectionFleet(directory, SITE_COUNT, writerMode, SCHEMA)) {
      for (int siteId = 2; siteId <= SITE_COUNT; siteId++) {
        statesByAuthor.put(siteId, new TreeMap<>(Map.of("J" + siteId, "new")));
      }
      fleet.exchangeBatches();
      fleet.setAwaitsCorrections(true);
      fleet.setStateListener(this::checkState);
      List<File> files = new ArrayList<>(List.of(File.values()));
      for (int step = 0; step < STEP_COUNT; step++) {
        if (step % STEPS_PER_FILE == 6 && !files.isEmpty()) {
          publishFile(fleet, files.remove(random.nextInt(files.size())), random);
        } else if (random.nextInt(5) == 0) {
          runHeadquartersStep(fleet, random);
        } else {
          Replica site = fleet.getReplicas().get(random.nextInt(1, SITE_COUNT));
          runSiteStep(fleet, site, random);
          if (loadsSnapshots) {
            Replica source = fleet.getReplicas().get(random.nextInt(1, SITE_COUNT));
            tryLoadSnapshot(site, source, directory.resolve("snapshot-" + step + ".db"));
          }
        }
      }
      fleet.getReplicas().forEach(site -> site.getSchema().clearPin());
      fleet.getReplicas().forEach(Replica::sealEdits);
      fleet.syncAll();
      checkFinalState(fleet);
    }
  }

  @Test
  @ExpectedFailure("late20")
  void headquartersShowsNoPlaceholder(@TempDir Path directory) {
    try (CorrectionFleet fleet = new CorrectionFleet(directory, 2, WriterMode.SQL, SCHEMA)) {
      Replica laptop = fleet.getReplicas().get(1);
      fleet.exchangeBatches();
      fleet.publishMigration(File.BACKFILL.sql);
      fleet.editRows(laptop, "INSERT INTO job VALUES ('K', 1, 'new', '')");
      fleet.pushBatches(laptop);
      fleet.pullBatches(fleet.getHeadquarters(), batch -> true);

      assertThat(queryTexts(fleet.getHeadquarters(), "SELECT region FROM job"))
          .containsOnly("north");
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void pinnedSiteAppliesCorrectionAfterEditOfLaterVersion(
      boolean isLateEditPulledFirst, @TempDir Path directory) {
    try (CorrectionFleet fleet = createWaitingFleet(directory)) {
      Replica headquarters = fleet.getHeadquarters();
      Replica laptop = fleet.getReplicas().get(1);
      Replica pinned = fleet.getReplicas().get(2);
      pinned.getSchema().setPin(2);
      fleet.publishMigration(File.BACKFILL.sql);
      fleet.publishMigration("ALTER TABLE memo ADD title TEXT");
      fleet.migrateSite(pinned);
      fleet.editRows(headquarters, "INSERT INTO memo VALUES (1, 'version 3')");
      fleet.editRows(laptop, "INSERT INTO job VALUES ('K', 1, 'new', '')");
      correctEdits(fleet, laptop);
      fleet.setStateListener(
          site -> assertThat(queryTexts(site, "SELECT region FROM job")).containsOnly("north"));

      fleet.pullBatches(
          pinned,
          batch -> (batch.header().siteId() == laptop.getSiteId()) == isLateEditPulledFirst);
      fleet.pullBatches(pinned, batch -> true);

      assertThat(queryTexts(pinned, "SELECT region FROM job WHERE code = 'K'"))
          .containsExactly("north");
      fleet.setStateListener(site -> {});
      pinned.getSchema().clearPin();
      fleet.syncAll();
      assertThat(pinned.getStatus().quarantinedEditCount()).isZero();
      assertThat(pinned.computeDigest()).isEqualTo(headquarters.computeDigest());
    }
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          UPDATE job SET note = 'late'                   | 2
          UPDATE job SET state = 'open'                  | 1
          UPDATE job SET customer_id = 2                 | 1
          UPDATE job SET code = 'K' WHERE code = 'J2'    | 1
          DELETE FROM job WHERE code = 'J2'              | 1
          INSERT INTO job(code, note) VALUES ('K', 'x')  | 1
          """)
  void onlyWritesThatTheFileUsesPostponeTheMigration(
      String sql, int expectedVersion, @TempDir Path directory) {
    try (CorrectionFleet fleet = createWaitingFleet(directory)) {
      Replica sealedSite = fleet.getReplicas().get(1);
      Replica unsealedSite = fleet.getReplicas().get(2);
      fleet.publishMigration(
          "CREATE TABLE state(name TEXT PRIMARY KEY); INSERT INTO state SELECT DISTINCT state FROM job;"
              + File.BACKFILL.sql);
      fleet.editRows(sealedSite, sql);
      unsealedSite
          .getDatabase()
          .runInTransaction(() -> unsealedSite.getDatabase().executeScript(sql));

      for (Replica site : List.of(sealedSite, unsealedSite)) {
        fleet.migrateSite(site);
        assertThat(site.getSchema().getVersion()).isEqualTo(expectedVersion);
      }
    }
  }

  @Test
  void snapshotNeedsCorrectionsOfEveryMigration(@TempDir Path directory) {
    try (CorrectionFleet fleet = createWaitingFleet(directory)) {
      Replica laptop = fleet.getReplicas().get(1);
      Replica depot = fleet.getReplicas().get(2);
      fleet.publishMigration(File.BACKFILL.sql);
      fleet.publishMigration(File.LOOKUP.sql);
      fleet.migrateSite(depot);
      fleet.editRows(laptop, "INSERT INTO job VALUES ('K', 1, 'new', '')");
      fleet.migrateSite(laptop);
      correctEdits(fleet, laptop);
      fleet.pullBatches(depot, batch -> true);
      fleet.editRows(laptop, "UPDATE job SET state = 'done' WHERE code = 'K'");

      assertThat(tryLoadSnapshot(laptop, depot, directory.resolve("stale.db"))).isFalse();
      correctEdits(fleet, laptop);
      fleet.pullBatches(depot, batch -> true);
      assertThat(tryLoadSnapshot(laptop, depot, directory.resolve("corrected.db"))).isTrue();
      assertThat(readStates(laptop)).containsEntry("K", "done");
    }
  }

  @Test
  void pinnedSiteStopsAtNoVersionBelowItsPin(@TempDir Path directory) {
    try (CorrectionFleet fleet = createWaitingFleet(directory)) {
      Replica laptop = fleet.getReplicas().get(1);
      fleet.publishMigration(File.RENAME.sql);
      fleet.publishMigration(File.BACKFILL.sql);
      fleet.publishMigration(File.LOOKUP.sql);
      fleet.editRows(laptop, "UPDATE job SET state = 'done' WHERE code = 'J2'");
      laptop.getSchema().setPin(4);

      fleet.migrateSite(laptop);
      assertThat(laptop.getSchema().getVersion()).isOne();
      correctEdits(fleet, laptop);
      fleet.pullBatches(laptop, batch -> true);
      assertThat(laptop.getSchema().getVersion()).isEqualTo(4);
      assertThat(readStates(laptop)).containsEntry("J2", "done");
    }
  }

  @Test
  @ExpectedFailure("late24")
  void siteWithLateEditAppliesNewerEditsWithoutHeadquarters(@TempDir Path directory) {
    try (CorrectionFleet fleet = createWaitingFleet(directory)) {
      Replica laptop = fleet.getReplicas().get(1);
      Replica migrated = fleet.getReplicas().get(2);
      fleet.publishMigration(File.BACKFILL.sql);
      fleet.migrateSite(migrated);
      fleet.editRows(migrated, "INSERT INTO job VALUES ('M', 1, 'new', '', 'north')");
      fleet.pushBatches(migrated);
      fleet.editRows(laptop, "INSERT INTO job VALUES ('K', 1, 'new', '')");

      fleet.migrateSite(laptop);
      fleet.pullBatches(laptop, batch -> true);

      assertThat(queryTexts(laptop, "SELECT code FROM job")).contains("K", "M");
    }
  }

  /** The first edit needs the third, whose confirmation follows a correction that lacks clocks. */
  @Test
  void restoredBatchDoesNotHideCorrectionThatAwaitsHistory(@TempDir Path directory) {
    try (CorrectionFleet fleet = createWaitingFleet(directory)) {
      Replica headquarters = fleet.getHeadquarters();
      Replica author = fleet.getReplicas().get(1);
      Replica reader = fleet.getReplicas().get(2);
      fleet.publishMigration("UPDATE job SET note = upper(note)");
      fleet.publishMigration(File.LOOKUP.sql);
      fleet.migrateSite(reader);
      fleet.advanceTime(Duration.ofDays(12));
      collectClocks(fleet, reader);
      fleet.editRows(author, "UPDATE job SET customer_id = 2 WHERE code = 'J2'");
      correctEdits(fleet, author);
      fleet.editRows(author, "UPDATE job SET state = 'done' WHERE code = 'J2'");
      fleet.editRows(author, "UPDATE job SET note = 'third' WHERE code = 'J2'");
      fleet.pushBatches(author);
      fleet.pullBatches(headquarters, batch -> true);
      fleet.pullBatches(reader, batch -> true);
      restoreClocks(reader, headquarters);

      correctEdits(fleet, author);
      fleet.pullBatches(reader, batch -> true);
      restoreClocks(reader, headquarters);
      fleet.pullBatches(reader, batch -> true);

      assertThat(reader.getQuarantine().listGroups()).isEmpty();
      assertThat(reader.computeDigest()).isEqualTo(headquarters.computeDigest());
    }
  }

  /** The restored chain ends before the edit that the second file has seen. */
  @Test
  void correctionOfRestoredHeadquartersIsLateForNextFile(@TempDir Path directory) {
    try (CorrectionFleet fleet = createWaitingFleet(directory)) {
      Replica laptop = fleet.getReplicas().get(1);
      Path backup = fleet.backUpHeadquarters();
      fleet.editRows(fleet.getHeadquarters(), "INSERT INTO memo VALUES (1)");
      fleet.exchangeBatches();
      fleet.restoreHeadquarters(backup);
      fleet.exchangeBatches();
      fleet.publishMigration(MOVE_NOTE_SQL);
      fleet.publishMigration(MOVE_BODY_SQL);
      fleet.editRows(laptop, "UPDATE job SET note = 'late' WHERE code = 'J2'");
      fleet.migrateSite(laptop);
      fleet.pushBatches(laptop);
      fleet.pullBatches(fleet.getHeadquarters(), batch -> true);
      List<String> noteQueries =
          List.of("SELECT note FROM job", "SELECT body FROM note", "SELECT body FROM remark");
      fleet.correctLateEdits(() -> {});
      fleet.pushBatches(fleet.getHeadquarters());
      List<Batch> carriers =
          fleet.getHeadquarters().getSealedBatches().listBatches(0, Integer.MAX_VALUE);

      fleet.setStateListener(
          site ->
              assertThat(queryTexts(site, noteQueries.get(site.getSchema().getVersion() - 1)))
                  .contains("late"));
      for (Batch carrier : carriers) {
        laptop.mergeBatches(List.of(carrier), Map.of());
        fleet.migrateSite(laptop);
      }

      assertThat(laptop.getSchema().getVersion()).isEqualTo(3);
      fleet.setStateListener(site -> {});
      fleet.syncAll();
    }
  }

  /** With {@code isCollected}, the late batch needs collected clocks and its corrections do not. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void correctionCommitsWithItsLateTransaction(boolean isCollected, @TempDir Path directory) {
    try (CorrectionFleet fleet = createWaitingFleet(directory)) {
      Replica headquarters = fleet.getHeadquarters();
      Replica author = fleet.getReplicas().get(1);
      Replica reader = fleet.getReplicas().get(2);
      fleet.editRows(
          author, "INSERT INTO job VALUES ('K', 1, 'new', 'late'); INSERT INTO memo VALUES (1)");
      if (isCollected) {
        fleet.advanceTime(Duration.ofDays(12));
        fleet.editRows(headquarters, "INSERT INTO customer VALUES (2, 'south')");
        fleet.pushBatches(headquarters);
        fleet.pullBatches(reader, batch -> true);
        collectClocks(fleet, reader);
      }
      fleet.publishMigration(MOVE_NOTE_SQL);
      fleet.publishMigration(MOVE_BODY_SQL);
      fleet.publishMigration(
          "CREATE TABLE total(id INTEGER PRIMARY KEY, memo_count INT);"
              + "INSERT INTO total SELECT 1, count(*) FROM memo");
      fleet.migrateSite(reader);
      correctEdits(fleet, author);
      String countsQuery =
          "SELECT (SELECT count(*) FROM job WHERE code = 'K') || (SELECT count(*) FROM note WHERE code = 'K')"
              + " || (SELECT count(*) FROM remark WHERE code = 'K') || memo_count FROM total";
      fleet.setStateListener(
          site -> assertThat(queryTexts(site, countsQuery)).isSubsetOf("0000", "1111"));

      List<Batch> carriers = headquarters.getSealedBatches().listBatches(0, Integer.MAX_VALUE);
      for (Batch notice : carriers) {
        if (CorrectionConfirmations.isConfirmation(notice)) {
          fleet.pullBatches(
              reader,
              batch ->
                  batch.header().siteId() == author.getSiteId()
                      || batch.header().sequence() <= notice.header().sequence());
          restoreClocks(reader, headquarters);
        }
      }
      fleet.pullBatches(reader, batch -> true);

      assertThat(reader.getQuarantine().listGroups()).isEmpty();
      assertThat(queryTexts(reader, countsQuery)).containsExactly("1111");
    }
  }

  @Test
  @ExpectedFailure("late25")
  void migrationRowsFollowMissingTransaction(@TempDir Path directory) {
    checkRowsWithoutTransaction(/* isLate= */ false, directory);
  }

  @Test
  @ExpectedFailure("late25")
  void correctionFollowsMissingTransaction(@TempDir Path directory) {
    checkRowsWithoutTransaction(/* isLate= */ true, directory);
  }

  private static void checkRowsWithoutTransaction(boolean isLate, Path directory) {
    try (CorrectionFleet fleet = createWaitingFleet(directory)) {
      Replica author = fleet.getReplicas().get(1);
      Replica reader = fleet.getReplicas().get(2);
      fleet.editRows(author, "INSERT INTO job VALUES ('K', 1, 'new', 'note')");
      if (!isLate) {
        correctEdits(fleet, author);
      }
      fleet.publishMigration(MOVE_NOTE_SQL);
      correctEdits(fleet, author);

      fleet.migrateSite(reader);
      fleet.pullBatches(reader, batch -> batch.header().siteId() != author.getSiteId());

      assertThat(queryTexts(reader, "SELECT code FROM job"))
          .containsAll(
              reader.getSchema().getVersion() == 1
                  ? List.of()
                  : queryTexts(reader, "SELECT code FROM note"));
    }
  }

  private static void collectClocks(CorrectionFleet fleet, Replica site) {
    new Collector(site.getDatabase(), site.getSchema(), site.getOutbox(), fleet)
        .advanceIfDue(fleet.getEpochMillis(), Duration.ofDays(10).toMillis(), true);
  }

  private static void restoreClocks(Replica site, Replica source) {
    HistoryRestoration restoration =
        new HistoryRestoration(site.getDatabase(), site.getSchema(), site.getOutbox());
    HistoryRestoration.Outcome outcome = HistoryRestoration.Outcome.INCOMPLETE;
    while (restoration.isNeeded() && outcome == HistoryRestoration.Outcome.INCOMPLETE) {
      outcome =
          restoration.acceptReply(
              HistoryQuery.answerQuery(
                  restoration.createQuery(),
                  source.getDatabase(),
                  source.getSchema(),
                  source.getOutbox()));
    }
  }

  private static CorrectionFleet createWaitingFleet(Path directory) {
    CorrectionFleet fleet = new CorrectionFleet(directory, 3, WriterMode.SQL, SCHEMA);
    fleet.exchangeBatches();
    fleet.setAwaitsCorrections(true);
    return fleet;
  }

  private static void correctEdits(CorrectionFleet fleet, Replica author) {
    fleet.pushBatches(author);
    fleet.pullBatches(fleet.getHeadquarters(), batch -> true);
    fleet.correctLateEdits(() -> {});
    fleet.pushBatches(fleet.getHeadquarters());
  }

  private void publishFile(CorrectionFleet fleet, File file, SplittableRandom random) {
    events.add("publish " + file);
    Replica headquarters = fleet.getHeadquarters();
    List<String> columnNames = new ArrayList<>(listColumns(headquarters));
    columnNames.remove("code");
    fleet.publishMigration(
        Text.format(file.sql, String.join(", ", columnNames)),
        () -> fleet.pullBatches(headquarters, batch -> random.nextBoolean()));
  }

  /** Its own edits of late rows precede their confirmation in its chain. */
  private void runHeadquartersStep(CorrectionFleet fleet, SplittableRandom random) {
    events.add("headquarters");
    Replica headquarters = fleet.getHeadquarters();
    fleet.pullBatches(headquarters, batch -> random.nextInt(10) > 0);
    if (random.nextInt(3) == 0) {
      fleet.editRows(headquarters, "UPDATE job SET note = 'n" + events.size() + "'");
    }
    try {
      fleet.correctLateEdits(
          () -> {
            if (random.nextInt(10) == 0) {
              throw new CancellationException();
            }
          });
    } catch (CancellationException e) {
      events.add("crash");
    }
    fleet.pushBatches(headquarters);
  }

  private void runSiteStep(CorrectionFleet fleet, Replica site, SplittableRandom random) {
    int action = random.nextInt(12);
    events.add(Text.format("siteId=%d action=%d", site.getSiteId(), action));
    if (action < 5) {
      editJob(fleet, site, random);
    } else if (action == 5) {
      site.getSchema().setPin(site.getSchema().getVersion() + random.nextInt(2));
    } else if (action == 6) {
      site.getSchema().clearPin();
    } else {
      fleet.migrateSite(site);
      site.sealEdits();
      fleet.pushBatches(site);
      fleet.pullBatches(site, batch -> random.nextInt(8) > 0);
    }
  }

  /** Loads a snapshot of {@code source} if it ends a wait of {@code site}, and is not refused. */
  private boolean tryLoadSnapshot(Replica site, Replica source, Path file) {
    int version = source.getSchema().getVersion();
    if (version <= site.getSchema().getVersion() || version > site.getMaxSnapshotVersion()) {
      return false;
    }
    events.add(Text.format("siteId=%d loads from siteId=%d", site.getSiteId(), source.getSiteId()));
    source.writeSnapshot(file);
    try {
      site.mergeSnapshot(file, () -> site.checkSnapshotCorrections(file));
    } catch (StaleSnapshotException e) {
      return false;
    }
    checkState(site);
    return true;
  }

  /** Edits stay unsealed until the site's next sync. */
  private void editJob(CorrectionFleet fleet, Replica site, SplittableRandom random) {
    Map<String, String> states = statesByAuthor.getOrDefault(site.getSiteId(), Map.of());
    List<String> columnNames = listColumns(site);
    int stateIndex = random.nextInt(3);
    String state = List.of("new", "open", "done").get(stateIndex);
    boolean hasLookup = columnNames.contains("state_id");
    String stateColumn = hasLookup ? "state_id" : "state";
    String stateValue = hasLookup ? String.valueOf(stateIndex + 1) : "'" + state + "'";
    boolean isInsert = random.nextBoolean();
    String code =
        isInsert
            ? "K" + events.size()
            : List.copyOf(states.keySet()).get(random.nextInt(states.size()));
    boolean hasRegion = columnNames.contains("region");
    String sql =
        isInsert
            ? Text.format(
                "INSERT INTO job(code, customer_id, %s%s) VALUES ('%s', 1, %s%s)",
                stateColumn,
                hasRegion ? ", region" : "",
                code,
                stateValue,
                hasRegion ? ", 'north'" : "")
            : Text.format(
                "UPDATE job SET %s = %s WHERE code = '%s'", stateColumn, stateValue, code);
    events.add(sql);
    fleet.advanceTime(Duration.ofSeconds(1));
    site.getDatabase().runInTransaction(() -> site.getDatabase().executeScript(sql));
    states.put(code, state);
  }

  private void checkState(Replica site) {
    Map<String, String> ownStates = statesByAuthor.get(site.getSiteId());
    if (ownStates == null) {
      return;
    }
    String description = describeSite(site);
    Map<String, String> states = readStates(site);
    assertThat(states).as("%s", description).containsAllEntriesOf(ownStates);
    assertThat(states.values()).as("%s", description).isSubsetOf("new", "open", "done");
    if (listColumns(site).contains("region")) {
      assertThat(queryTexts(site, "SELECT DISTINCT coalesce(region, 'null') FROM job"))
          .as("%s", description)
          .containsExactly("north");
    }
  }

  private void checkFinalState(CorrectionFleet fleet) {
    Map<String, String> expectedStates = new TreeMap<>();
    statesByAuthor.values().forEach(expectedStates::putAll);
    for (Replica site : fleet.getReplicas()) {
      String description = describeSite(site);
      assertThat(site.getSchema().getVersion())
          .as("%s", description)
          .isEqualTo(File.values().length + 1);
      assertThat(site.getStatus().quarantinedEditCount()).as("%s", description).isZero();
      assertThat(readStates(site)).as("%s", description).isEqualTo(expectedStates);
      assertThat(site.computeDigest())
          .as("%s", description)
          .isEqualTo(fleet.getHeadquarters().computeDigest());
    }
  }

  private String describeSite(Replica site) {
    return Text.format(
        "siteId=%d, version=%d, wait=%s, held=%s, events=%s",
        site.getSiteId(),
        site.getSchema().getVersion(),
        site.findCorrectionWait(),
        site.getQuarantine().listGroups(),
        events);
  }

  private static Map<String, String> readStates(Replica site) {
    Map<String, String> states = new TreeMap<>();
    site.getDatabase()
        .forEachRow(
            Text.format(
                "SELECT code, coalesce(%s, 'null') FROM job",
                listColumns(site).contains("state_id")
                    ? "(SELECT name FROM state WHERE state.id = state_id)"
                    : "state"),
            row -> states.merge(row.getString(0), row.getString(1), String::concat));
    return states;
  }

  private static List<String> listColumns(Replica site) {
    return queryTexts(site, "SELECT name FROM pragma_table_info('job')");
  }

  private static List<String> queryTexts(Replica site, String sql) {
    return site.getDatabase().queryList(sql, row -> row.getString(0));
  }
}
