package io.syncline.storage.migration;

import static io.syncline.storage.migration.TestSite.queryRows;
import static org.assertj.core.api.Assertions.assertThat;

import io.syncline.core.util.Text;
import io.syncline.pages.sqlite.Database;
import io.syncline.storage.Replica;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Local objects stay right, or are reported, when a migration gives a name another meaning. */
@Tag("full")
class ReusedNameTest {
  private static final String COLUMNS = "id INTEGER PRIMARY KEY, notes TEXT, title TEXT";
  private static final String INDEX_SQL =
      """
      CREATE VIRTUAL TABLE local_search USING fts5(notes, content='job', content_rowid='id');
      CREATE TRIGGER local_insert AFTER INSERT ON job BEGIN INSERT INTO local_search(rowid, notes) VALUES (new.id, new.notes); END;
      CREATE TRIGGER local_update AFTER UPDATE OF notes ON job BEGIN
        INSERT INTO local_search(local_search, rowid, notes) VALUES ('delete', old.id, old.notes);
        INSERT INTO local_search(rowid, notes) VALUES (new.id, new.notes);
      END;
      INSERT INTO local_search(local_search) VALUES ('rebuild')""";
  private static final String MOVE_SQL = formatRebuild(", legacy TEXT", "id, legacy, title", "*");
  private static final String RENAME_SQL =
      "ALTER TABLE job RENAME notes TO legacy; ALTER TABLE job ADD notes TEXT";
  private static final String READD_SQL =
      "ALTER TABLE job DROP notes; ALTER TABLE job ADD notes TEXT DEFAULT 'none'";

  private static final String ARCHIVE_SQL =
      Text.format(
          "CREATE TABLE archive(%1$s); INSERT INTO archive SELECT * FROM job; DROP TABLE job; CREATE TABLE job(%1$s)",
          COLUMNS);

  @TempDir Path directory;
  private MigrationFleet fleet;
  private Database laptop;

  @BeforeEach
  void createFleet() {
    fleet = new MigrationFleet(directory);
    laptop = fleet.laptop.getDatabase();
    fleet.migrate("CREATE TABLE job(" + COLUMNS + ")");
    fleet.editRows(fleet.headquarters, "INSERT INTO job VALUES (1, 'pump', 'north')");
    fleet.syncAll();
  }

  @AfterEach
  void closeFleet() {
    fleet.close();
  }

  static Stream<Arguments> listMigrations() {
    Stream<Arguments> rebuilds =
        Stream.of(
                MOVE_SQL,
                formatRebuild("", "id, title, notes", "*"),
                formatRebuild(", legacy TEXT", "id, legacy, notes", "id, notes, upper(title)"),
                formatRebuild(", legacy TEXT", "id, legacy, title", "id, upper(notes), title"))
            .flatMap(sql -> Stream.of(Arguments.of(sql, true), Arguments.of(sql, false)));
    return Stream.concat(
        rebuilds,
        Stream.of(RENAME_SQL, READD_SQL, ARCHIVE_SQL).map(sql -> Arguments.of(sql, false)));
  }

  @ParameterizedTest
  @MethodSource("listMigrations")
  void keepsFullTextIndexEqualToItsContent(String sql, boolean isPublished) {
    if (isPublished) {
      fleet.migrate(INDEX_SQL);
    } else {
      laptop.executeScript(INDEX_SQL);
    }
    fleet.migrate(sql);
    fleet.migrate("ALTER TABLE job ADD hours INT");
    fleet.syncAll();
    fleet.editRows(
        fleet.headquarters,
        "UPDATE job SET notes = 'hose'; INSERT INTO job(id, notes) VALUES (2, 'valve')");
    fleet.syncAll();

    for (Replica site :
        isPublished
            ? List.of(fleet.laptop, fleet.headquarters, fleet.joinFromSnapshot())
            : List.of(fleet.laptop)) {
      Database database = site.getDatabase();
      database.executeScript(
          "INSERT INTO local_search(local_search, rank) VALUES ('integrity-check', 1)");
      assertThat(database.queryLong("SELECT rowid FROM local_search('valve')")).isEqualTo(2);
      assertThat(site.getSchema().findBrokenLocalObjects()).isEmpty();
    }
  }

  static Stream<Arguments> listMigrationsThatAlsoRenameTitle() {
    String renameSql = "; ALTER TABLE job RENAME title TO \"job name\"";
    return Stream.of(
            RENAME_SQL + renameSql,
            READD_SQL + renameSql,
            MOVE_SQL + renameSql,
            "ALTER TABLE job RENAME notes TO legacy; ALTER TABLE job RENAME title TO notes")
        .flatMap(
            sql ->
                sql.startsWith(MOVE_SQL)
                    ? Stream.of(Arguments.of(sql, true), Arguments.of(sql, false))
                    : Stream.of(Arguments.of(sql, false)));
  }

