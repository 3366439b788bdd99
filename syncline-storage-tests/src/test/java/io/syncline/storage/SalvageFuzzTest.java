package io.syncline.storage;

import static io.syncline.storage.ReplicaFixture.queryRows;
import static org.assertj.core.api.Assertions.assertThat;

import io.syncline.core.batch.Batch;
import io.syncline.core.batch.BatchValidator;
import io.syncline.core.row.Timestamp;
import io.syncline.core.util.Text;
import io.syncline.pages.sqlite.Database;
import io.syncline.pages.sqlite.DatabaseFiles;
import io.syncline.storage.outbox.Outbox;
import io.syncline.storage.row.GarbageCollectionHorizon;
import io.syncline.storage.salvage.ReplicaSalvage;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Damages pages of a laptop with random unsent transactions, and replaces its file. */
@Tag("full")
class SalvageFuzzTest {
  private static final String ROWS_SQL =
      "SELECT id, balance FROM account UNION ALL SELECT id, body FROM note UNION ALL SELECT name, label FROM tag ORDER BY 1, 2";
  private static final String LOCAL_SQL = "SELECT rowid, body FROM local_draft";
  private static final String ROWID_SQL =
      "SELECT rowid, id FROM note WHERE id GLOB 'own*' ORDER BY 1";

  @TempDir Path directory;
  private ReplicaFixture fleet;
  private Replica depot;
  private Replica laptop;
  private int transactionCount;

  @BeforeEach
  void createFleet() {
    fleet = new ReplicaFixture(directory);
    fleet.publishMigration(
        """
        CREATE TABLE account(id INTEGER PRIMARY KEY, balance INTEGER);
        CREATE TABLE note(id TEXT PRIMARY KEY, body TEXT NOT NULL ON CONFLICT REPLACE DEFAULT 'default');
        CREATE TABLE tag(name TEXT PRIMARY KEY, label TEXT) WITHOUT ROWID""");
    depot = fleet.createReplica();
    fleet.commitBatch(
        depot,
        "INSERT INTO account VALUES (1, 0), (2, 0); INSERT INTO note VALUES ('a', 'old'), ('b', 'old'), ('c', 'old')");
    laptop = fleet.joinFrom(depot);
    fleet.executeSql(
        laptop,
        """
        CREATE TABLE local_draft(body); INSERT INTO local_draft(rowid, body) VALUES (5, 'five'), (9, 'nine');
        CREATE VIRTUAL TABLE local_search USING fts5(body, content = 'note');
        INSERT INTO local_search(local_search) VALUES ('rebuild');
        CREATE TRIGGER local_insert AFTER INSERT ON note BEGIN
          INSERT INTO local_search(rowid, body) VALUES (NEW.rowid, NEW.body); END;
        CREATE TRIGGER local_delete AFTER DELETE ON note BEGIN
          INSERT INTO local_search(local_search, rowid, body) VALUES ('delete', OLD.rowid, OLD.body); END;
        CREATE TRIGGER local_update AFTER UPDATE ON note BEGIN
          INSERT INTO local_search(local_search, rowid, body) VALUES ('delete', OLD.rowid, OLD.body);
          INSERT INTO local_search(rowid, body) VALUES (NEW.rowid, NEW.body); END""");
    laptop.applyPendingMigrations();
  }

