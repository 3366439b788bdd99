package io.syncline.sim.history;

import static org.assertj.core.api.Assertions.assertThat;

import io.syncline.core.util.Text;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.PreparedStatement;
import java.sql.SQLException;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Every value arrives with the storage class and the bits that its author stored. */
class ValueFidelityScenarioTest extends ScenarioTestBase {
  private static final String CELLS = "CREATE TABLE cell(id INTEGER PRIMARY KEY, content)";

  /** Each literal is written as {@code SqlValue.toString()} formats its value. */
  private static final List<String> LITERALS =
      List.of(
          "9e999",
          "-9e999",
          "9223372036854775807",
          "-9223372036854775808",
          "9007199254740993",
          "-0.0",
          "0.30000000000000004",
          "4.9E-324",
          "1",
          "1.0",
          "'1'",
          "x'31'",
          "''",
          "x''",
          "x'00'",
          "NULL",
          "CAST(x'610062' AS TEXT)",
          "CAST(x'efbbbf61' AS TEXT)",
          "CAST(x'61ffc3' AS TEXT)");

  @Test
  void preservesValuesInInsertsUpdatesAndSnapshots() {
    startFleet(CELLS);
    IntStream.range(0, LITERALS.size())
        .forEach(
            id ->
                executeSql(
                    first, Text.format("INSERT INTO cell VALUES (%d, %s)", id, LITERALS.get(id))));
    assertConvergedRows("SELECT content FROM cell", LITERALS.toArray(String[]::new));

    for (int id = 0; id < LITERALS.size(); id++) {
      String nextLiteral = LITERALS.get((id + 1) % LITERALS.size());
      executeSql(third, "UPDATE cell SET content = " + nextLiteral + " WHERE id = " + id);
    }
    syncSites(third, second);
    joinFromSnapshot(second);

    assertConvergedRows("SELECT content FROM cell", LITERALS.toArray(String[]::new));
    assertConvergedRows("SELECT content FROM cell WHERE id = 0", LITERALS.get(1));
  }

  @ParameterizedTest
  @CsvSource(
      quoteCharacter = '"',
      value = {
        "BLOB, 1, 1.0",
        "BLOB, -0.0, 0.0",
        "BLOB, 0.0, -0.0",
        "BLOB, NULL, x''",
        "BLOB, x'', ''",
        "TEXT, NULL, ''",
        "INTEGER DEFAULT 5, 0, NULL",
        "TEXT COLLATE NOCASE, 'a', 'A'",
        "TEXT COLLATE RTRIM, 'a', 'a '"
      })
  @Tag("full")
  void replicatesUpdateBetweenSimilarValues(String type, String oldLiteral, String newLiteral) {
    startFleet("CREATE TABLE cell(id INTEGER PRIMARY KEY, content " + type + ")");
    executeSql(first, "INSERT INTO cell VALUES (1, " + oldLiteral + ")");
    assertConvergedRows("SELECT content FROM cell", oldLiteral);

    executeSql(first, "UPDATE cell SET content = " + newLiteral);

    assertConvergedRows("SELECT content FROM cell", newLiteral);
  }

  @Test
  void replicatesValuesAsTheAuthorsAffinityConvertedThem() {
    startFleet("CREATE TABLE cell(id INTEGER PRIMARY KEY, amount NUMERIC, ratio REAL, label TEXT)");

    executeSql(
        first,
        "INSERT INTO cell VALUES (1, '042', 3, 7), (2, 'none', '1e2', 2.5), (3, 6.0, 0, x'')");

    assertConvergedRows(
        "SELECT * FROM cell", "1, 42, 3.0, '7'", "2, 'none', 100.0, '2.5'", "3, 6, 0.0, x''");
  }

  @Test
  void keepsExplicitNullAndEmptyBlobInColumnsWithDefaults() {
    startFleet(
        "CREATE TABLE scan(id INTEGER PRIMARY KEY, image BLOB NOT NULL DEFAULT x'01', pages INT DEFAULT 5)");

    executeSql(first, "INSERT INTO scan VALUES (1, x'', NULL); INSERT INTO scan(id) VALUES (2)");

    assertConvergedRows("SELECT * FROM scan", "1, x'', NULL", "2, x'01', 5");
  }

  @Test
  void replicatesNanBoundByPlainJdbcClientAsNull() throws SQLException {
    startFleet(CELLS);
    try (Connection connection = DriverManager.getConnection("jdbc:sqlite:" + first.getFile());
        PreparedStatement insert = connection.prepareStatement("INSERT INTO cell VALUES (1, ?)")) {
      insert.setDouble(1, Double.NaN);
      assertThat(insert.executeUpdate()).isEqualTo(1);
    }

    assertConvergedRows("SELECT * FROM cell", "1, NULL");
  }

  @Test
  void replicatesTableWithOneThousandColumns() {
    List<String> names = IntStream.range(1, 1000).mapToObj(index -> "c" + index).toList();
    startFleet("CREATE TABLE wide(id INTEGER PRIMARY KEY, " + String.join(", ", names) + ")");
    executeSql(first, "INSERT INTO wide(id, c1, c999) VALUES (1, 'inserted', 'inserted')");
    syncSites(first, third);

    executeSql(first, "UPDATE wide SET c500 = 1.5");
    executeSql(third, "UPDATE wide SET c999 = x'ff'");

    assertConvergedRows("SELECT c1, c2, c500, c999 FROM wide", "'inserted', NULL, 1.5, x'ff'");
  }
}
