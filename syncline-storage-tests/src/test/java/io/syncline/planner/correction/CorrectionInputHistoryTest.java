package io.syncline.planner.correction;

import static io.syncline.planner.correction.CorrectionFleet.queryRows;
import static org.assertj.core.api.Assertions.assertThat;

import io.syncline.core.SynclineException;
import io.syncline.core.batch.Batch;
import io.syncline.core.util.Text;
import io.syncline.storage.Replica;
import io.syncline.storage.batch.LateEditQueue;
import io.syncline.storage.log.Interval;
import io.syncline.storage.log.VersionVector;
import io.syncline.storage.merge.WriterMode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Headquarters is restored, pinned, replaced by a snapshot, caught up from one, and unable to read
 * its shadows, at any point of two corrected migrations. The edits only add rows and amounts, so a
 * result that a depot has shown never shrinks. At the end every late edit is corrected. Only if the
 * log lacks the batches of a snapshot, as with every third seed, it may be listed instead. Set
 * {@code -Dsyncline.fuzz.seedCount} for a long run.
 */
@Tag("full")
class CorrectionInputHistoryTest {
  private static final int STEP_COUNT = 70;
  private static final int STEPS_PER_FILE = 16;
  private static final int DEPOT_INDEX = 4;
  private static final String SCHEMA =
      """
      CREATE TABLE customer(id INTEGER PRIMARY KEY, street TEXT);
      CREATE TABLE job(id INTEGER PRIMARY KEY, note TEXT);
      CREATE TABLE line(id INTEGER PRIMARY KEY, job_id INT, amount INT);
      INSERT INTO customer VALUES (1, 'street 1'); INSERT INTO job VALUES (1, NULL)""";
  private static final List<String> FILES =
      List.of(
          """
          CREATE TABLE address(id INTEGER PRIMARY KEY, customer_id INT, street TEXT NOT NULL);
          INSERT INTO address(customer_id, street) SELECT id, street FROM customer;
          ALTER TABLE customer DROP street""",
          """
          ALTER TABLE job ADD total INT;
          UPDATE job SET total = (SELECT total(amount) FROM line WHERE job_id = job.id)""");

  private final List<List<Batch>> streams = new ArrayList<>();
  private final Map<Replica, List<Batch>> streamsBySite = new HashMap<>();
  private final Set<Batch> pushedBatches = new HashSet<>();
  private final List<Path> backups = new ArrayList<>();

  /** The author of each row that a file reads, by the row's key. */
  private final Map<Integer, Integer> customerAuthors = new TreeMap<>();

  private final Map<Integer, Integer> lineAuthors = new TreeMap<>();
  private final List<String> events = new ArrayList<>();
  private VersionVector logStartVector = new VersionVector();
  private List<String> shownAddresses = List.of();
  private long shownTotal;
  private boolean hasFailingEdit;
  private boolean truncatesLog;

  @TempDir Path directory;