  @AfterEach
  void closeFleet() {
    fleet.close();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "account",
        "note",
        "tag",
        "sqlite_autoindex_note_1",
        "_syncline_outbox",
        "_syncline_outbox_state",
        "_syncline_commit_point",
        "_syncline_clock_event",
        "_syncline_clock_block",
        "_syncline_clock_run",
        "_syncline_meta",
        "_syncline_chain",
        "_syncline_vector",
        "_syncline_migration",
        "_syncline_schema_object",
        "_syncline_schema_state",
        "_syncline_sealed_receipt",
        "_syncline_seen",
        "_syncline_outbox_backup",
        "local_search_data",
        "local_search_config"
      })
  void keepsAllEditsAndLocalRowsAfterOneDamagedPage(String treeName) throws IOException {
    checkCompleteSalvage(treeName, new SplittableRandom(treeName.hashCode()));
  }

  static IntStream listSeeds() {
    return IntStream.range(0, Integer.getInteger("syncline.salvage.seedCount", 8));
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void recordsWritesOfDamagedOutboxPageAgain(int seed) throws IOException {
    checkCompleteSalvage("_syncline_outbox", new SplittableRandom(seed));
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void keepsEditsOrListsThemAfterDamagedSchemaPage(int seed) throws IOException {
    SplittableRandom random = new SplittableRandom(seed);
    commitTransactions(random, 20);
    List<String> expectedRows = queryRows(laptop, ROWS_SQL);
    Path file = damagePages(random, "sqlite_schema");

    try (Replica successor = createSuccessor()) {
      List<String> losses =
          ReplicaSalvage.copyIntoSnapshot(file, successor, directory, hash -> Optional.empty());
      sendEdits(successor);
      if (losses.stream()
          .noneMatch(loss -> loss.contains("unsent") || loss.contains("uncaptured"))) {
        assertThat(queryRows(depot, ROWS_SQL)).isEqualTo(expectedRows);
      }
      assertThat(queryRows(depot, "SELECT sum(balance) FROM account")).containsExactly("0");
    }
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void keepsWholeTransactionsIfOutboxAndTableAreDamaged(int seed) throws IOException {
    SplittableRandom random = new SplittableRandom(seed);
    List<List<String>> states = new ArrayList<>(List.of(queryRows(laptop, ROWS_SQL)));
    for (int index = 0; index < 40; index++) {
      commitTransactions(random, 1);
      states.add(queryRows(laptop, ROWS_SQL));
    }
    Path file = damagePages(random, "_syncline_outbox", "note");

    try (Replica successor = createSuccessor()) {
      assertThat(
              ReplicaSalvage.copyIntoSnapshot(file, successor, directory, hash -> Optional.empty()))
          .anyMatch(loss -> loss.contains("first damaged transaction"));
      sendEdits(successor);
      assertThat(states.contains(queryRows(depot, ROWS_SQL))).isTrue();
    }
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void carriesUnsentEditsIntoOlderBackup(int seed) {
    SplittableRandom random = new SplittableRandom(seed);
    commitTransactions(random, seed % 2 * 5);
    Path backupFile = directory.resolve("backup.db");
    DatabaseFiles.copyPages(laptop.getDatabase(), backupFile);
    commitTransactions(random, 5);
    if (seed / 2 % 2 == 1) {
      laptop.sealEdits();
    }
    if (seed / 4 % 2 == 1) {
      addColumn("late", depot, laptop);
    }
    commitTransactions(random, 5);

    try (Replica restored = Replica.open(backupFile, fleet)) {
      assertThat(
              ReplicaSalvage.copyIntoBackup(
                  laptop.getDatabase().getFile(),
                  restored,
                  directory,
                  hash -> Optional.empty(),
                  target -> {}))
          .isEmpty();
      assertThat(queryRows(restored, ROWS_SQL)).isEqualTo(queryRows(laptop, ROWS_SQL));
      sendEdits(restored);
      assertThat(queryRows(depot, ROWS_SQL)).isEqualTo(queryRows(laptop, ROWS_SQL));
    }
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void recoversDamagedBatchFromTablesWithItsTimes(int seed) throws IOException {
    SplittableRandom random = new SplittableRandom(seed);
    for (int index = 0; index < 3; index++) {
      commitTransactions(random, 10);
      fleet.commitBatch(
          laptop, Text.format("INSERT INTO tag VALUES ('shared%d', 'earlier')", index));
      fleet.commitBatch(depot, Text.format("INSERT INTO tag VALUES ('shared%d', 'later')", index));
    }
    if (seed / 2 % 2 == 1) {
      fleet.publishMigration(
          "UPDATE account SET balance = balance * 100; ALTER TABLE account ADD author");
      Stream.of(depot, laptop).forEach(fleet::applyMigrations);
    }
    commitTransactions(random, seed % 2 * 5);
    List<String> expectedRows =
        queryRows(laptop, ROWS_SQL).stream().map(row -> row.replace("earlier", "later")).toList();
    laptop
        .getDatabase()
        .execute(
            "UPDATE _syncline_body SET bytes = zeroblob(length(bytes)) WHERE body_id = (SELECT body_id FROM _syncline_sealed WHERE sequence = ?)",
            1 + seed % 3);
    Path file = seed % 5 == 4 ? damagePages(random, "_syncline_sealed") : damagePages(random);

    try (Replica successor = createSuccessor()) {
      assertThat(
              ReplicaSalvage.copyIntoSnapshot(file, successor, directory, hash -> Optional.empty()))
          .singleElement()
          .asString()
          .contains("recorded again");
      sendEdits(successor);
      assertThat(queryRows(depot, ROWS_SQL)).isEqualTo(expectedRows);
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "PRAGMA foreign_keys = ON; DROP TABLE van",
        "ALTER TABLE van RENAME TO old_van; CREATE TABLE van(id INTEGER PRIMARY KEY, plate INTEGER)"
      })
  void carriesWithheldEditsIntoBackupWithoutEffectsOfDrift(String driftSql) {
    fleet.publishMigration(
        "CREATE TABLE van(id INTEGER PRIMARY KEY, plate TEXT); CREATE TABLE trip(id INTEGER PRIMARY KEY, van_id REFERENCES van ON DELETE CASCADE)");
    Stream.of(depot, laptop).forEach(fleet::applyMigrations);
    fleet.commitBatch(laptop, "INSERT INTO van VALUES (1, 'old'); INSERT INTO trip VALUES (1, 1)");
    Path backupFile = directory.resolve("backup.db");
    DatabaseFiles.copyPages(laptop.getDatabase(), backupFile);
    fleet.executeSql(laptop, "UPDATE van SET plate = '007'; INSERT INTO trip VALUES (2, 1)");
    fleet.executeSql(laptop, driftSql);
    assertThat(laptop.findSealObstacle()).isPresent();

    try (Replica restored = Replica.open(backupFile, fleet)) {
      ReplicaSalvage.copyIntoBackup(
          laptop.getDatabase().getFile(),
          restored,
          directory,
          hash -> Optional.empty(),
          target -> {});
      sendEdits(restored);
      assertThat(queryRows(depot, "SELECT trip.id, plate FROM trip JOIN van ON van.id = van_id"))
          .containsExactly("1,'007'", "2,'007'");
    }
  }

  @Test
  void holdsEditsBeforeHorizonOfSnapshot() throws IOException {
    fleet.executeSql(laptop, "UPDATE note SET body = 'earlier' WHERE id = 'a'");
    fleet.commitBatch(depot, "UPDATE note SET body = 'later' WHERE id = 'a'");
    new GarbageCollectionHorizon(Timestamp.toClock(fleet.getEpochMillis() + 1), 1)
        .storeHorizon(depot.getDatabase());
    Path file = damagePages(new SplittableRandom(0), "tag");

    try (Replica successor = createSuccessor()) {
      assertThat(
              ReplicaSalvage.copyIntoSnapshot(file, successor, directory, hash -> Optional.empty()))
          .isEmpty();
      assertThat(successor.getStatus().pendingEditCount()).isOne();
      assertThat(successor.getStatus().quarantinedEditCount()).isOne();
      assertThat(queryRows(successor, ROWS_SQL)).isEqualTo(queryRows(depot, ROWS_SQL));
    }
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void overwritesNoLaterWriteWithWritesThatAreRecordedAgain(int seed) throws IOException {
    Path snapshotFile = directory.resolve("successor.db");
    depot.writeSnapshot(snapshotFile);
    for (int index = 0; index < 200; index++) {
      fleet.executeSql(laptop, Text.format("INSERT INTO tag VALUES ('%d', 'earlier')", index));
      fleet.executeSql(depot, Text.format("INSERT INTO tag VALUES ('%d', 'later')", index));
      fleet.executeSql(laptop, Text.format("INSERT INTO tag VALUES ('own%d', 'own')", index));
    }
    Path file = damagePages(new SplittableRandom(seed), "_syncline_outbox");

    try (Replica successor = Replica.createFromSnapshot(snapshotFile, laptop.getSiteId(), fleet)) {
      assertThat(
              ReplicaSalvage.copyIntoSnapshot(file, successor, directory, hash -> Optional.empty()))
          .anyMatch(loss -> loss.contains("recorded again"));
      ReplicaFixture.mergeBatches(successor, ReplicaFixture.sealBatch(depot));
      sendEdits(successor);
      assertThat(queryRows(depot, "SELECT label, count(*) FROM tag GROUP BY 1"))
          .containsExactly("'later',200", "'own',200");
    }
  }

  /** Restores random backups, older and newer ones, between transactions and seals. */
  @ParameterizedTest
  @MethodSource("listSeeds")
  @ValueSource(ints = 18)
  void sealsAndRedatesNothingInRepeatedRestores(int seed) throws IOException {
    SplittableRandom random = new SplittableRandom(seed);
    List<Path> backupFiles = new ArrayList<>();
    for (int index = 0; index < 8; index++) {
      commitTransactions(random, 2);
      fleet.executeSql(
          laptop, Text.format("INSERT INTO tag VALUES ('shared%d', 'earlier')", index));
      fleet.commitBatch(depot, Text.format("INSERT INTO tag VALUES ('shared%d', 'later')", index));
      backupFiles.add(directory.resolve("backup" + index));
      DatabaseFiles.copyPages(laptop.getDatabase(), backupFiles.get(index));
      if (index < 3 || random.nextInt(4) == 0) {
        laptop.sealEdits();
        continue;
      }
      Path file =
          Files.copy(backupFiles.get(random.nextInt(index)), directory.resolve("restored" + index));
      try (Replica previous = laptop) {
        laptop = Replica.open(file, fleet);
        assertThat(
                ReplicaSalvage.copyIntoBackup(
                    previous.getDatabase().getFile(),
                    laptop,
                    Files.createTempDirectory(directory, "scratch"),
                    hash -> Optional.empty(),
                    target -> {}))
            .isEmpty();
        assertThat(laptop.getSealedBatches().getChainHead())
            .isEqualTo(previous.getSealedBatches().getChainHead());
      }
    }
    try (Replica restored = laptop) {
      restored.sealEdits();
      depot.mergeBatches(restored.getSealedBatches().listBatches(0, Integer.MAX_VALUE), Map.of());
      assertThat(queryRows(depot, "SELECT DISTINCT label FROM tag WHERE name GLOB 'shared*'"))
          .containsExactly("'later'");
      assertThat(queryRows(restored, "SELECT count(*) FROM tag WHERE label = 'earlier'"))
          .containsExactly("8");
      assertThat(queryRows(restored, ROWS_SQL))
          .map(row -> row.replace("earlier", "later"))
          .isEqualTo(queryRows(depot, ROWS_SQL));
    }
  }

  @Test
  void sealsOnlyEditsBeforeHorizonAndChecksTheirClock() throws IOException {
    fleet.executeSql(
        laptop, "INSERT INTO tag VALUES ('x', 'old'); " + Outbox.RECORD_COMMIT_POINT_SQL);
    Replica headquarters = fleet.joinFrom(depot);
    new GarbageCollectionHorizon(Timestamp.toClock(fleet.getEpochMillis() + 1), 1)
        .storeHorizon(depot.getDatabase());
    fleet.executeSql(laptop, "UPDATE tag SET label = 'new'");
    Path file = damagePages(new SplittableRandom(0), "_syncline_vector");

    try (Replica successor = createSuccessor()) {
      List<Long> checkedEditCounts = new ArrayList<>();
      ReplicaSalvage.copyIntoSnapshot(
          file,
          successor,
          directory,
          hash -> Optional.empty(),
          target -> {},
          outbox -> checkedEditCounts.add(outbox.getEditCount()));
      assertThat(checkedEditCounts).containsExactly(2L);
      assertThat(successor.getOutbox().getEditCount()).isOne();

      successor.sealEdits();
      headquarters.mergeBatches(
          successor.getSealedBatches().listBatches(0, Integer.MAX_VALUE), Map.of());
      assertThat(queryRows(headquarters, "SELECT * FROM tag")).containsExactly("'x','new'");
    }
  }

  private void checkCompleteSalvage(String treeName, SplittableRandom random) throws IOException {
    commitTransactions(random, 20);
    laptop.sealEdits();
    commitTransactions(random, 20);
    if (random.nextBoolean()) {
      addColumn("common", depot, laptop);
    }
    commitTransactions(random, 20);
    if (random.nextBoolean()) {
      addColumn("newer", depot);
    }
    String remoteSql =
        "UPDATE note SET body = 'new' WHERE id = 'a'; DELETE FROM note WHERE id = 'b'; INSERT INTO note VALUES ('d', 'new')";
    fleet.commitBatch(depot, remoteSql);
    List<String> expectedRows = new ArrayList<>();
    laptop
        .getDatabase()
        .runAndRollBack(
            () -> {
              laptop.getDatabase().executeScript(remoteSql);
              expectedRows.addAll(queryRows(laptop, ROWS_SQL));
            });
    List<String> expectedRowids = queryRows(laptop, ROWID_SQL);
    Path file = damagePages(random, treeName);

    try (Replica successor = createSuccessor()) {
      assertThat(
              ReplicaSalvage.copyIntoSnapshot(file, successor, directory, hash -> Optional.empty()))
          .noneMatch(loss -> loss.contains("unsent") || loss.contains("local object"));
      assertThat(queryRows(successor, ROWS_SQL)).isEqualTo(expectedRows);
      assertThat(queryRows(successor, LOCAL_SQL)).containsExactly("5,'five'", "9,'nine'");
      if (!treeName.equals("note")) {
        assertThat(queryRows(successor, ROWID_SQL)).isEqualTo(expectedRowids);
      }
      fleet.executeSql(
          successor, "INSERT INTO local_search(local_search, rank) VALUES ('integrity-check', 1)");
      sendEdits(successor);
      assertThat(queryRows(depot, ROWS_SQL)).isEqualTo(expectedRows);
    }
  }

  private void addColumn(String name, Replica... replicas) {
    fleet.publishMigration("ALTER TABLE account ADD COLUMN " + name + " TEXT");
    Stream.of(replicas).forEach(fleet::applyMigrations);
  }

  /** Like a plain client, most of them record no commit point. */
  private void commitTransactions(SplittableRandom random, int count) {
    for (int index = 0; index < count; index++) {
      transactionCount++;
      String condition = " WHERE id = 'own" + random.nextInt(transactionCount) + "'";
      fleet.executeSql(
          laptop,
          Text.format(
              """
              BEGIN; UPDATE account SET balance = balance - 1 WHERE id = 1;
              INSERT INTO note VALUES ('own%1$d', '%2$s'); %3$s; REPLACE INTO tag VALUES ('%4$d', '%1$d');
              UPDATE account SET balance = balance + 1 WHERE id = 2; %5$s; COMMIT""",
              transactionCount,
              "word ".repeat(random.nextInt(20) == 0 ? 2_000 : 30),
              List.of(
                          "DELETE FROM note",
                          "UPDATE note SET body = NULL",
                          "UPDATE note SET body = 'edited'")
                      .get(random.nextInt(3))
                  + condition,
              random.nextInt(10),
              random.nextInt(4) == 0 ? Outbox.RECORD_COMMIT_POINT_SQL : "SELECT 1"));
    }
  }

  /** Closes the laptop, overwrites one page of each b-tree, and returns the file. */
  private Path damagePages(SplittableRandom random, String... treeNames) throws IOException {
    Database database = laptop.getDatabase();
    byte[] page = new byte[(int) database.queryLong("PRAGMA page_size")];
    Arrays.fill(page, (byte) 0xFF);
    List<Long> pageNumbers = new ArrayList<>();
    for (String name : treeNames) {
      // SQLite cannot detect damage to the content of a chain's last overflow page.
      List<Long> candidates =
          database.queryList(
              "SELECT pageno FROM dbstat WHERE name = ? AND (pagetype != 'overflow' OR path GLOB '*+000000')",
              row -> row.getLong(0),
              name);
      pageNumbers.add(candidates.get(random.nextInt(candidates.size())));
    }
    laptop.close();
    try (RandomAccessFile file = new RandomAccessFile(database.getFile().toFile(), "rw")) {
      for (long pageNumber : pageNumbers) {
        file.seek((pageNumber - 1) * page.length);
        file.write(page);
      }
    }
    assertThat(CorruptReplica.findDefect(database.getFile())).isPresent();
    return database.getFile();
  }

  private Replica createSuccessor() {
    Path file = directory.resolve("successor.db");
    depot.writeSnapshot(file);
    return Replica.createFromSnapshot(file, laptop.getSiteId(), fleet);
  }

  private void sendEdits(Replica replica) {
    replica.applyPendingMigrations();
    assertThat(replica.getSchema().findDrift()).isEmpty();
    assertThat(CorruptReplica.findDefect(replica.getDatabase().getFile())).isEmpty();
    replica.sealEdits();
    List<Batch> batches =
        replica.getSealedBatches().listBatches(0, Integer.MAX_VALUE).stream()
            .map(batch -> Batch.decode(batch.getEncoded().readAll()))
            .toList();
    batches.forEach(batch -> BatchValidator.validateBatch(batch, depot.getSchema().getCatalog()));
    depot.mergeBatches(batches, Map.of());
    assertThat(queryRows(replica, ROWS_SQL)).isEqualTo(queryRows(depot, ROWS_SQL));
  }
}
