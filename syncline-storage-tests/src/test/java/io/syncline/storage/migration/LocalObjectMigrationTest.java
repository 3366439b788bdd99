package io.syncline.storage.migration;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.syncline.core.schema.SchemaRefusedException;
import io.syncline.core.schema.ValidationError;
import io.syncline.core.util.Text;
import io.syncline.pages.sqlite.Database;
import io.syncline.storage.Replica;
import io.syncline.storage.localtrigger.TriggerFailureLog;
import io.syncline.storage.migration.step.ForeignKeyActions;
import io.syncline.storage.migration.step.StepRunner;
import io.syncline.storage.schema.SchemaObject;
import java.nio.file.Path;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Migrations, merges and joins keep local objects consistent with the replicated rows. */
class LocalObjectMigrationTest {
  private static final String SEARCH_SQL =
      """
      CREATE VIRTUAL TABLE local_search USING fts5(notes, content='job');
      CREATE TRIGGER local_search_insert AFTER INSERT ON job BEGIN
        INSERT INTO local_search(rowid, notes) VALUES (new.rowid, new.notes); END;
      CREATE TRIGGER local_search_delete AFTER DELETE ON job BEGIN
        INSERT INTO local_search(local_search, rowid, notes) VALUES ('delete', old.rowid, old.notes); END;
      CREATE TRIGGER local_search_update AFTER UPDATE ON job BEGIN
        INSERT INTO local_search(local_search, rowid, notes) VALUES ('delete', old.rowid, old.notes);
        INSERT INTO local_search(rowid, notes) VALUES (new.rowid, new.notes); END;
      CREATE INDEX local_search_notes ON job(notes);
      """;

  private static final String LIST_SQL =
      """
      CREATE TABLE local_list(id INTEGER PRIMARY KEY, revision);
      CREATE TABLE local_item(id REFERENCES local_list ON DELETE CASCADE);
      INSERT INTO local_list VALUES (1, 0), (2, 0), (3, 0), (4, 0); INSERT INTO local_item VALUES (1), (2), (3);
      """;

  private static final String MIRROR_SQL =
      """
    CREATE TABLE local_copy(code, notes, remark);
    CREATE TRIGGER local_insert AFTER INSERT ON job BEGIN INSERT INTO local_copy VALUES (new.code, new.notes, NULL); END;
    CREATE TRIGGER local_update AFTER UPDATE ON job BEGIN UPDATE local_copy SET notes = new.notes WHERE code = old.code; END;
    CREATE TRIGGER local_delete AFTER DELETE ON job BEGIN DELETE FROM local_copy WHERE code = old.code; END;
    """;

  private MigrationFleet fleet;

  @BeforeEach
  void createFleet(@TempDir Path directory) {
    fleet = new MigrationFleet(directory);
    fleet.migrate("CREATE TABLE job(code TEXT NOT NULL PRIMARY KEY, notes TEXT)");
  }

