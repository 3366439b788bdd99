package io.syncline.planner.correction;

import static org.assertj.core.api.Assertions.assertThat;

import io.syncline.core.migration.Migration;
import io.syncline.core.util.Text;
import io.syncline.pages.sqlite.Database;
import io.syncline.storage.Replica;
import io.syncline.storage.batch.Edit;
import io.syncline.storage.batch.LateEditQueue;
import io.syncline.storage.merge.WriterMode;
import io.syncline.storage.migration.ShadowFiles;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.concurrent.CancellationException;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Named;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * After a generated history, every replica shows what plain SQLite gives for the edits of each
 * version before the next file, and only late writes that lost to a newer version are listed. With
 * an odd seed, headquarters also crashes and is restored. Set {@code -Dsyncline.fuzz.seedCount} for
 * a long run, and {@code -Dsyncline.fuzz.scenario} to a regular expression for the scenarios.
 */
@Tag("full")
class CorrectionHistoryTest {
  private static final long SEED_COUNT = Long.getLong("syncline.fuzz.seedCount", 2);
  private static final long FIRST_SEED = Long.getLong("syncline.fuzz.firstSeed", 0);
  private static final int STEP_COUNT = 60;
  private static final int STEPS_PER_FILE = 14;
  private static final String SCHEMA =
      """
      CREATE TABLE customer(id INTEGER PRIMARY KEY, address TEXT, region TEXT);
      CREATE TABLE job(id INTEGER PRIMARY KEY, customer_id INT REFERENCES customer, state TEXT, price INT, updated_at INT);
      CREATE TABLE line(id INTEGER PRIMARY KEY, job_id INT, amount INT);
      CREATE TABLE audit(id INTEGER PRIMARY KEY, customer_id INT, token DEFAULT (random()));
      CREATE TRIGGER set_updated_at AFTER UPDATE ON job WHEN new.price IS NOT old.price BEGIN
        UPDATE job SET updated_at = unixepoch() WHERE id = new.id; END;
      INSERT INTO customer VALUES (1, 'a', 'r1'), (2, 'b', 'r2'), (3, 'c', 'r2');
      INSERT INTO job VALUES (1, 1, 'new', 10, 0), (2, 2, 'open', 20, 0), (3, 3, 'done', 30, 0);
      INSERT INTO line VALUES (1, 1, 5), (2, 1, 6), (3, 2, 7)""";
  private static final List<String> VERSION_1_WRITES =
      List.of(
          "INSERT INTO customer VALUES ({unique}, 'a{unique}', 'r{digit}')",
          "INSERT INTO job VALUES ({unique}, {customer}, '{state}', {unique}, 0)",
          "INSERT INTO line VALUES ({unique}, {job}, {digit})",
          "UPDATE customer SET address = iif({digit} < 2, NULL, 'a{unique}') WHERE id = {customer}",
          "UPDATE customer SET region = 'r{digit}' WHERE id = {customer}",
          "UPDATE job SET state = '{state}' WHERE id = {job}",
          "UPDATE job SET customer_id = {customer} WHERE id = {job}",
          "UPDATE job SET price = {unique} WHERE id = {job}",
          "UPDATE line SET amount = {unique} WHERE id = {line}",
          "DELETE FROM line WHERE id = {line}",
          "DELETE FROM job WHERE id = {job} AND {digit} < 3",
          "DELETE FROM customer WHERE id = {customer} AND {digit} < 3");

  /** In a row of plain SQLite, it matches any value. */
  private static final String ANY_VALUE = "'any'";

  /** A row that the new schema has edited stays, with the last values that corrections gave it. */
  private static final String KEEP_SITE =
      "-- plain: INSERT INTO site(owner, address) SELECT {customer}, 'any' WHERE {customer} NOT IN (SELECT owner FROM site UNION SELECT * FROM deleted);\n";

