package io.syncline.storage;

import static org.assertj.core.api.Assertions.assertThat;

import io.syncline.core.util.Text;
import io.syncline.pages.sqlite.Database;
import io.syncline.storage.outbox.EditCursor;
import io.syncline.storage.outbox.Outbox;
import io.syncline.storage.outbox.OutboxBackup;
import io.syncline.storage.salvage.ReplicaSalvage;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Damages the outbox of a laptop that has edited for days. The invariant: no value is dated after
 * its write, and one that the driver or a watcher saw has the time of its write.
 */
class RecoveredWriteTimeTest {
  private static final long HOUR_MILLIS = 3_600_000;
  private static final int ROW_COUNT = 60;
  private static final List<String> COLUMN_NAMES = List.of("state", "note");

  @TempDir Path directory;

  enum Observer {
    DRIVER,
    WATCHER,
    /** The driver makes some of the writes, and a plain client the others. */
    MIXED
  }

  /** What occurs among the ordinary writes. */
  enum Complication {
    NONE,
    MANY_RECORDS,
    LARGE_VALUES,
    UNRECONCILED_WRITES,
    CONVERSION,
    /** The commit points are damaged instead of the outbox, after a conversion. */
    LOST_COMMIT_POINTS
  }

  static Stream<Arguments> listCases() {
    return Stream.of(Complication.values())
        .flatMap(
            complication ->
                IntStream.range(0, Integer.getInteger("seedCount", 1))
                    .mapToObj(
                        index -> Arguments.of(complication, index + complication.name().length())));
  }

  @ParameterizedTest
  @MethodSource("listCases")
  void datesEachRecoveredValueByItsWrite(Complication complication, int seed) throws IOException {
    SplittableRandom random = new SplittableRandom(seed);
    Observer observer = List.of(Observer.values()).get(seed % 3);
    String pageType = seed % 2 == 0 ? "leaf" : "internal";
    try (ReplicaFixture fleet = new ReplicaFixture(directory)) {
      fleet.publishMigration("CREATE TABLE job(id INTEGER PRIMARY KEY, state TEXT, note TEXT)");
      Replica depot = fleet.createReplica();
      fleet.commitBatch(
          depot,
          "WITH RECURSIVE ids(id) AS (SELECT 0 UNION ALL SELECT id + 1 FROM ids LIMIT "
              + ROW_COUNT
              + ") INSERT INTO job(id) SELECT id FROM ids");
      Replica laptop = fleet.joinFrom(depot);
      laptop.getOutbox().recordClockAccepted(0);
      Map<String, Long> millisByValue =
          commitWrites(fleet, depot, laptop, observer, complication, random);
      List<String> finalValues =
          laptop
              .getDatabase()
              .queryList(
                  "SELECT state FROM job WHERE state NOT NULL UNION SELECT note FROM job WHERE note NOT NULL",
                  row -> getLabel(row.getString(0)));
      fleet.advanceClock(HOUR_MILLIS);
      laptop.getOutbox().recordClockAccepted(0);
      Path file =
          complication == Complication.LOST_COMMIT_POINTS
              ? damageTable(laptop, "_syncline_commit_point", "leaf", random)
              : damageTable(laptop, "_syncline_outbox", pageType, random);

      Path snapshot = directory.resolve("successor.db");
      depot.writeSnapshot(snapshot);
      try (Replica successor = Replica.createFromSnapshot(snapshot, laptop.getSiteId(), fleet)) {
        assertThat(
                ReplicaSalvage.copyIntoSnapshot(
                    file, successor, directory, hash -> Optional.empty()))
            .anyMatch(loss -> loss.contains("recorded again"));
        Map<String, Long> stampedMillisByValue = readStampedTimes(successor);
        for (String value : finalValues) {
          long expectedMillis = millisByValue.get(value);
          assertThat(stampedMillisByValue.get(value))
              .as("value=%s", value)
              .isBetween(value.startsWith("plain") ? 0 : expectedMillis, expectedMillis);
        }
      }
    }
  }

