package io.syncline.storage.migration;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.syncline.core.migration.Migration;
import io.syncline.core.schema.Affinity;
import io.syncline.core.schema.Catalog;
import io.syncline.core.schema.Collation;
import io.syncline.core.schema.Column;
import io.syncline.core.schema.SchemaRefusedException;
import io.syncline.core.schema.Table;
import io.syncline.core.schema.UniqueConstraint;
import io.syncline.core.time.Clock;
import io.syncline.core.value.Value;
import io.syncline.planner.plan.MigrationPlanner;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

public class CatalogDerivationTest {
  private static final String BILL = "CREATE TABLE bill(id TEXT PRIMARY KEY, memo, net, gross)";

  public static List<Migration> planMigrations(String... scripts) {
    try (MigrationPlanner planner = new MigrationPlanner(List.of(), Clock.SYSTEM)) {
      return Stream.of(scripts).map(sql -> planner.planMigration("m", sql).migration()).toList();
    }
  }

  private static Catalog planCatalog(String... scripts) {
    return Migration.decode(planMigrations(scripts).get(scripts.length - 1).encode()).getCatalog();
  }

  private static List<String> listLiveColumns(Table table) {
    return table.getColumns().stream()
        .filter(column -> !column.isDropped())
        .map(column -> column.id() + ":" + column.name())
        .toList();
  }

  @Test
  void keepsColumnIdsAcrossNameSwap() {
    Catalog catalog =
        planCatalog(
            BILL,
            "ALTER TABLE bill RENAME net TO tmp; ALTER TABLE bill RENAME gross TO net;"
                + " alter table BILL rename column [TMP] to \"Gross\"");
    assertThat(listLiveColumns(catalog.getTable(1)))
        .containsExactly("1:id", "2:memo", "3:Gross", "4:net");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "UPDATE bill SET gross = net, net = 0",
        "UPDATE bill SET gross = net, net = gross",
        "UPDATE bill SET gross = net; ALTER TABLE bill DROP net",
        "ALTER TABLE bill ADD old_net; UPDATE bill SET old_net = net, net = NULL",
        "CREATE TABLE t(id TEXT PRIMARY KEY, net, gross); INSERT INTO t SELECT id, 0, net FROM bill; DROP TABLE bill"
      })
  void assignsNewIdToColumnThatReceivesValuesOfAnother(String sql) {
    Table table = planCatalog(BILL, sql).getTable(1);
    assertThat(table.getColumn(3).isDropped()).isTrue();
    assertThat(table.getLineage().isContinued(3)).isTrue();
  }

  @Test
  void assignsNewIdToDroppedAndReaddedColumn() {
    Table table =
        planCatalog(BILL, "ALTER TABLE bill DROP gross; ALTER TABLE bill ADD gross").getTable(1);
    assertThat(listLiveColumns(table)).containsExactly("1:id", "2:memo", "3:net", "5:gross");
    assertThat(table.findColumn(4).droppedVersion()).isEqualTo(2);
    assertThat(table.findColumn(5).addedVersion()).isEqualTo(2);
  }

  @Test
  void keepsTableIdsAcrossSwapAndNeverReusesThem() {
    Catalog catalog =
        planCatalog(
            BILL + "; CREATE TABLE van(id TEXT PRIMARY KEY)",
            "ALTER TABLE bill RENAME TO t; ALTER TABLE van RENAME TO bill;"
                + " ALTER TABLE t RENAME TO van",
            "DROP TABLE bill; CREATE TABLE bill(id TEXT PRIMARY KEY)");
    assertThat(catalog.getLiveTables().stream().map(table -> table.getId() + ":" + table.getName()))
        .containsExactly("1:van", "3:bill");
    assertThat(catalog.getTable(2).getDroppedVersion()).isEqualTo(3);
  }

  @Test
  void describesKeysAndOmitsGeneratedColumns() {
    Table table =
        planCatalog(
                "CREATE TABLE t(a INT, g INT AS (a + 1), b TEXT, c ANY,"
                    + " PRIMARY KEY(b COLLATE nocase, a)) STRICT, WITHOUT ROWID")
            .getTable(1);
    assertThat(listLiveColumns(table)).containsExactly("1:a", "2:b", "3:c");
    assertThat(table.getKeyColumns()).extracting(Column::name).containsExactly("b", "a");
    assertThat(table.findColumn(2).keyCollation()).isEqualTo(Collation.NOCASE);
    assertThat(table.findColumn(1).strictType()).isEqualTo(Value.StorageClass.INTEGER);
    assertThat(table.findColumn(3).affinity()).isEqualTo(Affinity.BLOB);
  }

  @Test
  void recordsStoredDefaultOfAddedColumns() {
    Table table =
        planCatalog(
                "CREATE TABLE t(id INTEGER PRIMARY KEY)",
                """
                ALTER TABLE t ADD a REAL NOT NULL DEFAULT 0; ALTER TABLE t ADD b TEXT DEFAULT 7;
                ALTER TABLE t ADD c INTEGER DEFAULT (-5) CHECK (c < 0);
                ALTER TABLE t ADD d BLOB DEFAULT x''; ALTER TABLE t ADD e BOOLEAN DEFAULT true;
                ALTER TABLE t ADD f REFERENCES t ON DELETE SET DEFAULT
                """)
            .getTable(1);
    assertThat(table.getCellColumns().stream().map(column -> column.defaultValue().toString()))
        .containsExactly("0.0", "'7'", "-5", "x''", "1", "NULL");
  }

  @Test
  void tracksUniqueConstraintsUntilTheirIndexIsDropped() {
    Table table =
        planCatalog(
                "CREATE TABLE t(id TEXT PRIMARY KEY, a UNIQUE ON CONFLICT ABORT, b UNIQUE, c,"
                    + " UNIQUE(id, c)); CREATE UNIQUE INDEX by_c ON t(c)",
                "ALTER TABLE t RENAME TO u; DROP INDEX unique_t_b; CREATE INDEX unique_t_b ON u(b)")
            .getTable(1);
    assertThat(table.getUniqueConstraints())
        .containsExactly(
            new UniqueConstraint("unique_t_a", "abort"), new UniqueConstraint("by_c", "abort"));
  }

  @Test
  void refusesConflictActionOfUniqueConstraintOnGeneratedColumn() {
    String sql =
        "CREATE TABLE t(id TEXT PRIMARY KEY, a INT, b INT AS (a + 1), UNIQUE(b DESC) ON CONFLICT IGNORE)";
    assertThatThrownBy(() -> MigrationPlanner.planNext(List.of(), sql, Clock.SYSTEM))
        .hasMessageContaining("unique_t_b declares ON CONFLICT IGNORE");
  }

  @Test
  void omitsStatementsWithoutEffect() {
    Migration migration =
        planMigrations(BILL, "DROP TABLE IF EXISTS notes; CREATE TABLE IF NOT EXISTS bill(x)")
            .get(1);
    assertThat(migration.getStatements()).isEmpty();
  }

  @Test
  void continuesFromLastAcceptedVersionAfterRefusal() {
    try (MigrationPlanner planner = new MigrationPlanner(planMigrations(BILL), Clock.SYSTEM)) {
      assertThatThrownBy(() -> planner.planMigration("m", "ALTER TABLE bill ADD x; DROP TABLE y"))
          .isInstanceOf(SchemaRefusedException.class);
      assertThat(planner.planMigration("m", "ALTER TABLE bill ADD x").migration().getVersion())
          .isEqualTo(2);
    }
  }
}