  private static final FileWorkload EXTRACTED_TABLE =
      new FileWorkload(
          """
      CREATE TABLE site(id INTEGER PRIMARY KEY, owner INT, address TEXT, note TEXT, uuid DEFAULT (hex(randomblob(16))), link);
      INSERT INTO site(owner, address) SELECT id, address FROM customer WHERE address NOT NULL ORDER BY address DESC;
      ALTER TABLE customer DROP address""",
          "SELECT owner, address, note, length(uuid), link = uuid FROM site",
          List.of(
              KEEP_SITE
                  + "UPDATE site SET note = 'n{unique}', link = uuid WHERE owner = {customer}",
              KEEP_SITE + "UPDATE site SET address = 'b{unique}' WHERE owner = {customer}",
              "-- plain: INSERT INTO deleted VALUES ({customer});\nDELETE FROM site WHERE owner = {customer} AND {digit} < 3"));
  private static final FileWorkload SUMMED_TOTAL =
      new FileWorkload(
          """
      ALTER TABLE job ADD total INT;
      UPDATE job SET total = (SELECT coalesce(sum(amount), 0) FROM line WHERE job_id = job.id)""",
          "SELECT id, total FROM job",
          List.of("UPDATE job SET total = {unique} WHERE id = {job}"));
  private static final FileWorkload PARENT_COLUMN =
      new FileWorkload(
          """
      ALTER TABLE job ADD region TEXT;
      UPDATE job SET region = (SELECT region FROM customer WHERE id = customer_id)""",
          "SELECT id, region FROM job",
          List.of(
              "UPDATE job SET region = 'r{unique}' WHERE id = {job}",
              "INSERT INTO customer VALUES ({unique}, 'new schema', 'r')",
              "UPDATE customer SET region = 'n{unique}' WHERE id = {customer}"));
  private static final FileWorkload UUID_BACKFILL =
      new FileWorkload(
          """
      ALTER TABLE job ADD uuid TEXT; ALTER TABLE job ADD link TEXT;
      UPDATE job SET uuid = hex(randomblob(16)) || substr('89ab', abs(random()) % 4 + 1, 1);
      CREATE UNIQUE INDEX job_uuid ON job(uuid)""",
          "SELECT id, length(uuid), link = uuid, count(*) OVER (PARTITION BY uuid) FROM job",
          List.of("UPDATE job SET link = uuid WHERE id = {job}"));
  private static final FileWorkload UUID_REBUILD =
      new FileWorkload(
          """
      CREATE TABLE new_line(id INTEGER PRIMARY KEY, job_id INT, amount INT, uuid TEXT NOT NULL DEFAULT (hex(randomblob(16))), link);
      INSERT INTO new_line(id, job_id, amount) SELECT * FROM line; DROP TABLE line; ALTER TABLE new_line RENAME TO line""",
          "SELECT id, amount, length(uuid), link = uuid, count(*) OVER (PARTITION BY uuid) FROM line",
          List.of("UPDATE line SET link = uuid WHERE id = {line} AND uuid != ''"));
  private static final FileWorkload IN_PLACE_UPDATE =
      new FileWorkload(
          "UPDATE job SET price = price + (SELECT count(*) FROM line WHERE job_id = job.id)",
          "SELECT id, price, updated_at > 0 FROM job",
          List.of("UPDATE job SET price = {unique} WHERE id = {job}"));
  private static final FileWorkload BACKFILL =
      new FileWorkload(
          "UPDATE job SET price = price * 100 WHERE price % 3 > 0",
          IN_PLACE_UPDATE.query, List.of());
  private static final FileWorkload JOINED_SITE =
      new FileWorkload(
          """
      ALTER TABLE job ADD site_id INT; ALTER TABLE job ADD label TEXT;
      UPDATE job SET site_id = site.id, label = address FROM site WHERE owner = customer_id""",
          "SELECT job.id, label, owner, note FROM job FULL JOIN site ON site.id = site_id",
          List.of("UPDATE job SET label = 'c{unique}' WHERE id = {job}"));

