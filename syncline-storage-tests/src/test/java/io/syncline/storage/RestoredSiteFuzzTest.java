package io.syncline.storage;

import static io.syncline.storage.ReplicaFixture.mergeBatches;
import static io.syncline.storage.ReplicaFixture.queryRows;
import static org.assertj.core.api.Assertions.assertThat;

import io.syncline.core.batch.Batch;
import io.syncline.core.util.Text;
import io.syncline.pages.sqlite.DatabaseFiles;
import io.syncline.storage.conflict.LostWritePage;
import io.syncline.storage.conflict.LostWriteSearch;
import io.syncline.storage.conflict.RestoredEdits;
import io.syncline.storage.conflict.UnexaminedPeriod;
import io.syncline.storage.salvage.ReplicaSalvage;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * A site writes, and is restored repeatedly. Once it has every batch, its quarantine is empty, and
 * it lists each of its values that no site shows or has replaced knowingly.
 */
class RestoredSiteFuzzTest {
  private static final String NOTES_SQL = "SELECT note FROM job";
  private static final String LOST_NOTES_SQL = "SELECT lost_value FROM syncline_conflicts";

  /** Omits the kind, which depends on the order of arrival. */
  private static final String CONFLICTS_SQL =
      "SELECT row_key, column_name, lost_value, lost_time FROM syncline_conflicts WHERE column_name NOT NULL";

  @TempDir Path directory;
  private final List<Batch> log = new ArrayList<>();
  private final List<Path> backupFiles = new ArrayList<>();
  private final List<String> steps = new ArrayList<>();
  private final Set<String> unreplacedNotes = new HashSet<>();

  private ReplicaFixture fleet;
  private Random random;
  private Replica depot;
  private Replica other;
  private Replica site;

  static IntStream listSeeds() {
    // In the last four, a restore hides an unsent write whose key the site then writes again.
    return IntStream.concat(
            IntStream.range(100, 100 + Integer.getInteger("restores.seedCount", 12)),
            IntStream.of(114, 180, 253, 310))
        .distinct();
  }

  @BeforeEach
  void createFleet() {
    fleet = new ReplicaFixture(directory);
    fleet.publishMigration("CREATE TABLE job(id INTEGER PRIMARY KEY, note TEXT)");
    depot = fleet.createReplica();
    other = fleet.joinFrom(depot);
    site = fleet.joinFrom(depot);
  }

