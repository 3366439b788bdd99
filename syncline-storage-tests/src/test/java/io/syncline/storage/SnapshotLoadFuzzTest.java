package io.syncline.storage;

import static org.assertj.core.api.Assertions.assertThat;

import io.syncline.core.batch.Batch;
import io.syncline.core.row.RowState;
import io.syncline.core.time.Clock;
import io.syncline.core.util.Text;
import io.syncline.pages.ReplacementTransaction;
import io.syncline.pages.sqlite.Database;
import io.syncline.pages.sqlite.DatabaseFiles;
import io.syncline.pages.sqlite.StorageException;
import io.syncline.storage.merge.StorageExecutors;
import io.syncline.storage.merge.WriterMode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * Loads a snapshot outside the write lock while a client saves. A copy of the replica, which makes
 * the same saves first and then loads with SQL, is the oracle. The property {@code
 * snapshots.seedCount} selects a longer run.
 */
@Tag("full")
class SnapshotLoadFuzzTest {
  private static final String SCHEMA =
      """
      CREATE TABLE job(id INTEGER PRIMARY KEY, state TEXT, note TEXT);
      CREATE INDEX job_state ON job(state DESC);
      CREATE TABLE asset(id TEXT PRIMARY KEY, state TEXT, note TEXT, label AS (state || id) STORED);
      CREATE INDEX asset_note ON asset(note) WHERE state IS NOT NULL;
      CREATE TABLE part(id TEXT COLLATE NOCASE PRIMARY KEY, state TEXT, note TEXT) WITHOUT ROWID""";
  private static final String FULL_TEXT_INDEX =
      """
      CREATE VIRTUAL TABLE local_search USING fts5(state, content='asset');
      CREATE TRIGGER local_insert AFTER INSERT ON asset BEGIN
        INSERT INTO local_search(rowid, state) VALUES (NEW.rowid, NEW.state); END;
      CREATE TRIGGER local_delete AFTER DELETE ON asset BEGIN
        INSERT INTO local_search(local_search, rowid, state) VALUES ('delete', OLD.rowid, OLD.state); END;
      CREATE TRIGGER local_update AFTER UPDATE OF state ON asset BEGIN
        INSERT INTO local_search(local_search, rowid, state) VALUES ('delete', OLD.rowid, OLD.state);
        INSERT INTO local_search(rowid, state) VALUES (NEW.rowid, NEW.state); END""";

  private static final List<String> TABLES = List.of("job", "asset", "part");
  private static final List<String> QUERIES =
      List.of(
          "SELECT * FROM job ORDER BY id",
          "SELECT * FROM asset ORDER BY id",
          "SELECT * FROM part ORDER BY id",
          "SELECT rowid, * FROM local_draft",
          "SELECT * FROM _syncline_chain",
          "SELECT * FROM _syncline_commit_point",
          "SELECT table_name, row_key, column_name, lost_value, kind, lost_time, winner_time FROM syncline_conflicts");

  @TempDir Path directory;
  private ReplicaFixture fleet;
  private Random random;
  private int concurrentSaveCount;
  private int maxSaveCount = 15;

  /** The tables that the client writes during the load. Only asset can have local triggers. */
  private List<String> savedTables = TABLES;

  /** A transaction that the client committed at {@code epochMillis}. */
  private record Save(long epochMillis, String sql) {}

  @Test
  void equalsSqlLoadAfterSameSaves() throws IOException {
    runSeeds();
  }

  @Test
  void stagesFullTextIndexBesideSavesToOtherTables() throws IOException {
    savedTables = List.of("job", "part");
    runSeeds();
  }

  @Test
  void stagesAgainAfterSaveToTableWithLocalTrigger() throws IOException {
    maxSaveCount = 2;
    runSeeds();
  }

  @Test
  void sealsSameReplacementFlagsAfterEitherLoad() throws IOException {
    runSeeds(28, 1);
  }

  private void runSeeds() throws IOException {
    runSeeds(
        Integer.getInteger("snapshots.firstSeed", 0),
        Integer.getInteger("snapshots.seedCount", 10));
  }

  private void runSeeds(int firstSeed, int seedCount) throws IOException {
    for (int seed = firstSeed; seed < firstSeed + seedCount; seed++) {
      random = new Random(seed * 0x9E3779B97F4A7C15L);
      try (ReplicaFixture fixture = new ReplicaFixture(directory)) {
        fleet = fixture;
        runSeed();
      } catch (RuntimeException | AssertionError e) {
        throw new AssertionError("seed=" + seed, e);
      }
      try (Stream<Path> files = Files.list(directory)) {
        files.forEach(DatabaseFiles::deleteDatabase);
      }
    }
    assertThat(concurrentSaveCount).isGreaterThan(seedCount);
  }

