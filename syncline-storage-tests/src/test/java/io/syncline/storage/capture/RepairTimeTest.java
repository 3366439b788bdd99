package io.syncline.storage.capture;

import static org.assertj.core.api.Assertions.assertThat;

import io.syncline.core.row.RowState;
import io.syncline.core.row.Timestamp;
import io.syncline.core.util.Text;
import io.syncline.storage.outbox.EditCursor;
import io.syncline.storage.outbox.Outbox;
import io.syncline.storage.outbox.ReadPosition;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The timestamps of writes whose AFTER trigger did not run. */
class RepairTimeTest extends RestampingTestBase {
  private static final String INSERT_SQL = "INSERT INTO task VALUES (3, 1, 1), (4, 1, 1)";

  @BeforeEach
  void createTasks() {
    site.migrate("CREATE TABLE task(id INTEGER PRIMARY KEY, state, note)");
    site.executeAsMerge("INSERT INTO task(id) VALUES (1), (2)");
  }

  @ParameterizedTest
  @ValueSource(strings = {INSERT_SQL, "UPDATE task SET state = 1", "DELETE FROM task"})
  void keepsTimeOfStatementForNewAndResumedReaders(String sql) {
    commitEdit();
    long expectedMillis = executeWithoutEndRecords(sql);
    site.execute(Outbox.RECORD_COMMIT_POINT_SQL);
    commitEditAfter(0);
    commitEditAfter(HOUR);
    ReadPosition position = outbox.createPosition(null);
    List<Long> resumedClocks = readClocks(position);

    List<Long> clocks = readReconciledClocks();
    resumedClocks.addAll(readClocks(position));

    assertThat(clocks).hasSize(5).doesNotHaveDuplicates().isEqualTo(resumedClocks);
    assertThat(clocks.subList(3, 5)).map(Timestamp::toEpochMillis).containsOnly(expectedMillis);
  }

  @Test
  void keepsTimeOfStatementThatChangesSignOfZeroKey() {
    site.migrate("CREATE TABLE gauge(id NOT NULL PRIMARY KEY, state)");
    site.execute("INSERT INTO gauge VALUES (-0.0, 1)");
    long expectedMillis = clock.getTrueMillis();
    site.execute("UPDATE gauge SET id = 0.0, state = 2");
    commitEditAfter(HOUR);

    assertThat(readReconciledClocks())
        .map(Timestamp::toEpochMillis)
        .filteredOn(millis -> millis > expectedMillis)
        .hasSize(1);
  }

  @Test
  void removesClockErrorOfStatement() {
    clock.setError(2 * HOUR);
    long expectedMillis = executeWithoutEndRecords(INSERT_SQL);
    outbox.recordClockRefusal(2 * HOUR, true);
    setErrorAndSample(0);
    commitEditAfter(DAY);
    outbox.recordClockAccepted(0);

    assertThat(readReconciledClocks())
        .map(Timestamp::toEpochMillis)
        .containsExactly(trueMillis.get(0), expectedMillis, expectedMillis);
  }

  @Test
  void followsRecordedEditsOfItsRowAndReceivedClocks() {
    long receivedClock = Timestamp.toClock(clock.getTrueMillis() + 3 * MINUTE);
    outbox.recordReceivedClock(receivedClock);
    executeWithoutEndRecords(INSERT_SQL);
    site.execute("UPDATE task SET note = 2 WHERE id = 4");
    commitEditAfter(HOUR);

    List<Long> clocks = readReconciledClocks();

    assertThat(clocks).hasSize(4).doesNotHaveDuplicates().allMatch(value -> value > receivedClock);
    assertThat(clocks.get(3)).isStrictlyBetween(clocks.get(0), clocks.get(1));
  }

  @Test
  void keepsTimeOfStatementDespiteLaterWriteOfItsRow() {
    long expectedMillis = executeWithoutEndRecords(INSERT_SQL);
    clock.advanceTime(HOUR);
    site.execute("UPDATE task SET note = 2 WHERE id = 4");

    assertThat(Timestamp.toEpochMillis(readReconciledClocks().get(2))).isEqualTo(expectedMillis);
  }

