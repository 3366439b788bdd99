package io.syncline.sim.model;

import static org.assertj.core.api.Assertions.assertThat;

import io.syncline.core.util.Text;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class KeyCollationTest {
  private static final String VALUE_PAIRS =
      """
      WITH sample(v) AS (VALUES (0), (0.0), (-0.0), (1), (1.0), (1.5), ('1'), (x'31'), (9e999),
        (9007199254740993), (9007199254740992.0), (9223372036854775807), (9223372036854775808.0),
        (-9223372036854775808), (-9223372036854775808.0), (''), (' '), (x''), ('a'), ('A'), ('a '),
        (x'6120'), (x'41'), ('é'), ('É'), ('a' || char(10)), ('a ' || char(10)),
        (CAST(x'610062' AS TEXT)), (CAST(x'410063' AS TEXT)), (CAST(x'6100' AS TEXT)))
      SELECT l.v, r.v, l.v = r.v COLLATE %s FROM sample AS l, sample AS r
      """;

  @ParameterizedTest
  @EnumSource(KeyCollation.class)
  void equatesExactlyTheValuesThatSqliteEquates(KeyCollation collation) throws SQLException {
    int pairCount = 0;
    try (Connection connection = DriverManager.getConnection("jdbc:sqlite::memory:");
        Statement statement = connection.createStatement();
        ResultSet pairs = statement.executeQuery(Text.format(VALUE_PAIRS, collation))) {
      for (; pairs.next(); pairCount++) {
        SqlValue left = SqlValue.readColumn(pairs, 1);
        SqlValue right = SqlValue.readColumn(pairs, 2);
        assertThat(collation.normalizeValue(left).equals(collation.normalizeValue(right)))
            .as("%s = %s", left, right)
            .isEqualTo(pairs.getBoolean(3));
      }
    }
    assertThat(pairCount).isEqualTo(900);
  }
}
