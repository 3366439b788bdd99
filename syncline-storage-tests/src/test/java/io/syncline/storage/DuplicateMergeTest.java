package io.syncline.storage;

import static io.syncline.storage.ReplicaFixture.mergeBatches;
import static io.syncline.storage.ReplicaFixture.queryRows;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.syncline.core.batch.Batch;
import io.syncline.core.util.Text;
import io.syncline.pages.sqlite.Database;
import io.syncline.pages.sqlite.StorageException;
import io.syncline.storage.merge.WriterChoice;
import io.syncline.storage.merge.WriterMode;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * After every writer of rows, each enforcing index must be valid and hold one row of each value:
 * the one with the smallest key.
 */
class DuplicateMergeTest {
  /** {@code keyFormat} turns a number into the SQL of a key. */
  private record TableShape(String definition, String keyFormat) {}

  private static final List<TableShape> SHAPES =
      List.of(
          new TableShape("(id INTEGER PRIMARY KEY, %s)", "%d - 3"),
          new TableShape(
              "(id TEXT NOT NULL COLLATE NOCASE PRIMARY KEY, %s)",
              "'K,''' || char(0) || printf('%%.*c', %d + 1, 'x')"),
          new TableShape(
              "(id BLOB NOT NULL, %s, PRIMARY KEY(id DESC)) WITHOUT ROWID", "zeroblob(1020 + %d)"),
          new TableShape("(id REAL NOT NULL PRIMARY KEY, %s)", "(%d - 4) * 0.37"),
          new TableShape("(id REAL NOT NULL PRIMARY KEY, %s)", "%d * 0.0003"),
          new TableShape(
              "(id INT, region TEXT DEFAULT 'r', %s, PRIMARY KEY(region, id)) WITHOUT ROWID",
              "%d"));
  private static final String COLUMNS = "a INT UNIQUE, b TEXT COLLATE NOCASE UNIQUE, note";
  private static final List<String> MIGRATIONS =
      List.of(
          "ALTER TABLE t ADD COLUMN extra",
          "UPDATE t SET a = a % 3",
          "CREATE UNIQUE INDEX by_length ON t(length(b) DESC) WHERE a > 0",
          "ALTER TABLE t DROP COLUMN extra");

  @TempDir Path directory;
  private ReplicaFixture fleet;

  @BeforeEach
  void createFleet() {
    fleet = new ReplicaFixture(directory);
  }

  @AfterEach
  void closeFleet() {
    fleet.close();
  }

