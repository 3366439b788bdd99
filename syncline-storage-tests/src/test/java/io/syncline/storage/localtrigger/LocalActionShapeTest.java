package io.syncline.storage.localtrigger;

import static io.syncline.storage.migration.TestSite.queryRows;
import static org.assertj.core.api.Assertions.assertThat;

import io.syncline.core.util.Text;
import io.syncline.pages.sqlite.Database;
import io.syncline.storage.migration.MigrationFleet;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * The foreign-key actions of a merge leave the local rows that plain SQLite leaves after the
 * author's statements, however the triggers compute the references.
 */
@Tag("full")
class LocalActionShapeTest {
  /**
   * How triggers compute the local key of a job.
   *
   * @param keySql the key that the INSERT trigger of a job stores
   * @param referenceSql the key of the job of the line {@code new}
   */
  private record KeyShape(String keySql, String referenceSql) {}

  private static final String LOOKUP_SQL = "(SELECT name FROM local_job WHERE job_id = new.job_id)";
  private static final List<KeyShape> KEY_SHAPES =
      List.of(
          new KeyShape("new.id", "new.job_id"),
          new KeyShape("new.rowid", "(SELECT job_id FROM line WHERE line.rowid = new.rowid)"),
          new KeyShape("(SELECT coalesce(max(name), 0) + 1 FROM local_job)", LOOKUP_SQL),
          new KeyShape("'J' || new.code", LOOKUP_SQL),
          new KeyShape(
              "(SELECT code FROM job WHERE id = new.id)",
              "(SELECT code FROM local_line_view WHERE id = new.id)"));

  /** The argument is {@link KeyShape#referenceSql}. */
  private static final List<String> MOVE_TEMPLATES =
      List.of(
          "UPDATE local_line SET owner = %s WHERE id = old.id",
          "INSERT INTO local_line VALUES (new.id, %s, 0) ON CONFLICT DO UPDATE SET owner = excluded.owner",
          "INSERT INTO local_move VALUES (new.id, %s)");

  @TempDir Path directory;
  private MigrationFleet fleet;
  private Database plain;

  @BeforeEach
  void createFleet() {
    fleet = new MigrationFleet(directory);
    plain = Database.createInMemory();
    plain.executeScript("PRAGMA foreign_keys = ON");
  }

  @AfterEach
  void closeFleet() {
    plain.close();
    fleet.close();
  }

  static IntStream listSeeds() {
    return IntStream.range(0, Integer.getInteger("seedCount", 30));
  }

