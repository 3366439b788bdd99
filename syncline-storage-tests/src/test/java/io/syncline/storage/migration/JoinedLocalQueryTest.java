package io.syncline.storage.migration;

import static io.syncline.storage.migration.TestSite.queryRows;
import static org.assertj.core.api.Assertions.assertThat;

import io.syncline.storage.Replica;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * A joining site gets the local rows that a migration selects from replicated tables, as plain
 * SQLite has them, or reports the table.
 */
@Tag("full")
class JoinedLocalQueryTest {
  private static final String TABLE_SQL = "CREATE TABLE local_result(name, amount);";
  private static final String COPY_SQL =
      TABLE_SQL + "INSERT INTO local_result SELECT name, rank FROM state;";
  private static final String INCREMENT_SQL =
      "CREATE TRIGGER local_increment AFTER INSERT ON job BEGIN UPDATE local_result SET amount = amount + 1 WHERE name = new.state; END;";
  private static final String MIRROR_SQL =
      "CREATE TRIGGER local_mirror AFTER INSERT ON job BEGIN INSERT INTO local_result VALUES (new.state, new.id); END;";

  @TempDir Path directory;
  private MigrationFleet fleet;

  @BeforeEach
  void createFleet() {
    fleet = new MigrationFleet(directory);
    fleet.migrate(
        "CREATE TABLE state(name TEXT PRIMARY KEY, rank INT, color NOT NULL); CREATE TABLE job(id INTEGER PRIMARY KEY, state TEXT)");
    fleet.editRows(
        fleet.headquarters,
        "INSERT INTO state VALUES ('done', 1, 'green'), ('open', 2, 'red'); INSERT INTO job VALUES (1, 'open'), (2, 'open')");
    fleet.syncAll();
  }

  @AfterEach
  void closeFleet() {
    fleet.close();
  }

  static Stream<List<String>> listReproducibleHistories() {
    return Stream.of(
        List.of(COPY_SQL),
        List.of("CREATE TABLE local_result AS SELECT name, rank AS amount FROM state"),
        List.of(
            "CREATE VIEW ranking AS SELECT name, rank FROM state;"
                + COPY_SQL.replace("state", "ranking")),
        List.of(
            TABLE_SQL
                + "INSERT INTO local_result SELECT name, (SELECT count(*) FROM job WHERE state = name) FROM state;"
                + INCREMENT_SQL),
        List.of(
            TABLE_SQL
                + "INSERT INTO local_result SELECT 'open', count(*) FROM job;"
                + INCREMENT_SQL),
        List.of(
            TABLE_SQL
                + "INSERT INTO local_result SELECT state, job.id FROM job JOIN state ON name = state;"
                + MIRROR_SQL,
            "ALTER TABLE state DROP rank"),
        List.of(
            "CREATE TABLE local_new AS SELECT state AS name, id AS amount FROM job",
            "ALTER TABLE local_new RENAME TO local_result;" + MIRROR_SQL),
        List.of(
            "CREATE TABLE local_log(id); CREATE TRIGGER local_audit AFTER INSERT ON state BEGIN INSERT INTO local_log VALUES (1); END;"
                + COPY_SQL),
        List.of(
            COPY_SQL,
            "ALTER TABLE state DROP color; ALTER TABLE state RENAME rank TO position; ALTER TABLE state RENAME TO phase"),
        List.of(
            COPY_SQL
                + "ALTER TABLE state RENAME rank TO position; INSERT INTO local_result SELECT name, -position FROM state"),
        List.of(
            COPY_SQL,
            "ALTER TABLE state DROP rank; DELETE FROM local_result; INSERT INTO local_result SELECT name, color FROM state"));
  }

  @ParameterizedTest
  @MethodSource("listReproducibleHistories")
  void joinedSiteHasRowsOfPlainSqlite(List<String> history) {
    Replica joined = migrateAndJoin(history);

    String query = "SELECT * FROM local_result ORDER BY 1, 2";
    assertThat(queryRows(joined.getDatabase(), query))
        .isNotEmpty()
        .isEqualTo(queryRows(fleet.plain, query));
    assertThat(joined.getSchema().findBrokenLocalObjects()).isEmpty();
  }

  static Stream<List<String>> listOtherHistories() {
    return Stream.of(
        List.of(COPY_SQL, "ALTER TABLE state DROP rank"),
        List.of(COPY_SQL, "DROP TABLE state"),
        List.of(
            COPY_SQL,
            "UPDATE state SET rank = rank * 10; UPDATE local_result SET amount = amount * 10"),
        List.of(
            TABLE_SQL
                + "INSERT INTO local_result SELECT state, count(*) FROM job GROUP BY 1;"
                + INCREMENT_SQL));
  }

  @ParameterizedTest
  @MethodSource("listOtherHistories")
  void joinedSiteReportsTableWhoseInputIsUnavailable(List<String> history) {
    Replica joined = migrateAndJoin(history);

    assertThat(queryRows(joined.getDatabase(), "SELECT * FROM local_result")).isEmpty();
    assertThat(joined.getSchema().findBrokenLocalObjects())
        .extracting(error -> error.object())
        .containsExactly("local_result");
  }

  /** The rows that the migration has read satisfy the constraint, and the present ones do not. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void joinsAlthoughPresentRowsFailStatement(boolean isIndexCreatedLast) {
    String indexSql = "CREATE UNIQUE INDEX local_amount ON local_result(amount);";
    fleet.migrate(
        isIndexCreatedLast
            ? COPY_SQL + indexSql
            : COPY_SQL.replace(TABLE_SQL, TABLE_SQL + indexSql));
    fleet.editRows(fleet.headquarters, "UPDATE state SET rank = 1");

    assertThat(migrateAndJoin(List.of()).getSchema().findBrokenLocalObjects())
        .extracting(error -> error.object())
        .containsExactly("local_result");
  }

  private Replica migrateAndJoin(List<String> history) {
    history.forEach(fleet::migrate);
    fleet.syncAll();
    return fleet.joinFromSnapshot();
  }
}
