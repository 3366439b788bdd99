package io.syncline.storage.drift;

import static org.assertj.core.api.Assertions.assertThat;

import io.syncline.core.time.Clock;
import io.syncline.core.util.Text;
import io.syncline.pages.sqlite.Database;
import io.syncline.storage.migration.RepairReport;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * A client rebuilds and recreates a parent and its child, between inserts, updates, syncs and
 * another site's edits. It deletes no row, and every write has a distinct name.
 *
 * <p>The invariant: the DDL sends no DELETE or value, a repair reverts no merged edit, and each
 * committed name replicates, or is in a local_* table of a repair that reports a problem.
 */
@Tag("full")
class DriftHistoryPropertyTest {
  private static final long SEED_COUNT = Long.getLong("syncline.fuzz.seedCount", 60);
  private static final List<String> TABLES = List.of("customer", "job");
  private static final int INITIAL_ROW_COUNT = 4;

  private final List<String> script = new ArrayList<>();
  private final Map<String, String> columnsByTable = new HashMap<>();

  /** By table and key, the names that an initial row can end with; none if it was deleted. */
  private final Map<String, Set<String>> allowedNamesByRow = new HashMap<>();

  private final Set<String> committedNames = new HashSet<>();
  private final Set<String> droppedTables = new HashSet<>();
  private SplittableRandom random;
  private RepairFleet fleet;
  private Database client;