  private static final FileWorkload ARCHIVE =
      new FileWorkload(
          """
      CREATE TABLE archive(id INTEGER PRIMARY KEY, customer_id, state, price, updated_at);
      INSERT INTO archive SELECT * FROM job WHERE state IN ('done', 'billed'); DELETE FROM job WHERE id IN (SELECT id FROM archive);
      ALTER TABLE job ADD note TEXT; CREATE TABLE visit(id INTEGER PRIMARY KEY, job_id INT REFERENCES job)""",
          "SELECT job.id, note, visit.id FROM job FULL JOIN visit ON job_id = job.id UNION ALL SELECT -id, state, price FROM archive",
          Stream.of(
                  "UPDATE job SET note = 'n{unique}' WHERE id = {job}",
                  "INSERT INTO visit VALUES ({unique}, {job})")
              .map(
                  sql ->
                      "-- plain: INSERT OR IGNORE INTO job(id) SELECT id FROM archive WHERE id = {job};\n"
                          + sql)
              .toList());
  private static final FileWorkload CASCADING_CHILD =
      new FileWorkload(
          """
      CREATE TABLE site(id INTEGER PRIMARY KEY, owner INT UNIQUE REFERENCES customer ON DELETE CASCADE, address TEXT);
      INSERT INTO site(owner, address) SELECT id, address FROM customer WHERE address NOT NULL; ALTER TABLE customer DROP address""",
          "SELECT owner, address FROM site WHERE address != 'new schema' OR owner IN (SELECT id FROM customer)",
          List.of(
              "DELETE FROM site WHERE owner = {customer}; DELETE FROM customer WHERE id = {customer}",
              """
      -- plain: DELETE FROM site WHERE owner = {customer} AND id > 0;
      INSERT INTO site SELECT -id, id, 'new schema' FROM customer WHERE id = {customer} AND id NOT IN (SELECT owner FROM site)"""));
  private static final FileWorkload NEW_KEYS =
      new FileWorkload(
          "INSERT INTO line SELECT -id, job_id, amount FROM line; DELETE FROM line WHERE id > 0",
          "SELECT * FROM line",
          List.of());
  private static final FileWorkload RESEEDED_ROWS =
      new FileWorkload(
          "PRAGMA foreign_keys = OFF; DELETE FROM customer WHERE id < 3; INSERT INTO customer VALUES (1, 'seed', 'r1'), (2, 'b', 'seed'); REPLACE INTO customer VALUES (3, 'c', 'seed')",
          "SELECT * FROM customer WHERE id < 4",
          List.of());

  /**
   * A file and its workload.
   *
   * @param query its result does not depend on assigned keys, random values or the time
   * @param writes statement templates for sites on the file's version
   */
  private record FileWorkload(String sql, String query, List<String> writes) {}