  /**
   * Each step moves some lines from a job and some parts from a line, and removes both. A new job
   * takes the old one's code.
   */
  @ParameterizedTest
  @MethodSource("listSeeds")
  void keepsChildrenThatLeaveRemovedParent(int seed) {
    Random random = new Random(seed * 1_000_003L);
    KeyShape shape = KEY_SHAPES.get(seed % KEY_SHAPES.size());
    List<String> tables =
        new ArrayList<>(
            List.of(
                "CREATE TABLE job(id INTEGER PRIMARY KEY, code INT, is_closed DEFAULT 0);",
                "CREATE TABLE line(id INTEGER PRIMARY KEY, job_id INT);",
                "CREATE TABLE part(id INTEGER PRIMARY KEY, line_id INT);"));
    Collections.shuffle(tables, random);
    createSchema(
        String.join("\n", tables)
            + Text.format(
                """
                CREATE TABLE local_job(name PRIMARY KEY, job_id);
                CREATE VIEW local_line_view AS SELECT line.id, code FROM line JOIN job ON job.id = job_id;
                CREATE TABLE local_line(id INTEGER PRIMARY KEY, owner REFERENCES local_job ON DELETE %1$s, is_checked) %5$s;
                CREATE TABLE local_part(id UNIQUE, owner REFERENCES local_line ON DELETE CASCADE, is_checked);
                CREATE VIEW local_move AS SELECT id, owner FROM local_line;
                CREATE TRIGGER local_move_insert INSTEAD OF INSERT ON local_move BEGIN UPDATE local_line SET owner = new.owner WHERE id = new.id; END;
                CREATE TRIGGER local_job_insert AFTER INSERT ON job BEGIN INSERT INTO local_job VALUES (%2$s, new.id); END;
                CREATE TRIGGER local_job_delete AFTER DELETE ON job BEGIN DELETE FROM local_job WHERE job_id = old.rowid; END;
                CREATE TRIGGER local_job_close AFTER UPDATE OF is_closed ON job BEGIN DELETE FROM local_job WHERE job_id = old.rowid; END;
                CREATE TRIGGER local_line_insert AFTER INSERT ON line BEGIN INSERT INTO local_line VALUES (new.id, %3$s, 0); END;
                CREATE TRIGGER local_line_update AFTER UPDATE ON line BEGIN %4$s; END;
                CREATE TRIGGER local_part_insert AFTER INSERT ON part BEGIN INSERT INTO local_part VALUES (new.id, new.line_id, 0); END;
                CREATE TRIGGER local_part_update AFTER UPDATE ON part BEGIN
                  UPDATE local_part SET owner = (SELECT line_id FROM part WHERE id = new.id) WHERE id = new.id;
                END""",
                random.nextInt(3) == 0 ? "SET NULL" : "CASCADE",
                shape.keySql(),
                shape.referenceSql(),
                MOVE_TEMPLATES
                    .get(seed / KEY_SHAPES.size() % MOVE_TEMPLATES.size())
                    .replace("%s", shape.referenceSql()),
                random.nextBoolean() ? "" : "WITHOUT ROWID"));
    String[] queries = {
      "SELECT id, job_id, owner ISNULL, is_checked FROM local_line LEFT JOIN local_job ON name = owner ORDER BY 1",
      "SELECT * FROM local_part ORDER BY 1"
    };
    List<Integer> jobIds = new ArrayList<>(List.of(0, 1, 2));
    for (int jobId : jobIds) {
      editAndCompare(formatNewJob(jobId, jobId), queries);
    }
    for (int newId = 3; newId < 9; newId++) {
      runOnLocalTables(
          "UPDATE local_line SET is_checked = 1; UPDATE local_part SET is_checked = 1");
      int oldId = jobIds.remove(random.nextInt(jobIds.size()));
      int otherId = jobIds.get(random.nextInt(jobIds.size()));
      jobIds.add(newId);
      boolean reusesCode = random.nextBoolean();
      String insertSql =
          formatNewJob(
              newId,
              reusesCode ? plain.queryLong("SELECT code FROM job WHERE id = ?", oldId) : newId);
      String removalSql =
          Text.format(
              """
              UPDATE part SET line_id = %2$d * 10 WHERE id %% 2 = 0 AND line_id IN (SELECT id FROM line WHERE job_id = %1$d);
              UPDATE line SET job_id = %2$d WHERE job_id = %1$d AND id %% 10 <> %3$d;
              %4$s WHERE id = %1$d;
              """,
              oldId,
              reusesCode || random.nextBoolean() ? otherId : newId,
              random.nextInt(3),
              random.nextInt(3) == 0 ? "UPDATE job SET is_closed = 1" : "DELETE FROM job");
      editAndCompare(
          reusesCode
              ? removalSql
                  + insertSql
                  + Text.format(
                      "UPDATE line SET job_id = %1$d WHERE id = %2$d * 10 + 1 AND job_id = %2$d",
                      newId, otherId)
              : insertSql + removalSql,
          queries);
    }
  }

  /** Each step gives a node's code to another one, and moves a leaf to that node. */
  @ParameterizedTest
  @ValueSource(strings = {"new.parent_code", "(SELECT parent_code FROM node WHERE id = new.id)"})
  void updateActionSkipsChildOfNextHolder(String referenceSql) {
    createSchema(
        Text.format(
            """
            CREATE TABLE node(id INTEGER PRIMARY KEY, code TEXT UNIQUE, parent_code TEXT);
            CREATE TABLE local_node(id INTEGER PRIMARY KEY, name TEXT COLLATE NOCASE UNIQUE, owner REFERENCES local_node(name) ON UPDATE CASCADE);
            CREATE TRIGGER local_insert AFTER INSERT ON node BEGIN INSERT INTO local_node VALUES (new.id, upper(new.code), %1$s); END;
            CREATE TRIGGER local_rename AFTER UPDATE OF code ON node BEGIN UPDATE local_node SET name = upper(new.code) WHERE id = new.id; END;
            CREATE TRIGGER local_move AFTER UPDATE OF parent_code ON node BEGIN UPDATE local_node SET owner = %1$s WHERE id = new.id; END""",
            referenceSql));
    String query =
        "SELECT child.id, parent.id FROM local_node AS child LEFT JOIN local_node AS parent ON parent.name = child.owner ORDER BY 1";
    editAndCompare("INSERT INTO node VALUES (0, 'c0', NULL), (1, 'c1', NULL)", query);
    for (int step = 1; step < 5; step++) {
      editAndCompare(
          Text.format(
              """
              INSERT INTO node VALUES (%1$d + 10, NULL, NULL);
              UPDATE node SET code = 'c' || (%1$d + 1) WHERE id = 1; UPDATE node SET code = 'c%1$d' WHERE id = 0;
              UPDATE node SET parent_code = 'c%1$d' WHERE id BETWEEN %1$d + 9 AND %1$d + 10""",
              step),
          query);
    }
  }

