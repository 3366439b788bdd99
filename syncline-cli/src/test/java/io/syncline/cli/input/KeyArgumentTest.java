package io.syncline.cli.input;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.syncline.core.schema.Table;
import io.syncline.core.time.Clock;
import io.syncline.core.value.Value;
import io.syncline.planner.plan.MigrationPlanner;
import java.util.List;
import org.junit.jupiter.api.Test;

class KeyArgumentTest {
  private static final Table TABLE =
      MigrationPlanner.planNext(
              List.of(),
              "CREATE TABLE t(a TEXT NOT NULL, b NOT NULL, PRIMARY KEY(a, b))",
              Clock.SYSTEM)
          .migration()
          .getCatalog()
          .getLiveTables()
          .get(0);

  @Test
  void followsTheColumnAffinityUnlessALiteralIsGiven() {
    assertThat(parseValues("007", "007")).containsExactly(Value.ofText("007"), Value.ofInteger(7));
    assertThat(parseValues("x'00ff'", "'7'"))
        .containsExactly(Value.ofBlob(new byte[] {0, -1}), Value.ofText("7"));
    assertThat(parseValues("it's", "-1.5"))
        .containsExactly(Value.ofText("it's"), Value.ofReal(-1.5));
  }

  @Test
  void namesTheKeyColumnsIfTheCountIsWrong() {
    assertThatThrownBy(() -> parseValues("1")).hasMessageContaining("(a, b)");
  }

  private static List<Value> parseValues(String... words) {
    return KeyArgument.parseKey(TABLE, List.of(words)).getValues();
  }
}
