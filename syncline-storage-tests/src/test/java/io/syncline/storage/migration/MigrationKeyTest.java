package io.syncline.storage.migration;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.syncline.core.row.Timestamp;
import io.syncline.core.schema.SchemaRefusedException;
import io.syncline.core.util.Text;
import io.syncline.pages.sqlite.Database;
import io.syncline.storage.Replica;
import io.syncline.storage.capture.KeyLayout;
import io.syncline.storage.row.GarbageCollectionHorizon;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.SplittableRandom;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The keys of the rows that a migration inserts. */
class MigrationKeyTest {
  private static final String SERIES =
      "WITH RECURSIVE n(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n LIMIT 17000) ";
  private static final String REBUILD =
      """
      CREATE TABLE copy(id INTEGER PRIMARY KEY, number INT);
      INSERT INTO copy SELECT * FROM job; DROP TABLE job; ALTER TABLE copy RENAME TO job;
      """;

  private static final String REUSE = "PRAGMA syncline_keys = 'REUSE ON state';";
  private static final String CONTINUE = "PRAGMA syncline_keys = 'CONTINUE ON state';";
  private static final String INSERT = "INSERT INTO state(name) VALUES ('new')";

  private MigrationFleet fleet;

  @BeforeEach
  void createFleet(@TempDir Path directory) {
    fleet = new MigrationFleet(directory);
    fleet.migrate(
        "CREATE TABLE job(id INTEGER PRIMARY KEY, number INT); CREATE TABLE event(id INTEGER PRIMARY KEY, job_id INT, number INT)");
    fleet.editRows(
        fleet.laptop, "INSERT INTO job DEFAULT VALUES; INSERT INTO event DEFAULT VALUES");
    fleet.syncAll();
  }

  @AfterEach
  void closeFleet() {
    fleet.close();
  }

  @ParameterizedTest
  @ValueSource(strings = {"", REBUILD})
  void triggersSeeFinalKeysOfInsertLongerThanRun(String prefix) {
    fleet.migrate(
        prefix
            + """
            CREATE TRIGGER created AFTER INSERT ON job BEGIN INSERT INTO event VALUES (NULL, new.id, new.number); END;
            CREATE TEMP TRIGGER checked BEFORE INSERT ON job BEGIN SELECT RAISE(ABORT, 'no number') WHERE new.number IS NULL; END;
            """
            + SERIES
            + "INSERT OR ABORT INTO job(number) SELECT i FROM n; DROP TRIGGER checked");
    assertRows("SELECT count(*) FROM job JOIN event USING (number) WHERE job.id = job_id", "17000");
    assertThat(
            fleet
                .laptop
                .getDatabase()
                .queryList(
                    "SELECT id FROM job WHERE number UNION ALL SELECT id FROM event WHERE number",
                    row -> row.getLong(0)))
        .hasSize(34_000)
        .allMatch(key -> KeyLayout.isKeyOfSite(key, 0));
  }

