package io.syncline.storage.localtrigger;

import static io.syncline.storage.migration.TestSite.queryRows;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.syncline.core.util.Text;
import io.syncline.pages.sqlite.Database;
import io.syncline.storage.migration.MigrationFleet;
import io.syncline.storage.migration.ReplicaSchema;
import java.nio.file.Path;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Two valid moves merge into a cycle, on which the users' recursive queries never end. */
@Tag("full")
class StepLimitTest {
  private static final String DEPTH_QUERY =
      "WITH RECURSIVE up(id) AS (SELECT %s UNION ALL SELECT parent_id FROM asset JOIN up USING (id)) SELECT count(id) FROM up";

  /** Its time is quadratic in its step count. */
  private static final String PATH_QUERY =
      "WITH up(id, path) AS (SELECT %s, '' UNION ALL SELECT parent_id, path || '/asset' FROM asset JOIN up USING (id)) SELECT count(id) FROM up";

  /** It would take hours to reach the limit of instructions. */
  private static final String SLOW_FUNCTION_QUERY =
      "WITH up(id) AS (SELECT %s UNION ALL SELECT parent_id FROM asset JOIN up USING (id)) SELECT count(id) FROM up WHERE NOT instr(hex(zeroblob(50000 + id)), hex(zeroblob(1000)) || 'x')";

  private MigrationFleet fleet;

  @BeforeEach
  void createFleet(@TempDir Path directory) {
    fleet = new MigrationFleet(directory);
    fleet.migrate(
        """
        CREATE TABLE asset(id INTEGER PRIMARY KEY, parent_id INTEGER, name TEXT);
        INSERT INTO asset VALUES (1, NULL, 'a'), (2, 1, 'b'), (3, 1, 'c'), (4, 1, 'd');
        CREATE TABLE local_depth(id INTEGER PRIMARY KEY, depth)""");
  }

  @AfterEach
  void closeFleet() {
    fleet.close();
  }

  @ParameterizedTest
  @ValueSource(strings = {DEPTH_QUERY, PATH_QUERY, SLOW_FUNCTION_QUERY})
  void mergesRowAndListsOnlyFiringThatExceedsLimit(String query) {
    Database database = fleet.replicas.get(2).getDatabase();
    database.executeScript(formatTrigger("UPDATE", query));

    fleet.editRows(fleet.laptop, "UPDATE asset SET name = 'e' WHERE id = 4");
    mergeCycle();

    fleet.assertEqualsPlainSqlite();
    assertThat(queryRows(database, "SELECT id * 10 + depth FROM local_depth"))
        .containsExactly("22", "41");
    assertThat(TriggerFailureLog.listWarnings(database))
        .singleElement()
        .asString()
        .contains("local_ancestors missed 1 changed row of table asset", "key=3", "step limit");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "UPDATE asset SET name = upper(name)",
        "UPDATE asset SET name = (SELECT count(*) FROM asset)",
        "CREATE TABLE copy(name TEXT, id INTEGER PRIMARY KEY, parent_id INTEGER); INSERT INTO copy SELECT upper(name), id, parent_id FROM asset; DROP TABLE asset; ALTER TABLE copy RENAME TO asset"
      })
  void migratesAlthoughTriggerExceedsLimit(String sql) {
    mergeCycle();
    Database database = fleet.laptop.getDatabase();
    database.executeScript(formatTrigger("UPDATE", DEPTH_QUERY));

    fleet.migrate(sql);

    fleet.assertEqualsPlainSqlite();
    assertOnlyCycleIsListed(database, "1", "4");
  }

  @Test
  void joinsAlthoughTriggerExceedsLimit() {
    fleet.migrate(formatTrigger("INSERT", DEPTH_QUERY));
    mergeCycle();

    // Row 2 is inserted before its parent, so its firing ends, and is listed for that reason.
    assertOnlyCycleIsListed(fleet.joinFromSnapshot().getDatabase(), "1", "2", "4");
  }

  @Test
  void stopsLocalStatementAndMigratesOnceCycleIsCorrected() {
    fleet.laptop.getDatabase().executeScript("UPDATE asset SET parent_id = 2 WHERE id = 2");
    fleet.replicas.remove(fleet.laptop);
    fleet.migrate(
        "CREATE VIEW local_view AS "
            + PATH_QUERY.replace("%s", "2")
            + "; INSERT INTO local_depth SELECT 2, * FROM local_view");
    fleet.replicas.add(fleet.laptop);
    ReplicaSchema schema = fleet.laptop.getSchema();
    fleet.headquarters.getSchema().getMigrations().forEach(schema::addMigration);

    assertThat(schema.applyPendingMigrations()).isZero();
    assertThat(schema.getMigrationFailure().orElseThrow()).contains("exceeded the step limit");

    fleet.editRows(fleet.laptop, "UPDATE asset SET parent_id = 1 WHERE id = 2");
    assertThat(schema.applyPendingMigrations()).isEqualTo(1);
  }

  /** The firings take 80 million steps in total, which exceeds the limit of one. */
  @Test
  void limitsEachFiringSeparately() {
    Database database = fleet.laptop.getDatabase();
    database.executeScript(
        formatTrigger(
            "UPDATE",
            "WITH n(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n WHERE i < 1200000) SELECT count(*) FROM n"));

    fleet.editRows(fleet.headquarters, "UPDATE asset SET name = 'x'");
    fleet.syncAll();

    assertThat(database.queryLong("SELECT sum(depth) FROM local_depth")).isEqualTo(4_800_000);
    assertThat(TriggerFailureLog.listWarnings(database)).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "ALTER TABLE asset ADD depth AS ((%s))",
        "ALTER TABLE asset ADD depth CHECK ((%s) > 0)",
        "CREATE INDEX asset_depth ON asset((%s))",
        "CREATE INDEX asset_depth ON asset(name) WHERE (%s) > 0"
      })
  void refusesRecursionInRowExpression(String template) {
    assertThatThrownBy(() -> fleet.migrate(template.replace("%s", DEPTH_QUERY.replace("%s", "2"))))
        .hasMessageContaining("subqueries prohibited");
  }

  private static void assertOnlyCycleIsListed(Database database, String... firedKeys) {
    assertThat(queryRows(database, "SELECT id FROM local_depth")).containsExactly(firedKeys);
    assertThat(queryRows(database, "SELECT row_key FROM local_trigger_failure"))
        .containsExactlyInAnyOrder("'2'", "'3'");
    assertThat(
            queryRows(database, "SELECT name FROM sqlite_schema WHERE sql LIKE '%enter_trigger%'"))
        .isEmpty();
  }

  private static String formatTrigger(String event, String query) {
    return Text.format(
        "CREATE TRIGGER local_ancestors AFTER %s ON asset BEGIN REPLACE INTO local_depth VALUES (new.id, (%s)); END",
        event, query.replace("%s", "new.parent_id"));
  }

  private void mergeCycle() {
    fleet.editRows(fleet.headquarters, "UPDATE asset SET parent_id = 3 WHERE id = 2");
    fleet.editRows(fleet.laptop, "UPDATE asset SET parent_id = 2 WHERE id = 3");
    fleet.syncAll();
  }
}