  /** The local table has a column of the renamed one's name, which must stay. */
  @ParameterizedTest
  @MethodSource("listMigrationsThatAlsoRenameTitle")
  void triggerThatKeepsReusedNameFollowsOtherRenames(String sql, boolean isPublished) {
    String localSql =
        "CREATE TABLE local_filter(title); INSERT INTO local_filter VALUES ('hidden');"
            + INDEX_SQL.replace(
                "INSERT ON job",
                "INSERT ON job WHEN new.title NOT IN (SELECT title FROM local_filter)");
    if (isPublished) {
      fleet.migrate(localSql);
    } else {
      laptop.executeScript(localSql);
    }
    fleet.migrate(sql);
    fleet.syncAll();
    int columnCount = (int) laptop.queryLong("SELECT count(*) FROM pragma_table_info('job')");
    fleet.editRows(
        fleet.headquarters, "INSERT INTO job SELECT 2" + ", 'valve'".repeat(columnCount - 1));
    fleet.syncAll();

    assertThat(listReportedNames()).isEmpty();
    assertThat(laptop.queryLong("SELECT rowid FROM local_search('valve')")).isEqualTo(2);
    laptop.executeScript(
        "INSERT INTO local_search(local_search, rank) VALUES ('integrity-check', 1)");
  }

  @Test
  void keepsOwnViewAndReportsOwnTriggerOfRebuild() {
    createMirror();
    laptop.executeScript("CREATE VIEW local_notes AS SELECT notes FROM job");
    fleet.migrate(MOVE_SQL);
    fleet.syncAll();

    assertThat(laptop.queryLong("SELECT notes ISNULL FROM local_notes")).isOne();
    assertThat(listReportedNames()).containsExactly("local_copy");
  }

  @Test
  void ownTriggerFollowsRenameOfTheFile() {
    createMirror();
    fleet.migrate(RENAME_SQL);
    fleet.editRows(fleet.headquarters, "UPDATE job SET legacy = 'hose'");
    fleet.syncAll();

    assertThat(queryRows(laptop, "SELECT body FROM local_mirror"))
        .isEqualTo(queryRows(laptop, "SELECT legacy FROM job"));
    assertThat(listReportedNames()).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void firesTriggerForUpdateThatSwapsColumns(boolean isPublished) {
    String sql =
        """
        CREATE TABLE local_log(body);
        CREATE TRIGGER local_copy AFTER UPDATE OF notes ON job BEGIN INSERT INTO local_log VALUES (new.notes); END""";
    if (isPublished) {
      fleet.migrate(sql);
      fleet.syncAll();
    } else {
      laptop.executeScript(sql);
    }
    fleet.migrate("UPDATE job SET notes = title, title = notes");
    fleet.syncAll();

    assertThat(laptop.queryList("SELECT body FROM local_log", row -> row.getString(0)))
        .containsExactly("north");
    assertThat(listReportedNames()).isEmpty();
  }

  @Test
  void reportsOwnTriggerOfReaddedColumn() {
    createMirror();
    fleet.migrate(READD_SQL);
    fleet.syncAll();

    assertThat(listReportedNames()).containsExactly("local_copy");
  }

  @Test
  void keepsOrReportsOwnObjectsOfRebuiltLocalTable() {
    fleet.migrate("CREATE TABLE local_draft(job_id, body)");
    fleet.syncAll();
    laptop.executeScript(
        """
        INSERT INTO local_draft VALUES (1, 'a'), (2, 'A'); CREATE UNIQUE INDEX local_by_name ON local_draft(job_id, body);
        CREATE UNIQUE INDEX local_by_job ON local_draft(job_id); CREATE UNIQUE INDEX local_by_body ON local_draft(body)""");
    fleet.migrate(
        """
        ALTER TABLE local_draft RENAME TO local_old; CREATE TABLE local_draft(job_id, body);
        INSERT INTO local_draft SELECT job_id, lower(body) FROM local_old; DROP TABLE local_old;
        CREATE TABLE local_other(name); CREATE INDEX local_by_name ON local_other(name)""");
    fleet.syncAll();

    assertThat(
            laptop.queryList(
                "SELECT name FROM pragma_index_list('local_draft')", row -> row.getString(0)))
        .containsExactly("local_by_job");
    assertThat(listReportedNames()).containsExactlyInAnyOrder("local_by_name", "local_by_body");
  }

  private void createMirror() {
    laptop.executeScript(
        """
        CREATE TABLE local_mirror AS SELECT id, notes AS body FROM job;
        CREATE TRIGGER local_copy AFTER UPDATE ON job BEGIN UPDATE local_mirror SET body = new.notes WHERE id = new.id; END""");
  }

  private List<String> listReportedNames() {
    return fleet.laptop.getSchema().findBrokenLocalObjects().stream()
        .map(error -> error.object())
        .toList();
  }

  private static String formatRebuild(String addedSql, String targetSql, String sourceSql) {
    return "CREATE TABLE new_job("
        + COLUMNS
        + addedSql
        + "); INSERT INTO new_job("
        + targetSql
        + ") SELECT "
        + sourceSql
        + " FROM job; DROP TABLE job; ALTER TABLE new_job RENAME TO job";
  }
}
