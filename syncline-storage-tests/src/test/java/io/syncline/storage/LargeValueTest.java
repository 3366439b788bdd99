package io.syncline.storage;

import static org.assertj.core.api.Assertions.assertThat;

import io.syncline.core.batch.Batch;
import io.syncline.core.row.RowKey;
import io.syncline.core.row.RowState;
import io.syncline.core.schema.Table;
import io.syncline.core.util.Text;
import io.syncline.core.value.Value;
import io.syncline.storage.integrity.ContentScanner;
import io.syncline.storage.integrity.ScanPosition;
import io.syncline.storage.row.RowClocks;
import io.syncline.storage.row.ValueSpool;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Runs in its own JVM, whose heap is smaller than the transaction. */
@Tag("full")
class LargeValueTest {
  private static final String SERIES_SQL =
      "WITH RECURSIVE series(id) AS (SELECT 1 UNION ALL SELECT id + 1 FROM series LIMIT 5000) ";
  private static final int VIDEO_COUNT = 12;
  private static final String INSPECTION_SQL =
      IntStream.range(0, VIDEO_COUNT)
          .mapToObj(index -> "video" + index)
          .collect(
              Collectors.joining(
                  ", ", "CREATE TABLE inspection(id INTEGER PRIMARY KEY, state, ", ")"));

  @ParameterizedTest
  @ValueSource(
      strings = {"values", "indexEntries", "storedRows", "columns", "deletedRow", "shadowedRow"})
  void sealsAndMergesTransactionLargerThanTheHeap(String scenario, @TempDir Path directory)
      throws Exception {
    Process process =
        new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-Xmx256m",
                "-XX:+UseSerialGC",
                "-cp",
                System.getProperty("java.class.path"),
                getClass().getName(),
                directory.toString(),
                scenario)
            .redirectErrorStream(true)
            .start();
    String output = new String(process.getInputStream().readAllBytes(), StandardCharsets.UTF_8);

