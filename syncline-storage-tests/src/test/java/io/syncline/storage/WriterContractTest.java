package io.syncline.storage;

import static org.assertj.core.api.Assertions.assertThat;

import io.syncline.core.batch.Batch;
import io.syncline.core.util.Text;
import io.syncline.pages.sqlite.Database;
import io.syncline.pages.sqlite.StorageException;
import io.syncline.storage.merge.MergeResult;
import io.syncline.storage.merge.StorageExecutors;
import io.syncline.storage.merge.WriterChoice;
import io.syncline.storage.merge.WriterMode;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Gives two copies of one site the same history, one through each writer, and compares them. */
class WriterContractTest {
  private static final List<String> TABLES = List.of("job", "part", "visit");
  private static final int KEY_COUNT = 30;
  private static final String SCHEMA =
      """
      CREATE TABLE job(id INTEGER PRIMARY KEY, state TEXT, hours, note TEXT);
      CREATE INDEX job_state ON job(state COLLATE NOCASE DESC, hours) WHERE hours > 3;
      CREATE TABLE part(id TEXT PRIMARY KEY NOT NULL COLLATE NOCASE, state TEXT, hours REAL);
      CREATE INDEX part_state ON part(lower(state));
      CREATE TABLE visit(id INT PRIMARY KEY, state TEXT, hours INT, twice AS (2 * hours)) WITHOUT ROWID""";

  private final Deque<String> concurrentSql = new ArrayDeque<>();
  private ReplicaFixture fleet;
  private List<Replica> authors;
  private Replica sqlSite;
  private Replica pageSite;
  private Database application;
  @TempDir Path directory;

  @BeforeEach
  void createSites() {
    fleet = new ReplicaFixture(directory);
    fleet.publishMigration(SCHEMA);
    authors = List.of(fleet.createReplica(), fleet.createReplica());
    sqlSite = fleet.createReplica().setWriterMode(WriterMode.SQL);
    pageSite =
        Replica.create(directory.resolve("page.db"), sqlSite.getSiteId(), fleet)
            .setWriterMode(WriterMode.PAGE)
            .setExecutors(new StorageExecutors(this::runTaskBesideApplication, 1, Runnable::run));
    fleet.applyMigrations(pageSite);
    application = Database.open(pageSite.getDatabase().getFile(), fleet);
    application.executeScript("PRAGMA busy_timeout = 0; PRAGMA synchronous = OFF");
  }

