package io.syncline.core.sql;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class CounterTriggersTest {
  @ParameterizedTest
  @ValueSource(
      strings = {
        "UPDATE topic SET total = total + 1 WHERE id = NEW.topic_id",
        "UPDATE topic SET title = f(1, 2), \"total\" = coalesce(topic.TOTAL, 0) - OLD.cents",
        "UPDATE topic SET (title, total) = ('', total + 1)",
        "INSERT INTO topic VALUES (1, 1) ON CONFLICT DO UPDATE SET total = total + excluded.total"
      })
  void namesTriggerAndColumn(String statement) {
    assertThat(listWarnings(statement))
        .singleElement()
        .asString()
        .contains("count_reply computes total");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "UPDATE topic SET total = NEW.total WHERE total <> NEW.total",
        "UPDATE topic SET date = date('now')",
        "INSERT INTO topic VALUES (1, 1) ON CONFLICT DO UPDATE SET total = excluded.total"
      })
  void acceptsAssignmentThatIgnoresTheOldValue(String statement) {
    assertThat(listWarnings(statement)).isEmpty();
  }

  private static List<String> listWarnings(String statement) {
    return CounterTriggers.listWarnings(
        "count_reply",
        "CREATE TRIGGER count_reply AFTER INSERT ON reply BEGIN " + statement + "; END");
  }
}