  @Test
  void keepsConsecutiveExplicitKeys() {
    fleet.migrate(
        "INSERT INTO job(number) VALUES (0);"
            + SERIES
            + "INSERT INTO job SELECT id + i, i FROM n, job WHERE number = 0");
    assertRows(
        "SELECT count(*), count(DISTINCT id - number) FROM job WHERE number >= 0", "17001,1");
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "CREATE TRIGGER checked BEFORE INSERT ON event BEGIN SELECT 1; END;"})
  void preservesLastRowidAndChangeCount(String prefix) {
    fleet.migrate(
        prefix
            + "INSERT INTO job(number) VALUES (1), (2), (3); INSERT INTO event VALUES (NULL, last_insert_rowid(), changes())");
    assertRows("SELECT job.number, event.number FROM job JOIN event ON job.id = job_id", "3,3");
  }

  /**
   * Every rebuild uses the name scratch, and one of each table's rebuilds inserts a row at a random
   * point.
   */
  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 4, 5, 6})
  void separatesTablesThatShareTemporaryName(int seed) {
    Random random = new Random(seed);
    List<String> names = new ArrayList<>(List.of("part", "tool", "zone"));
    Collections.shuffle(names, random);
    List<Integer> deletedKeys = List.of(5, 90, 0);
    StringBuilder schemaSql = new StringBuilder();
    List<String> rebuilds = new ArrayList<>();
    for (String name : names) {
      schemaSql.append(
          Text.format(
              "CREATE TABLE %1$s(id INTEGER PRIMARY KEY, name); INSERT INTO %1$s VALUES (1, 'kept'), (%2$d, 'deleted');",
              name, deletedKeys.get(names.indexOf(name))));
      int rebuildCount = 1 + random.nextInt(2);
      int insertIndex = random.nextInt(3 * rebuildCount);
      StringBuilder sql = new StringBuilder();
      for (int index = 0; index < rebuildCount; index++) {
        boolean renamesFirst = random.nextBoolean();
        List<String> steps =
            renamesFirst
                ? List.of(
                    "",
                    "ALTER TABLE @ RENAME TO scratch; CREATE TABLE @(id INTEGER PRIMARY KEY, name); INSERT INTO @ SELECT * FROM scratch;",
                    "DROP TABLE scratch;")
                : List.of(
                    "",
                    "DROP TABLE IF EXISTS scratch; CREATE TABLE scratch(id INTEGER PRIMARY KEY, name); INSERT INTO scratch SELECT * FROM @;",
                    "DROP TABLE @; ALTER TABLE Scratch RENAME TO @;");
        for (int stepIndex = 0; stepIndex < 3; stepIndex++) {
          sql.append(steps.get(stepIndex));
          if (3 * index + stepIndex == insertIndex) {
            sql.append(
                Text.format(
                    "INSERT INTO %s(name) VALUES ('new');",
                    stepIndex == 1 && !renamesFirst ? "scratch" : "@"));
          }
        }
      }
      rebuilds.add(sql.toString().replace("@", name));
    }
    fleet.migrate(schemaSql.toString());
    names.forEach(
        name -> fleet.editRows(fleet.headquarters, "DELETE FROM " + name + " WHERE id <> 1"));
    Collections.shuffle(rebuilds, random);
    String sql = String.join("", rebuilds) + CONTINUE.replace("state", names.get(0));

    assertRefused(sql, names.get(1));
    fleet.migrate(sql + REUSE.replace("state", names.get(1)));

    assertRows(
        Text.format(
            "SELECT max(a.id), max(b.id), max(c.id) FROM %s a, %s b, %s c",
            names.get(0), names.get(1), names.get(2)),
        "6,2,2");
  }

  @Test
  void doesNotReuseDeletedKeyAfterRebuild() {
    fleet.migrate("INSERT INTO job(number) VALUES (1), (2)");
    fleet.editRows(fleet.headquarters, "DELETE FROM job WHERE number = 2");
    fleet.editRows(fleet.laptop, "UPDATE job SET number = 9 WHERE number = 2");
    long deletedKey = fleet.laptop.getDatabase().queryLong("SELECT max(id) FROM job");
    fleet.migrate(REBUILD + "INSERT INTO job(number) VALUES (3)");
    assertRows("SELECT number FROM job WHERE id > " + deletedKey, "3");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "ALTER TABLE part RENAME TO item; INSERT INTO item(name) VALUES ('new')",
        """
    CREATE TABLE copy(id INTEGER PRIMARY KEY, name TEXT); INSERT INTO copy SELECT * FROM part;
    INSERT INTO copy(name) VALUES ('new');
    DROP TABLE part; ALTER TABLE copy RENAME TO part; ALTER TABLE part RENAME TO item"""
      })
  void doesNotReuseDeletedKeyUnderAnotherTableName(String sql) {
    fleet.migrate(
        "CREATE TABLE part(id INTEGER PRIMARY KEY, name TEXT); INSERT INTO part VALUES (1, 'a'), (2, 'b')");
    fleet.editRows(fleet.headquarters, "DELETE FROM part WHERE id = 2");
    assertRefused(sql, "part");
    fleet.migrate("PRAGMA syncline_keys = 'continue on \"Part\"';" + sql);

    assertRows("SELECT id FROM item WHERE name = 'new'", "3");
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "AUTOINCREMENT"})
  void refilledTableGetsKeysOfPlainSqlite(String keyword) {
    fleet.migrate("CREATE TABLE state(id INTEGER PRIMARY KEY " + keyword + ", name TEXT)");
    fleet.editRows(fleet.headquarters, "INSERT INTO state VALUES (1, 'open'), (2, 'done')");
    fleet.migrate(
        (keyword.isEmpty() ? REUSE : "")
            + "DELETE FROM state; INSERT INTO state(name) VALUES ('Open'), ('Done');".repeat(2));
    assertRows(
        "SELECT * FROM state",
        TestSite.queryRows(fleet.plain, "SELECT * FROM state").toArray(String[]::new));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "DELETE FROM state;",
        "DELETE FROM state; INSERT INTO state VALUES (0, 'none');",
        "DROP TABLE state; CREATE TABLE state(id INTEGER PRIMARY KEY, name TEXT);"
      })
  void refilledTableReusesDeletedKeys(String clearSql) {
    fleet.migrate(
        "CREATE TABLE state(id INTEGER PRIMARY KEY, name TEXT); INSERT INTO state(name) VALUES ('open'), ('obsolete')");
    fleet.editRows(fleet.headquarters, "DELETE FROM state WHERE id = 2");
    fleet.migrate(
        REUSE
            + clearSql
            + "INSERT INTO state(name) VALUES ('a'); CREATE INDEX state_name ON state(name); INSERT INTO state(name) VALUES ('b'), ('c')");
    assertRows("SELECT id || name FROM state WHERE id ORDER BY id", "'1a'", "'2b'", "'3c'");
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "DELETE FROM state WHERE id = 2", "DELETE FROM state"})
  void refilledAutoincrementTableContinuesAfterMergedKeys(String earlierSql) {
    fleet.migrate("CREATE TABLE state(id INTEGER PRIMARY KEY AUTOINCREMENT, name TEXT)");
    fleet.editRows(fleet.laptop, "INSERT INTO state VALUES (1, 'open'), (2, 'done')");
    fleet.syncAll();
    if (!earlierSql.isEmpty()) {
      fleet.migrate(earlierSql);
    }
    fleet.migrate("DELETE FROM state; INSERT INTO state(name) VALUES ('Open'), ('Done')");
    assertRows("SELECT id FROM state ORDER BY id", "3", "4");
  }

  @Test
  void refilledAutoincrementTableAvoidsKeyRunsOfSites() {
    fleet.migrate("CREATE TABLE state(id INTEGER PRIMARY KEY AUTOINCREMENT, name TEXT)");
    fleet.editRows(fleet.laptop, "INSERT INTO state(name) VALUES ('open')");
    fleet.syncAll();
    long mergedKey = fleet.laptop.getDatabase().queryLong("SELECT id FROM state");
    fleet.migrate("DELETE FROM state; INSERT INTO state(name) VALUES ('Open')");
    assertThat(fleet.laptop.getDatabase().queryLong("SELECT id FROM state"))
        .isGreaterThan(mergedKey)
        .matches(key -> KeyLayout.isKeyOfSite(key, 0));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "DELETE FROM state; DELETE FROM sqlite_sequence",
        "DELETE FROM state; DELETE FROM sqlite_sequence | DELETE FROM state",
        "DELETE FROM state; DELETE FROM sqlite_sequence | INSERT INTO state DEFAULT VALUES; DELETE FROM state",
        "DELETE FROM state | UPDATE sqlite_sequence SET seq = 1 WHERE name = 'state'",
        "UPDATE sqlite_sequence SET seq = 1000 WHERE name = 'state'",
        "UPDATE sqlite_sequence SET seq = 1000 | UPDATE sqlite_sequence SET seq = seq - 500",
        "INSERT INTO state VALUES (1000, ''); DELETE FROM state WHERE id = 1000",
        "UPDATE sqlite_sequence SET seq = 1000 | DELETE FROM state"
      })
  void laterMigrationContinuesRecordedCounter(String files) {
    createStateTable("AUTOINCREMENT");
    for (String sql : files.split("\\|", -1)) {
      fleet.migrate(REUSE + sql);
    }

    fleet.migrate(REUSE + INSERT);

    String query = "SELECT * FROM state";
    assertRows(query, TestSite.queryRows(fleet.plain, query).toArray(String[]::new));
  }

  @ParameterizedTest
  @CsvSource({"'', 0", "'', 1", "AUTOINCREMENT, 0", "AUTOINCREMENT, 1"})
  void doesNotReuseKeyDeletedAfterClearingMigration(String keyword, int siteIndex) {
    createStateTable(keyword);
    Replica site = fleet.replicas.get(siteIndex);
    fleet.editRows(site, "UPDATE state SET name = 'old'");
    fleet.migrate("DELETE FROM state;" + (keyword.isEmpty() ? "" : "DELETE FROM sqlite_sequence"));
    fleet.editRows(site, "INSERT INTO state VALUES (1, 'temporary')");
    fleet.syncAll();
    fleet.editRows(site, "DELETE FROM state");
    fleet.syncAll();
    assertRefused(INSERT, "state");
    fleet.migrate(CONTINUE + INSERT);

    assertRows("SELECT id FROM state", "3");
  }

  @ParameterizedTest
  @CsvSource({"1, 3", "3, 4"})
  void doesNotReuseKeyOfLateInsert(int lateKey, String expectedKey) {
    createStateTable("");
    fleet.laptop.getSchema().setPin(fleet.laptop.getSchema().getVersion());
    fleet.migrate("DELETE FROM state");
    fleet.editRows(fleet.laptop, "REPLACE INTO state VALUES (" + lateKey + ", 'temporary')");
    fleet.syncAll();
    fleet.editRows(fleet.laptop, "DELETE FROM state WHERE name = 'temporary'");
    fleet.editRows(fleet.laptop, "DELETE FROM state WHERE id = 2");
    fleet.syncAll();
    fleet.laptop.getSchema().clearPin();
    assertRefused(INSERT, "state");
    fleet.migrate(CONTINUE + INSERT);

    assertRows("SELECT id FROM state", expectedKey);
  }

  @Test
  void conditionalDeleteAfterReseedingDoesNotReleaseKeys() {
    createStateTable("");
    fleet.migrate(REUSE + "DELETE FROM state; INSERT INTO state(name) VALUES ('Open'), ('Done')");
    fleet.editRows(fleet.headquarters, "DELETE FROM state WHERE id = 1");
    fleet.migrate("DELETE FROM state WHERE id = 2");
    assertRefused(INSERT, "state");
    fleet.migrate(CONTINUE + INSERT);

    assertRows("SELECT id FROM state", "3");
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "AUTOINCREMENT"})
  @Tag("full")
  void generatedHistoryNeitherReusesNorSkipsKeyUnlessFileSaysSo(String keyword) {
    createStateTable(keyword);
    SplittableRandom random = new SplittableRandom(1);
    String maxKeyQuery = "SELECT max(id) FROM state";
    long mark = 2;
    int refusalCount = 0;
    for (int step = 0; step < 30; step++) {
      String deleteSql =
          "DELETE FROM state"
              + (random.nextBoolean() ? "" : " WHERE id > " + random.nextLong(mark + 1))
              + ";";
      String prefix = "";
      switch (random.nextInt(5)) {
        case 0 ->
            fleet.migrate(deleteSql + (keyword.isEmpty() ? "" : "DELETE FROM sqlite_sequence"));
        case 1 -> fleet.editRows(fleet.replicas.get(random.nextInt(2)), deleteSql);
        case 2 -> prefix = deleteSql;
        default -> {}
      }
      fleet.syncAll();
      String pragma = "";
      try {
        fleet.migrate(prefix + INSERT);
      } catch (SchemaRefusedException e) {
        assertThat(e).hasMessageContaining("its largest was " + mark);
        refusalCount++;
        pragma = random.nextBoolean() ? REUSE : CONTINUE;
        fleet.migrate(pragma + prefix + INSERT);
      }
      long key = fleet.laptop.getDatabase().queryLong(maxKeyQuery);
      long plainKey = fleet.plain.queryLong(maxKeyQuery);
      assertThat(pragma.isEmpty()).as("step=%d", step).isEqualTo(plainKey > mark);
      assertThat(key).as("step=%d", step).isEqualTo(pragma.equals(CONTINUE) ? mark + 1 : plainKey);
      fleet.plain.execute("DELETE FROM state WHERE id = ?", plainKey);
      fleet.plain.execute("INSERT INTO state VALUES (?, 'new')", key);
      mark = Math.max(mark, key);
    }
    assertThat(refusalCount).isGreaterThan(2);
  }

  @Test
  void refusesAssignedKeyWhileMarkIsUnknown() {
    createStateTable("");
    Database database = fleet.headquarters.getDatabase();
    database.runInTransaction(
        () -> new GarbageCollectionHorizon(Timestamp.toClock(1), 0).storeHorizon(database));

    assertRefused(INSERT, "state");
    fleet.migrate(CONTINUE + INSERT);

    assertRows("SELECT id > " + KeyLayout.MIN_ASSIGNED_KEY + " FROM state WHERE name = 'new'", "1");
  }

  @Test
  void listsLateEditOfRowWhoseKeyIsReused() {
    createStateTable("");
    fleet.editRows(fleet.laptop, "UPDATE state SET name = 'late' WHERE id = 1");
    fleet.migrate(REUSE + "DELETE FROM state;" + INSERT);
    assertThat(MigrationFleet.listMissedEdits(fleet.laptop)).hasSize(1);
  }

  @Test
  void refusesPolicyForUnknownTable() {
    assertThatThrownBy(() -> fleet.migrate(REUSE))
        .hasMessageContaining("no replicated table is named state");
  }

  private void assertRefused(String sql, String tableName) {
    assertThatThrownBy(() -> fleet.migrate(sql))
        .isInstanceOf(SchemaRefusedException.class)
        .hasMessageContaining("PRAGMA syncline_keys = 'CONTINUE ON " + tableName + "'");
  }

  private void createStateTable(String keyword) {
    fleet.migrate(
        "CREATE TABLE state(id INTEGER PRIMARY KEY "
            + keyword
            + ", name TEXT); INSERT INTO state(name) VALUES ('open'), ('done')");
  }

  private void assertRows(String query, String... expectedRows) {
    for (Replica site : fleet.replicas) {
      assertThat(TestSite.queryRows(site.getDatabase(), query)).containsExactly(expectedRows);
    }
  }
}
