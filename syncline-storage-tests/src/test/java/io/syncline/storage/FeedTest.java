package io.syncline.storage;

import static io.syncline.storage.ReplicaFixture.mergeBatches;
import static io.syncline.storage.ReplicaFixture.queryRows;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.syncline.core.batch.Batch;
import io.syncline.core.schema.Table;
import io.syncline.core.util.Text;
import io.syncline.core.value.Value;
import io.syncline.storage.feed.ChangeTracker;
import io.syncline.storage.feed.ChangedKeys;
import io.syncline.storage.feed.FeedConsumer;
import io.syncline.storage.feed.ReloadReason;
import io.syncline.storage.merge.PassOptions;
import io.syncline.storage.merge.WriterMode;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

class FeedTest {
  private static final String FEED_NAME = "mirror";

  @TempDir Path directory;
  private ReplicaFixture fleet;
  private Replica author;
  private Replica site;
  private String cursor;

  private record LineCollector(List<String> lines) implements FeedConsumer {
    @Override
    public void retainTables(List<String> tableNames) {
      lines.add("schema " + tableNames);
    }

    @Override
    public void reloadTable(Table table, ReloadReason reason) {
      lines.add("reload " + table.getName() + " " + reason.getName());
    }

    @Override
    public void upsertRow(Table table, List<Value> key, List<Value> row) {
      lines.add("upsert " + table.getName() + (table.getName().equals("page") ? "" : " " + row));
    }

    @Override
    public void deleteRow(Table table, List<Value> key) {
      lines.add("delete " + table.getName() + (table.getName().equals("page") ? "" : " " + key));
    }
  }

  @BeforeEach
  void createSites() {
    fleet = new ReplicaFixture(directory);
    fleet.publishMigration(
        "CREATE TABLE job(id INTEGER PRIMARY KEY, price INTEGER); CREATE TABLE page(url TEXT PRIMARY KEY) WITHOUT ROWID");
    author = fleet.createReplica();
    site = fleet.createReplica();
  }

  @AfterEach
  void closeSites() {
    fleet.close();
  }

  private void createFeed(String... tableNames) {
    site.getFeeds().createFeed(FEED_NAME, List.of(tableNames));
    readLines(site);
  }

  private List<String> readLines(Replica replica) {
    LineCollector collector = new LineCollector(new ArrayList<>());
    cursor = replica.openFeedReader(FEED_NAME, cursor).readChanges(collector).cursor();
    return collector.lines;
  }

  private long countStoredBytes() {
    return site.getDatabase()
        .queryLong("SELECT sum(length(keys) + length(key_json)) FROM _syncline_feed_block");
  }

  @ParameterizedTest
  @CsvSource({"SQL, false", "PAGE, false", "PAGE, true"})
  void omitsLostWritesAndOtherTables(WriterMode mode, boolean usesPass) {
    site.setWriterMode(mode).setPassOptions(new PassOptions(usesPass, 0, Long.MAX_VALUE));
    mergeBatches(
        site, fleet.commitBatch(author, "INSERT INTO job VALUES (1, 10), (2, 20), (3, 30)"));
    createFeed("job");
    Batch earlier =
        fleet.commitBatch(
            author,
            "UPDATE job SET price = 0; DELETE FROM job WHERE id = 3; INSERT INTO page VALUES ('a')");
    fleet.commitBatch(site, "UPDATE job SET price = 11 WHERE id = 1");
    assertThat(readLines(site)).containsExactly("upsert job [1, 11]");

    mergeBatches(site, earlier);

    assertThat(readLines(site)).containsExactly("upsert job [2, 0]", "delete job [3]");
  }

  @Test
  void givesOnlyTheUnreadEditsOfSeal() {
    createFeed();
    fleet.executeSql(site, "INSERT INTO job VALUES (1, 10)");
    assertThat(readLines(site)).containsExactly("upsert job [1, 10]");
    fleet.commitBatch(site, "INSERT INTO job VALUES (2, 20); UPDATE job SET price = price");

    assertThat(readLines(site)).containsExactly("upsert job [2, 20]");
    assertThat(readLines(site)).isEmpty();
  }

  @Test
  void givesHeldEditWhenItApplies() {
    createFeed("job");
    fleet.publishMigration("CREATE TABLE part(id INTEGER PRIMARY KEY)");
    fleet.applyMigrations(author);
    mergeBatches(
        site,
        fleet.commitBatch(author, "INSERT INTO job VALUES (1, 10); INSERT INTO part VALUES (1)"));
    assertThat(readLines(site)).isEmpty();

    fleet.applyMigrations(site);
    site.replayBatches();

    assertThat(readLines(site)).containsExactly("schema [job]", "upsert job [1, 10]");
  }

  /** The file is copied back without any command, as after a power loss or with {@code cp}. */
  @Test
  void reloadsAfterRollbackThatReusesPositions() {
    createFeed("job");
    Path copyFile = directory.resolve("copy.db");
    site.getDatabase().execute("VACUUM INTO ?", copyFile.toString());
    mergeBatches(site, fleet.commitBatch(author, "INSERT INTO job VALUES (1, 10)"));
    readLines(site);

    try (Replica copy = Replica.open(copyFile, fleet)) {
      fleet.commitBatch(copy, "INSERT INTO job VALUES (2, 20)");
      copy.openFeedReader(FEED_NAME, null).readChanges(new LineCollector(new ArrayList<>()));

      assertThat(readLines(copy))
          .containsExactly("schema [job]", "reload job unknown_cursor", "upsert job [2, 20]");
    }
  }