  @AfterEach
  void closeFleet() {
    site.close();
    fleet.close();
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void releasesOrListsEveryWrite(int seed) throws IOException {
    random = new Random(seed * 0x9E3779B97F4A7C15L);
    boolean loadsSnapshots = seed % 2 == 1;
    writeBackup();
    for (int index = 0; index < 40; index++) {
      switch (random.nextInt(12)) {
        case 0, 1, 2 -> writeRow(site);
        case 3, 4 -> writeRow(other);
        case 5 -> pushEdits(site);
        case 6, 7 -> syncReplica(site);
        case 8 -> syncReplica(other);
        case 9 -> writeBackup();
        case 10 -> restoreBackup();
        default -> {
          if (loadsSnapshots) {
            loadSnapshot();
          } else {
            pushEdits(other);
          }
        }
      }
    }
    pushEdits(other);
    syncReplica(site);
    syncReplica(site);

    assertThat(site.computeDigest().hash()).as("%s", steps).isEqualTo(depot.computeDigest().hash());
    assertThat(site.getStatus().quarantinedEditCount()).as("%s", steps).isZero();
    UnexaminedPeriod.findPeriod(site.getDatabase(), fleet.getEpochMillis())
        .ifPresent(period -> searchLog(site, period));
    unreplacedNotes.removeAll(queryRows(site, NOTES_SQL));
    assertThat(queryRows(site, LOST_NOTES_SQL)).as("%s", steps).containsAll(unreplacedNotes);
  }

  /** Each page has one row. */
  private void searchLog(Replica replica, UnexaminedPeriod period) {
    byte[] pageToken = {};
    do {
      LostWritePage page =
          new LostWritePage(
              new LostWriteSearch(
                      depot.getDatabase(), depot.getSchema(), replica.getSiteId(), period)
                  .setMaxPageBytes(0)
                  .findPage(pageToken, log::forEach));
      replica.runWithoutFsync(
          () ->
              page.storeLostWrites(
                  replica.getDatabase(), replica.getSchema(), replica.getSiteId(), fleet));
      assertThat(page.getMissingMillis()).as("%s", steps).isZero();
      pageToken = page.getNextPageToken();
    } while (pageToken.length > 0);
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void findsTheConflictsOfAnEmptiedSiteInTheLog(int seed) throws IOException {
    random = new Random(seed * 0x9E3779B97F4A7C15L);
    for (int index = 0; index < 30; index++) {
      Replica replica = random.nextBoolean() ? site : other;
      if (random.nextInt(3) == 0) {
        syncReplica(replica);
      } else {
        writeRow(replica);
      }
    }
    pushEdits(other);
    syncReplica(site);
    Path file = createFile();
    depot.writeSnapshot(file);

    try (Replica emptied = Replica.createFromSnapshot(file, site.getSiteId(), fleet)) {
      UnexaminedPeriod.findPeriod(emptied.getDatabase(), fleet.getEpochMillis())
          .ifPresent(period -> searchLog(emptied, period));

      assertThat(queryRows(emptied, CONFLICTS_SQL))
          .as("%s", steps)
          .isEqualTo(queryRows(site, CONFLICTS_SQL));
    }
  }

  private void writeRow(Replica replica) {
    int key = random.nextInt(2);
    String note = "'note " + steps.size() + "'";
    List<String> shownNotes = queryRows(replica, NOTES_SQL + " WHERE id = " + key);
    boolean isDelete = !shownNotes.isEmpty() && random.nextInt(4) == 0;
    String sql =
        Text.format(
            shownNotes.isEmpty()
                ? "INSERT INTO job VALUES (%1$d, %2$s)"
                : isDelete
                    ? "DELETE FROM job WHERE id = %1$d"
                    : "UPDATE job SET note = %2$s WHERE id = %1$d",
            key,
            note);
    recordStep(replica, sql);
    fleet.executeSql(replica, sql);
    shownNotes.forEach(unreplacedNotes::remove);
    if (replica.equals(site) && !isDelete) {
      unreplacedNotes.add(note);
    }
  }

  private void pushEdits(Replica replica) throws IOException {
    recordStep(replica, "push");
    replica.sealEdits();

    for (Batch sealed : replica.getSealedBatches().listBatches(0, Integer.MAX_VALUE)) {
      if (log.stream().noneMatch(batch -> batch.hash().equals(sealed.hash()))) {
        log.add(Batch.decode(sealed.getEncoded().readAll()));
      }
    }
    mergeLog(depot);
  }

  private void syncReplica(Replica replica) throws IOException {
    pushEdits(replica);
    recordStep(replica, "pull");
    mergeLog(replica);
  }

  private void mergeLog(Replica replica) {
    List<Batch> batches = new ArrayList<>(log);
    Collections.shuffle(batches, random);
    int splitIndex = random.nextInt(batches.size() + 1);
    for (List<Batch> part : List.of(batches.subList(0, splitIndex), batches)) {
      mergeBatches(replica, part.toArray(Batch[]::new));
      while (replica.replayBatches().hasProgress()) {
        // Each call is one bounded step.
      }
    }
  }

  private void loadSnapshot() throws IOException {
    pushEdits(site);
    boolean isRebuild = random.nextBoolean();
    recordStep(site, isRebuild ? "rebuild" : "merge snapshot");
    Path file = createFile();
    depot.writeSnapshot(file);
    if (isRebuild) {
      site.rebuildFromSnapshot(file, () -> {});
    } else {
      site.mergeSnapshot(file);
    }
  }

  private void writeBackup() throws IOException {
    recordStep(site, "backup " + backupFiles.size());
    Path file = createFile();
    DatabaseFiles.copyPages(site.getDatabase(), file);
    backupFiles.add(file);
  }

  private void restoreBackup() throws IOException {
    boolean isDirectoryLost = random.nextBoolean();
    if (isDirectoryLost) {
      pushEdits(site);
    }
    int backupIndex = random.nextInt(backupFiles.size());
    recordStep(site, "restore " + backupIndex + (isDirectoryLost ? " elsewhere" : " in place"));
    fleet.advanceClock(1_000);
    try (Replica replaced = site) {
      site = Replica.open(Files.copy(backupFiles.get(backupIndex), createFile()), fleet);
      site.recordRestore();
      site.runWithoutFsync(
          () ->
              new RestoredEdits(site.getDatabase())
                  .recordEdits(site.getOutbox(), fleet.getEpochMillis()));
      if (!isDirectoryLost) {
        assertThat(
                ReplicaSalvage.copyIntoBackup(
                    replaced.getDatabase().getFile(),
                    site,
                    createFile().getParent(),
                    hash -> Optional.empty(),
                    this::mergeLog))
            .as("%s", steps)
            .isEmpty();
      }
    }
  }

  private Path createFile() throws IOException {
    return Files.createTempDirectory(directory, "site").resolve("data.db");
  }

  private void recordStep(Replica replica, String description) {
    steps.add((replica.equals(site) ? "site: " : "other: ") + description);
  }
}
