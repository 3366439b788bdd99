package io.syncline.storage.migration;

import static org.assertj.core.api.Assertions.assertThat;

import io.syncline.core.batch.Batch;
import io.syncline.core.schema.IndexMasks;
import io.syncline.pages.sqlite.Database;
import io.syncline.storage.Replica;
import io.syncline.storage.ReplicaFixture;
import io.syncline.storage.drift.SchemaRepair;
import io.syncline.storage.merge.WriterMode;
import io.syncline.storage.schema.ComputedValueRules;
import io.syncline.storage.schema.SchemaObject;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** No index expression corrupts an index for another SQLite version or blocks a site. */
class MaskedIndexTest {
  private MigrationFleet fleet;
  @TempDir private Path directory;

  @BeforeEach
  void createFleet() {
    fleet = new MigrationFleet(directory);
  }

  @AfterEach
  void closeFleet() {
    fleet.close();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "(due, round(hours, 2) DESC)",
        "(due, (round(hours, 2))COLLATE NOCASE)",
        "(due) WHERE due NOTNULL AND (round(hours, 2) > 1 OR hours < 0)",
        "(due) WHERE(round(hours, 2) > 1 OR hours < 0)"
      })
  void masksVersionDependentExpressions(String definition) {
    fleet.migrate("CREATE TABLE line(id INTEGER PRIMARY KEY, hours REAL, due TEXT)");
    Database database = fleet.laptop.getDatabase();
    String sql = "CREATE INDEX local_due ON line" + definition;
    database.executeScript(sql);
    fleet.laptop.getSchema().applyPendingMigrations();
    assertThat(ComputedValueRules.listVersionDependentIndexes(database, "line")).isEmpty();
    fleet.editRows(fleet.headquarters, "INSERT INTO line VALUES (1, 1.5, 'may'), (2, 0.5, 'may')");
    fleet.migrate("ALTER TABLE line RENAME hours TO days");

    assertThat(
            IndexMasks.removeMasks(
                SchemaObject.find(database, "index", "local_due").orElseThrow().sql()))
        .isEqualTo(sql.replace("hours", "days"));
    assertThat(
            TestSite.queryRows(
                database,
                "SELECT id FROM line INDEXED BY local_due WHERE due = 'may' AND (round(days, 2) > 1 OR days < 0)"))
        .containsExactly("1");
    assertThat(listWarnings(fleet.laptop)).singleElement().asString().contains("local_due");
    fleet.assertEqualsPlainSqlite();
  }

  @ParameterizedTest
  @EnumSource(
      value = WriterMode.class,
      names = {"SQL", "PAGE"})
  void replacesDefaultThatGeneratedColumnRejects(WriterMode mode) {
    fleet.replicas.forEach(replica -> replica.setWriterMode(mode));
    fleet.migrate(
        "CREATE TABLE job(id INTEGER PRIMARY KEY, legacy TEXT, doc TEXT DEFAULT '', city AS (doc ->> 'city'))");
    fleet.laptop.getDatabase().executeScript("INSERT INTO job VALUES (1, 'draft', NULL)");
    fleet.migrate("UPDATE job SET doc = legacy");
    for (Replica replica : fleet.replicas) {
      assertThat(TestSite.queryRows(replica.getDatabase(), "SELECT legacy || doc FROM job"))
          .containsExactly("'draft{}'");
    }
    for (Replica replica : List.of(fleet.headquarters, fleet.laptop)) {
      assertThat(MigrationFleet.listMissedEdits(replica))
          .anyMatch(entry -> entry.edit().values().containsKey("legacy"));
    }
  }

  @ParameterizedTest
  @EnumSource(
      value = WriterMode.class,
      names = {"SQL", "PAGE"})
  void masksIndexWhileTransformedValueFails(WriterMode mode) {
    fleet.replicas.forEach(replica -> replica.setWriterMode(mode));
    fleet.migrate(
        """
        CREATE TABLE job(id INTEGER PRIMARY KEY, legacy TEXT, doc TEXT DEFAULT '');
        CREATE INDEX job_city ON job(doc ->> 'city'); INSERT INTO job VALUES (1, '{}', NULL)""");
    Replica lagging = fleet.joinFromSnapshot().setWriterMode(mode);
    fleet.replicas.remove(lagging);
    fleet.laptop.getDatabase().executeScript("INSERT INTO job VALUES (2, '', NULL)");
    fleet.migrate("UPDATE job SET doc = legacy");
    fleet.replicas.add(lagging);
    lagging.getSchema().addMigration(fleet.headquarters.getSchema().findMigration(2).orElseThrow());
    lagging.getSchema().applyPendingMigrations();
    fleet.headquarters.writeSnapshot(directory.resolve("snapshot.db"));
    lagging.mergeSnapshot(directory.resolve("snapshot.db"));
    fleet.joinFromSnapshot();
    for (Replica replica : fleet.replicas) {
      assertThat(new SchemaRepair(replica.getSchema()).repairSchema(null)).isEmpty();
      assertThat(TestSite.queryRows(replica.getDatabase(), "SELECT doc FROM job ORDER BY id"))
          .containsExactly("'{}'", "''");
      assertThat(listWarnings(replica)).singleElement().asString().contains("job_city is masked");
    }

    fleet.editRows(fleet.laptop, "DELETE FROM job WHERE id = 2");
    fleet.syncAll();
    for (Replica replica : fleet.replicas) {
      assertThat(new SchemaRepair(replica.getSchema()).repairSchema(null))
          .containsExactly("unmasked index job_city");
      assertThat(listWarnings(replica)).isEmpty();
    }
    fleet.assertEqualsPlainSqlite();
  }

  @ParameterizedTest
  @EnumSource(
      value = WriterMode.class,
      names = {"SQL", "PAGE"})
  void migratesRowThatViolatesGeneratedType(WriterMode mode) {
    fleet.replicas.forEach(replica -> replica.setWriterMode(mode));
    fleet.migrate(
        "CREATE TABLE job(id INTEGER PRIMARY KEY, legacy REAL, hours REAL, total INTEGER AS (hours * 95) STORED) STRICT");
    fleet.laptop.getDatabase().executeScript("INSERT INTO job VALUES (1, 2.5, 1)");
    fleet.migrate("UPDATE job SET hours = legacy");
    fleet.migrate("ALTER TABLE job ADD note TEXT");
    for (Replica replica : fleet.replicas) {
      assertThat(TestSite.queryRows(replica.getDatabase(), "SELECT total, note FROM job"))
          .containsExactly("237.5,NULL");
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        ", city AS (doc ->> 'city'))",
        ", city AS (doc ->> 'city') STORED)",
        "); CREATE UNIQUE INDEX job_city ON job(doc ->> 'city')",
        "); CREATE INDEX job_city ON job(json_extract(doc, '$.city')) WHERE doc NOTNULL"
      })
  void listsLateValueThatExpressionRejects(String ending) {
    fleet.migrate("CREATE TABLE job(id INTEGER PRIMARY KEY, legacy TEXT, doc TEXT" + ending);
    fleet
        .laptop
        .getDatabase()
        .executeScript("INSERT INTO job VALUES (1, '{}', NULL), (2, 'x', NULL)");
    fleet.migrate("UPDATE job SET doc = legacy");
    for (Replica replica : fleet.replicas) {
      assertThat(TestSite.queryRows(replica.getDatabase(), "SELECT doc FROM job ORDER BY id"))
          .containsExactly("'{}'", "NULL");
    }
    assertThat(MigrationFleet.listMissedEdits(fleet.laptop)).isNotEmpty();
    assertThat(MigrationFleet.listMissedEdits(fleet.headquarters)).isNotEmpty();
  }

  static Stream<Arguments> listWritersAndIndexKinds() {
    return Stream.of(WriterMode.SQL, WriterMode.PAGE)
        .flatMap(
            mode ->
                Stream.of("insert", "update", "snapshot", "transform")
                    .flatMap(
                        source ->
                            Stream.of("INDEX", "UNIQUE INDEX")
                                .map(kind -> Arguments.of(mode, source, kind))));
  }

  @ParameterizedTest
  @MethodSource("listWritersAndIndexKinds")
  void masksIndexNoLaterThanItGetsVersionDependentRow(WriterMode mode, String source, String kind)
      throws IOException {
    try (ReplicaFixture sites =
        new ReplicaFixture(Files.createDirectory(directory.resolve("sites")))) {
      sites.publishMigration(
          "CREATE TABLE job(id INTEGER PRIMARY KEY, legacy TEXT, doc TEXT); CREATE "
              + kind
              + " job_lat ON job(doc ->> 'lat')");
      Replica author = sites.createReplica();
      Replica reader = sites.createReplica().setWriterMode(mode);
      String document = "'{\"lat\":34.819191}'";
      reader.mergeBatches(
          List.of(
              sites.commitBatch(
                  author, "INSERT INTO job VALUES (1, " + document + ", json_object('lat', 1))")),
          Map.of());
      assertThat(listWarnings(reader)).isEmpty();

      Batch batch =
          sites.commitBatch(
              author,
              source.equals("insert")
                  ? "INSERT INTO job SELECT 2, NULL, legacy FROM job"
                  : "UPDATE job SET doc = legacy");
      switch (source) {
        case "snapshot" -> {
          author.writeSnapshot(directory.resolve("snapshot.db"));
          reader.mergeSnapshot(directory.resolve("snapshot.db"));
        }
        case "transform" -> {
          sites.publishMigration("UPDATE job SET doc = legacy");
          sites.applyMigrations(reader);
        }
        default -> reader.mergeBatches(List.of(batch), Map.of());
      }

      assertThat(listWarnings(reader)).singleElement().asString().contains("job_lat is masked");
      assertThat(
              reader
                  .getDatabase()
                  .queryLong("SELECT sum(ncell) FROM dbstat WHERE name GLOB '_syncline_enforce_*'"))
          .isZero();
      sites.executeSql(reader, "INSERT OR IGNORE INTO job VALUES (3, NULL, " + document + ")");
      assertThat(reader.getDatabase().queryLong("SELECT count(*) FROM job WHERE doc = " + document))
          .isEqualTo(kind.equals("INDEX") ? 2 : 1);
      assertThat(TestSite.queryRows(reader.getDatabase(), "PRAGMA integrity_check"))
          .containsExactly("'ok'");
      assertThat(reader.getSchema().findDrift()).isEmpty();
    }
  }

  @Test
  void givesRejectedNotNullValueValidJson() {
    fleet.migrate(
        "CREATE TABLE job(id INTEGER PRIMARY KEY, legacy TEXT, doc TEXT NOT NULL, city AS (doc ->> 'city'))");
    fleet.laptop.getDatabase().executeScript("INSERT INTO job VALUES (1, 'x', '[]')");
    fleet.migrate("UPDATE job SET doc = legacy");
    assertThat(TestSite.queryRows(fleet.headquarters.getDatabase(), "SELECT doc FROM job"))
        .containsExactly("'{}'");
  }

  private static List<String> listWarnings(Replica replica) {
    return ComputedValueRules.listWarnings(replica.getDatabase(), replica.getSchema().getCatalog());
  }
}