    assertThat(process.waitFor()).as(output).isZero();
  }

  public static void main(String[] arguments) {
    try (ReplicaFixture fleet = new ReplicaFixture(Path.of(arguments[0]))) {
      switch (arguments[1]) {
        case "values" -> mergeLargeValues(fleet);
        case "indexEntries" -> updateLongIndexEntries(fleet);
        case "storedRows" -> updateLargeStoredRow(fleet);
        case "deletedRow" -> updateLargeDeletedRow(fleet);
        case "shadowedRow" -> mergeIntoLargeShadowedRow(fleet);

        default -> scanLargeRow(fleet);
      }
    }
  }

  private static void mergeLargeValues(ReplicaFixture fleet) {
    fleet.publishMigration("CREATE TABLE document(id INTEGER PRIMARY KEY, body BLOB)");
    Replica author = fleet.createReplica();
    Replica receiver = fleet.createReplica();
    for (int id = 1; id <= 9; id++) {
      fleet.executeSql(
          author, Text.format("INSERT INTO document VALUES (%d, randomblob(30000000))", id));
    }
    author.sealEdits();
    receiver.mergeBatches(author.getSealedBatches().listBatches(0, 9), Map.of());
    assertThat(receiver.computeDigest().tables()).isEqualTo(author.computeDigest().tables());
  }

  /** The old and the new index entries have 300 MB. */
  private static void updateLongIndexEntries(ReplicaFixture fleet) {
    fleet.publishMigration(
        "CREATE TABLE job(id INTEGER PRIMARY KEY, state INT, note TEXT); CREATE INDEX job_state ON job(state, id, hex(hex(hex(note))))");
    Replica author = fleet.createReplica();
    Replica receiver = fleet.createReplica();
    mergeSql(
        fleet,
        author,
        receiver,
        SERIES_SQL + "INSERT INTO job SELECT id, 0, printf('%3750s', '') FROM series");
    mergeSql(fleet, author, receiver, "UPDATE job SET state = 1");
    assertThat(receiver.computeDigest().tables()).isEqualTo(author.computeDigest().tables());
  }

  private static void updateLargeStoredRow(ReplicaFixture fleet) {
    fleet.publishMigration(INSPECTION_SQL);
    Replica author = fleet.createReplica();
    Replica receiver = fleet.createReplica();
    mergeSql(
        fleet, author, receiver, SERIES_SQL + "INSERT INTO inspection(id) SELECT id FROM series");
    for (int index = 0; index < 10; index++) {
      mergeSql(fleet, author, receiver, formatVideoUpdate(index));
    }
    mergeSql(fleet, author, receiver, "UPDATE inspection SET state = 1");
    assertThat(receiver.computeDigest().tables()).isEqualTo(author.computeDigest().tables());
  }

  private static void updateLargeDeletedRow(ReplicaFixture fleet) {
    fleet.publishMigration(INSPECTION_SQL);
    Replica author = fleet.createReplica();
    Replica receiver = fleet.createReplica();
    mergeSql(fleet, author, receiver, "INSERT INTO inspection(id) VALUES (0), (1), (2)");
    Batch deletion = fleet.commitBatch(receiver, "DELETE FROM inspection WHERE id = 1");
    receiver.mergeBatches(
        IntStream.range(0, VIDEO_COUNT)
            .mapToObj(index -> fleet.commitBatch(author, formatVideoUpdate(index)))
            .toList(),
        Map.of());
    author.mergeBatches(List.of(deletion), Map.of());

    Table table = author.getSchema().getCatalog().getLiveTables().get(0);
    RowKey key = RowKey.of(table, List.of(Value.ofInteger(1)));
    RowState clock =
        Objects.requireNonNull(new RowClocks(receiver.getDatabase()).findClock(table, key));
    assertThat(ValueSpool.countValueBytes(clock)).isEqualTo(VIDEO_COUNT * 10_000_000L);
    assertThat(clock.equals(new RowClocks(author.getDatabase()).findClock(table, key))).isTrue();
    assertThat(receiver.computeDigest().tables()).isEqualTo(author.computeDigest().tables());
  }

  private static void mergeIntoLargeShadowedRow(ReplicaFixture fleet) {
    fleet.publishMigration(INSPECTION_SQL);
    Replica author = fleet.createReplica();
    Replica receiver = fleet.createReplica();
    mergeSql(fleet, author, receiver, "INSERT INTO inspection(id) VALUES (1)");
    for (int index = 0; index < VIDEO_COUNT; index++) {
      fleet.executeSql(receiver, formatVideoUpdate(index));
    }
    mergeSql(fleet, author, receiver, "UPDATE inspection SET state = 7");
    receiver.sealEdits();
    author.mergeBatches(receiver.getSealedBatches().listBatches(0, VIDEO_COUNT), Map.of());

    assertThat(receiver.getDatabase().queryLong("SELECT state FROM inspection")).isEqualTo(7);
    assertThat(receiver.computeDigest().tables()).isEqualTo(author.computeDigest().tables());
  }

  private static void scanLargeRow(ReplicaFixture fleet) {
    fleet.publishMigration(INSPECTION_SQL);
    Replica author = fleet.createReplica();
    fleet.commitBatch(author, "INSERT INTO inspection(id) VALUES (1)");
    for (int index = 0; index < VIDEO_COUNT; index++) {
      fleet.commitBatch(author, formatVideoUpdate(index));
    }
    ContentScanner scanner = new ContentScanner(author.getDatabase(), 0, entry -> {});
    scanner.scanRange(
        author.getSchema().getCatalog(), ScanPosition.START, ScanPosition.END, Long.MAX_VALUE);
    assertThat(scanner.getByteCount()).isGreaterThan(VIDEO_COUNT * 10_000_000L);
  }

  private static String formatVideoUpdate(int index) {
    return Text.format("UPDATE inspection SET video%d = zeroblob(10000000) WHERE id = 1", index);
  }

  private static void mergeSql(ReplicaFixture fleet, Replica author, Replica receiver, String sql) {
    receiver.mergeBatches(List.of(fleet.commitBatch(author, sql)), Map.of());
  }
}
