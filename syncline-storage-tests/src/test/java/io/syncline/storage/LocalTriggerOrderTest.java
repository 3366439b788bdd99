package io.syncline.storage;

import static io.syncline.storage.ReplicaFixture.mergeBatches;
import static io.syncline.storage.ReplicaFixture.queryRows;
import static org.assertj.core.api.Assertions.assertThat;

import io.syncline.core.batch.Batch;
import io.syncline.core.util.Text;
import io.syncline.storage.localtrigger.TriggerFailureLog;
import io.syncline.storage.merge.WriterMode;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

/** The order in which a receiver's local triggers fire, and what happens if one fails. */
class LocalTriggerOrderTest {
  private static final int STOP_COUNT = 12;

  private ReplicaFixture fleet;
  private Replica author;
  private Replica receiver;

  @BeforeEach
  void createReplicas(@TempDir Path directory) {
    fleet = new ReplicaFixture(directory);
    fleet.publishMigration(
        """
        CREATE TABLE stop(id INTEGER PRIMARY KEY, position INT, route_id REFERENCES route);
        CREATE TABLE route(id INTEGER PRIMARY KEY, name TEXT UNIQUE, parent_id REFERENCES route)""");
    author = fleet.createReplica();
    receiver = fleet.createReplica();
  }

  @AfterEach
  void closeReplicas() {
    fleet.close();
  }

  @ParameterizedTest
  @CsvSource(
      delimiterString = "=>",
      quoteCharacter = '"',
      textBlock =
          """
          INSERT INTO stop VALUES (2, 2, 2); INSERT INTO route VALUES (2, 'b', NULL) => INSERT route 2, INSERT stop 2
          DELETE FROM route; DELETE FROM stop => DELETE stop 1, DELETE route 1
          DELETE FROM route; UPDATE stop SET route_id = 2; INSERT INTO route VALUES (2, 'b', NULL) => INSERT route 2, UPDATE stop 1, DELETE route 1
          DELETE FROM route; UPDATE stop SET route_id = 2; INSERT INTO route VALUES (2, 'a', NULL) => DELETE route 1, INSERT route 2, UPDATE stop 1
          INSERT INTO route VALUES (2, 'b', 3), (3, 'c', 4), (4, 'd', 1); INSERT INTO stop VALUES (2, 2, 2) => INSERT route 4, INSERT route 3, INSERT route 2, INSERT stop 2
          INSERT INTO route VALUES (2, 'b', 4), (3, 'c', 4), (4, 'd', 3) => INSERT route 3, INSERT route 4, INSERT route 2
          UPDATE route SET parent_id = 2; INSERT INTO route VALUES (2, 'b', NULL) => INSERT route 2, UPDATE route 1
          UPDATE stop SET position = 5; UPDATE stop SET position = 1; REPLACE INTO route VALUES (1, 'b', NULL) => UPDATE route 1
          """)
  void firesInDocumentedOrder(String sql, String expectedEvents) {
    mergeEdits("INSERT INTO route VALUES (1, 'a', NULL); INSERT INTO stop VALUES (1, 1, 1)");
    createEventLog();

    mergeEdits(sql);

    assertThat(queryRows(receiver, "SELECT group_concat(event, ', ') FROM local_log"))
        .containsExactly("'" + expectedEvents + "'");
  }