  static LongStream listSeeds() {
    return LongStream.range(0, SEED_COUNT);
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void keepsCommittedRowsAndMergedEdits(long seed, @TempDir Path directory) {
    random = new SplittableRandom(seed);
    try (RepairFleet createdFleet = new RepairFleet(directory, createSchemaSql());
        Database createdClient =
            Database.open(createdFleet.device.getDatabase().getFile(), Clock.SYSTEM)) {
      fleet = createdFleet;
      client = createdClient;
      executeSql("PRAGMA foreign_keys = ON");
      rebuildTable(TABLES.get(random.nextInt(4) / 3), random.nextBoolean());
      for (int count = random.nextInt(2, 9); count > 0; count--) {
        runStep(TABLES.get(random.nextInt(2)));
      }
      TABLES.forEach(table -> committedNames.addAll(queryNewNames(table)));
      SchemaRepairTest.sendEdits(fleet.device, fleet.depot);

      RepairReport report = fleet.repairDevice(fleet.writeReference());

      script.add(report.toString());
      checkRows(report);
    }
  }

  private String createSchemaSql() {
    columnsByTable.put("customer", "(id INTEGER PRIMARY KEY, name TEXT)");
    columnsByTable.put(
        "job",
        "(id INTEGER PRIMARY KEY, name TEXT, customer INTEGER REFERENCES customer(id) ON DELETE "
            + (random.nextInt(3) == 0 ? "SET NULL)" : "CASCADE)"));
    for (String table : TABLES) {
      script.add("CREATE TABLE " + table + columnsByTable.get(table));
      for (int id = 1; id <= INITIAL_ROW_COUNT; id++) {
        // The last job is an orphan, until a new customer gets its key.
        int customerId = id == INITIAL_ROW_COUNT ? id + 1 : 1;
        script.add(
            Text.format(
                "INSERT INTO %s VALUES (%d, 'initial'%s)",
                table, id, table.equals("job") ? ", " + customerId : ""));
        allowedNamesByRow.put(table + id, new HashSet<>(Set.of("initial")));
      }
    }
    return "PRAGMA foreign_keys = OFF;" + String.join(";", script);
  }

  private void runStep(String table) {
    String name = "new" + script.size();
    switch (random.nextInt(9)) {
      case 0, 1, 2 -> rebuildTable(table, false);
      case 3 -> recreateTable(table);
      case 4, 5, 6 -> insertRow(table, name);
      case 7 -> {
        int id = random.nextInt(1, INITIAL_ROW_COUNT + 1);
        executeSql(Text.format("UPDATE %s SET name = '%s' WHERE id = %d", table, name, id));
        allowedNamesByRow.computeIfPresent(table + id, (row, names) -> addName(names, name));
      }
      default -> {
        script.add("-- sync");
        SchemaRepairTest.sendEdits(fleet.device, fleet.depot);
      }
    }
  }

  private static Set<String> addName(Set<String> names, String name) {
    names.add(name);
    return names;
  }

  private void insertRow(String table, String name) {
    executeSql(
        table.equals("job")
            ? Text.format(
                "INSERT INTO job(name, customer) SELECT '%s', id FROM customer ORDER BY id DESC LIMIT 1",
                name)
            : Text.format("INSERT INTO customer(name) VALUES ('%s')", name));
    // A later DROP TABLE leaves no trace of an uncaptured row.
    if (!droppedTables.contains(table) && queryNewNames(table).contains(name)) {
      committedNames.add(name);
    }
  }

  /** The rows that a cascade has deleted stay absent from the copy, as with an ORM. */
  private void rebuildTable(String table, boolean mergesAfterCopy) {
    executeSql("CREATE TABLE backup AS SELECT * FROM " + table);
    if (mergesAfterCopy) {
      mergeEdits(table);
    }
    recreateTable(table);
    executeSql("PRAGMA foreign_keys = OFF");
    executeSql("INSERT INTO " + table + " SELECT * FROM backup; DROP TABLE backup");
    executeSql("PRAGMA foreign_keys = ON");
  }

  private void recreateTable(String table) {
    executeSql("DROP TABLE " + table + "; CREATE TABLE " + table + columnsByTable.get(table));
    droppedTables.add(table);
  }

  private void mergeEdits(String table) {
    String otherColumns = table.equals("job") ? ", customer" : "";
    String sql =
        switch (random.nextInt(3)) {
          case 0 -> "UPDATE %1$s SET name = 'merged' WHERE id = 2";
          case 1 -> "REPLACE INTO %1$s SELECT id, 'merged'%2$s FROM %1$s WHERE id = 2";
          default -> "DELETE FROM %1$s WHERE id = 2";
        };
    allowedNamesByRow.put(
        table + 2, new HashSet<>(sql.startsWith("DELETE") ? Set.of() : Set.of("merged")));
    if (random.nextBoolean()) {
      sql += "; REPLACE INTO %1$s SELECT * FROM %1$s WHERE id = 3";
    }
    script.add("-- merged: " + Text.format(sql, table, otherColumns));
    fleet.depot.getDatabase().executeScript(Text.format(sql, table, otherColumns));
    SchemaRepairTest.sendEdits(fleet.depot, fleet.device);
  }

  private void checkRows(RepairReport report) {
    Set<String> keptNames = new HashSet<>();
    for (String table : TABLES) {
      fleet.queryConvergedRows("SELECT * FROM " + table + " ORDER BY id");
      keptNames.addAll(queryNewNames(table));
      for (int id = 1; id <= INITIAL_ROW_COUNT; id++) {
        Set<String> allowedNames = allowedNamesByRow.get(table + id);
        List<String> names =
            client.queryList(
                "SELECT name FROM " + table + " WHERE id = ?", row -> row.getString(0), id);
        if (names.isEmpty()) {
          assertThat(allowedNames).as(describeHistory()).doesNotContain("initial", "merged");
        } else {
          assertThat(allowedNames).as(describeHistory()).containsAll(names);
        }
      }
    }
    assertThat(client.queryLong("SELECT count(*) FROM job WHERE customer ISNULL AND id <= 4"))
        .as(describeHistory())
        .isZero();
    if (!report.problems().isEmpty()) {
      client
          .queryList(
              "SELECT name FROM sqlite_schema WHERE name GLOB 'local_*'", row -> row.getString(0))
          .forEach(table -> keptNames.addAll(queryNewNames(table)));
    }
    assertThat(keptNames).as(describeHistory()).containsAll(committedNames);
  }

  private String describeHistory() {
    return String.join(";\n", script);
  }

  private List<String> queryNewNames(String table) {
    return client.queryList(
        "SELECT name FROM " + table + " WHERE name GLOB 'new*'", row -> row.getString(0));
  }

  private void executeSql(String sql) {
    script.add(sql);
    client.executeScript(sql);
    RepairInferenceTest.waitForNextMillisecond();
  }
}