  @Test
  void keepsTimeOfUpdateDespiteLaterUpdateOfOtherColumn() {
    long expectedMillis = executeWithoutEndRecords("UPDATE task SET state = 1 WHERE id = 1");
    clock.advanceTime(HOUR);
    site.execute("UPDATE task SET note = 2 WHERE id = 1");

    assertThat(readReconciledClocks())
        .map(Timestamp::toEpochMillis)
        .containsExactly(expectedMillis + HOUR, expectedMillis);
  }

  @Test
  void keepsTimeOfStatementBeforeManyIgnoredStatements() {
    long expectedMillis = executeWithoutEndRecords("UPDATE task SET state = 1 WHERE id = 1");
    site.database.runInTransaction(
        () -> {
          for (int index = 0; index < 51_000; index++) {
            clock.advanceTime(2);
            site.database.execute("INSERT OR IGNORE INTO task(id) VALUES (2)");
          }
        });
    assertThat(readReconciledClocks())
        .map(Timestamp::toEpochMillis)
        .containsExactly(expectedMillis);
  }

  /** The same statements on a table whose AFTER triggers all run give the expected times. */
  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 4})
  void datesEachCellAsCompleteCaptureDoes(int seed) {
    site.migrate(
        "CREATE TABLE skipped(id INTEGER PRIMARY KEY, a, b); CREATE TABLE complete(id INTEGER PRIMARY KEY, a, b)");
    Random random = new Random(seed);
    for (int index = 0; index < 150; index++) {
      int id = random.nextInt(25) - 1;
      String sql =
          List.of(
                  "INSERT OR IGNORE INTO %s VALUES (%d, %d, 0)",
                  "INSERT OR IGNORE INTO %s VALUES (%d, 0, %d)",
                  "UPDATE %1$s SET a = %3$d WHERE id = %2$d",
                  "UPDATE %1$s SET b = %3$d WHERE id = %2$d",
                  "DELETE FROM %s WHERE id = %d")
              .get(random.nextInt(5));
      String skippedSql = Text.format(sql, "skipped", id, index);
      if (random.nextBoolean()) {
        executeWithoutEndRecords("skipped", skippedSql);
      } else {
        clock.advanceTime(MINUTE);
        site.execute(skippedSql);
      }
      site.execute(Text.format(sql, "complete", id, index));
    }

    assertThat(describeCellTimes("skipped")).isNotEmpty().isEqualTo(describeCellTimes("complete"));
  }

  private List<String> describeCellTimes(String tableName) {
    int tableId = site.getCatalog().findLiveTable(tableName).orElseThrow().getId();
    List<RowState> rows = new ArrayList<>();
    site.readEdits().stream()
        .filter(edit -> edit.tableId() == tableId)
        .forEach(edit -> rows.add(edit.change()));
    RowState.sortAndFold(rows);
    return rows.stream()
        .filter(RowState::isVisible)
        .flatMap(
            row ->
                row.cells().stream()
                    .map(
                        cell ->
                            Text.format(
                                "%s %s at %d",
                                row.key(),
                                cell.value(),
                                Timestamp.toEpochMillis(cell.timestamp().clock()))))
        .toList();
  }

  private long executeWithoutEndRecords(String sql) {
    return executeWithoutEndRecords("task", sql);
  }

  /** Returns the true time of {@code sql}. */
  private long executeWithoutEndRecords(String tableName, String sql) {
    clock.advanceTime(MINUTE);
    site.execute(
        Text.format(
            "CREATE TEMP TRIGGER skip AFTER %s ON %s BEGIN SELECT RAISE(IGNORE); END; %s; DROP TRIGGER skip",
            sql.substring(0, sql.indexOf(' ')), tableName, sql));
    return clock.getTrueMillis();
  }

  private List<Long> readReconciledClocks() {
    site.database.runInTransaction(() -> outbox.reconcileRows(site.getCatalog()));
    return readClocks(outbox.createPosition(null));
  }

  private List<Long> readClocks(ReadPosition position) {
    List<Long> clocks = new ArrayList<>();
    try (EditCursor edits = outbox.readEdits(position, Long.MAX_VALUE, site.getCatalog())) {
      edits.forEachRemaining(edit -> clocks.add(edit.change().getMaxClock()));
    }
    return clocks;
  }
}
