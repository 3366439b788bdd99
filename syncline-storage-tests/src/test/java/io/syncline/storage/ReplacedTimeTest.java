package io.syncline.storage;

import static io.syncline.storage.ReplicaFixture.queryRows;
import static org.assertj.core.api.Assertions.assertThat;

import io.syncline.core.batch.Batch;
import io.syncline.core.row.Cell;
import io.syncline.core.row.ReplacedTime;
import io.syncline.core.row.Timestamp;
import io.syncline.core.util.Text;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * Three sites edit one row and merge between their unsealed edits. Every written value is unique.
 */
class ReplacedTimeTest {
  private static final List<String> COLUMN_NAMES = List.of("a", "b");

  @TempDir Path directory;

  /** By written value, the value that its author's table had before. */
  private final Map<String, String> shownValues = new HashMap<>();

  private final Map<Replica, Set<String>> replacedValues = new HashMap<>();

  @Test
  void namesTheValueThatEachWriteReplacedAndNoneThatItsAuthorDidNot() {
    try (ReplicaFixture fleet = new ReplicaFixture(directory)) {
      fleet.publishMigration("CREATE TABLE item(id INT NOT NULL PRIMARY KEY, a, b)");
      List<Replica> replicas = Stream.generate(fleet::createReplica).limit(3).toList();
      Random random = new Random(1);
      for (int stepIndex = 0;
          stepIndex < Integer.getInteger("conflicts.stepCount", 1_000);
          stepIndex++) {
        Replica replica = replicas.get(random.nextInt(replicas.size()));
        int percent = random.nextInt(100);
        if (percent < 45) {
          fleet.executeSql(replica, generateEdit(replica, stepIndex, random));
        } else if (percent < 60) {
          replica.sealEdits();
        } else {
          replica.mergeBatches(
              listBatches(replicas.get(random.nextInt(replicas.size()))), Map.of());
        }
      }
      assertReplacedTimes(replicas);
      assertDeletedTimes(replicas);
    }
  }

  private String generateEdit(Replica replica, int editId, Random random) {
    List<String> rows = queryRows(replica, "SELECT a, b FROM item");
    int choice = rows.isEmpty() ? 2 : random.nextInt(4);
    for (int index = 0; index < COLUMN_NAMES.size() && !rows.isEmpty(); index++) {
      if (choice == index || choice >= 2) {
        String value = rows.get(0).split(",", -1)[index];
        shownValues.put("'" + COLUMN_NAMES.get(index) + editId + "'", value);
        replacedValues.computeIfAbsent(replica, unused -> new HashSet<>()).add(value);
      }
    }
    return switch (choice) {
      case 2 -> Text.format("REPLACE INTO item VALUES (1, 'a%1$d', 'b%1$d')", editId);
      case 3 -> "DELETE FROM item";
      default -> Text.format("UPDATE item SET %1$s = '%1$s%2$d'", COLUMN_NAMES.get(choice), editId);
    };
  }

  private void assertReplacedTimes(List<Replica> replicas) {
    Map<String, Timestamp> timesByValue = new HashMap<>();
    replicas.forEach(
        replica ->
            forEachCell(replica, (value, cell) -> timesByValue.put(value, cell.timestamp())));
    assertThat(timesByValue).hasSizeGreaterThan(100);
    for (Replica replica : replicas) {
      forEachCell(
          replica,
          (value, cell) -> {
            Timestamp shownTime = timesByValue.get(shownValues.get(value));
            if (shownTime != null) {
              assertThat(cell.replacedTime()).as("value=%s", value).isEqualTo(shownTime);
            } else if (ReplacedTime.isMissingRow(cell.replacedTime())) {
              assertThat(
                      replacedValues.get(replica).stream()
                          .map(timesByValue::get)
                          .filter(Objects::nonNull)
                          .map(ReplacedTime::ofInvisibleWrite))
                  .as("value=%s", value)
                  .doesNotContain(cell.replacedTime());
            } else if (cell.replacedTime().clock() > 0) {
              // The write is folded with an earlier one, which replaced a value of the same column.
              assertThat(
                      replacedValues.get(replica).stream()
                          .filter(other -> other.charAt(1) == value.charAt(1))
                          .map(timesByValue::get))
                  .as("value=%s", value)
                  .contains(cell.replacedTime());
            }
          });
    }
  }

  private void assertDeletedTimes(List<Replica> replicas) {
    Map<String, Cell> cellsByValue = new HashMap<>();
    replicas.forEach(replica -> forEachCell(replica, cellsByValue::put));
    for (Replica replica : replicas) {
      Set<String> namedValues = new HashSet<>();
      for (Batch batch : listBatches(replica)) {
        batch.forEachRow(
            (tableId, row) ->
                cellsByValue.forEach(
                    (value, cell) -> {
                      if (row.deletedRow()
                          .getReplacedTime(cell.columnId())
                          .equals(cell.timestamp())) {
                        namedValues.add(value);
                      }
                    }));
      }
      assertThat(namedValues).isNotEmpty().isSubsetOf(replacedValues.get(replica));
    }
  }

  private static void forEachCell(Replica replica, BiConsumer<String, Cell> consumer) {
    for (Batch batch : listBatches(replica)) {
      batch.forEachRow(
          (tableId, row) ->
              row.cells().forEach(cell -> consumer.accept(cell.requireValue().toString(), cell)));
    }
  }

  private static List<Batch> listBatches(Replica replica) {
    return replica.getSealedBatches().listBatches(0, Integer.MAX_VALUE);
  }
}