  private static Map<String, Long> commitWrites(
      ReplicaFixture fleet,
      Replica depot,
      Replica laptop,
      Observer observer,
      Complication complication,
      SplittableRandom random) {
    Outbox outbox = laptop.getOutbox();
    Map<String, Long> millisByValue = new HashMap<>();
    for (int index = 0; index < 100; index++) {
      fleet.advanceClock(random.nextLong(random.nextBoolean() ? 10_000 : 5 * HOUR_MILLIS));
      boolean isPlain = observer == Observer.MIXED && random.nextBoolean();
      if (!isPlain && observer != Observer.WATCHER) {
        outbox.anchorClock();
      }
      if (index == 70
          && (complication == Complication.CONVERSION
              || complication == Complication.LOST_COMMIT_POINTS)) {
        fleet.publishMigration(
            "ALTER TABLE job ADD status TEXT; UPDATE job SET status = state || '!'; ALTER TABLE job DROP state;"
                + " ALTER TABLE job RENAME status TO state");
        List.of(depot, laptop).forEach(fleet::applyMigrations);
      } else if (index == 70 && complication == Complication.MANY_RECORDS) {
        fleet.executeSql(
            laptop,
            "WITH RECURSIVE ids(id) AS (SELECT 1000 UNION ALL SELECT id + 1 FROM ids LIMIT 6000) INSERT INTO job(id) SELECT id FROM ids");
        fleet.advanceClock(1_000);
      } else if (index % 10 == 0 && complication == Complication.UNRECONCILED_WRITES) {
        fleet.executeSql(laptop, "INSERT OR IGNORE INTO job(id) SELECT min(id) FROM job");
        fleet.advanceClock(1_000);
      }
      int paddingLength =
          switch (complication) {
            case LARGE_VALUES -> index < 8 ? 900_000 : random.nextInt(8_192);
            case CONVERSION -> random.nextInt(8_192);
            default -> 300;
          };
      String value = (isPlain ? "plain" : "observed") + index + " " + " ".repeat(paddingLength);
      boolean skipsEndRecord = complication == Complication.UNRECONCILED_WRITES && index % 3 == 0;
      String column = COLUMN_NAMES.get(random.nextInt(2));
      fleet.executeSql(
          laptop,
          (skipsEndRecord
                  ? "CREATE TEMP TRIGGER skip AFTER UPDATE ON job BEGIN SELECT RAISE(IGNORE); END;"
                  : "")
              + switch (random.nextInt(10)) {
                case 0 -> "DELETE FROM job WHERE id = " + random.nextInt(ROW_COUNT);
                case 1 ->
                    Text.format(
                        "INSERT INTO job(id, %s) VALUES (%d, '%s')",
                        column, ROW_COUNT + index, value);
                default ->
                    Text.format(
                        "UPDATE job SET %s = '%s' WHERE id = %d",
                        column, value, random.nextInt(ROW_COUNT));
              }
              + "; DROP TRIGGER IF EXISTS skip");
      millisByValue.put(getLabel(value), fleet.getEpochMillis());
      if (observer == Observer.WATCHER) {
        OutboxBackup backup = outbox.getBackup();
        assertThat(backup.copyDueRecords(fleet)).isFalse();
        do {
          fleet.advanceClock(OutboxBackup.COPY_DELAY_MILLIS);
        } while (backup.copyDueRecords(fleet));
      } else if (!isPlain && (observer == Observer.MIXED || index % 50 == 49)) {
        outbox.getBackup().copyAllRecords();
      }
    }
    return millisByValue;
  }

  /** Returns the part of {@code value} that identifies its write, also after the conversion. */
  private static String getLabel(String value) {
    return value.split(" ", 2)[0];
  }

  private static Path damageTable(
      Replica laptop, String tableName, String pageType, SplittableRandom random)
      throws IOException {
    Database database = laptop.getDatabase();
    long pageSize = database.queryLong("PRAGMA page_size");
    List<Long> pageNumbers =
        database.queryList(
            "SELECT pageno FROM dbstat WHERE name = ? AND pagetype = ?",
            row -> row.getLong(0),
            tableName,
            pageType);
    laptop.close();
    try (RandomAccessFile file = new RandomAccessFile(database.getFile().toFile(), "rw")) {
      file.seek((pageNumbers.get(random.nextInt(pageNumbers.size())) - 1) * pageSize);
      file.write(new byte[(int) pageSize]);
    }
    return database.getFile();
  }

  private static Map<String, Long> readStampedTimes(Replica replica) {
    Map<String, Long> millisByValue = new HashMap<>();
    replica.getOutbox().recordClockAccepted(0);
    try (EditCursor edits = replica.getOutbox().readEdits(replica.getSchema().getCatalog())) {
      edits.forEachRemaining(
          edit ->
              edit.change()
                  .cells()
                  .forEach(
                      cell ->
                          millisByValue.put(
                              getLabel(String.valueOf(cell.requireValue().toObject())),
                              cell.timestamp().getEpochMillis())));
    }
    return millisByValue;
  }
}