  /**
   * Two lines exchange their jobs, and new jobs take both codes, so the changes wait for each other
   * in a cycle. The third line is deleted with its job.
   */
  @ParameterizedTest
  @CsvSource({"'', false", "'', true", "REFERENCES job, false", "REFERENCES job, true"})
  void keepsChildrenThatExchangeReplacedParents(String constraintSql, boolean hasSurrogateKey) {
    createSchema(
        Text.format(
            """
            CREATE TABLE job(id INTEGER PRIMARY KEY, code INT UNIQUE);
            CREATE TABLE line(id INTEGER PRIMARY KEY, job_id INT %1$s);
            CREATE TABLE local_job(name INTEGER PRIMARY KEY, job_id);
            CREATE TABLE local_line(id INTEGER PRIMARY KEY, owner REFERENCES local_job ON DELETE CASCADE, is_checked);
            CREATE TRIGGER local_job_insert AFTER INSERT ON job BEGIN INSERT INTO local_job VALUES (%2$s, new.id); END;
            CREATE TRIGGER local_job_delete AFTER DELETE ON job BEGIN DELETE FROM local_job WHERE job_id = old.rowid; END;
            CREATE TRIGGER local_line_insert AFTER INSERT ON line BEGIN INSERT INTO local_line VALUES (new.id, %3$s, 0); END;
            CREATE TRIGGER local_line_update AFTER UPDATE ON line BEGIN UPDATE local_line SET owner = %3$s WHERE id = old.id; END""",
            constraintSql, hasSurrogateKey ? "NULL" : "new.code", LOOKUP_SQL));
    String query =
        "SELECT id, job_id, is_checked FROM local_line LEFT JOIN local_job ON name = owner ORDER BY 1";
    editAndCompare(
        "INSERT INTO job VALUES (1, 1), (2, 2); INSERT INTO line VALUES (1, 1), (2, 2), (3, 1)",
        query);
    runOnLocalTables("UPDATE local_line SET is_checked = 1");
    editAndCompareRows(
        """
        UPDATE line SET job_id = NULL WHERE id < 3; DELETE FROM line WHERE id = 3; DELETE FROM job;
        INSERT INTO job VALUES (11, 1), (12, 2); UPDATE line SET job_id = 13 - id""",
        query);
    assertThat(TriggerFailureLog.listWarnings(fleet.laptop.getDatabase()))
        .allMatch(warning -> warning.contains("wait for each other in a cycle"));
  }

