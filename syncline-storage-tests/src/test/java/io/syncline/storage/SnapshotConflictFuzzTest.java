package io.syncline.storage;

import static io.syncline.storage.ReplicaFixture.mergeBatches;
import static org.assertj.core.api.Assertions.assertThat;

import io.syncline.core.batch.Batch;
import io.syncline.core.util.Text;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * Four sites update, delete and replace the same rows. The first then catches up from the log, or
 * from a snapshot. After the snapshot it must list each write that it lists after the log, and any
 * other only as {@code undetermined}, or if the row's last INSERT has replaced it unseen. The
 * property {@code seedCount} selects a longer run.
 */
@Tag("full")
class SnapshotConflictFuzzTest {
  private static final int SEED_COUNT = Integer.getInteger("seedCount", 4);
  private static final int SITE_COUNT = 4;
  private static final int ROW_COUNT = 400;
  private static final int STEP_COUNT = 16;

  /** The time of step 0. Each step takes one second. */
  private static final int FIRST_SECOND = 2;

  @TempDir Path directory;

  /** For each row, its edits as {@code second:site:seenBatchCount:operation}. */
  private final Map<String, String> editsByKey = new HashMap<>();

  @Test
  void listsTheWritesThatTheLogLists() throws IOException {
    List<String> violations = new ArrayList<>();
    int listedCount = 0;
    for (int seed = 0; seed < SEED_COUNT; seed++) {
      Map<String, String> logKinds = runHistory(seed, /* isSnapshot= */ false);
      Map<String, String> snapshotKinds = runHistory(seed, /* isSnapshot= */ true);
      listedCount += logKinds.size();
      for (String write :
          Stream.concat(logKinds.keySet().stream(), snapshotKinds.keySet().stream()).toList()) {
        String kind = snapshotKinds.get(write);
        if (kind == null
            || (!logKinds.containsKey(write)
                && !kind.equals("undetermined")
                && !isUnseenByLastInsert(write))) {
          violations.add(
              Text.format(
                  "seed=%d, write=%s, log=%s, snapshot=%s, edits=%s%n",
                  seed, write, logKinds.get(write), kind, editsByKey.get(write.split(" ", 2)[0])));
        }
      }
    }
    assertThat(listedCount).isGreaterThan(10 * SEED_COUNT);
    assertThat(violations.stream().limit(20)).as("violationCount=%d", violations.size()).isEmpty();
  }

  /**
   * A row clock does not show that an INSERT which lost had seen the site's INSERT or DELETE. That
   * is then a conflict with the winner, although the log clears it.
   */
  private boolean isUnseenByLastInsert(String write) {
    List<String> fields = List.of(write.split(" ", -1));
    Matcher lastInsert =
        Pattern.compile(".*:([0-9]+):R").matcher(editsByKey.getOrDefault(fields.get(0), ""));
    return fields.size() == 2
        && lastInsert.lookingAt()
        && Integer.parseInt(lastInsert.group(1)) <= Integer.parseInt(fields.get(1)) - FIRST_SECOND;
  }

  /** Returns the first site's kind of conflict for each listed write. */
  private Map<String, String> runHistory(int seed, boolean isSnapshot) throws IOException {
    Path fleetDirectory = Files.createDirectory(directory.resolve(seed + "-" + isSnapshot));
    try (ReplicaFixture fleet = new ReplicaFixture(fleetDirectory)) {
      fleet.publishMigration("CREATE TABLE job(id INTEGER PRIMARY KEY, note TEXT)");
      Replica depot = fleet.createReplica();
      fleet.commitBatch(
          depot,
          Text.format(
              "WITH ids(id) AS (SELECT 1 UNION ALL SELECT id + 1 FROM ids WHERE id < %d) INSERT INTO job SELECT id, 'new' FROM ids",
              ROW_COUNT));
      List<Replica> sites = Stream.generate(() -> fleet.joinFrom(depot)).limit(SITE_COUNT).toList();
      Replica author = sites.get(0);
      List<Batch> log = new ArrayList<>();
      Map<Replica, Integer> offsets = new HashMap<>();
      Random random = new Random(seed);
      editsByKey.clear();
      for (int step = 0; step < STEP_COUNT; step++) {
        // The author is offline during the second half.
        Replica site = sites.get(random.nextInt(step < STEP_COUNT / 2 ? 0 : 1, SITE_COUNT));
        site = step == 2 ? author : site;
        if (random.nextBoolean()) {
          pullBatches(site, log, offsets);
        }
        log.add(
            fleet.commitBatch(
                site,
                generateSql(
                    random,
                    step,
                    Text.format(
                        " %d:%d:%d:",
                        step + FIRST_SECOND, site.getSiteId(), offsets.getOrDefault(site, 0)))));
      }
      if (isSnapshot) {
        pullBatches(depot, log, offsets);
        Path file = fleetDirectory.resolve("snapshot.db");
        depot.writeSnapshot(file);
        author.mergeSnapshot(file);
      } else {
        pullBatches(author, log, offsets);
      }
      return author
          .getDatabase()
          .queryList(
              "SELECT concat_ws(' ', row_key, 0 + strftime('%S', lost_time), column_name), kind FROM syncline_conflicts",
              row -> Map.entry(row.getString(0), row.getString(1)))
          .stream()
          .collect(Collectors.toMap(Map.Entry::getKey, Map.Entry::getValue));
    }
  }

  private static void pullBatches(Replica site, List<Batch> log, Map<Replica, Integer> offsets) {
    mergeBatches(
        site, log.subList(offsets.getOrDefault(site, 0), log.size()).toArray(Batch[]::new));
    offsets.put(site, log.size());
  }

  /** Edits a third of the rows, so that each row has its own history. */
  private String generateSql(Random random, int step, String label) {
    StringBuilder sql =
        new StringBuilder(Text.format("INSERT INTO job VALUES (%d, '');", -1 - step));
    for (int id = 1; id <= ROW_COUNT; id++) {
      String statement =
          switch (random.nextInt(9)) {
            case 0 -> Text.format("UPDATE job SET note = 'update %d' WHERE id = %d;", step, id);
            case 1 -> Text.format("DELETE FROM job WHERE id = %d;", id);
            case 2 -> Text.format("REPLACE INTO job VALUES (%d, 'replace %d');", id, step);
            default -> "";
          };
      sql.append(statement);
      if (!statement.isEmpty()) {
        editsByKey.merge(String.valueOf(id), label + statement.charAt(0), String::concat);
      }
    }
    return sql.toString();
  }
}