  @ParameterizedTest
  @CsvSource(
      delimiterString = "=>",
      textBlock =
          """
          (position INTEGER PRIMARY KEY, id, move_count DEFAULT 0) => UPDATE local_mirror SET position = new.position WHERE id = new.id
          (position PRIMARY KEY, id UNIQUE, move_count DEFAULT 0) WITHOUT ROWID => UPDATE local_mirror SET position = new.position WHERE position = old.position
          (position UNIQUE, id, move_count DEFAULT 0) => UPDATE local_mirror SET position = new.position WHERE position = old.position
          (position UNIQUE ON CONFLICT FAIL, id INTEGER PRIMARY KEY, move_count DEFAULT 0) => INSERT INTO local_mirror VALUES (new.position, new.id, 0) ON CONFLICT(id) DO UPDATE SET position = excluded.position
          (position, id, move_count DEFAULT 0); CREATE UNIQUE INDEX local_odd ON local_mirror(position * 2 + 1) WHERE id > 0 => UPDATE local_mirror SET position = new.position WHERE id = new.id
          """)
  void mirrorsRandomPermutationsWithOneFiringPerRow(String definition, String mirrorSql) {
    insertStops(STOP_COUNT);
    fleet.executeSql(
        receiver,
        Text.format(
            """
            CREATE TABLE local_mirror%s; INSERT INTO local_mirror(position, id) SELECT position, id FROM stop;
            CREATE TABLE local_second(position INTEGER PRIMARY KEY, id, move_count); INSERT INTO local_second SELECT * FROM local_mirror;
            CREATE TRIGGER local_move AFTER UPDATE ON stop BEGIN
              %s; UPDATE local_mirror SET move_count = move_count + 1 WHERE id = new.id; END;
            CREATE TRIGGER local_nested AFTER UPDATE OF position ON local_mirror BEGIN
              UPDATE local_second SET position = new.position, move_count = move_count + 1 WHERE id = new.id; END;
            CREATE TRIGGER local_nested_delete AFTER DELETE ON local_mirror BEGIN DELETE FROM local_second; END""",
            definition, mirrorSql));
    Random random = new Random(definition.hashCode());
    List<Integer> positions = new ArrayList<>(IntStream.range(0, STOP_COUNT).boxed().toList());
    int[] moveCounts = new int[STOP_COUNT];
    for (int round = 0; round < 8; round++) {
      List<Integer> oldPositions = List.copyOf(positions);
      Collections.shuffle(positions, random);

      mergeEdits("UPDATE stop SET position = '" + positions + "' ->> id");

      List<String> expectedRows = new ArrayList<>();
      for (int id = 0; id < STOP_COUNT; id++) {
        moveCounts[id] += positions.get(id).equals(oldPositions.get(id)) ? 0 : 1;
        expectedRows.add(positions.get(id) + "," + id + "," + moveCounts[id]);
      }
      assertThat(TriggerFailureLog.listWarnings(receiver.getDatabase())).isEmpty();
      assertThat(queryRows(receiver, "SELECT * FROM local_mirror ORDER BY id"))
          .isEqualTo(expectedRows);
      assertThat(queryRows(receiver, "SELECT * FROM local_second ORDER BY id"))
          .isEqualTo(expectedRows);
    }
    fleet.executeSql(receiver, "DELETE FROM local_mirror WHERE id = 0");
    assertThat(queryRows(receiver, "SELECT * FROM local_second")).isEmpty();
  }

  @ParameterizedTest
  @CsvSource(
      delimiterString = "=>",
      quoteCharacter = '"',
      textBlock =
          """
          SELECT RAISE(ABORT, 'refused') WHERE new.id % 100 = 7 => 6 => refused
          SELECT RAISE(FAIL, 'refused') WHERE new.id % 100 = 7 => 6 => refused
          SELECT RAISE(ROLLBACK, 'refused') WHERE new.id % 100 = 7 => 6 => refused
          INSERT INTO local_other VALUES (nullif(new.id, 7)) => 1 => NOT NULL
          INSERT OR ROLLBACK INTO local_other VALUES (nullif(new.id, 7)) => 1 => NOT NULL
          INSERT OR ROLLBACK INTO local_other VALUES (NULL) => 600 => NOT NULL
          INSERT INTO local_other VALUES (new.id % 590) => 10 => UNIQUE
          SELECT json(iif(new.id = 7, '{', '1')) => 1 => malformed JSON
          SELECT application_function(new.id) => 600 => no such function
          DELETE FROM local_missing => 600 => no such table
          """)
  void mergesAndListsEachFailedFiring(String failingSql, int failureCount, String error) {
    createEventLog();
    fleet.executeSql(
        receiver,
        "CREATE TABLE local_seen(id); CREATE TABLE local_other(id NOT NULL UNIQUE); CREATE TRIGGER local_failing AFTER INSERT ON stop BEGIN INSERT INTO local_seen VALUES (new.id); "
            + failingSql
            + "; END");

    insertStops(600);

    assertThat(receiver.computeDigest().hash()).isEqualTo(author.computeDigest().hash());
    assertThat(queryRows(receiver, "SELECT count(*), count(DISTINCT event) FROM local_log"))
        .containsExactly("600,600");
    assertThat(
            queryRows(
                receiver,
                "SELECT id FROM local_seen UNION ALL SELECT row_key + 0 FROM local_trigger_failure ORDER BY 1"))
        .isEqualTo(queryRows(receiver, "SELECT id FROM stop"));
    assertThat(TriggerFailureLog.listWarnings(receiver.getDatabase()))
        .singleElement()
        .asString()
        .contains("local_failing missed " + failureCount + " ", error);
    assertThat(receiver.sealEdits()).isEmpty();
  }