  static Stream<Named<List<FileWorkload>>> listScenarios() {
    FileWorkload lookupTable =
        createLookupFile("INSERT INTO state(code) SELECT DISTINCT state FROM job");
    return Stream.of(
            Named.of("lookup table", List.of(lookupTable)),
            Named.of(
                "lookup table by GROUP BY",
                List.of(
                    createLookupFile(
                        "INSERT INTO state SELECT NULL, state AS name FROM job GROUP BY name"))),
            Named.of(
                "lookup table by OR IGNORE",
                List.of(
                    createLookupFile(
                        "INSERT INTO state(code) VALUES ('open'); INSERT OR IGNORE INTO state(code) SELECT j.state FROM job j; INSERT INTO state(code) VALUES ('other')"))),
            Named.of(
                "lookup table by subquery",
                List.of(
                    createLookupFile(
                        "WITH used AS (SELECT state FROM job UNION SELECT 'new') INSERT INTO state(code) SELECT state FROM used"))),
            Named.of("extracted table", List.of(EXTRACTED_TABLE)),
            Named.of("archive", List.of(ARCHIVE)),
            Named.of("cascading child", List.of(CASCADING_CHILD)),
            Named.of("new keys", List.of(NEW_KEYS, SUMMED_TOTAL)),
            Named.of("reseeded rows", List.of(RESEEDED_ROWS, PARENT_COLUMN)),
            Named.of("summed total", List.of(SUMMED_TOTAL)),
            Named.of("parent column", List.of(PARENT_COLUMN)),
            Named.of("UUID backfill", List.of(UUID_BACKFILL, UUID_REBUILD)),
            Named.of("in-place update", List.of(BACKFILL, IN_PLACE_UPDATE)),
            Named.of(
                "audit trigger",
                List.of(
                    new FileWorkload(
                        """
            ALTER TABLE customer ADD job_count INT;
            CREATE TRIGGER audit_count AFTER UPDATE OF job_count ON customer BEGIN INSERT INTO audit(customer_id) VALUES (new.id); END;
            UPDATE customer SET job_count = (SELECT count(*) FROM job WHERE customer_id = customer.id)""",
                        "SELECT customer_id, job_count, iif(typeof(token) = 'text', token, 0) FROM audit FULL JOIN customer ON customer.id = customer_id",
                        List.of(
                            """
            -- plain: INSERT INTO audit(customer_id) SELECT {customer} EXCEPT SELECT customer_id FROM audit;
            UPDATE audit SET token = 't{unique}' WHERE customer_id = {customer}""")))),
            Named.of(
                "four versions", List.of(EXTRACTED_TABLE, lookupTable, JOINED_SITE, SUMMED_TOTAL)))
        .filter(
            scenario ->
                scenario.getName().matches(System.getProperty("syncline.fuzz.scenario", ".*")));
  }

  /**
   * Plain SQLite can lack a lookup row that the author of a write saw, so the write adds it there.
   */
  private static FileWorkload createLookupFile(String insertSql) {
    return new FileWorkload(
        "CREATE TABLE state(id INTEGER PRIMARY KEY, code TEXT UNIQUE);"
            + insertSql
            + """
        ; ALTER TABLE job ADD state_id INT REFERENCES state;
        UPDATE job SET state_id = (SELECT id FROM state WHERE code = job.state); ALTER TABLE job DROP state""",
        "SELECT job.id, code FROM job LEFT JOIN state ON state.id = state_id UNION ALL SELECT code, count(*) FROM state GROUP BY 1 HAVING count(*) > 1",
        List.of(
            """
            -- plain: INSERT OR IGNORE INTO state(code) VALUES ('{state}');
            UPDATE job SET state_id = state.id FROM state WHERE code = '{state}' AND job.id = {job}""",
            """
            INSERT OR IGNORE INTO state VALUES (unicode('{state}'), '{state}');
            UPDATE job SET state_id = state.id FROM state WHERE code = '{state}' AND job.id = {job}"""));
  }

  @ParameterizedTest
  @MethodSource("listScenarios")
  void replicasEqualPlainSqlite(List<FileWorkload> files, @TempDir Path directory) {
    checkHistories(files, /* awaitsCorrections= */ false, directory);
  }

  @ParameterizedTest
  @MethodSource("listScenarios")
  void waitingReplicasEqualPlainSqlite(List<FileWorkload> files, @TempDir Path directory) {
    checkHistories(files, /* awaitsCorrections= */ true, directory);
  }