  static IntStream listSeeds() {
    return IntStream.range(0, Integer.getInteger("unique.seedCount", SHAPES.size()));
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void keepsIndexesValidInGeneratedHistory(int seed) {
    Random random = new Random(seed);
    TableShape shape = SHAPES.get(seed % SHAPES.size());
    fleet.publishMigration("CREATE TABLE t" + Text.format(shape.definition, COLUMNS));
    List<Replica> sites =
        List.of(
            fleet.createReplica().setWriterMode(WriterMode.SQL),
            fleet.createReplica().setWriterMode(WriterMode.PAGE));
    for (int round = 0; round < 4 * MIGRATIONS.size() + 3; round++) {
      for (Replica site : sites) {
        writeRows(site, shape, random, 6);
        site.sealEdits();
        site.writeSnapshot(getSnapshotFile(site));
      }
      for (Replica site : sites) {
        writeRows(site, shape, random, random.nextInt(3));
        Replica source = sites.get(1 - sites.indexOf(site));
        switch (random.nextInt(6)) {
          case 0 -> site.mergeSnapshot(getSnapshotFile(source));
          case 1 -> site.rebuildFromSnapshot(getSnapshotFile(source), () -> {});
          default -> pullBatches(site, source);
        }
        assertIndexesAreMinimal(site);
      }
      if (round % 4 == 3) {
        fleet.publishMigration(MIGRATIONS.get(round / 4));
        for (Replica site : sites) {
          fleet.applyMigrations(site);
          assertThat(site.getSchema().getMigrationFailure()).isEmpty();
          assertIndexesAreMinimal(site);
        }
      }
    }
    sites.forEach(Replica::sealEdits);
    pullBatches(sites.get(0), sites.get(1));
    pullBatches(sites.get(1), sites.get(0));
    String query = "SELECT * FROM t ORDER BY id";
    assertThat(queryRows(sites.get(0), query)).isEqualTo(queryRows(sites.get(1), query));
    assertIndexesAreMinimal(fleet.joinFrom(sites.get(0)));
  }

  /**
   * The counts lie on both sides of the bucket size and the sample size, and below the length
   * limit.
   */
  @ParameterizedTest
  @CsvSource({"SQL, 128", "PAGE, 129", "SQL, 257", "PAGE, 257", "PAGE, 25000"})
  void mergesImportOfTwoSites(WriterMode mode, int rowCount) {
    Replica site = mergeImports(mode, rowCount);

    assertThat(WriterChoice.findLatest(site.getDatabase()).orElseThrow().writer())
        .isEqualToIgnoringCase(mode.name());
    assertThat(countDuplicates(site)).isEqualTo(2L * rowCount);
    assertIndexesAreMinimal(site);

    fleet.commitBatch(site, "DELETE FROM t WHERE id <= " + rowCount);
    assertIndexesAreMinimal(site);
  }

  /** These keys would need 2 MB of SQL, with which sqlite-jdbc could not open the file. */
  @ParameterizedTest
  @CsvSource({"SQL", "PAGE"})
  void exemptsAllRowsWhileKeysExceedLengthLimit(WriterMode mode) {
    fleet.publishMigration("CREATE TABLE t(id TEXT NOT NULL PRIMARY KEY, " + COLUMNS + ")");
    Replica site = fleet.createReplica().setWriterMode(mode);
    String sql =
        "WITH n(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n WHERE i < 1000)"
            + " INSERT INTO t SELECT printf('%%01000d', i + %d), i, 'b' || i, NULL FROM n";
    fleet.commitBatch(site, Text.format(sql, 1000));
    mergeBatches(site, fleet.commitBatch(fleet.createReplica(), Text.format(sql, 0)));

    assertThat(WriterChoice.findLatest(site.getDatabase()).orElseThrow().writer())
        .isEqualToIgnoringCase(mode.name());
    assertThat(countDuplicates(site)).isEqualTo(2_000);
    assertThat(queryRows(fleet.joinFrom(site), "PRAGMA integrity_check")).containsExactly("'ok'");
    assertThatThrownBy(
            () -> fleet.executeSql(site, "INSERT INTO t(id, a) VALUES ('x', -1), ('y', -1)"))
        .hasMessageContaining("UNIQUE constraint failed: t.a");

    fleet.executeSql(site, "DELETE FROM t WHERE id + 0 <= 999");
    for (int index = 0; index < 17; index++) {
      fleet.commitBatch(site, "UPDATE t SET note = " + index + " WHERE a = 1");
    }
    assertIndexesAreMinimal(site);
  }

  @Test
  void appliesEachClauseToWholeGroup() {
    Replica site = mergeImports(WriterMode.SQL, 3);

    fleet.executeSql(
        site,
        """
        INSERT OR IGNORE INTO t VALUES (7, 1, NULL, 'ignored');
        INSERT INTO t VALUES (7, 1, NULL, NULL) ON CONFLICT DO UPDATE SET note = 'upserted';
        REPLACE INTO t VALUES (8, 2, NULL, 'replaced');
        REPLACE INTO t VALUES (6, 3, NULL, 'saved')""");

    assertThat(queryRows(site, "SELECT id, note FROM t ORDER BY id"))
        .containsExactly("1,'upserted'", "4,NULL", "6,'saved'", "8,'replaced'");
  }

  @Test
  void checksResolvedRowBeforeItsRelease() {
    Replica site = mergeImports(WriterMode.SQL, 2);
    fleet.executeSql(site, "DELETE FROM t WHERE id = 1; INSERT OR IGNORE INTO t(a) VALUES (1)");

    for (String sql :
        List.of(
            "INSERT INTO t(a) VALUES (1)",
            "INSERT OR FAIL INTO t(a) VALUES (1)",
            "UPDATE t SET a = 2 WHERE id = 3")) {
      assertThatThrownBy(() -> fleet.executeSql(site, sql))
          .hasMessageContaining("UNIQUE constraint failed: t.a");
    }
    assertThat(queryRows(site, "SELECT id FROM t WHERE a = 1")).containsExactly("3");
  }

  @Test
  void abortsReplaceOfGroupWhileForeignKeyLacksParent() {
    Replica site = mergeImports(WriterMode.SQL, 1);
    fleet.publishMigration(
        """
        CREATE TABLE offer(id INTEGER PRIMARY KEY);
        CREATE TABLE line(id INTEGER PRIMARY KEY, t_id REFERENCES t ON DELETE CASCADE, offer_id REFERENCES offer)""");
    fleet.publishMigration("DROP TABLE offer");
    fleet.applyMigrations(site);

    fleet.executeSql(site, "PRAGMA foreign_keys = ON; INSERT INTO t(id, a) VALUES (3, 9)");
    assertThatThrownBy(
            () -> fleet.executeSql(site, "PRAGMA foreign_keys = OFF; REPLACE INTO t(a) VALUES (1)"))
        .hasMessageContaining("UNIQUE constraint failed: t.a");
    assertThat(queryRows(site, "SELECT id FROM t ORDER BY id")).containsExactly("1", "2", "3");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "ALTER TABLE t RENAME id TO number; ALTER TABLE t DROP note",
        "(id TEXT NOT NULL PRIMARY KEY, a INT UNIQUE, b TEXT COLLATE NOCASE UNIQUE, note)",
        "(number INTEGER PRIMARY KEY, a TEXT UNIQUE, b TEXT UNIQUE, note)",
        "(id INTEGER PRIMARY KEY, a INT UNIQUE, b TEXT COLLATE NOCASE UNIQUE, note) WITHOUT ROWID",
        "(id INTEGER PRIMARY KEY, a INT UNIQUE, b TEXT COLLATE RTRIM UNIQUE, note)"
      })
  void migratesTableWithDuplicates(String change) {
    Replica site = mergeImports(WriterMode.SQL, 2);
    fleet.commitBatch(site, "INSERT INTO t VALUES (9, 9, 'b1 ', NULL)");
    Replica online = fleet.joinFrom(site).setWriterMode(WriterMode.PAGE);
    fleet.publishMigration(
        change.startsWith("(")
            ? "CREATE TABLE new_t"
                + change
                + "; INSERT INTO new_t SELECT * FROM t; DROP TABLE t; ALTER TABLE new_t RENAME TO t"
            : change);

    for (Replica replica : List.of(site, online)) {
      fleet.applyMigrations(replica);
      assertThat(replica.getSchema().getMigrationFailure()).isEmpty();
      assertIndexesAreMinimal(replica);
    }
  }