  private void runSeed() {
    fleet.publishMigration(SCHEMA);
    Replica depot = fleet.createReplica();
    Replica laptop = fleet.createReplica();
    Replica other = fleet.createReplica();
    boolean requiresFullTextIndex = !savedTables.contains("asset");
    boolean isReplacement = !requiresFullTextIndex && random.nextInt(4) == 0;
    boolean hasFullTextIndex = requiresFullTextIndex || (!isReplacement && random.nextBoolean());
    fleet.executeSql(
        laptop, "CREATE TABLE local_draft(body); CREATE INDEX local_note ON job(note)");
    if (hasFullTextIndex) {
      fleet.executeSql(
          laptop,
          random.nextBoolean()
              ? FULL_TEXT_INDEX
              : FULL_TEXT_INDEX
                  .replace(", content='asset'", "")
                  .replaceAll(
                      "INSERT[^;]*'delete'[^;]*",
                      "DELETE FROM local_search WHERE rowid = OLD.rowid"));
    }
    writeHistory(List.of(depot, laptop, other));
    Path snapshot = directory.resolve("snapshot.db");
    fleet.executeSql(laptop, createTransaction());
    fleet.executeSql(depot, createTransaction() + "; INSERT INTO job(id) VALUES (100)");
    depot.writeSnapshot(snapshot);
    Path oracleFile = directory.resolve("oracle.db");
    DatabaseFiles.copyPages(laptop.getDatabase(), oracleFile);
    Consumer<Replica> loader =
        replica -> {
          if (isReplacement) {
            replica.rebuildFromSnapshot(snapshot, () -> {});
          } else {
            replica.mergeSnapshot(snapshot);
          }
        };

    long startMillis = fleet.getEpochMillis();
    List<Save> saves = loadBesideClient(laptop, loader, hasFullTextIndex);

    fleet.advanceClock(startMillis - fleet.getEpochMillis());
    // A new instance starts a chain segment, so both files need one to seal equal batches.
    try (Replica oracle = Replica.open(oracleFile, fleet).setWriterMode(WriterMode.SQL);
        Replica reopened = Replica.open(laptop.getDatabase().getFile(), fleet)) {
      for (Save save : saves) {
        fleet.advanceClock(save.epochMillis - fleet.getEpochMillis());
        oracle.getDatabase().executeScript(save.sql);
      }
      loader.accept(oracle);
      // In replace mode, SQL seals the saves first, so its batches differ.
      compareReplicas(reopened, oracle, isReplacement ? QUERIES.subList(0, 4) : QUERIES);
      if (hasFullTextIndex) {
        String sql =
            "SELECT asset.id, hit.state FROM local_search('s* OR new') hit LEFT JOIN asset ON asset.rowid = hit.rowid ORDER BY 1";
        assertThat(ReplicaFixture.queryRows(laptop, sql))
            .isNotEmpty()
            .isEqualTo(ReplicaFixture.queryRows(oracle, sql));
      }
    }
    assertThat(ReplicaFixture.queryRows(laptop, "PRAGMA integrity_check")).containsExactly("'ok'");
    if (hasFullTextIndex) {
      fleet.executeSql(
          laptop, "INSERT INTO local_search(local_search, rank) VALUES ('integrity-check', 1)");
    }
  }

  private static void compareReplicas(Replica actual, Replica expected, List<String> queries) {
    for (int sealCount = 0; sealCount < 2; sealCount++) {
      queries.forEach(
          sql ->
              assertThat(ReplicaFixture.queryRows(actual, sql))
                  .as(sql)
                  .isEqualTo(ReplicaFixture.queryRows(expected, sql)));
      actual.sealEdits();
      expected.sealEdits();
      if (queries.equals(QUERIES)) {
        assertThat(listSealedRows(actual)).containsExactlyElementsOf(listSealedRows(expected));
      }
    }
    assertThat(actual.computeDigest().hash()).isEqualTo(expected.computeDigest().hash());
  }

  private static List<RowState> listSealedRows(Replica replica) {
    List<RowState> rows = new ArrayList<>();
    replica
        .getSealedBatches()
        .listBatches(0, Integer.MAX_VALUE)
        .forEach(batch -> batch.forEachRow((tableId, row) -> rows.add(row)));
    return rows;
  }

  /** Some batches reach only some sites, which then hold the later ones. */
  private void writeHistory(List<Replica> replicas) {
    for (int index = 0; index < 12; index++) {
      Replica author = replicas.get(random.nextInt(replicas.size()));
      Batch batch = fleet.commitBatch(author, createTransaction());
      replicas.stream()
          .filter(replica -> random.nextInt(8) > 0)
          .forEach(replica -> ReplicaFixture.mergeBatches(replica, batch));
    }
  }