  @ParameterizedTest
  @EnumSource(WriterMode.class)
  void loadsSnapshotAndListsFailedFiring(WriterMode mode, @TempDir Path directory) {
    receiver.setWriterMode(mode);
    fleet.executeSql(
        receiver,
        "CREATE TABLE local_seen(id NOT NULL); CREATE TRIGGER local_failing AFTER INSERT ON stop BEGIN INSERT OR ROLLBACK INTO local_seen VALUES (new.position); END");
    fleet.commitBatch(author, "INSERT INTO stop VALUES (1, 1, NULL), (2, NULL, NULL)");
    author.writeSnapshot(directory.resolve("snapshot.db"));

    receiver.mergeSnapshot(directory.resolve("snapshot.db"));

    assertThat(receiver.computeDigest().hash()).isEqualTo(author.computeDigest().hash());
    assertThat(queryRows(receiver, "SELECT id, row_key FROM local_seen, local_trigger_failure"))
        .containsExactly("1,'2'");
  }

  @Test
  void keepsMergedDuplicatesBesideFailedFirings() {
    fleet.publishMigration(
        "CREATE TABLE local_name(name UNIQUE); CREATE TRIGGER local_insert AFTER INSERT ON route BEGIN INSERT INTO local_name VALUES (new.name); END");
    List.of(author, receiver).forEach(fleet::applyMigrations);
    fleet.commitBatch(receiver, "INSERT INTO route VALUES (2, 'a', NULL)");

    mergeEdits("INSERT INTO route VALUES (1, 'a', NULL), (4, 'b', NULL)");

    for (Replica site : List.of(receiver, fleet.joinFrom(receiver))) {
      assertThat(queryRows(site, "SELECT id FROM route WHERE name = 'a'"))
          .containsExactly("1", "2");
      assertThat(queryRows(site, "SELECT * FROM local_name ORDER BY 1"))
          .containsExactly("'a'", "'b'");
      assertThat(queryRows(site, "SELECT * FROM local_trigger_failure")).hasSize(1);
      assertThat(queryRows(site, "PRAGMA integrity_check")).containsExactly("'ok'");
    }
  }

  @Test
  void firesOnceWhenSealRestoresLaterRemoteWrite() {
    insertStops(1);
    fleet.advanceClock(60_000);
    Batch remote = fleet.commitBatch(author, "UPDATE stop SET position = 5");
    fleet.advanceClock(7_200_000);
    fleet.executeSql(receiver, "UPDATE stop SET position = 6");
    createEventLog();
    mergeBatches(receiver, remote);
    fleet.advanceClock(-7_230_000);

    receiver.sealEdits();

    assertThat(queryRows(receiver, "SELECT event, position FROM local_log, stop"))
        .containsExactly("'UPDATE stop 0',5");
  }

  private void createEventLog() {
    fleet.executeSql(receiver, "CREATE TABLE local_log(event)");
    for (String table : List.of("stop", "route")) {
      for (String event : List.of("INSERT", "UPDATE", "DELETE")) {
        fleet.executeSql(
            receiver,
            Text.format(
                "CREATE TRIGGER local_%1$s_%2$s AFTER %1$s ON %2$s BEGIN INSERT INTO local_log VALUES ('%1$s %2$s ' || %3$s.id); END",
                event, table, event.equals("DELETE") ? "old" : "new"));
      }
    }
  }

  private void insertStops(int rowCount) {
    mergeEdits(
        "WITH n(i) AS (SELECT 0 UNION ALL SELECT i + 1 FROM n LIMIT "
            + rowCount
            + ") INSERT INTO stop SELECT i, i, NULL FROM n");
  }

  private void mergeEdits(String sql) {
    assertThat(mergeBatches(receiver, fleet.commitBatch(author, sql)).getHeldEditCount()).isZero();
  }
}