  static Stream<Arguments> listSeeds() {
    long firstSeed = Long.getLong("syncline.fuzz.firstSeed", 0);
    return CorrectionFleet.combineWithWaitModes(
        LongStream.range(firstSeed, firstSeed + Long.getLong("syncline.fuzz.seedCount", 6)));
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void noRunLacksAnInput(long seed, boolean awaitsCorrections) throws IOException {
    SplittableRandom random = new SplittableRandom(seed);
    truncatesLog = seed % 3 == 2;
    try (CorrectionFleet fleet =
        new CorrectionFleet(
            directory, 5, random.nextBoolean() ? WriterMode.SQL : WriterMode.PAGE, SCHEMA)) {
      fleet.setAwaitsCorrections(awaitsCorrections);
      backups.add(fleet.backUpHeadquarters());
      for (int step = 0; step < STEP_COUNT; step++) {
        if (step % STEPS_PER_FILE == 10 && step / STEPS_PER_FILE < FILES.size()) {
          publishFile(fleet, FILES.get(step / STEPS_PER_FILE), random);
        } else if (random.nextInt(5) == 0) {
          injectFault(fleet, random);
        } else if (random.nextBoolean()) {
          editRows(fleet, random);
        } else {
          pullStreams(fleet.getHeadquarters(), random);
          correctLateEdits(fleet);
          backups.add(fleet.backUpHeadquarters());
        }
        checkDepot(fleet);
      }
      catchUpHeadquarters(fleet);
      for (int round = 0; round < 2; round++) {
        correctLateEdits(fleet);
        fleet.getReplicas().forEach(fleet::migrateSite);
        fleet.getReplicas().forEach(this::pullAllStreams);
        checkDepot(fleet);
      }
      checkResult(fleet);
    }
  }

  @Test
  void oneCallCorrectsEditThatArrivedDuringThePrompt() {
    try (CorrectionFleet fleet = new CorrectionFleet(directory, 2, WriterMode.SQL, SCHEMA)) {
      Replica laptop = fleet.getReplicas().get(1);
      fleet.editRows(laptop, "INSERT INTO customer VALUES (2, 'late')");
      fleet.pushBatches(laptop);
      fleet.publishMigration(
          FILES.get(0), () -> fleet.pullBatches(fleet.getHeadquarters(), batch -> true));

      fleet.correctLateEdits(() -> {});

      assertThat(queryRows(fleet.getHeadquarters().getDatabase(), "SELECT street FROM address"))
          .containsExactly("'late'", "'street 1'");
    }
  }

  private void publishFile(CorrectionFleet fleet, String sql, SplittableRandom random) {
    catchUpHeadquarters(fleet);
    events.add("publish");
    fleet.publishMigration(
        sql,
        () -> {
          for (int index = random.nextInt(4); index > 0; index--) {
            editRows(fleet, random);
          }
          Replica laptop = fleet.getReplicas().get(1);
          if (sql.equals(FILES.get(0)) && random.nextBoolean()) {
            hasFailingEdit = true;
            fleet.editRows(laptop, "UPDATE customer SET street = NULL WHERE id = 1");
            pushBatches(laptop);
          }
          pullStreams(fleet.getHeadquarters(), random);
        });
    fleet.migrateSite(fleet.getReplicas().get(DEPOT_INDEX));
  }

  private void catchUpHeadquarters(CorrectionFleet fleet) {
    fleet.getHeadquarters().getSchema().clearPin();
    fleet.migrateSite(fleet.getHeadquarters());
    pullAllStreams(fleet.getHeadquarters());
  }

  /** Sites 2 to 4 stay on version 1. The depot migrates at once, and writes a used table. */
  private void editRows(CorrectionFleet fleet, SplittableRandom random) {
    Replica site = fleet.getReplicas().get(random.nextInt(5));
    int key = 2 + customerAuthors.size() + lineAuthors.size();
    // Input clocks cannot tell the late edits of two restored copies of headquarters apart.
    if (site.getSchema().getLatestVersion() > 1) {
      fleet.editRows(site, Text.format("UPDATE job SET note = 'note %d'", events.size()));
    } else if (random.nextBoolean()) {
      customerAuthors.put(key, site.getSiteId());
      fleet.editRows(site, Text.format("INSERT INTO customer VALUES (%1$d, 'street %1$d')", key));
    } else {
      lineAuthors.put(key, site.getSiteId());
      fleet.editRows(site, Text.format("INSERT INTO line VALUES (%1$d, 1, %1$d)", key));
    }
    events.add(Text.format("edit siteId=%d key=%d", site.getSiteId(), key));
    pushBatches(site);
  }

  private void injectFault(CorrectionFleet fleet, SplittableRandom random) throws IOException {
    Replica depot = fleet.getReplicas().get(DEPOT_INDEX);
    Path snapshotFile = directory.resolve("snapshot-" + events.size() + ".db");
    fleet.advanceTime(Duration.ofSeconds(1));
    switch (random.nextInt(5)) {
      case 0, 1 -> {
        int index = random.nextInt(backups.size());
        boolean isPinned = random.nextInt(3) == 0;
        events.add(Text.format("restore index=%d isPinned=%b", index, isPinned));
        fleet.restoreHeadquarters(backups.get(index), isPinned);
      }
      case 2 -> {
        events.add("snapshot");
        fleet.getHeadquarters().getSchema().clearPin();
        fleet.migrateSite(fleet.getHeadquarters());
        depot.writeSnapshot(snapshotFile);
        fleet.getHeadquarters().mergeSnapshot(snapshotFile);
        logStartVector = truncatesLog ? depot.getAppliedVector() : logStartVector;
      }
      case 3 -> {
        events.add("replace");
        fleet.getHeadquarters().getSchema().clearPin();
        fleet.migrateSite(fleet.getHeadquarters());
        depot.writeSnapshot(snapshotFile);
        fleet.replaceHeadquarters(snapshotFile);
        logStartVector = truncatesLog ? depot.getAppliedVector() : logStartVector;
      }
      default -> {
        events.add("unreadable shadows");
        correctWithUnreadableShadows(fleet);
      }
    }
  }

  /** SQLite cannot open a directory, whichever user runs the test. */
  private void correctWithUnreadableShadows(CorrectionFleet fleet) throws IOException {
    List<Path> files;
    try (Stream<Path> entries = Files.list(Files.createDirectories(fleet.getShadowDirectory()))) {
      files = entries.filter(file -> file.toString().endsWith(".db")).toList();
    }
    for (Path file : files) {
      Files.move(file, Path.of(file + ".moved"));
      Files.createDirectory(file);
    }
    try {
      correctLateEdits(fleet);
    } catch (SynclineException e) {
      assertThat(e).hasMessageContaining("shadow");
    }
    for (Path file : files) {
      Files.deleteIfExists(file);
      Files.move(Path.of(file + ".moved"), file);
    }
  }

  private void correctLateEdits(CorrectionFleet fleet) {
    events.add("correct");
    try {
      while (new Corrector(fleet.getHeadquarters())
          .correctLateEdits(this::readLog, directory.resolve("scratch"), () -> {})) {
        // Each call runs a bounded step of the search.
      }
    } finally {
      pushBatches(fleet.getHeadquarters());
    }
  }

  private BatchLog.Coverage readLog(List<Interval> intervals, Consumer<Batch> consumer) {
    if (intervals.stream()
        .anyMatch(
            interval -> interval.startOffset() < logStartVector.getOffset(interval.streamId()))) {
      return BatchLog.Coverage.TRUNCATED;
    }
    for (Interval interval : intervals) {
      streams
          .get((int) interval.streamId() - 1)
          .subList((int) interval.startOffset(), (int) interval.endOffset())
          .forEach(consumer);
    }
    return BatchLog.Coverage.COMPLETE;
  }

  /** Each copy of a site has a stream of its own. */
  private void pushBatches(Replica site) {
    if (!streamsBySite.containsKey(site)) {
      streams.add(new ArrayList<>());
      streamsBySite.put(site, streams.get(streams.size() - 1));
    }
    for (Batch sealed : site.getSealedBatches().listBatches(0, Integer.MAX_VALUE)) {
      if (pushedBatches.stream().noneMatch(batch -> batch.hash().equals(sealed.hash()))) {
        Batch batch = Batch.decode(sealed.getEncoded().readAll());
        pushedBatches.add(batch);
        Objects.requireNonNull(streamsBySite.get(site)).add(batch);
      }
    }
  }

  private void pullStreams(Replica site, SplittableRandom random) {
    for (int index = 0; index < streams.size(); index++) {
      if (random.nextInt(3) > 0) {
        events.add("pull streamId=" + (index + 1));
        pullStream(site, index);
      }
    }
  }

  private void pullAllStreams(Replica site) {
    for (int index = 0; index < streams.size(); index++) {
      pullStream(site, index);
    }
  }

  private void pullStream(Replica site, int index) {
    List<Batch> stream = streams.get(index);
    int offset = (int) site.getAppliedVector().getOffset(index + 1);
    if (offset < stream.size()) {
      site.mergeBatches(
          stream.subList(offset, stream.size()), Map.of(index + 1L, (long) stream.size()));
    }
    while (site.replayBatches().hasProgress()) {
      // Each call replays a bounded part.
    }
  }

  private void checkDepot(CorrectionFleet fleet) {
    Replica depot = fleet.getReplicas().get(DEPOT_INDEX);
    pullAllStreams(depot);
    if (depot.getSchema().getVersion() > 1) {
      List<String> addresses =
          queryRows(depot.getDatabase(), "SELECT id, customer_id, street FROM address");
      assertThat(addresses).as("%s", events).containsAll(shownAddresses);
      shownAddresses = addresses;
    }
    if (depot.getSchema().getVersion() > 2) {
      long total = depot.getDatabase().queryLong("SELECT total FROM job");
      assertThat(total).as("%s", events).isGreaterThanOrEqualTo(shownTotal);
      shownTotal = total;
    }
  }

  private void checkResult(CorrectionFleet fleet) {
    Replica headquarters = fleet.getHeadquarters();
    boolean isClosed = !new LateEditQueue(headquarters.getDatabase()).listClosings(0).isEmpty();
    String description = events + " " + fleet.listWarnings(headquarters);
    assertThat(isClosed && !truncatesLog).as("%s", description).isFalse();
    assertThat(new Corrector(headquarters).isDue()).as("%s", description).isFalse();
    Set<Integer> listedKeys = listKeys(headquarters);
    for (Replica site : fleet.getReplicas()) {
      assertThat(site.computeDigest())
          .as("%s", description)
          .isEqualTo(headquarters.computeDigest());
    }
    customerAuthors.forEach(
        (key, authorId) -> {
          if (shownAddresses.stream().noneMatch(row -> row.endsWith("'street " + key + "'"))) {
            assertThat(listedKeys).as("%s", description).contains(key);
            assertThat(listKeys(fleet.getReplicas().get(authorId - 1)))
                .as("%s", description)
                .contains(key);
          }
        });
    long unlistedAmount = 0;
    for (Map.Entry<Integer, Integer> line : lineAuthors.entrySet()) {
      boolean isListed =
          listedKeys.contains(line.getKey())
              && listKeys(fleet.getReplicas().get(line.getValue() - 1)).contains(line.getKey());
      unlistedAmount += isListed ? 0 : line.getKey();
    }
    assertThat(shownTotal)
        .as("%s", description)
        .isBetween(unlistedAmount, lineAuthors.keySet().stream().mapToLong(key -> key).sum());
    if (!truncatesLog) {
      assertThat(listedKeys).as("%s", description).isEqualTo(hasFailingEdit ? Set.of(1) : Set.of());
    }
  }

  private static Set<Integer> listKeys(Replica site) {
    Set<Integer> keys = new HashSet<>();
    site.getQuarantine()
        .listDroppedValues(0, Integer.MAX_VALUE)
        .forEach(entry -> keys.add(Integer.parseInt(entry.edit().key().get(0).toString())));
    return keys;
  }
}