  private Replica mergeImports(WriterMode mode, int rowCount) {
    fleet.publishMigration("CREATE TABLE t(id INTEGER PRIMARY KEY, " + COLUMNS + ")");
    Replica site = fleet.createReplica().setWriterMode(mode);
    String sql =
        "WITH n(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n WHERE i < %d)"
            + " INSERT INTO t SELECT i + %d, i, 'b' || i, NULL FROM n";
    fleet.commitBatch(site, Text.format(sql, rowCount, rowCount));
    mergeBatches(site, fleet.commitBatch(fleet.createReplica(), Text.format(sql, rowCount, 0)));
    return site;
  }

  private Path getSnapshotFile(Replica site) {
    return directory.resolve("snapshot" + site.getSiteId());
  }

  private static void pullBatches(Replica site, Replica source) {
    site.mergeBatches(
        source.getSealedBatches().listBatches(0, 1_000).stream()
            .map(batch -> Batch.decode(batch.getEncoded().readAll()))
            .toList(),
        Map.of());
    assertThat(WriterChoice.findLatest(site.getDatabase()).toString()).doesNotContain("aborted");
  }

  /** No local write may add a duplicate, and OR IGNORE and OR REPLACE never fail. */
  private void writeRows(Replica site, TableShape shape, Random random, int statementCount) {
    for (int index = 0; index < statementCount; index++) {
      String key = Text.format(shape.keyFormat, random.nextInt(12));
      String action = List.of("ABORT", "FAIL", "IGNORE", "REPLACE").get(random.nextInt(4));
      String a = "nullif(" + random.nextInt(8) + ", 0)";
      String b = List.of("'x'", "'X'", "'yy'", "'z'", "NULL", "NULL").get(random.nextInt(6));
      String sql =
          switch (random.nextInt(7)) {
            case 0 -> "DELETE FROM t WHERE id = " + key;
            case 1 -> Text.format("UPDATE OR %s t SET a = %s WHERE id = %s", action, a, key);
            case 2 -> Text.format("UPDATE OR %s t SET b = %s WHERE id = %s", action, b, key);
            case 3 -> Text.format("UPDATE OR %s t SET id = %s WHERE a = %s", action, key, a);
            default ->
                Text.format("INSERT OR %s INTO t(id, a, b) VALUES (%s, %s, %s)", action, key, a, b);
          };
      long duplicateCount = countDuplicates(site);
      try {
        fleet.executeSql(site, sql);
      } catch (StorageException e) {
        assertThat(e).as(sql).hasMessageContaining("UNIQUE constraint failed");
        assertThat(action).as(sql).isIn("ABORT", "FAIL");
      }
      assertThat(countDuplicates(site)).as(sql).isLessThanOrEqualTo(duplicateCount);
    }
  }

  private static long countDuplicates(Replica site) {
    return site.getDatabase()
        .queryLong("SELECT count(a) - count(DISTINCT a) + count(b) - count(DISTINCT b) FROM t");
  }

  /** integrity_check misses a surplus entry of a partial index, so this also counts the entries. */
  private static void assertIndexesAreMinimal(Replica site) {
    Database database = site.getDatabase();
    assertThat(queryRows(site, "PRAGMA integrity_check")).containsExactly("'ok'");
    assertThat(site.getSchema().findDrift()).isEmpty();
    for (String column : List.of("a", "b")) {
      String namePattern = "_syncline_enforce_unique_*t_" + column + "*";
      long valueCount = database.queryLong("SELECT count(DISTINCT " + column + ") FROM t");
      // The overflow token exempts every row with a long or inexact key.
      boolean hasOverflowToken =
          database.queryLong(
                  "SELECT instr(sql, ',?,') FROM sqlite_schema WHERE name GLOB ?", namePattern)
              > 0;
      assertThat(database.queryLong("SELECT sum(ncell) FROM dbstat WHERE name GLOB ?", namePattern))
          .as("entry count of column %s", column)
          .isBetween(hasOverflowToken ? 0 : valueCount, valueCount);
    }
  }
}