  @Test
  void keepsKeysUntilEveryFeedHasAcknowledged() {
    createFeed();
    site.getFeeds().createFeed("slow", List.of("job"));
    String earlierCursor = cursor;
    mergeBatches(site, fleet.commitBatch(author, "INSERT INTO job VALUES (1, 10)"));
    fleet.advanceClock(5_000);
    readLines(site);
    site.getFeeds().acknowledgeCursor(FEED_NAME, cursor);

    assertThat(site.getFeeds().listFeeds())
        .map(feed -> feed.pendingKeyCount() + " " + feed.lagMillis())
        .containsExactly("0 0", "1 5000");
    assertThat(queryRows(site, "SELECT row_key FROM syncline_changes WHERE row_key NOT NULL"))
        .containsExactly("1");
    assertThatThrownBy(() -> site.getFeeds().acknowledgeCursor(FEED_NAME, earlierCursor))
        .hasMessageContaining(earlierCursor);

    site.getFeeds().dropFeed("slow");

    assertThat(countStoredBytes()).isZero();
    assertThat(readLines(site)).isEmpty();
  }

  @ParameterizedTest
  @EnumSource(names = {"SQL", "PAGE"})
  void givesListenerFewKeysOfOtherSites(WriterMode mode) {
    site.setWriterMode(mode);
    List<ChangedKeys> reports = new ArrayList<>();
    ChangeTracker tracker = new ChangeTracker(reports::add);
    tracker.startTracking(site.getSchema().getSiteContext());
    site.getChangeReporter().setTracker(tracker);
    String insertSql =
        "WITH RECURSIVE n(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n WHERE i < %d) REPLACE INTO %s FROM n;";

    fleet.commitBatch(site, "INSERT INTO job VALUES (0, 0)");
    mergeBatches(
        site,
        fleet.commitBatch(
            author,
            Text.format(insertSql, 1_000, "job SELECT i, i")
                + Text.format(insertSql, 50_000, "page SELECT i")));

    assertThat(reports).hasSize(1);
    assertThat(reports.get(0).findKeys("job").map(List::size)).contains(1_000);
    assertThat(reports.get(0).findKeys("page")).isEmpty();
    assertThat(countStoredBytes()).isLessThan(50_000);

    for (int index = 0; index < 40; index++) {
      mergeBatches(
          site, fleet.commitBatch(author, "INSERT INTO page VALUES (hex(randomblob(40000)))"));
    }
    assertThat(reports.subList(1, reports.size()))
        .hasSize(40)
        .allMatch(report -> report.findKeys("page").isPresent());
    assertThat(countStoredBytes()).isBetween(1L << 20, 3L << 20);
  }

  @Test
  void omitsListenersKeysOfTableThatExceedsByteLimit() {
    fleet.publishMigration("CREATE TABLE link(url TEXT PRIMARY KEY)");
    List.of(author, site).forEach(fleet::applyMigrations);
    String keysSql =
        " WITH n(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n LIMIT 100) SELECT i || hex(zeroblob(5e4)) FROM n";

    ChangedKeys changes =
        ReplicaFixture.trackChanges(
            site,
            () -> {
              mergeBatches(site, fleet.commitBatch(author, "INSERT INTO page" + keysSql));
              mergeBatches(site, fleet.commitBatch(author, "INSERT INTO link" + keysSql));
            });

    assertThat(changes.getTableNames()).containsExactly("link", "page");
    assertThat(changes.findKeys("page").map(List::size)).contains(100);
    assertThat(changes.findKeys("link")).isEmpty();
  }

  @Test
  void snapshotHasNoFeed() {
    createFeed();
    fleet.commitBatch(site, "INSERT INTO job VALUES (1, 10)");

    Replica joined = fleet.joinFrom(site);
    mergeBatches(joined, fleet.commitBatch(author, "INSERT INTO job VALUES (2, 20)"));

    assertThat(joined.getFeeds().listFeeds()).isEmpty();
    assertThat(queryRows(joined, "SELECT count(*) FROM _syncline_feed_block")).containsExactly("0");
    assertThat(queryRows(joined, "SELECT name FROM sqlite_schema WHERE name = 'syncline_changes'"))
        .isEmpty();
  }

  /**
   * Each 320 keys take 40 MiB in the log, whose limit is 128 MiB, or half of that for one commit.
   */
  @Test
  @Tag("full")
  void reloadsBeyondTheSizeLimit() {
    createFeed();
    String insertSql =
        "WITH RECURSIVE n(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n WHERE i < %d) INSERT INTO page SELECT hex(randomblob(1 << 15)) FROM n";
    fleet.executeSql(site, "INSERT INTO job VALUES (1, 10);" + Text.format(insertSql, 320));
    site.sealEdits();
    assertThat(readLines(site)).hasSize(321).noneMatch(line -> line.startsWith("reload"));

    for (int index = 0; index < 4; index++) {
      fleet.executeSql(site, Text.format(insertSql, 320));
      site.sealEdits();
    }
    assertThat(countStoredBytes()).isBetween(64L << 20, 129L << 20);
    assertThat(readLines(site))
        .hasSize(1603)
        .contains("reload job size_limit", "reload page size_limit");

    fleet.executeSql(author, Text.format(insertSql, 560));
    author.sealEdits();
    site.mergeBatches(author.getSealedBatches().listBatches(0, Integer.MAX_VALUE), Map.of());
    assertThat(readLines(site)).hasSize(2161).startsWith("reload page size_limit");
  }
}