  private static void checkHistories(
      List<FileWorkload> files, boolean awaitsCorrections, Path directory) {
    for (long seed = FIRST_SEED; seed < FIRST_SEED + SEED_COUNT; seed++) {
      SplittableRandom random = new SplittableRandom(31 * seed + files.get(0).sql.hashCode());
      try (CorrectionFleet fleet =
              new CorrectionFleet(
                  directory.resolve("seed-" + seed),
                  4,
                  random.nextBoolean() ? WriterMode.SQL : WriterMode.PAGE,
                  SCHEMA);
          Database plain = Database.createInMemory()) {
        fleet.setAwaitsCorrections(awaitsCorrections);
        String script = runHistory(fleet, files, random, seed % 2 == 1);
        plain.executeScript("CREATE TABLE deleted(id);" + script);
        for (Replica site : fleet.getReplicas()) {
          String description =
              Text.format("seed=%d, siteId=%d:%n%s", seed, site.getSiteId(), script);
          for (FileWorkload file : files) {
            assertThat(CorrectionFleet.queryRows(site.getDatabase(), file.query))
                .as("%s", description)
                .zipSatisfy(
                    CorrectionFleet.queryRows(plain, file.query),
                    (row, expected) ->
                        assertThat(row)
                            .matches(Pattern.quote(expected).replace(ANY_VALUE, "\\E[^|]*\\Q")));
          }
          assertThat(site.getQuarantine().listDroppedValues(0, 100))
              .as("%s", description)
              .allMatch(
                  entry ->
                      meetsNewerWrite(
                          entry.edit(),
                          script,
                          script.substring(script.indexOf(files.get(0).sql))));
          assertLateReferencesListed(site, script, description);
          assertThat(new LateEditQueue(site.getDatabase()).listClosings(0))
              .as("%s", description)
              .isEmpty();
          assertThat(
                  site.getDatabase()
                      .queryLong(
                          "SELECT uncorrected_edit_count + quarantined_edit_count FROM syncline_status"))
              .as("%s", description)
              .isZero();
        }
      }
    }
  }

  /**
   * Returns whether {@code newerScript} writes what a file has computed from {@code edit}, or has a
   * file that discards it.
   */
  private static boolean meetsNewerWrite(Edit edit, String script, String newerScript) {
    String key = edit.key().get(0).toString().replace("-", "");
    String regex =
        switch (edit.table() + "." + String.join(",", edit.values().keySet())) {
          case "job.state" -> "(SET state_id = .* job.|FROM archive WHERE )id = " + key;
          case "job.price" -> "(SET price = .*|FROM archive WHERE) id = " + key;
          case "job.customer_id" -> "(SET (region|label) = .*|FROM archive WHERE) id = " + key;
          case "job.updated_at" -> "FROM archive WHERE id = " + key;
          default ->
              edit.table().equals("line")
                  ? "SET (total|price) = .* id = "
                      + findKeys(script, "\\(" + key + ", (\\d+), \\d+\\)")
                  : Text.format(
                      "(owner|customer_id) = %1$s|\\(%1$s, [^)]*seed|SET (region|label) = .* id = %2$s",
                      key,
                      findKeys(
                          script,
                          "\\((\\d+), " + key + ", '|customer_id = " + key + " WHERE id = (\\d+)"));
        };
    return Pattern.compile("(" + regex + ")\\b").matcher(newerScript).find()
        || key.matches(
            edit.table().equals("job") ? findJobsOfNewCustomers(script) : findNewCustomers(script));
  }

  private static String findJobsOfNewCustomers(String script) {
    return findKeys(
        script,
        Text.format(
            "\\((\\d+), %1$s, '|customer_id = %1$s WHERE id = (\\d+)", findNewCustomers(script)));
  }

  private static String findNewCustomers(String script) {
    return findKeys(script, "\\((\\d+), 'new schema'");
  }

  /** Returns a regular expression for the groups that {@code regex} captures in {@code script}. */
  private static String findKeys(String script, String regex) {
    return Pattern.compile(regex)
        .matcher(script)
        .results()
        .map(match -> Objects.requireNonNullElse(match.group(1), match.group(match.groupCount())))
        .collect(Collectors.joining("|", "(?:none|", "|none)"))
        .replace("||", "|");
  }

  /** Site 2 stays on version 1, where it can give a job a customer that the file never sees. */
  private static void assertLateReferencesListed(Replica site, String script, String description) {
    if (site.getSiteId() == Migration.AUTHOR_SITE_ID) {
      assertThat(site.getQuarantine().listDroppedValues(0, 1000))
          .as("%s", description)
          .map(entry -> entry.edit().key().get(0).toString())
          .containsAll(
              CorrectionFleet.queryRows(site.getDatabase(), "SELECT id, customer_id FROM job")
                  .stream()
                  .map(row -> row.split("\\|", -1))
                  .filter(row -> row[1].matches(findNewCustomers(script)))
                  .map(row -> row[0])
                  .toList());
    }
  }

