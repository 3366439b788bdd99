package io.syncline.storage.localtrigger;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.syncline.storage.Replica;
import io.syncline.storage.migration.MigrationFleet;
import io.syncline.storage.migration.TestSite;
import java.nio.file.Path;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A file's local statements and triggers see the same writes as in plain SQLite. */
class LocalStatementOrderTest {
  private static final String CREATE_TRIGGERS =
      """
      CREATE TRIGGER local_on_update AFTER UPDATE OF price ON part BEGIN UPDATE local_total SET total = total + new.price - old.price; END;
      CREATE TRIGGER local_on_insert AFTER INSERT ON part BEGIN UPDATE local_total SET total = total + new.price; END;
      CREATE TRIGGER local_on_delete AFTER DELETE ON part BEGIN UPDATE local_total SET total = total - old.price; END;
      """;
  private static final String DROP_TRIGGERS =
      "DROP TRIGGER local_on_update; DROP TRIGGER local_on_insert; DROP TRIGGER local_on_delete;";
  private static final String TRANSFORM = "UPDATE part SET price = price * 2;";
  private static final String REFILL =
      "UPDATE local_total SET total = (SELECT sum(price) FROM part);";
  private static final String UNRELATED_INSERT =
      "CREATE TABLE feature(name TEXT PRIMARY KEY); INSERT INTO feature VALUES ('total');";
  private static final String REBUILD =
      """
      CREATE TABLE copy(id INTEGER, name TEXT NOT NULL, price INT, PRIMARY KEY (id));
      INSERT INTO copy SELECT id, name, price * 100 FROM part; DROP TABLE part; ALTER TABLE copy RENAME TO part;
      UPDATE local_total SET total = total * 100;
      """;

  private MigrationFleet fleet;

  @BeforeEach
  void createFleet(@TempDir Path directory) {
    fleet = new MigrationFleet(directory);
    fleet.migrate(
        """
        CREATE TABLE part(id INTEGER PRIMARY KEY, name TEXT NOT NULL, price INT);
        CREATE TABLE local_total(total); INSERT INTO local_total VALUES (0);
        """
            + CREATE_TRIGGERS
            + "INSERT INTO part VALUES (1, 'pipe', 10), (2, 'valve', 20)");
  }

  @AfterEach
  void closeFleet() {
    fleet.close();
  }

  static Stream<String> streamFiles() {
    String newTriggers = CREATE_TRIGGERS.replace("local_on", "local_after");
    String replaceTriggers = DROP_TRIGGERS + newTriggers;
    String deleteAndDrop = "DELETE FROM part WHERE id = 1;" + DROP_TRIGGERS;
    return Stream.concat(
        Stream.of(
                TRANSFORM,
                "UPDATE part SET price = price * (SELECT count(*) FROM part);",
                "INSERT INTO part VALUES (3, 'pump', 7);",
                "DELETE FROM part WHERE id = 1;")
            .flatMap(
                write ->
                    Stream.of(
                        DROP_TRIGGERS + write + CREATE_TRIGGERS,
                        DROP_TRIGGERS + CREATE_TRIGGERS + write,
                        write + DROP_TRIGGERS + CREATE_TRIGGERS,
                        write + DROP_TRIGGERS,
                        write + replaceTriggers + "UPDATE part SET name = upper(name);",
                        replaceTriggers + write,
                        DROP_TRIGGERS + write + REFILL + CREATE_TRIGGERS + UNRELATED_INSERT,
                        DROP_TRIGGERS + write + REFILL + UNRELATED_INSERT + CREATE_TRIGGERS,
                        write + replaceTriggers + REFILL + UNRELATED_INSERT,
                        write + "INSERT INTO local_total SELECT sum(price) FROM part;")),
        Stream.of(
            "DELETE FROM part WHERE id = 1; ALTER TABLE local_total RENAME total TO amount;",
            deleteAndDrop
                + "ALTER TABLE part RENAME TO item;"
                + newTriggers.replace("part", "item"),
            deleteAndDrop + "ALTER TABLE part RENAME price TO cost;",
            deleteAndDrop
                + "ALTER TABLE part RENAME price TO cost;"
                + newTriggers.replace("price", "cost"),
            REBUILD.replace("KEY (id)", "KEY (name)")
                + CREATE_TRIGGERS
                + REFILL.replace("sum(price)", "coalesce(sum(price), 0)")
                + UNRELATED_INSERT,
            REBUILD + CREATE_TRIGGERS,
            REBUILD.replace("KEY (id)", "KEY (name)") + CREATE_TRIGGERS));
  }

  @ParameterizedTest
  @MethodSource("streamFiles")
  @Tag("full")
  void givesLocalRowsOfPlainSqlite(String sql) {
    fleet.migrate(sql);
    String tableName = sql.contains("RENAME TO item") ? "item" : "part";
    fleet.editRows(fleet.laptop, "INSERT INTO " + tableName + " VALUES (9, 'boiler', 3000)");
    fleet.syncAll();

    fleet.assertEqualsPlainSqlite();
    String query = "SELECT * FROM local_total";
    for (Replica site : fleet.replicas) {
      assertThat(TestSite.queryRows(site.getDatabase(), query))
          .isEqualTo(TestSite.queryRows(fleet.plain, query));
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        DROP_TRIGGERS + TRANSFORM + CREATE_TRIGGERS + TRANSFORM,
        TRANSFORM + DROP_TRIGGERS + TRANSFORM
      })
  void refusesTriggerThatExistsForOnlySomeUpdates(String sql) {
    assertThatThrownBy(() -> fleet.migrate(sql)).hasMessageContaining("exists for only some");
  }
}