  /** The client tries to save whenever the loader reads its monotonic clock or starts a task. */
  private List<Save> loadBesideClient(
      Replica laptop, Consumer<Replica> loader, boolean hasLocalTriggers) {
    Path file = laptop.getDatabase().getFile();
    try (SavingClient client = new SavingClient(file);
        Replica replica = Replica.open(file, client).setWriterMode(WriterMode.PAGE)) {
      loader.accept(replica.setExecutors(new StorageExecutors(client, 1, Runnable::run)));
      // Only a save to the table that has the local triggers aborts one of the three attempts.
      if (!hasLocalTriggers
          || !savedTables.contains("asset")
          || !client.hasSavedAfterStart
          || client.saves.size() < 3) {
        assertThat(client.hasSeenStagedCommit).as("loaded without the SQL fallback").isTrue();
      }
      client.rowidsByKey.forEach(
          (key, rowid) ->
              assertThat(
                      laptop.getDatabase().queryLong("SELECT rowid FROM asset WHERE id = ?", key))
                  .isEqualTo(rowid));
      concurrentSaveCount += client.saves.size();
      return client.saves;
    }
  }

  private final class SavingClient implements Clock, Executor, AutoCloseable {
    final List<Save> saves = new ArrayList<>();
    final Map<String, Long> rowidsByKey = new HashMap<>();
    boolean hasSeenStagedCommit;
    boolean hasSavedAfterStart;
    private final int saveInterval = 1 + random.nextInt(12);
    private final Database database;
    private long monotonicNanos;

    SavingClient(Path file) {
      database = Database.open(file, fleet);
      database.executeScript("PRAGMA busy_timeout = 0; PRAGMA synchronous = OFF");
    }

    private void trySave() {
      boolean isStaging = Files.exists(directory.resolve("snapshot.db-wal"));
      hasSeenStagedCommit |=
          isStaging && database.queryLong("SELECT 1 FROM job WHERE id = 100") != 0;
      if (!isStaging
          || hasSeenStagedCommit
          || saves.size() == maxSaveCount
          || random.nextInt(saveInterval) > 0) {
        return;
      }
      fleet.advanceClock(1_000);
      String sql = createTransaction(savedTables);
      try {
        database.executeScript(sql);
      } catch (StorageException e) {
        assertThat(e.isBusy()).as(e.getMessage()).isTrue();
        return;
      }
      String draftSql = "INSERT INTO local_draft VALUES (zeroblob(" + random.nextInt(9000) + "))";
      database.executeScript(draftSql);

      hasSavedAfterStart |= !isLoaderAwaitingFirstLock();
      saves.add(new Save(fleet.getEpochMillis(), sql + "; " + draftSql));
      String key = "new" + fleet.getEpochMillis();
      if (savedTables.contains("asset")) { // The other tables have no hidden rowid.
        rowidsByKey.put(key, database.queryLong("SELECT rowid FROM asset WHERE id = ?", key));
        assertThat(rowidsByKey.get(key)).isPositive();
      }
    }

    @Override
    public void execute(Runnable task) {
      trySave();
      task.run();
    }

    @Override
    public long getEpochMillis() {
      return fleet.getEpochMillis();
    }

    @Override
    public long getMonotonicNanos() {
      trySave();
      monotonicNanos += random.nextInt(40) == 0 ? 30_000_000 : 0;
      return monotonicNanos;
    }

    @Override
    public void close() {
      database.close();
    }
  }

  /** A save at this point precedes the state of the replica from which the load starts. */
  private static boolean isLoaderAwaitingFirstLock() {
    List<String> methodNames =
        StackWalker.getInstance()
            .walk(
                frames ->
                    frames
                        .map(frame -> frame.getClassName() + "." + frame.getMethodName())
                        .toList());
    return methodNames.contains(ReplacementTransaction.Start.class.getName() + ".<init>")
        && methodNames.stream()
            .anyMatch(
                name ->
                    name.endsWith(".WriteLock.<init>") || name.endsWith(".WriteLock.acquireLock"));
  }

  private String createTransaction() {
    return createTransaction(TABLES);
  }

  /** Returns edits of contended rows, and an insert whose key names the present time. */
  private String createTransaction(List<String> tables) {
    List<String> statements = new ArrayList<>(List.of("BEGIN IMMEDIATE"));
    for (int count = random.nextInt(25); count >= 0; count--) {
      String template =
          switch (random.nextInt(6)) {
            case 0 -> "DELETE FROM %1$s WHERE id = '%2$d'";
            case 1 -> "UPDATE %1$s SET note = printf('%%.*c', %4$d, 'n') WHERE id = '%2$d'";
            case 2, 3 -> "UPDATE %1$s SET state = 's%3$d' WHERE id = '%2$d'";
            default ->
                "INSERT OR IGNORE INTO %1$s(id, state, note) VALUES ('%2$d', 's%3$d', printf('%%.*c', %4$d, 'i'))";
          };
      statements.add(
          Text.format(
              template,
              tables.get(random.nextInt(tables.size())),
              1 + random.nextInt(12),
              random.nextInt(1000),
              random.nextInt(random.nextBoolean() ? 20 : 9000)));
    }
    statements.add(
        Text.format(
            "INSERT INTO %s(id, state) VALUES ('new%d', 'new'); COMMIT",
            tables.contains("asset") ? "asset" : "part", fleet.getEpochMillis()));
    return String.join("; ", statements);
  }
}