  @AfterEach
  void closeFleet() {
    fleet.close();
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 4, 5, 6})
  @Tag("full")
  void keepsSearchIndexesThroughGeneratedMigrations(int seed) {
    Random random = new Random(seed);
    fleet.migrate(SEARCH_SQL);
    fleet.replicas.forEach(
        site -> site.getDatabase().executeScript(SEARCH_SQL.replace("local_search", "local_own")));
    for (int index = 0; index < 6; index++) {
      fleet.editRows(fleet.laptop, "INSERT INTO job VALUES ('j" + index + "', 'pump leak')");
      fleet.syncAll();
      String sql =
          generateWrite(random, "a" + index)
              + generateRebuild(random)
              + generateWrite(random, "b" + index);
      fleet.migrate(sql);
      fleet.assertEqualsPlainSqlite();
      for (Replica site : fleet.replicas) {
        for (String name : List.of("local_search", "local_own")) {
          assertThatCode(
                  () ->
                      site.getDatabase()
                          .executeScript(
                              Text.format(
                                  "INSERT INTO %1$s(%1$s, rank) VALUES ('integrity-check', 1)",
                                  name)))
              .as("%s after %s", name, sql)
              .doesNotThrowAnyException();
        }
        assertThat(
                TestSite.queryRows(
                    site.getDatabase(),
                    "SELECT name FROM sqlite_schema WHERE tbl_name = 'job' AND name GLOB 'local_*'"))
            .as(sql)
            .hasSize(8);
      }
    }
    assertThat(
            TestSite.queryRows(
                fleet.joinFromSnapshot().getDatabase(),
                "SELECT count(*) FROM local_search('pump')"))
        .isEqualTo(
            TestSite.queryRows(fleet.plain, "SELECT count(*) FROM job WHERE notes LIKE 'pump%'"));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "(code TEXT PRIMARY KEY, notes TEXT) STRICT",
        "(code TEXT COLLATE NOCASE PRIMARY KEY, notes TEXT, size NOT NULL DEFAULT 3)",
        "(notes TEXT, code TEXT, PRIMARY KEY (notes, code)) WITHOUT ROWID",
        "(id INTEGER PRIMARY KEY AUTOINCREMENT, code TEXT UNIQUE, notes TEXT)"
      })
  void firesTriggersOnceForEditsBeforeKeyChange(String definition) {
    String auditSql =
        """
        CREATE TABLE local_audit(event);
        CREATE TRIGGER local_audit_insert BEFORE INSERT ON job WHEN new.code NOT IN (SELECT code FROM job) BEGIN
          INSERT INTO local_audit VALUES ('+' || new.code); END;
        CREATE TRIGGER local_audit_key AFTER UPDATE OF code ON job BEGIN INSERT INTO local_audit VALUES ('key'); END;
        CREATE TRIGGER local_audit_update AFTER UPDATE ON job BEGIN INSERT INTO local_audit VALUES (old.notes || new.notes); END;
        CREATE TRIGGER local_audit_delete AFTER DELETE ON job BEGIN INSERT INTO local_audit VALUES ('-' || old.code); END;
        """;
    fleet.migrate("INSERT INTO job VALUES ('a', 'pump'), ('b', 'valve'), ('c', 'hose')");
    fleet.migrate(auditSql);
    fleet.replicas.forEach(
        site -> site.getDatabase().executeScript(auditSql.replace("local_audit", "local_own")));
    fleet.editRows(
        fleet.headquarters,
        "DELETE FROM job WHERE code = 'a'; UPDATE job SET notes = 'seal' WHERE code = 'b'; INSERT INTO job VALUES ('d', 'fan')");
    fleet.migrate(
        "CREATE TABLE copy"
            + definition
            + "; INSERT INTO copy(code, notes) SELECT * FROM job; DROP TABLE job; ALTER TABLE copy RENAME TO job");
    for (Replica site : fleet.replicas) {
      for (String name : List.of("local_audit", "local_own")) {
        assertThat(TestSite.queryRows(site.getDatabase(), "SELECT * FROM " + name))
            .containsExactlyInAnyOrder("'-a'", "'valveseal'", "'+d'");
      }
      assertThat(TestSite.queryRows(site.getDatabase(), "SELECT code || notes FROM job"))
          .containsExactlyInAnyOrder("'bseal'", "'chose'", "'dfan'");
      assertThat(site.getSchema().findBrokenLocalObjects()).isEmpty();
      assertThat(site.getSchema().findDrift()).isEmpty();
    }
    fleet.editRows(fleet.laptop, "UPDATE job SET notes = 'belt'");
    fleet.syncAll();
    assertPlainRows("SELECT code, notes FROM job ORDER BY code");
  }

  @Test
  void reportsTriggerIfKeyChangeComputesKeys() {
    fleet.migrate(
        """
        INSERT INTO job VALUES ('a', 'pump'); CREATE TABLE local_draft(code); INSERT INTO local_draft VALUES ('a');
        CREATE TRIGGER local_delete AFTER DELETE ON job BEGIN DELETE FROM local_draft WHERE code = old.code; END""");
    fleet.migrate(
        "CREATE TABLE copy(code TEXT PRIMARY KEY, notes TEXT); INSERT INTO copy SELECT upper(code), notes FROM job; DROP TABLE job; ALTER TABLE copy RENAME TO job");
    assertPlainRows("SELECT * FROM local_draft");
    assertThat(fleet.laptop.getSchema().findBrokenLocalObjects())
        .extracting(ValidationError::object)
        .containsExactly("local_delete");
  }

  @ParameterizedTest
  @CsvSource(
      delimiterString = "=>",
      quoteCharacter = '"',
      textBlock =
          """
    "" => (code TEXT PRIMARY KEY, notes TEXT) => upper(code), notes
    "" => (code INTEGER PRIMARY KEY, notes TEXT) => unicode(code), notes
    "" => (code TEXT PRIMARY KEY, notes INT NOT NULL) STRICT => code, length(coalesce(notes, ''))
    "" => (code TEXT, notes TEXT, PRIMARY KEY(code, notes)) WITHOUT ROWID => upper(code), coalesce(notes, '')
    UPDATE local_copy SET code = upper(code); => (code TEXT PRIMARY KEY, notes TEXT) => upper(code), notes
    UPDATE local_copy SET notes = notes || '!'; => (code TEXT PRIMARY KEY, notes TEXT) STRICT => code, notes || '!'
    """)
  void keepsMirrorThroughKeyChangeWithUnmergedAndLateRows(
      String localSql, String definition, String valuesSql) {
    fleet.migrate(MIRROR_SQL);
    fleet.migrate("INSERT INTO job VALUES ('a', 'pump'), ('b', 'valve'), ('c', NULL)");
    fleet.editRows(
        fleet.headquarters,
        "DELETE FROM job WHERE code = 'a'; UPDATE job SET notes = 'seal' WHERE code = 'b'; INSERT INTO job VALUES ('d', 'fan')");
    fleet.editRows(fleet.laptop, "INSERT INTO job VALUES ('e', 'late')");

    fleet.migrate(
        Text.format(
            "%s CREATE TABLE copy%s; INSERT INTO copy SELECT %s FROM job; DROP TABLE job; ALTER TABLE copy RENAME TO job",
            localSql, definition, valuesSql));

    for (Replica site : fleet.replicas) {
      assertThat(TestSite.queryRows(site.getDatabase(), "SELECT code, notes FROM local_copy"))
          .hasSize(4)
          .containsExactlyInAnyOrderElementsOf(
              TestSite.queryRows(site.getDatabase(), "SELECT * FROM job"));
      assertThat(site.getSchema().findBrokenLocalObjects()).isEmpty();
    }
  }

  /** The laptop lacks three edits, and its mirror has a remark that no trigger can recreate. */
  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT upper(code), notes FROM job",
        "SELECT upper(code), notes FROM job; UPDATE local_copy SET code = upper(code)",
        "SELECT code || value, notes FROM job, json_each('[1, 2]')",
        "SELECT lower(code), notes FROM job; CREATE TABLE local_backup AS SELECT * FROM local_copy"
      })
  void firesForUnmergedEditsBeforeKeyChangeThatSkipsTriggers(String sql) {
    fleet.migrate(MIRROR_SQL);
    fleet.migrate("INSERT INTO job VALUES ('a', 'pump'), ('b', 'valve')");
    fleet.editRows(fleet.laptop, "UPDATE local_copy SET remark = 'call first'");
    fleet.editRows(
        fleet.headquarters,
        "DELETE FROM job WHERE code = 'a'; UPDATE job SET notes = 'seal'; INSERT INTO job VALUES ('c', 'fan')");

    fleet.migrate(
        "CREATE TABLE copy(code TEXT PRIMARY KEY, notes TEXT); INSERT INTO copy "
            + sql
            + "; DROP TABLE job; ALTER TABLE copy RENAME TO job");

    String query = "SELECT * FROM local_copy ORDER BY 1";
    assertThat(TestSite.queryRows(fleet.laptop.getDatabase(), query))
        .hasSize(2)
        .isEqualTo(TestSite.queryRows(fleet.plain, query));
    fleet.assertEqualsPlainSqlite();
  }

  @Test
  void migratesWithoutEarlierEditsOnlyAfterNamedTriggerIsDropped(@TempDir Path snapshotDirectory) {
    Database database = fleet.laptop.getDatabase();
    String triggerSql =
        "CREATE TRIGGER local_insert AFTER INSERT ON job BEGIN INSERT INTO local_seen VALUES (new.notes); END";
    database.executeScript(
        "CREATE TABLE local_seen(notes); INSERT INTO local_seen VALUES ('draft');" + triggerSql);
    fleet.editRows(fleet.headquarters, "INSERT INTO job VALUES ('a', 'pump')");
    fleet.publishMigration(
        "CREATE TABLE copy(code TEXT PRIMARY KEY, notes TEXT); INSERT INTO copy SELECT upper(code), notes FROM job; DROP TABLE job; ALTER TABLE copy RENAME TO job");
    ReplicaSchema schema = fleet.laptop.getSchema();

    assertThat(schema.applyPendingMigrations()).isZero();
    assertThat(schema.getMigrationFailure().orElseThrow())
        .contains("cannot fire local_insert", "drop these triggers");
    assertThat(schema.isMigrationDue()).isFalse();

    database.executeScript("DROP TRIGGER local_insert");
    assertThat(schema.applyPendingMigrations()).isEqualTo(1);
    Path file = snapshotDirectory.resolve("snapshot.db");
    fleet.headquarters.writeSnapshot(file);
    fleet.laptop.mergeSnapshot(file);
    database.executeScript("INSERT INTO local_seen SELECT notes FROM job;" + triggerSql);
    assertThat(TestSite.queryRows(database, "SELECT * FROM local_seen"))
        .containsExactly("'draft'", "'pump'");
  }

  @ParameterizedTest
  @CsvSource(
      delimiterString = "=>",
      quoteCharacter = '"',
      textBlock =
          """
    INSERT INTO job VALUES ('c', 'late') => upper(code) => true
    INSERT INTO job VALUES ('c', 'late') => upper(code) => false
    INSERT INTO job VALUES ('c', 'late') => code => true
    UPDATE job SET notes = 'late' WHERE code = 'a' => upper(code) => true
    DELETE FROM job WHERE code = 'a' => upper(code) => true
    DELETE FROM job WHERE code = 'a' => code => false
    """)
  void refusesKeyChangeWhoseCorrectionWouldFireTriggerAgain(
      String lateSql, String keySql, boolean isSealed) {
    fleet.migrate("INSERT INTO job VALUES ('a', 'pump'), ('b', 'valve')");
    Database database = fleet.laptop.getDatabase();
    String triggerSql =
        Text.format(
            "CREATE TRIGGER local_count AFTER %s ON job BEGIN INSERT INTO local_seen VALUES (1); END",
            lateSql.split(" ", 2)[0]);
    database.executeScript("CREATE TABLE local_seen(value);" + triggerSql);
    if (isSealed) {
      fleet.editRows(fleet.laptop, lateSql);
    } else {
      database.executeScript(lateSql);
    }
    fleet.publishMigration(
        Text.format(
            "CREATE TABLE copy(code TEXT COLLATE NOCASE PRIMARY KEY, notes TEXT); INSERT INTO copy SELECT %s, notes FROM job; DROP TABLE job; ALTER TABLE copy RENAME TO job",
            keySql));
    ReplicaSchema schema = fleet.laptop.getSchema();

    assertThat(schema.applyPendingMigrations()).isZero();
    assertThat(schema.getMigrationFailure().orElseThrow())
        .contains("would fire local_count a second time", "Drop these triggers");

    database.executeScript("DROP TRIGGER local_count");
    assertThat(schema.applyPendingMigrations()).isEqualTo(1);
    fleet.syncAll();
    database.executeScript(triggerSql);
    assertThat(database.queryLong("SELECT count(*) FROM local_seen")).isEqualTo(1);
  }

  /** Plain SQLite fires no trigger for a rebuild, so its local table is as stale. */
  @Test
  void keepsAndReportsMirrorWithOwnDataIfKeyChangeComputesKeys() {
    fleet.migrate(MIRROR_SQL);
    fleet.migrate("INSERT INTO job VALUES ('a', 'pump')");
    fleet.editRows(fleet.laptop, "UPDATE local_copy SET remark = 'call first'");

    fleet.migrate(
        "CREATE TABLE copy(code TEXT PRIMARY KEY, notes TEXT); INSERT INTO copy SELECT upper(code), notes FROM job; DROP TABLE job; ALTER TABLE copy RENAME TO job");

    String query = "SELECT * FROM local_copy";
    assertThat(TestSite.queryRows(fleet.laptop.getDatabase(), query))
        .containsExactly("'a','pump','call first'")
        .isEqualTo(TestSite.queryRows(fleet.plain, query));
    assertThat(fleet.laptop.getSchema().findBrokenLocalObjects()).hasSize(3);
    assertThat(TestSite.queryRows(fleet.headquarters.getDatabase(), query))
        .containsExactly("'A','pump',NULL");
  }

  @Test
  void removesOnlyOwnTriggerThatRejectsTextKey() {
    fleet.migrate("CREATE TABLE part(id INTEGER PRIMARY KEY)");
    fleet
        .laptop
        .getDatabase()
        .executeScript(
            """
        CREATE TABLE local_log(id INTEGER PRIMARY KEY, part_id);
        CREATE TRIGGER local_key AFTER INSERT ON part BEGIN INSERT INTO local_log(id) VALUES (new.id); END;
        CREATE TRIGGER local_value AFTER INSERT ON part BEGIN INSERT INTO local_log(part_id) VALUES (new.id); END""");
    fleet.migrate(
        "CREATE TABLE copy(id TEXT PRIMARY KEY); INSERT INTO copy SELECT 'P' || id FROM part; DROP TABLE part; ALTER TABLE copy RENAME TO part");
    fleet.editRows(fleet.headquarters, "INSERT INTO part VALUES ('P1')");
    fleet.syncAll();
    assertThat(TestSite.queryRows(fleet.laptop.getDatabase(), "SELECT part_id FROM local_log"))
        .containsExactly("'P1'");
    assertThat(fleet.laptop.getSchema().findBrokenLocalObjects())
        .extracting(ValidationError::object)
        .containsExactly("local_key");
  }

  private static String generateWrite(Random random, String code) {
    return List.of(
            "",
            "UPDATE job SET notes = notes || ' " + code + "';",
            "INSERT INTO job VALUES ('" + code + "', 'valve');",
            "DELETE FROM job WHERE code = (SELECT min(code) FROM job);")
        .get(random.nextInt(4));
  }

  private static String generateRebuild(Random random) {
    String definition =
        Text.format(
            "(code TEXT NOT NULL PRIMARY KEY, notes TEXT DEFAULT '%d')%s;",
            random.nextInt(9), random.nextInt(3) == 0 ? " STRICT" : "");
    return List.of(
            "",
            "CREATE TABLE copy"
                + definition
                + "INSERT INTO copy SELECT * FROM job; DROP TABLE job; ALTER TABLE copy RENAME TO job;",
            "ALTER TABLE job RENAME TO old; CREATE TABLE job"
                + definition
                + "INSERT INTO job SELECT * FROM old; DROP TABLE old;")
        .get(random.nextInt(3));
  }

  @ParameterizedTest
  @ValueSource(strings = {"CASCADE", "SET NULL", "SET DEFAULT"})
  void runsForeignKeyActions(String action) {
    fleet.migrate(
        Text.format(
            """
        CREATE TABLE local_node(id INTEGER PRIMARY KEY, parent_id DEFAULT 9 REFERENCES local_node ON DELETE %1$s ON UPDATE %1$s);
        CREATE TABLE local_leaf(node_id DEFAULT 9 REFERENCES local_node(id) ON DELETE %1$s ON UPDATE %1$s);
        INSERT INTO local_node VALUES (9, NULL), (1, NULL), (2, 1), (3, 2), (4, NULL), (5, 4), (6, NULL), (7, NULL);
        INSERT INTO local_leaf SELECT id FROM local_node""",
            action));
    fleet.migrate(
        """
        PRAGMA foreign_keys = ON; DELETE FROM local_node WHERE id = 1; INSERT INTO job VALUES ('a', '');
        UPDATE local_node SET id = 40 WHERE id = 4; REPLACE INTO local_node VALUES (6, 9);
        PRAGMA foreign_keys = OFF; DELETE FROM local_node WHERE id = 7""");
    fleet.joinFromSnapshot();
    assertPlainRows("SELECT * FROM local_node");
    assertPlainRows("SELECT * FROM local_leaf");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "UPDATE local_copy SET code = upper(code);",
        "DELETE FROM local_copy WHERE code < 'x';",
        "INSERT INTO local_other SELECT * FROM local_copy;"
      })
  void runsLocalStatementAfterTriggerOfEarlierWrite(String localSql) {
    fleet.migrate(
        """
        CREATE TABLE flag(id INTEGER PRIMARY KEY); CREATE TABLE local_copy(code); CREATE TABLE local_other(code);
        CREATE TRIGGER local_insert AFTER INSERT ON job BEGIN INSERT INTO local_copy VALUES (new.code); END""");
    String sql = "INSERT INTO job VALUES ('a', '');" + localSql;
    assertThatThrownBy(() -> fleet.migrate(sql + "INSERT INTO job VALUES ('b', '')"))
        .hasMessageContaining("split the file");
    fleet.migrate(sql + "INSERT INTO flag VALUES (1)");
    assertPlainRows("SELECT * FROM local_copy UNION ALL SELECT * FROM local_other");
  }

  @Test
  void cascadesReplaceAndDropWithoutParentDeleteTrigger() {
    fleet.migrate(
        """
        CREATE TABLE local_list(id INTEGER PRIMARY KEY); CREATE TABLE local_log(id);
        CREATE TABLE local_item(id REFERENCES local_list ON DELETE CASCADE);
        CREATE TRIGGER local_list_delete AFTER DELETE ON local_list BEGIN INSERT INTO local_log VALUES (old.id); END;
        CREATE TRIGGER local_item_delete AFTER DELETE ON local_item BEGIN INSERT INTO local_log VALUES (-old.id); END;
        INSERT INTO local_list VALUES (1), (2), (3); INSERT INTO local_item SELECT id FROM local_list""");
    fleet.migrate(
        "PRAGMA foreign_keys = ON; REPLACE INTO local_list VALUES (3); DELETE FROM local_list WHERE id = 2; DROP TABLE local_list");
    for (Replica site : fleet.replicas) {
      assertThat(TestSite.queryRows(site.getDatabase(), "SELECT id FROM local_log"))
          .startsWith("-3");
    }
    assertPlainRows("SELECT id FROM local_log ORDER BY id");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "REPLACE INTO local_list VALUES (1, 0), (2, 5)",
        "UPDATE OR REPLACE local_list SET id = 1 WHERE id = 4",
        "UPDATE local_list SET revision = 7",
        "DELETE FROM local_list WHERE id = 3"
      })
  void cascadesBesideTriggerThatWritesItsOwnTable(String statement) {
    String schemaSql =
        LIST_SQL
            + """
            CREATE TABLE local_log(id);
            CREATE TRIGGER local_list_insert AFTER INSERT ON local_list BEGIN
              UPDATE local_list SET revision = revision + 10 WHERE id = last_insert_rowid(); END;
            CREATE TRIGGER local_list_update AFTER UPDATE ON local_list FOR EACH ROW WHEN new.id = 1 OR new.id = 3 -- Odd.
              BEGIN UPDATE local_list SET revision = CASE WHEN 1 THEN revision + 1 END WHERE id = new.id; END;
            CREATE TRIGGER local_list_delete AFTER DELETE ON local_list BEGIN INSERT INTO local_log VALUES (old.id); END;
            """;
    String dataSql = "PRAGMA foreign_keys = ON; " + statement;
    fleet.migrate(schemaSql);
    fleet.migrate(dataSql);
    try (Database plain = Database.createInMemory()) {
      plain.executeScript("PRAGMA recursive_triggers = OFF;" + schemaSql + dataSql);
      for (String query :
          List.of(
              "SELECT * FROM local_list",
              "SELECT * FROM local_item",
              "SELECT * FROM local_log",
              "SELECT sql FROM sqlite_schema WHERE type = 'trigger' AND name LIKE 'local%'")) {
        assertThat(TestSite.queryRows(fleet.laptop.getDatabase(), query))
            .isEqualTo(TestSite.queryRows(plain, query));
      }
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3})
  void runsActionsLikePlainSqliteBesideGeneratedTriggers(int seed) {
    Random random = new Random(seed);
    for (int caseIndex = 0; caseIndex < 150; caseIndex++) {
      StringBuilder schemaSql =
          new StringBuilder(
              """
      CREATE TABLE local_0(id INTEGER PRIMARY KEY, parent_id REFERENCES local_1 ON DELETE CASCADE);
      CREATE TABLE local_1(id INTEGER PRIMARY KEY, parent_id REFERENCES local_0 ON DELETE CASCADE);
      CREATE TABLE local_log(trigger_index, id);
      INSERT INTO local_0 VALUES (0, NULL), (1, 0), (2, 1), (3, NULL);
      INSERT INTO local_1 SELECT id, id FROM local_0;""");
      for (int index = 0; index < 3; index++) {
        String event = List.of("INSERT", "UPDATE", "DELETE").get(random.nextInt(3));
        schemaSql.append(
            Text.format(
                "CREATE TRIGGER local_trigger_%1$d AFTER %2$s ON local_%3$d WHEN %4$s.id <> %5$d BEGIN INSERT INTO local_log VALUES (%1$d, %4$s.id); %6$s; %7$s END;",
                index,
                event,
                random.nextInt(2),
                event.equals("DELETE") ? "old" : "new",
                random.nextInt(4),
                generateLocalWrite(random),
                random.nextBoolean() ? "SELECT RAISE(IGNORE);" : ""));
      }
      String statement = generateLocalWrite(random);
      try (Database site = Database.createInMemory();
          Database plain = Database.createInMemory()) {
        site.executeScript(schemaSql.toString());
        Throwable siteError =
            catchThrowable(
                () ->
                    site.runInTransaction(
                        () ->
                            StepRunner.executeSql(
                                site, ForeignKeyActions.STEP_PREFIX + statement)));
        Throwable plainError =
            catchThrowable(
                () -> plain.executeScript(schemaSql + "PRAGMA foreign_keys = ON;" + statement));
        assertThat(String.valueOf(siteError))
            .as("%s %s", schemaSql, statement)
            .isEqualTo(String.valueOf(plainError));
        for (String source :
            List.of(
                "* FROM local_0", "* FROM local_1", "* FROM local_log", "sql FROM sqlite_schema")) {
          assertThat(TestSite.queryRows(site, "SELECT " + source))
              .as("%s %s", schemaSql, statement)
              .containsExactlyInAnyOrderElementsOf(TestSite.queryRows(plain, "SELECT " + source));
        }
      }
    }
  }

  private static String generateLocalWrite(Random random) {
    String tableName = "local_" + random.nextInt(2);
    int id = random.nextInt(4);
    return switch (random.nextInt(3)) {
      case 0 -> "REPLACE INTO " + tableName + " VALUES (" + id + ", NULL)";
      case 1 -> "DELETE FROM " + tableName + " WHERE id = " + id;
      default -> "UPDATE " + tableName + " SET parent_id = parent_id WHERE id = " + id;
    };
  }

  @Test
  void fillsLocalTableBetweenDataStatements() {
    String sql =
        "INSERT INTO job VALUES ('a', 'pump'); CREATE TABLE local_copy AS SELECT * FROM job;";
    assertThatThrownBy(() -> fleet.migrate(sql + "DELETE FROM job"))
        .hasMessageContaining("split the file");
    fleet.migrate(sql + "CREATE TABLE flag(id INTEGER PRIMARY KEY); INSERT INTO flag VALUES (1)");
    assertPlainRows("SELECT * FROM local_copy");
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3})
  @Tag("full")
  void refusesGeneratedFileOrGivesLocalRowsOfPlainSqlite(int seed) {
    Random random = new Random(seed);
    fleet.migrate("CREATE TABLE flag(id INTEGER PRIMARY KEY); CREATE TABLE local_copy(code)");
    String dropSql = "DROP TRIGGER IF EXISTS local_0; DROP TRIGGER IF EXISTS local_1;";
    int acceptedCount = 0;
    for (int fileIndex = 0; fileIndex < 15; fileIndex++) {
      StringBuilder sql = new StringBuilder();
      for (int id = fileIndex * 6; id < fileIndex * 6 + 6; id++) {
        sql.append(
            switch (random.nextInt(9)) {
              case 0 -> "INSERT INTO flag VALUES (" + id + ");";
              case 1 -> "DELETE FROM local_copy;";
              case 2 -> "INSERT INTO local_copy SELECT code FROM job;";
              case 3 -> dropSql;
              case 4, 5 ->
                  dropSql
                      + "CREATE TRIGGER local_"
                      + id % 2
                      + " AFTER INSERT ON job BEGIN INSERT INTO local_copy VALUES (new.code); END;";
              default -> "INSERT INTO job VALUES ('j" + id + "', '');";
            });
      }
      try {
        fleet.migrate(sql.toString());
        acceptedCount++;
      } catch (SchemaRefusedException refusal) {
        assertThat(refusal).hasMessageContaining("split the file");
      }
      assertPlainRows("SELECT * FROM local_copy ORDER BY 1 /* after " + sql + " */");
    }
    assertThat(acceptedCount).isGreaterThan(6);
  }

  @Test
  void passesDefaultOfFailedStatementToLaterOnes() {
    fleet.laptop.getDatabase().executeScript("INSERT INTO job VALUES ('a', '{'), ('b', '{}')");
    fleet.migrate(
        """
        ALTER TABLE job ADD city TEXT NOT NULL DEFAULT 'none'; ALTER TABLE job ADD label TEXT; ALTER TABLE job ADD copy TEXT;
        UPDATE job SET city = notes ->> 'city'; UPDATE job SET label = upper(city), copy = city""");
    for (Replica site : fleet.replicas) {
      assertThat(TestSite.queryRows(site.getDatabase(), "SELECT city, label, copy FROM job"))
          .hasSize(2)
          .containsOnly("'none','NONE','none'");
    }
  }

  @Test
  void reportsObjectsThatRebuildBreaks() {
    fleet
        .laptop
        .getDatabase()
        .executeScript(SEARCH_SQL + "CREATE VIEW local_view AS SELECT \"notes\" FROM job");
    fleet.migrate(
        "CREATE TABLE copy(code TEXT PRIMARY KEY) STRICT; INSERT INTO copy SELECT code FROM job; DROP TABLE job; ALTER TABLE copy RENAME TO job");
    assertThat(fleet.laptop.getSchema().findBrokenLocalObjects())
        .extracting(ValidationError::object)
        .contains("local_search_insert", "local_search_notes", "view local_view");
  }

  @ParameterizedTest
  @ValueSource(strings = {"mill", "brewery"})
  void mergesReplacedParent(String name) {
    fleet.migrate(
        """
        CREATE TABLE visit(id INTEGER PRIMARY KEY, site_id REFERENCES site);
        CREATE TABLE site(id INTEGER PRIMARY KEY, name TEXT);
        CREATE TABLE local_name(name UNIQUE); CREATE TABLE local_visit(name);
        CREATE TRIGGER local_add AFTER INSERT ON site BEGIN INSERT INTO local_name VALUES (new.name); END;
        CREATE TRIGGER local_remove AFTER DELETE ON site BEGIN DELETE FROM local_name WHERE name = old.name; END;
        CREATE TRIGGER local_first AFTER INSERT ON visit
        WHEN NOT EXISTS (SELECT 1 FROM visit v WHERE new.site_id = v.site_id AND v.id <> new.id) BEGIN
          INSERT INTO local_visit SELECT name FROM site WHERE id = new.site_id AND name <> 'mill'; END;
        INSERT INTO site VALUES (1, 'mill')""");
    fleet.editRows(
        fleet.laptop,
        "DELETE FROM site; INSERT INTO site VALUES (2, '"
            + name
            + "'); INSERT INTO visit VALUES (1, 2), (2, 2)");
    fleet.syncAll();
    fleet.joinFromSnapshot();
    fleet.assertEqualsPlainSqlite();
    assertPlainRows("SELECT * FROM local_name UNION ALL SELECT * FROM local_visit");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "(notes UNIQUE, code TEXT PRIMARY KEY)",
        "(notes, code UNIQUE, CONSTRAINT one UNIQUE (notes COLLATE NOCASE DESC))",
        "(notes, code); CREATE UNIQUE INDEX local_notes ON local_mirror(notes)"
      })
  void mergesSwapOfMirroredValuesAndListsDuplicate(String definition) {
    fleet.migrate(
        "CREATE TABLE local_mirror"
            + definition
            + """
        ; CREATE TRIGGER local_insert AFTER INSERT ON job BEGIN INSERT INTO local_mirror VALUES (new.notes, new.code); END;
        CREATE TRIGGER local_update AFTER UPDATE ON job BEGIN UPDATE local_mirror SET notes = new.notes WHERE code = new.code; END;
        INSERT INTO job VALUES ('a', 'x'), ('b', 'y')""");
    fleet.editRows(
        fleet.laptop,
        "UPDATE job SET notes = NULL; UPDATE job SET notes = iif(code = 'a', 'y', 'x')");
    fleet.syncAll();
    fleet.assertEqualsPlainSqlite();
    assertPlainRows("SELECT * FROM local_mirror ORDER BY code");

    Database receiver = fleet.headquarters.getDatabase();
    List<SchemaObject> objects = SchemaObject.readAll(receiver);
    fleet.editRows(fleet.laptop, "DELETE FROM local_mirror; UPDATE job SET notes = 'z'");
    fleet.syncAll();
    assertThat(TestSite.queryRows(receiver, "SELECT notes FROM local_mirror ORDER BY code"))
        .containsExactly("'z'", "'x'");
    fleet.assertEqualsPlainSqlite();
    assertThat(TriggerFailureLog.listWarnings(receiver))
        .singleElement()
        .asString()
        .contains("local_update missed 1 ", "key='b'", "UNIQUE constraint failed");
    receiver.executeScript("DROP TABLE local_trigger_failure");
    assertThat(SchemaObject.readAll(receiver)).isEqualTo(objects);
    assertThat(fleet.headquarters.getSealedBatches().listBatches(0, 1)).isEmpty();
  }

  private void assertPlainRows(String query) {
    for (Replica site : fleet.replicas) {
      assertThat(TestSite.queryRows(site.getDatabase(), query))
          .as(query)
          .isEqualTo(TestSite.queryRows(fleet.plain, query));
    }
  }
}
