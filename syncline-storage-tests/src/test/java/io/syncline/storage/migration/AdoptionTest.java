package io.syncline.storage.migration;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.syncline.core.migration.Migration;
import io.syncline.core.schema.SchemaRefusedException;
import io.syncline.core.schema.ValidationError;
import io.syncline.core.time.Clock;
import io.syncline.pages.sqlite.Database;
import io.syncline.planner.publish.Adoption;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class AdoptionTest {
  @TempDir Path directory;

  private Path createSource(String sql) {
    Path file = directory.resolve("source.db");
    try (Database source = Database.createWithRollbackJournal(file)) {
      source.executeScript(sql);
    }
    return file;
  }

  private static List<ValidationError> findObstacles(Path source) {
    return Adoption.checkDatabase(new Adoption.Request(source, 1, List.of())).obstacles();
  }

  private TestSite adoptFile(Path source, int baselineVersion) {
    Path file = directory.resolve("data.db");
    List<Migration> migrations =
        Adoption.adoptDatabase(
            new Adoption.Request(source, baselineVersion, List.of()), file, Clock.SYSTEM);
    TestSite site = new TestSite(file, 1);
    site.applyMigrations(migrations);
    return site;
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "CREATE TABLE t(id INTEGER PRIMARY KEY, u TEXT UNIQUE, v)",
        "CREATE TABLE t(id INTEGER NOT NULL UNIQUE, u, v, PRIMARY KEY(id DESC), UNIQUE(u))",
        "CREATE TABLE t(id INTEGER PRIMARY KEY AUTOINCREMENT, u UNIQUE, v UNIQUE -- last\n)",
        "PRAGMA auto_vacuum = FULL; VACUUM; CREATE TABLE t(id INTEGER PRIMARY KEY, u UNIQUE, v)",
        "CREATE TABLE t(id INTEGER NOT NULL, u UNIQUE, v, UNIQUE(id))",
        "CREATE TABLE t(id NOT NULL, u UNIQUE, v NOT NULL); CREATE UNIQUE INDEX i ON t(v, id)",
        "CREATE TABLE t(id, u UNIQUE, v, UNIQUE(id, v), PRIMARY KEY(id DESC, v))",
        "CREATE TABLE t(id, u UNIQUE, v, UNIQUE(id DESC), PRIMARY KEY(id))",
        "CREATE TABLE t(id INTEGER UNIQUE PRIMARY KEY DESC, u UNIQUE, v)",
        "CREATE TABLE t(id INTEGER PRIMARY KEY DESC, u UNIQUE, v)",
        "CREATE TABLE t(id, u UNIQUE, v UNIQUE, UNIQUE(v, u DESC) PRIMARY KEY(id) UNIQUE(u))",
        "CREATE TABLE t(id UNIQUE PRIMARY KEY, u COLLATE nocase CONSTRAINT named UNIQUE, v)",
        "CREATE TABLE t(id, u UNIQUE, v, UNIQUE(id, v), PRIMARY KEY(id)) WITHOUT ROWID",
        "CREATE TABLE t(id, u UNIQUE, v, PRIMARY KEY(v DESC, id)) WITHOUT ROWID",
        "CREATE TABLE t(id INTEGER PRIMARY KEY UNIQUE, u UNIQUE, v) WITHOUT ROWID",
        "CREATE TABLE t(id TEXT PRIMARY KEY, u, v); CREATE UNIQUE INDEX i ON t(u) WHERE v > 0"
      })
  void rewritesConstraintsInPlace(String ddl) throws IOException {
    Path source =
        createSource(ddl + "; INSERT INTO t VALUES (1, 'a', 3), (2, 'b', 2), (3, 'c', 1)");
    byte[] sourceBytes = Files.readAllBytes(source);
    try (TestSite site = adoptFile(source, 1)) {
      assertThat(site.queryRows("PRAGMA integrity_check")).containsExactly("'ok'");
      assertThat(site.queryRows("SELECT v FROM t WHERE u = 'b'")).containsExactly("2");
      assertThat(site.readEditVersions()).isEmpty();
      assertThatThrownBy(() -> site.executeSql("INSERT INTO t VALUES (4, 'a', 4)"))
          .hasMessageContaining("UNIQUE");
      site.executeSql("INSERT INTO t VALUES (4, 'd', 4)");
      site.publishSql("ALTER TABLE t ADD w; ALTER TABLE t RENAME TO s");
      assertThat(site.readEditVersions()).containsExactly(1);
      assertThat(site.queryRows("PRAGMA integrity_check")).containsExactly("'ok'");
    }
    assertThat(source).hasBinaryContent(sourceBytes);
  }

  @Test
  void refusesReplicaDefinitionThatLacksItsUniqueConstraint() throws IOException {
    Path source = createSource("CREATE TABLE t(id TEXT PRIMARY KEY, u, v, UNIQUE(u, v))");
    String literal;
    try (TestSite site = adoptFile(source, 1)) {
      literal = site.queryRows("SELECT sql FROM sqlite_schema WHERE name = 't'").get(0);
    }
    Files.delete(source);
    assertThat(findObstacles(createSource(literal.substring(1, literal.length() - 1))))
        .singleElement()
        .asString()
        .contains("UNIQUE");
    assertThat(findObstacles(createSource("CREATE UNIQUE INDEX i ON t(u, v)"))).isEmpty();
  }

  @Test
  void refusesReplicaDefinitionOfUniqueIndex() throws IOException {
    Path source =
        createSource(
            "CREATE TABLE t(id TEXT PRIMARY KEY, u); CREATE UNIQUE INDEX i ON t(u) WHERE u > 0");
    List<String> definitions;
    try (TestSite site = adoptFile(source, 1)) {
      definitions =
          site.database.queryList(
              "SELECT sql FROM sqlite_schema WHERE name IN ('t', 'i') ORDER BY name DESC",
              row -> row.getString(0));
    }
    Files.delete(source);

    assertThat(findObstacles(createSource(String.join(";", definitions))))
        .singleElement()
        .asString()
        .contains("CREATE UNIQUE INDEX");
  }

  @Test
  void refusesRowsInTheOrderOfRedundantUnique() {
    Path source = createSource("CREATE TABLE t(a, UNIQUE(a DESC), PRIMARY KEY(a)) WITHOUT ROWID");
    assertThat(findObstacles(source)).singleElement().asString().contains("another sort order");
  }

  @Test
  void storesVersionDependentValuesWithoutFiringTriggers() throws IOException {
    Path source =
        createSource(
            """
            CREATE TABLE t(id INTEGER PRIMARY KEY, n); INSERT INTO t VALUES (1, 0);
            ALTER TABLE t ADD factor DEFAULT 3.0; CREATE INDEX i ON t(factor);
            CREATE TRIGGER g AFTER UPDATE OF id ON t BEGIN UPDATE t SET n = 1; END;
            CREATE TABLE s(id TEXT PRIMARY KEY, a, b AS (coalesce((a + 1) * (0), 1)) STORED);
            INSERT INTO s VALUES ('k', -2.5);
            """);
    try (TestSite site = adoptFile(source, 1)) {
      assertThat(site.schema.findDrift()).isEmpty();
    }
    String sql = "SELECT n, factor, atan2(b, -1) > 0 FROM t NOT INDEXED, s; PRAGMA integrity_check";
    Process shell =
        new ProcessBuilder("sqlite3", directory.resolve("data.db").toString(), sql).start();
    assertThat(shell.getInputStream()).hasContent("0|3.0|1\nok\n");
  }

  @Test
  void listsEveryObstacleAndCreatesNothing() {
    Path source =
        createSource(
            """
            PRAGMA encoding = 'UTF-16le';
            CREATE TABLE log(message); CREATE INDEX log_message ON log(message);
            CREATE TABLE tag(name TEXT PRIMARY KEY, code UNIQUE); INSERT INTO tag VALUES (NULL, 1);
            CREATE TABLE item(id INTEGER PRIMARY KEY, code REFERENCES tag(code));
            CREATE VIRTUAL TABLE search USING fts5(body);
            CREATE VIEW names AS SELECT concat(name, code) FROM tag;
            CREATE TABLE syncline_notes(id TEXT PRIMARY KEY);
            CREATE UNIQUE INDEX local_code ON item(code);
            CREATE TABLE local_cache(anything); CREATE INDEX cache_index ON local_cache(anything);
            """);
    assertThat(findObstacles(source))
        .extracting(ValidationError::object)
        .containsExactlyInAnyOrder(
            "database",
            "table log",
            "table tag",
            "table item",
            "table search",
            "view names",
            "table syncline_notes",
            "index local_code");
    assertThatThrownBy(() -> adoptFile(source, 1)).isInstanceOf(SchemaRefusedException.class);
    assertThat(directory.resolve("data.db")).doesNotExist();
  }

  @Test
  void keepsHistoryTablesAndRequestedTablesUnreplicated() {
    Path source =
        createSource(
            """
            CREATE TABLE t(id TEXT PRIMARY KEY, code UNIQUE);
            CREATE TABLE log(message); CREATE INDEX log_message ON log(message);
            CREATE TABLE schema_migrations(version uint64 UNIQUE, dirty bool UNIQUE);
            CREATE TABLE __drizzle_migrations(id SERIAL PRIMARY KEY, hash text NOT NULL);
            INSERT INTO log VALUES ('kept'); INSERT INTO __drizzle_migrations(hash) VALUES ('a');
            """);
    assertThat(findObstacles(source)).singleElement().asString().contains("--unreplicated log");

    Adoption.Request request = new Adoption.Request(source, 1, List.of("LOG"));
    assertThat(String.join("\n", Adoption.checkDatabase(request).warnings()))
        .contains("log is not replicated", "schema_migrations is not", "unique_t_code");
    Path file = directory.resolve("data.db");
    List<Migration> migrations = Adoption.adoptDatabase(request, file, Clock.SYSTEM);
    try (TestSite site = new TestSite(file, 1)) {
      site.applyMigrations(migrations);
      site.publishSql("ALTER TABLE log ADD level; INSERT INTO schema_migrations VALUES (2, 0)");
      assertThat(site.queryRows("SELECT * FROM log, schema_migrations"))
          .containsExactly("'kept',NULL,2,0");
      assertThat(site.readEditVersions()).isEmpty();
      assertThat(site.queryRows("PRAGMA integrity_check")).containsExactly("'ok'");
    }
  }

  @Test
  void namesCheckThatRejectsAssignedKeys() {
    Path source =
        createSource(
            "CREATE TABLE job(id INTEGER PRIMARY KEY CHECK (id < 1000000));"
                + "CREATE TABLE settings(id INTEGER PRIMARY KEY CHECK (id = 1));"
                + "CREATE TABLE van(id INTEGER PRIMARY KEY CHECK (id > 0))");
    Adoption.CheckResult diagnostics =
        Adoption.checkDatabase(new Adoption.Request(source, 1, List.of()));
    assertThat(diagnostics.obstacles()).singleElement().asString().contains("CHECK (id < 1000000)");
    assertThat(diagnostics.warnings()).singleElement().asString().contains("CHECK (id = 1)");
  }

  @Test
  void includesCommitsThatAreStillInTheWal() {
    Path source = createSource("CREATE TABLE t(id INTEGER PRIMARY KEY); CREATE TABLE local_x(a)");
    try (Database writer = Database.open(source, Clock.SYSTEM)) {
      writer.executeScript("INSERT INTO t VALUES (1); INSERT INTO local_x VALUES (2)");
      try (TestSite site = adoptFile(source, 1)) {
        assertThat(site.queryRows("SELECT * FROM t, local_x")).containsExactly("1,2");
      }
    }
  }

  @Test
  void skipsMigrationFilesUpToTheBaselineVersion() throws IOException {
    Files.writeString(directory.resolve("V1__old.sql"), "anything");
    Files.writeString(directory.resolve("V3__old.sql"), "anything");
    Files.writeString(directory.resolve("V4__new.sql"), "ALTER TABLE t ADD a");
    try (TestSite site = adoptFile(createSource("CREATE TABLE t(id TEXT PRIMARY KEY)"), 3)) {
      site.workflow.planDirectory(directory, List.of()).forEach(site::publishPlan);
      assertThat(site.schema.getVersion()).isEqualTo(4);
    }
  }

  @Test
  void refusesExistingReplica() {
    adoptFile(createSource("CREATE TABLE t(id TEXT PRIMARY KEY)"), 1).close();
    assertThatThrownBy(() -> findObstacles(directory.resolve("data.db")))
        .hasMessageContaining("already a Syncline replica");
  }

  @Test
  void refusesMissingAndInvalidFiles() throws IOException {
    Path file = directory.resolve("notes.txt");
    assertThatThrownBy(() -> findObstacles(file)).hasMessageContaining("is not a file");
    Files.writeString(file, "This is not a database. ".repeat(20));
    assertThatThrownBy(() -> findObstacles(file)).hasMessageContaining("as a SQLite database");
  }
}