  @AfterEach
  void closeSites() {
    application.close();
    pageSite.close();
    fleet.close();
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void writersAgreeBesideCommittingApplication(long seed) {
    Random random = new Random(seed);
    for (long round = 1; round <= 6; round++) {
      if (round == 3) {
        fleet.publishMigration(
            "ALTER TABLE job DROP COLUMN note; ALTER TABLE part ADD COLUMN size DEFAULT 7");
        List.of(sqlSite, pageSite).forEach(fleet::applyMigrations);
      }
      List<Batch> batches = new ArrayList<>();
      for (Replica author : authors) {
        batches.add(
            fleet.commitBatch(
                author,
                generateSql(random, 60) + "UPDATE job SET note = 'n" + round + "' WHERE id < 20"));
      }
      authors.forEach(author -> author.mergeBatches(batches, Map.of()));
      // The start of a merge removes saves without an edit, unless one with an edit precedes them.
      concurrentSql.add("INSERT INTO job(id) VALUES (" + (KEY_COUNT + round) + ")");
      Stream.generate(() -> generateSql(random, 3)).limit(8).forEach(concurrentSql::add);
      concurrentSql.forEach(sqlSite.getDatabase()::executeScript);
      // This batch is later than the application's edits, so it wins against them.
      batches.add(fleet.commitBatch(authors.get(0), generateSql(random, 60)));
      authors.get(1).mergeBatches(batches, Map.of());

      sqlSite.mergeBatches(batches, Map.of(1L, round));
      MergeResult result = pageSite.mergeBatches(batches, Map.of(1L, round));

      assertThat(result.findWriterChoice().orElseThrow().reason()).endsWith("=page");
      assertThat(concurrentSql).isEmpty();
      assertSitesAgree();
      if (random.nextBoolean()) {
        assertThat(pageSite.sealEdits()).isEqualTo(sqlSite.sealEdits());
        assertSitesAgree();
      }
    }
  }

  @Test
  void heldBatchesAreReplayedThroughPageWriter() {
    Random random = new Random(1);
    Batch first = fleet.commitBatch(authors.get(0), generateSql(random, 30));
    Batch second = fleet.commitBatch(authors.get(0), generateSql(random, 30));
    for (Replica site : List.of(sqlSite, pageSite)) {
      assertThat(site.mergeBatches(List.of(second), Map.of(1L, 1L)).getHeldEditCount())
          .isPositive();
      site.mergeBatches(List.of(first), Map.of(1L, 2L));
      assertThat(site.replayBatches().getAppliedEditCount()).isEqualTo(second.header().editCount());
    }

    assertThat(WriterChoice.findLatest(pageSite.getDatabase()).orElseThrow().reason())
        .endsWith("=page");
    assertThat(pageSite.computeDigest().hash()).isEqualTo(authors.get(0).computeDigest().hash());
    assertSitesAgree();
  }

  @Test
  void lateInsertGetsTheDefaultThatItsColumnWasCreatedWith() {
    fleet.publishMigration("CREATE TABLE meter(id INTEGER PRIMARY KEY, name TEXT)");
    fleet.applyMigrations(authors.get(0));
    Batch batch = fleet.commitBatch(authors.get(0), "INSERT INTO meter VALUES (1, 'late')");
    fleet.publishMigration("ALTER TABLE meter ADD factor INT DEFAULT 7");
    fleet.publishMigration(
        """
        CREATE TABLE rebuilt(id INTEGER PRIMARY KEY, name TEXT, factor INT DEFAULT 8);
        INSERT INTO rebuilt SELECT id, name, factor FROM meter;
        DROP TABLE meter;
        ALTER TABLE rebuilt RENAME TO meter""");

    for (Replica site : List.of(sqlSite, pageSite)) {
      fleet.applyMigrations(site);
      site.mergeBatches(List.of(batch), Map.of());
      assertThat(site.getDatabase().queryLong("SELECT factor FROM meter")).isEqualTo(7);
    }
  }

  @Test
  void insertDoesNotRequireTheDropOfAColumnThatNoVersionHas() {
    fleet.publishMigration("CREATE TABLE meter(id INTEGER PRIMARY KEY, name TEXT)");
    fleet.applyMigrations(pageSite);
    fleet.publishMigration(
        """
        CREATE TABLE rebuilt(id INTEGER PRIMARY KEY, name TEXT, size INT NOT NULL);
        INSERT INTO rebuilt SELECT id, name, coalesce(length(name), 0) FROM meter;
        DROP TABLE meter;
        ALTER TABLE rebuilt RENAME TO meter;
        ALTER TABLE meter DROP COLUMN size""");
    fleet.applyMigrations(authors.get(0));

    Batch batch = fleet.commitBatch(authors.get(0), "INSERT INTO meter VALUES (1, 'early')");

    assertThat(pageSite.mergeBatches(List.of(batch), Map.of()).getAppliedEditCount()).isEqualTo(1);
  }

  @Test
  void onlyTableWithLocalTriggerNeedsSqlWriter() {
    application.executeScript(
        """
        CREATE TABLE local_seen(id);
        CREATE TRIGGER local_job AFTER INSERT ON job BEGIN INSERT INTO local_seen VALUES (NEW.id); END""");
    Batch visit = fleet.commitBatch(authors.get(0), "INSERT INTO visit(id) VALUES (1)");
    Batch job = fleet.commitBatch(authors.get(0), "INSERT INTO job(id) VALUES (2)");

    assertThat(
            ReplicaFixture.mergeBatches(pageSite, visit).findWriterChoice().orElseThrow().writer())
        .isEqualTo("page");
    assertThat(ReplicaFixture.mergeBatches(pageSite, job).findWriterChoice())
        .contains(new WriterChoice("sql", "table job has a local trigger"));
    assertThat(application.queryLong("SELECT id FROM local_seen")).isEqualTo(2);
  }

  @Test
  void schemaChangeDuringPlanningFallsBackToSqlWriter() {
    Batch batch = fleet.commitBatch(authors.get(0), generateSql(new Random(1), 30));
    concurrentSql.addAll(List.of("SELECT 1", "SELECT 1", "CREATE INDEX local_hours ON job(hours)"));

    WriterChoice choice =
        ReplicaFixture.mergeBatches(pageSite, batch).findWriterChoice().orElseThrow();

    assertThat(choice.reason()).startsWith("the page writer aborted").contains("schema");
    assertThat(pageSite.computeDigest().hash()).isEqualTo(authors.get(0).computeDigest().hash());
    assertThat(ReplicaFixture.queryRows(pageSite, "PRAGMA integrity_check"))
        .containsExactly("'ok'");
  }

  @Test
  void largeMergeReturnsToPageWriterAfterAbort() {
    final String insertSql =
        "WITH n(i) AS (SELECT %d UNION ALL SELECT i + 1 FROM n LIMIT %d) INSERT INTO visit(id) SELECT i FROM n";
    Batch first = fleet.commitBatch(authors.get(0), Text.format(insertSql, 1, 4_000));
    Batch second = fleet.commitBatch(authors.get(0), Text.format(insertSql, 5_000, 5_000));
    concurrentSql.addAll(List.of("SELECT 1", "SELECT 1", "CREATE INDEX local_hours ON job(hours)"));

    MergeResult result = ReplicaFixture.mergeBatches(pageSite, first, second);

    assertThat(concurrentSql).isEmpty();
    assertThat(result.findWriterChoice().orElseThrow().writer()).isEqualTo("page");
    assertThat(pageSite.computeDigest().hash()).isEqualTo(authors.get(0).computeDigest().hash());
  }

  static LongStream listSeeds() {
    return LongStream.range(0, Integer.getInteger("syncline.contract.seeds", 4));
  }

  /**
   * Commits the application's next transaction after each task that ends outside the write lock.
   */
  private void runTaskBesideApplication(Runnable task) {
    task.run();
    fleet.advanceClock(-1_000);
    try {
      if (!concurrentSql.isEmpty()) {
        application.runInTransaction(() -> application.executeScript(concurrentSql.remove()));
      }
    } catch (StorageException e) {
      assertThat(e.isBusy()).as(e.getMessage()).isTrue();
    } finally {
      fleet.advanceClock(1_000);
    }
  }

  /** Each statement writes one row, because the copies may scan rows in different rowid order. */
  private static String generateSql(Random random, int statementCount) {
    StringBuilder sql = new StringBuilder("SAVEPOINT edits;");
    for (int index = 0; index < statementCount; index++) {
      String template =
          switch (random.nextInt(6)) {
            case 0, 1 -> "REPLACE INTO %s(id, state, hours) VALUES (%d, '%s', %d);";
            case 2 -> "INSERT OR IGNORE INTO %s(id, state, hours) VALUES (%d, '%s', %d);";
            case 3 -> "UPDATE %1$s SET state = '%3$s' WHERE id = %2$d;";
            case 4 -> "UPDATE %1$s SET hours = %4$d WHERE id = %2$d;";
            default -> "DELETE FROM %s WHERE id = %d;";
          };
      String state = ("S" + random.nextInt(50)).repeat(random.nextInt(20) == 0 ? 2_000 : 10);
      sql.append(
          Text.format(
              template,
              TABLES.get(random.nextInt(TABLES.size())),
              random.nextInt(KEY_COUNT),
              state,
              random.nextInt(9)));
    }
    return sql + "RELEASE edits;";
  }

  private void assertSitesAgree() {
    WriterComparison.assertSitesAgree(pageSite, sqlSite);
  }
}