  /** Returns the script that gives plain SQLite the same edits and files. */
  private static String runHistory(
      CorrectionFleet fleet, List<FileWorkload> files, SplittableRandom random, boolean hasFaults) {
    List<String> scriptsByVersion = new ArrayList<>(List.of("", SCHEMA));
    List<Path> backups = new ArrayList<>(List.of(fleet.backUpHeadquarters()));
    for (int step = 0; step < STEP_COUNT; step++) {
      if (step % STEPS_PER_FILE == 5 && step / STEPS_PER_FILE < files.size()) {
        scriptsByVersion.add(files.get(step / STEPS_PER_FILE).sql);
        fleet.publishMigration(
            files.get(step / STEPS_PER_FILE).sql,
            () -> fleet.pullBatches(fleet.getHeadquarters(), batch -> random.nextInt(3) == 0));
      } else if (step % 6 == 3) {
        if (hasFaults && random.nextInt(5) < 2) {
          fleet.restoreHeadquarters(chooseItem(backups, random));
        }
        fleet.pullBatches(fleet.getHeadquarters(), batch -> random.nextInt(10) > 0);
        backups.add(correctLateEdits(fleet, random, hasFaults));
      } else {
        Replica site = fleet.getReplicas().get(random.nextInt(1, 4));
        if (random.nextInt(20) < (site.getSiteId() - 2) * (site.getSiteId() - 2) * 2) {
          fleet.migrateSite(site); // Site 2 stays on version 1.
        }
        fleet.pullBatches(site, batch -> random.nextInt(5) > 0);
        int version = site.getSchema().getVersion();
        List<String> templates = version == 1 ? VERSION_1_WRITES : files.get(version - 2).writes;
        String sql =
            templates.isEmpty()
                ? ""
                : fillTemplate(chooseItem(templates, random), site.getDatabase(), random);
        if (fleet.editRows(site, sql)) {
          scriptsByVersion.set(
              version, scriptsByVersion.get(version) + ";\n" + sql.replace("-- plain:", ""));
          fleet.pushBatches(site);
        }
      }
    }
    fleet.syncAll();
    return String.join(";\n", scriptsByVersion);
  }

  /** Returns a backup that was running meanwhile, so its shadows can be ahead of its replica. */
  private static Path correctLateEdits(
      CorrectionFleet fleet, SplittableRandom random, boolean canCrash) {
    Path backup = fleet.backUpHeadquarters();
    try {
      fleet.correctLateEdits(
          () -> {
            if (canCrash && random.nextInt(8) == 0) {
              throw new CancellationException();
            }
          });
      fleet.pushBatches(fleet.getHeadquarters());
    } catch (CancellationException e) {
      return backup;
    }
    if (random.nextBoolean()) {
      CorrectionFleet.copyFiles(
          fleet.getShadowDirectory(), backup.resolve(ShadowFiles.DIRECTORY_NAME));
    }
    return backup;
  }

  private static String fillTemplate(String template, Database database, SplittableRandom random) {
    String sql =
        template
            .replace("{unique}", "" + random.nextInt(10, 1_000_000_000))
            .replace("{digit}", "" + random.nextInt(10))
            .replace(
                "{state}", chooseItem(List.of("new", "open", "done", "paused", "billed"), random));
    for (String table : List.of("customer", "job", "line")) {
      sql =
          sql.replace(
              "{" + table + "}",
              chooseItem(
                  CorrectionFleet.queryRows(
                      database, "SELECT id FROM " + table + " UNION SELECT 0"),
                  random));
    }
    return sql;
  }

  private static <T> T chooseItem(List<T> items, SplittableRandom random) {
    return items.get(random.nextInt(items.size()));
  }
}