  /** The action of a self-referencing table reaches all descendants with one statement. */
  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3})
  void keepsSubtreeThatLeavesRemovedAncestor(int movedId) {
    createSchema(
        """
        CREATE TABLE node(id INTEGER PRIMARY KEY, parent_id INT);
        CREATE TABLE local_node(name INTEGER PRIMARY KEY, owner REFERENCES local_node ON DELETE CASCADE);
        CREATE TRIGGER local_insert AFTER INSERT ON node BEGIN INSERT INTO local_node VALUES (new.rowid, new.parent_id); END;
        CREATE TRIGGER local_delete AFTER DELETE ON node BEGIN DELETE FROM local_node WHERE name = old.rowid; END;
        CREATE TRIGGER local_move AFTER UPDATE ON node BEGIN UPDATE local_node SET owner = new.parent_id WHERE name = new.rowid; END""");
    String query = "SELECT * FROM local_node ORDER BY 1";
    editAndCompare("INSERT INTO node VALUES (0, NULL), (1, 0), (2, 1), (3, 2), (4, 3)", query);
    editAndCompare(
        "UPDATE node SET parent_id = NULL WHERE id = "
            + movedId
            + "; DELETE FROM node WHERE id = 0",
        query);
  }

  /** Without the action, the UPDATE trigger would meet the old lines. */
  @ParameterizedTest
  @ValueSource(strings = {"ABORT", "ROLLBACK", "FAIL", "IGNORE", "REPLACE"})
  void refillsChildrenOfReinsertedParent(String conflictClause) {
    String insertSql =
        Text.format(
            "INSERT INTO local_quote VALUES (new.id); INSERT OR %s INTO local_line VALUES (new.id, 1, new.hours), (new.id, 2, -new.hours);",
            conflictClause);
    createSchema(
        Text.format(
            """
            CREATE TABLE job(id INTEGER PRIMARY KEY, hours INT);
            CREATE TABLE local_quote(id INTEGER PRIMARY KEY);
            CREATE TABLE local_line(id REFERENCES local_quote ON DELETE CASCADE, number, hours, PRIMARY KEY (id, number));
            CREATE TRIGGER local_insert AFTER INSERT ON job BEGIN %1$s END;
            CREATE TRIGGER local_update AFTER UPDATE ON job BEGIN DELETE FROM local_quote WHERE id = old.id; %1$s END""",
            insertSql));
    String query = "SELECT * FROM local_line ORDER BY 1, 2";
    editAndCompare("INSERT INTO job SELECT value, 1 FROM json_each('[1, 2, 3, 4, 5, 6]')", query);
    editAndCompare("UPDATE job SET hours = hours + id", query);
  }

  /**
   * Triggers delete a job's local row, and insert it, its lines and their parts again. Each step
   * changes several rows, whose order does not affect the result in plain SQLite.
   */
  @ParameterizedTest
  @MethodSource("listSeeds")
  void refillsChildrenThatOtherChangesWrite(int seed) {
    Random random = new Random(seed * 1_000_003L);
    String refreshSql =
        Text.format(
            """
            DELETE FROM local_job WHERE id = $job; INSERT INTO local_job SELECT * FROM job WHERE id = $job;
            INSERT OR %1$s INTO local_line SELECT * FROM line WHERE job_id = $job;
            INSERT OR %1$s INTO local_part SELECT id, id FROM line WHERE job_id = $job;""",
            List.of("ABORT", "REPLACE", "IGNORE").get(seed % 3));
    String oldRefreshSql = refreshSql.replace("$job", "old.job_id");
    String newRefreshSql = refreshSql.replace("$job", "new.job_id");
    boolean refreshesOnMove = seed / 3 % 2 == 0;
    createSchema(
        Text.format(
            """
            CREATE TABLE job(id INTEGER PRIMARY KEY, hours INT);
            CREATE TABLE line(id INTEGER PRIMARY KEY, job_id INT %1$s, quantity INT);
            CREATE TABLE local_job(id INTEGER PRIMARY KEY, hours);
            CREATE TABLE local_line(id %2$s PRIMARY KEY, job_id REFERENCES local_job ON DELETE CASCADE, quantity);
            CREATE TABLE local_part(id %3$s, line_id INT REFERENCES local_line ON DELETE CASCADE);
            CREATE TRIGGER local_job_update AFTER UPDATE ON job BEGIN %4$s END;
            CREATE TRIGGER local_line_insert AFTER INSERT ON line BEGIN %5$s END;
            CREATE TRIGGER local_line_update AFTER UPDATE ON line BEGIN %6$s END;
            CREATE TRIGGER local_line_delete AFTER DELETE ON line BEGIN %7$s END""",
            random.nextBoolean() ? "" : "REFERENCES job",
            random.nextBoolean() ? "INT" : "INTEGER",
            random.nextBoolean() ? "" : "UNIQUE",
            refreshSql.replace("$job", "new.id"),
            newRefreshSql,
            refreshesOnMove
                ? oldRefreshSql + newRefreshSql
                : "UPDATE local_line SET job_id = new.job_id, quantity = new.quantity WHERE id = old.id;",
            random.nextBoolean() ? oldRefreshSql : "DELETE FROM local_line WHERE id = old.id;"));
    String[] queries = {
      "SELECT * FROM local_job ORDER BY 1",
      "SELECT * FROM local_line ORDER BY 1",
      "SELECT * FROM local_part ORDER BY 1"
    };
    editAndCompare("INSERT INTO job VALUES (0, 0), (1, 0), (2, 0)");
    editAndCompare(
        "INSERT INTO line SELECT value, value % 3, 0 FROM json_each('[0, 1, 2, 3, 4, 5]')",
        queries);
    List<String> templates =
        List.of(
            "UPDATE job SET hours = hours + 1 WHERE id = $job;",
            "UPDATE line SET quantity = quantity + 1 WHERE job_id = $job;",
            "UPDATE line SET job_id = $job WHERE id % 4 = $line % 4;",
            "DELETE FROM line WHERE job_id = $job AND id <= $line;",
            "INSERT INTO line VALUES ($new, $job, 0);");
    for (int step = 0; step < 6; step++) {
      StringBuilder sql = new StringBuilder();
      for (int index = 0; index < 4; index++) {
        sql.append(
            templates
                .get(random.nextInt(templates.size()))
                .replace("$job", String.valueOf(random.nextInt(3)))
                .replace("$line", String.valueOf(random.nextInt(6)))
                .replace("$new", String.valueOf(6 + step * 4 + index)));
      }
      editAndCompare(sql.toString(), queries);
    }
  }

  /** The refresh of the old job must not reset the application's value in the moved line. */
  @ParameterizedTest
  @ValueSource(
      strings = {
        "INSERT INTO local_line SELECT *, 0 FROM line WHERE job_id = new.id",
        "REPLACE INTO local_line SELECT *, 0 FROM line WHERE job_id = new.id",
        "INSERT OR IGNORE INTO local_line SELECT *, 0 FROM line WHERE job_id = new.id",
        "INSERT INTO local_line VALUES (-new.id, new.id, 0)",
        "SELECT 0"
      })
  void keepsChildThatLeavesRefreshedParent(String refillSql) {
    createSchema(
        Text.format(
            """
            CREATE TABLE job(id INTEGER PRIMARY KEY, hours INT);
            CREATE TABLE line(id INTEGER PRIMARY KEY, job_id INT REFERENCES job);
            CREATE TABLE local_job(id INTEGER PRIMARY KEY);
            CREATE TABLE local_line(id INTEGER PRIMARY KEY, job_id REFERENCES local_job ON DELETE CASCADE, is_checked);
            CREATE TRIGGER local_job_insert AFTER INSERT ON job BEGIN INSERT INTO local_job VALUES (new.id); END;
            CREATE TRIGGER local_job_update AFTER UPDATE ON job BEGIN REPLACE INTO local_job VALUES (new.id); %s; END;
            CREATE TRIGGER local_line_insert AFTER INSERT ON line BEGIN INSERT INTO local_line VALUES (new.id, new.job_id, 1); END;
            CREATE TRIGGER local_line_update AFTER UPDATE ON line BEGIN UPDATE local_line SET job_id = new.job_id WHERE id = old.id; END""",
            refillSql));
    editAndCompare("INSERT INTO job VALUES (1, 0), (2, 0); INSERT INTO line VALUES (1, 1), (2, 1)");
    editAndCompare(
        "UPDATE job SET hours = 1 WHERE id = 2; UPDATE line SET job_id = 2 WHERE id = 1; UPDATE job SET hours = 1 WHERE id = 1",
        "SELECT * FROM local_line ORDER BY 1");
  }

  /**
   * Each line moves to the next job, so the moves and the refills wait in a cycle. Every order
   * resets a line, but none that the author's order keeps.
   */
  @ParameterizedTest
  @ValueSource(ints = {2, 3})
  void keepsChildThatAuthorKeepsInCycleOfRefills(int jobCount) {
    createSchema(
        """
        CREATE TABLE job(id INTEGER PRIMARY KEY, hours INT);
        CREATE TABLE line(id INTEGER PRIMARY KEY, job_id INT REFERENCES job, amount INT);
        CREATE TABLE local_job(id INTEGER PRIMARY KEY);
        CREATE TABLE local_line(id INTEGER PRIMARY KEY, job_id REFERENCES local_job ON DELETE CASCADE, is_checked);
        CREATE TRIGGER local_job_insert AFTER INSERT ON job BEGIN INSERT INTO local_job VALUES (new.id); END;
        CREATE TRIGGER local_job_update AFTER UPDATE ON job BEGIN
          REPLACE INTO local_job VALUES (new.id); INSERT INTO local_line SELECT id, job_id, 0 FROM line WHERE job_id = new.id; END;
        CREATE TRIGGER local_line_insert AFTER INSERT ON line BEGIN INSERT INTO local_line VALUES (new.id, new.job_id, 0); END;
        CREATE TRIGGER local_line_update AFTER UPDATE ON line BEGIN UPDATE local_line SET job_id = new.job_id WHERE id = old.id; END""");
    List<String> statements = new ArrayList<>();
    for (int id = 0; id < jobCount; id++) {
      editAndCompare(
          Text.format(
              "INSERT INTO job VALUES (%1$d, 0); INSERT INTO line VALUES (%1$d, %1$d, 0)", id));
      statements.add("UPDATE job SET hours = hours + 1 WHERE id = " + id);
      statements.add("UPDATE line SET job_id = (job_id + 1) % " + jobCount + " WHERE id = " + id);
      statements.add("UPDATE line SET amount = amount + 1 WHERE id = " + id);
    }
    Random random = new Random(jobCount);
    String checkedSql = "SELECT id FROM local_line WHERE is_checked";
    for (int round = 0; round < 40; round++) {
      runOnLocalTables("UPDATE local_line SET is_checked = 1");
      Collections.shuffle(statements, random);
      editAndCompare(String.join("; ", statements), "SELECT id, job_id FROM local_line ORDER BY 1");
      assertThat(queryRows(fleet.laptop.getDatabase(), checkedSql))
          .as("statements=%s", statements)
          .containsAll(queryRows(plain, checkedSql));
    }
  }

  /**
   * The conversion of the file records the triggers. One that inserts the lines again needs the
   * action, and the others must keep the application's value on every path.
   */
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "REPLACE INTO local_quote VALUES (new.id) | 1",
        "DELETE FROM local_quote WHERE id = old.id; INSERT INTO local_quote VALUES (new.id) | 1",
        "REPLACE INTO local_quote VALUES (new.id); INSERT OR IGNORE INTO local_line VALUES (new.id, 0) | 1",
        "REPLACE INTO local_quote VALUES (new.id); INSERT INTO local_line VALUES (new.id, 0) | 0"
      })
  void triggerOfEarlierReleaseKeepsChildrenThatItDoesNotRefill(String bodySql, int expectedValue) {
    createSchema(
        Text.format(
            """
            CREATE TABLE job(id INTEGER PRIMARY KEY, hours INT);
            CREATE TABLE local_quote(id INTEGER PRIMARY KEY);
            CREATE TABLE local_line(id UNIQUE REFERENCES local_quote ON DELETE CASCADE, is_checked);
            CREATE TRIGGER local_insert AFTER INSERT ON job BEGIN INSERT INTO local_quote VALUES (new.id); INSERT INTO local_line VALUES (new.id, 0); END;
            CREATE TRIGGER local_update AFTER UPDATE ON job BEGIN %s; END;
            CREATE TRIGGER local_delete AFTER DELETE ON job BEGIN DELETE FROM local_quote WHERE id = old.id; END""",
            bodySql));
    Database laptop = fleet.laptop.getDatabase();
    ActionlessTriggers.recordTriggers(laptop);
    editAndCompare("INSERT INTO job VALUES (1, 0), (2, 0)");
    for (String path : List.of("merge", "transform", "snapshot", "rebuild", "merge")) {
      laptop.executeScript("UPDATE local_line SET is_checked = 1");
      String sql = "UPDATE job SET hours = hours + 1";
      Path snapshot = directory.resolve(path + ".db");
      if (path.equals("transform")) {
        fleet.migrate(sql);
      } else {
        fleet.editRows(fleet.headquarters, sql + "; DELETE FROM job WHERE id = 2");
      }
      if (path.equals("snapshot") || path.equals("rebuild")) {
        fleet.headquarters.sealEdits();
        fleet.headquarters.writeSnapshot(snapshot);
        if (path.equals("rebuild")) {
          fleet.laptop.rebuildFromSnapshot(snapshot, () -> {});
        } else {
          fleet.laptop.mergeSnapshot(snapshot);
        }
      }
      fleet.syncAll();
      assertThat(queryRows(laptop, "SELECT * FROM local_line"))
          .as(path)
          .containsExactly("1," + expectedValue);
      assertThat(TriggerFailureLog.listWarnings(laptop)).as(path).hasSize(expectedValue);
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "id INTEGER PRIMARY KEY,"})
  void triggerOfEarlierReleaseKeepsChildrenThatItAppendsTo(String keySql) {
    createSchema(
        Text.format(
            """
            CREATE TABLE job(id INTEGER PRIMARY KEY, hours INT);
            CREATE TABLE local_job(id INTEGER PRIMARY KEY);
            CREATE TABLE local_history(%s job_id REFERENCES local_job ON DELETE CASCADE, hours);
            CREATE TRIGGER local_update AFTER UPDATE ON job BEGIN
              REPLACE INTO local_job VALUES (new.id); INSERT INTO local_history(job_id, hours) VALUES (new.id, new.hours);
            END""",
            keySql));
    Database laptop = fleet.laptop.getDatabase();
    ActionlessTriggers.recordTriggers(laptop);
    editAndCompare("INSERT INTO job VALUES (1, 0)");
    editAndCompare("UPDATE job SET hours = 1");
    fleet.editRows(fleet.headquarters, "UPDATE job SET hours = 2");
    fleet.syncAll();
    assertThat(queryRows(laptop, "SELECT hours FROM local_history ORDER BY 1"))
        .containsExactly("1", "2");
    assertThat(TriggerFailureLog.listWarnings(laptop)).hasSize(1);
  }

  /** The trial run meets such duplicates in a refill, but they need no foreign key. */
  @Test
  void listsTriggerThatRepeatsStoredKey() {
    createSchema(
        """
        CREATE TABLE job(id INTEGER PRIMARY KEY);
        CREATE TABLE local_job(id INTEGER PRIMARY KEY, source);
        INSERT INTO local_job VALUES (1, 'application');
        CREATE TRIGGER local_insert AFTER INSERT ON job BEGIN INSERT INTO local_job VALUES (new.id, 'first'), (new.id, 'second'); END""");
    fleet.editRows(fleet.headquarters, "INSERT INTO job VALUES (1)");
    fleet.syncAll();
    Database laptop = fleet.laptop.getDatabase();
    assertThat(queryRows(laptop, "SELECT * FROM job")).containsExactly("1");
    assertThat(queryRows(laptop, "SELECT source FROM local_job")).containsExactly("'application'");
    assertThat(TriggerFailureLog.listWarnings(laptop)).hasSize(1);
  }

  private static String formatNewJob(int id, long code) {
    return Text.format(
        """
        INSERT INTO job(id, code) VALUES (%1$d, %2$d);
        INSERT INTO line VALUES (%1$d * 10, %1$d), (%1$d * 10 + 1, %1$d), (%1$d * 10 + 2, %1$d);
        INSERT INTO part SELECT id * 10 + value, id FROM (SELECT id FROM line WHERE job_id = %1$d), (SELECT value FROM json_each('[0, 1]'));
        """,
        id, code);
  }

  /**
   * Publishes the start of {@code sql}. Only the laptop gets the rest, from the first local table.
   */
  private void createSchema(String sql) {
    int localStart = sql.indexOf("CREATE TABLE local_");
    fleet.migrate(sql.substring(0, localStart));
    fleet.laptop.getDatabase().executeScript(sql.substring(localStart));
    plain.executeScript(sql);
  }

  private void runOnLocalTables(String sql) {
    fleet.laptop.getDatabase().executeScript(sql);
    plain.executeScript(sql);
  }

  private void editAndCompare(String sql, String... queries) {
    editAndCompareRows(sql, queries);
    assertThat(TriggerFailureLog.listWarnings(fleet.laptop.getDatabase())).as(sql).isEmpty();
  }

  private void editAndCompareRows(String sql, String... queries) {
    plain.executeScript(sql);
    fleet.editRows(fleet.headquarters, sql);
    fleet.syncAll();
    Database laptop = fleet.laptop.getDatabase();
    for (String query : queries) {
      assertThat(queryRows(laptop, query)).as(sql).isEqualTo(queryRows(plain, query));
    }
  }
}
