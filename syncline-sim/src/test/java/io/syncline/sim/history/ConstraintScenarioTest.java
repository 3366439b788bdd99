package io.syncline.sim.history;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.syncline.core.SynclineException;
import io.syncline.core.util.Text;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Edits that satisfy a constraint at their authors and violate it once they are merged. */
class ConstraintScenarioTest extends ScenarioTestBase {
  private static final String GAUGES =
      "CREATE TABLE gauge(code TEXT PRIMARY KEY NOT NULL, barcode TEXT";

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void convergesWhenUniqueViolationIsTransient(boolean deliversLaterEditsFirst) {
    startFleet(GAUGES + " UNIQUE); INSERT INTO gauge VALUES ('g1', 'a')");
    executeSql(first, "INSERT INTO gauge VALUES ('g2', 'z')");
    executeSql(
        third, "UPDATE gauge SET barcode = 'z'; INSERT INTO gauge VALUES ('g2', 'y'), ('g3', 'c')");

    syncSites(deliversLaterEditsFirst ? third : first, second);
    syncSites(deliversLaterEditsFirst ? first : third, second);

    assertConvergedRows("SELECT * FROM gauge", "'g1', 'z'", "'g2', 'y'", "'g3', 'c'");
    assertThat(listViolatedTables(second)).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        " UNIQUE)",
        ", UNIQUE(barcode COLLATE NOCASE))",
        "); CREATE UNIQUE INDEX by_barcode ON gauge(lower(barcode)) WHERE barcode <> ''"
      })
  void keepsAndListsBothRowsOfUniqueViolationUntilAnEditResolvesIt(String constraint) {
    startFleet(GAUGES + constraint + "; INSERT INTO gauge VALUES ('g1', 'a')");
    executeSql(first, "INSERT INTO gauge VALUES ('g2', 'z')");
    executeSql(third, "UPDATE gauge SET barcode = 'z'; INSERT INTO gauge VALUES ('g3', 'c')");

    assertConvergedRows("SELECT * FROM gauge", "'g1', 'z'", "'g2', 'z'", "'g3', 'c'");
    assertThat(listViolatedTables(second)).containsOnly("gauge");
    assertThatThrownBy(() -> executeSql(second, "INSERT INTO gauge VALUES ('g4', 'c')"))
        .isInstanceOf(SynclineException.class)
        .hasMessageContaining("UNIQUE");

    executeSql(first, "UPDATE gauge SET barcode = 'b' WHERE code = 'g2'");
    assertConvergedRows("SELECT barcode FROM gauge", "'b'", "'c'", "'z'");
    assertThat(listViolatedTables(second)).isEmpty();
  }

  @Test
  void mergesSwapOfUniqueValues() {
    startFleet(GAUGES + " UNIQUE); INSERT INTO gauge VALUES ('g1', 'a'), ('g2', 'b')");
    executeSql(
        first,
        """
        UPDATE gauge SET barcode = NULL WHERE code = 'g1';
        UPDATE gauge SET barcode = 'a' WHERE code = 'g2';
        UPDATE gauge SET barcode = 'b' WHERE code = 'g1';
        """);

    assertConvergedRows("SELECT * FROM gauge", "'g1', 'b'", "'g2', 'a'");
  }

  @ParameterizedTest
  @ValueSource(strings = {"CASCADE", "SET NULL"})
  @Tag("full")
  void deliversLargeParentAndChildTablesAndListsOrphan(String deleteAction) {
    startFleet(
        Text.format(
            """
        CREATE TABLE item(id INTEGER PRIMARY KEY, ticket_id INTEGER REFERENCES ticket ON DELETE %s);
        CREATE TABLE ticket(id INTEGER PRIMARY KEY, status TEXT);
        """,
            deleteAction));
    executeSql(first, "PRAGMA foreign_keys = ON");
    executeSql(third, "PRAGMA foreign_keys = ON");
    executeSql(
        first, formatSeries(50_000) + "INSERT INTO ticket SELECT value, 'queued' FROM series");
    executeSql(first, "INSERT INTO item SELECT id, id FROM ticket");
    executeSql(first, "UPDATE ticket SET status = 'active'");
    assertConvergedRows(
        "SELECT count(*) FROM item JOIN ticket ON ticket.id = ticket_id WHERE status = 'active'",
        "50000");

    executeSql(first, "DELETE FROM ticket WHERE id = 7");
    executeSql(third, "INSERT INTO item VALUES (60000, 7)");

    assertConvergedRows("SELECT id FROM item WHERE ticket_id = 7", "60000");
    assertThat(listViolatedTables(second)).containsExactly("item");
    assertThatThrownBy(() -> executeSql(third, "INSERT INTO item VALUES (60001, 7)"))
        .hasMessageContaining("FOREIGN KEY");
  }

  @Test
  void keepsAndListsRowThatViolatesCheckAfterMerge() {
    startFleet(
        """
        CREATE TABLE shift(id INTEGER PRIMARY KEY, begins INT, ends INT, CHECK(begins < ends));
        INSERT INTO shift VALUES (1, 8, 16);
        """);
    executeSql(first, "UPDATE shift SET begins = 14");
    executeSql(third, "UPDATE shift SET ends = 10");

    assertConvergedRows("SELECT begins, ends FROM shift", "14, 10");
    assertThat(listViolatedTables(second)).containsExactly("shift");
  }

  @Test
  void runsMigrationTriggerAtAuthorAndLocalTriggerOnMerge() {
    startFleet(
        GAUGES
            + """
            );
            CREATE TABLE audit(id INTEGER PRIMARY KEY, code TEXT);
            CREATE TRIGGER audit_gauge AFTER INSERT ON gauge
              BEGIN INSERT INTO audit(code) VALUES (NEW.code); END;
            """);
    executeSql(
        second,
        """
        CREATE TABLE local_inbox(code TEXT);
        CREATE TRIGGER local_notify AFTER INSERT ON gauge
          BEGIN INSERT INTO local_inbox VALUES (NEW.code); END;
        """);

    executeSql(first, "INSERT INTO gauge VALUES ('g1', 'a')");

    assertConvergedRows("SELECT code FROM audit", "'g1'");
    assertThat(queryRows(second, "SELECT code FROM local_inbox")).containsExactly("'g1'");
  }
}
