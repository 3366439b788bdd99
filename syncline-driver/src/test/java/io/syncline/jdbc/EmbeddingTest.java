package io.syncline.jdbc;

import static io.syncline.jdbc.TestFleet.executeSql;
import static io.syncline.jdbc.TestFleet.queryColumn;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.syncline.core.time.Clock;
import io.syncline.storage.Replica;
import io.syncline.sync.device.SyncProgress;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.util.List;
import java.util.Map;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(120)
class EmbeddingTest extends FleetTestBase {
  private static final String SELECT_STATUS =
      """
      SELECT printf('version=%d/%d pending=%d held=%d pin=%d depot=%s', schema_version,
        latest_schema_version, pending_edit_count, quarantined_edit_count, is_pin_holding_data,
        last_sync_depot) FROM syncline_status""";

  @Test
  void namesChangedTablesAndKeysToListener() throws Exception {
    Path writerDirectory = fleet.joinDevice("writer");
    BlockingQueue<ChangeSet> changeSets = new LinkedBlockingQueue<>();
    CompletableFuture<SyncProgress> pushProgress = new CompletableFuture<>();
    try (Syncline reader = Syncline.open(fleet.joinDevice("reader"));
        Connection readerConnection = reader.openConnection();
        Connection writer =
            DriverManager.getConnection("jdbc:syncline:" + writerDirectory + "?sync=true")) {
      reader.addListener(
          new SiteListener() {
            @Override
            public void onChange(ChangeSet changes) {
              changeSets.add(changes);
            }

            @Override
            public void onProgress(SyncProgress progress) {
              if (progress.phase() == SyncProgress.Phase.PUSH && progress.doneCount() > 0) {
                pushProgress.complete(progress);
              }
            }
          });
      reader.startSync();
      List<String> ids = queryColumn(writer, INSERT + " RETURNING id");

      ChangeSet changes = changeSets.take();
      assertThat(changes.getTableNames()).containsExactly("work_order");
      assertThat(changes.findKeys("work_order"))
          .contains(List.of(List.of(Long.valueOf(ids.get(0)))));
      assertThat(queryColumn(readerConnection, SELECT_IDS)).isEqualTo(ids);

      reader.stopSync();
      executeSql(readerConnection, "DELETE FROM work_order");
      assertThat(reader.getStatus().pendingEditCount()).isOne();
      assertThat(reader.syncOnce().get().pushedEditCount()).isOne();
      SyncProgress progress = pushProgress.get(30, TimeUnit.SECONDS);
      assertThat(progress.totalCount()).isEqualTo(progress.doneCount());
    }
  }

  @Test
  void reportsMergeOfAnotherProcess() throws Exception {
    Path directory = fleet.joinDevice("reader");
    BlockingQueue<ChangeSet> changeSets = new LinkedBlockingQueue<>();
    try (Syncline reader = Syncline.open(directory);
        Replica other = Replica.open(directory.resolve("data.db"), Clock.SYSTEM);
        Replica writer =
            Replica.open(fleet.joinDevice("writer").resolve("data.db"), Clock.SYSTEM)) {
      reader.addListener(
          new SiteListener() {
            @Override
            public void onChange(ChangeSet changes) {
              changeSets.add(changes);
            }
          });
      for (long id = 1; id <= 2; id++) {
        writer.getDatabase().execute("INSERT INTO work_order(id, title) VALUES (?1, ?1)", id);
        writer.sealEdits();
        other.mergeBatches(writer.getSealedBatches().listBatches(0, 10), Map.of());

        ChangeSet changes = changeSets.take();
        assertThat(changes.getTableNames()).contains("work_order");
        if (id == 2) { // The first merge can precede the start of the recording.
          assertThat(changes.findKeys("work_order")).contains(List.of(List.of(id)));
        }
      }
    }
  }

  @Test
  @Tag("full")
  void combinesChangesForBlockedListener() throws Exception {
    int roundCount = ListenerQueue.MAX_PENDING_EVENT_COUNT + 10;
    CompletableFuture<Boolean> unblocked = new CompletableFuture<>();
    BlockingQueue<ChangeSet> changeSets = new LinkedBlockingQueue<>();
    try (Syncline reader = Syncline.open(fleet.joinDevice("reader"));
        Syncline writer = Syncline.open(fleet.joinDevice("writer"));
        Connection connection = writer.openConnection()) {
      reader.addListener(
          new SiteListener() {
            @Override
            public void onChange(ChangeSet changes) {
              unblocked.join();
              changeSets.add(changes);
            }
          });
      for (int round = 0; round < roundCount; round++) {
        executeSql(connection, "INSERT INTO work_order(title) VALUES ('job " + round + "')");
        writer.syncOnce().get();
        reader.syncOnce().get();
      }
      unblocked.complete(true);

      int eventCount = 0;
      for (int keyCount = 0; keyCount < roundCount; eventCount++) {
        keyCount += changeSets.take().findKeys("work_order").orElseThrow().size();
      }
      assertThat(eventCount).isLessThan(roundCount);
    }
  }

  @Test
  void opensPinnedSiteAfterCompatibleMigration() throws Exception {
    Path directory = fleet.joinDevice("pinned");
    fleet.publishMigration(
        "PRAGMA syncline_compatible_from = 1; ALTER TABLE work_order ADD COLUMN urgency INTEGER");
    try (Syncline pinned = Syncline.open(directory, 1)) {
      pinned.syncOnce().get();
    }
    try (Connection connection =
        DriverManager.getConnection("jdbc:syncline:" + directory + "?schemaVersion=1")) {
      assertThat(queryColumn(connection, "SELECT schema_version FROM syncline_status"))
          .containsExactly("2");
    }
  }

  @Test
  void opensOnlyWithRequiredSchemaVersion() throws Exception {
    Path directory = fleet.joinDevice("upgraded");
    String url = "jdbc:syncline:" + directory + "?schemaVersion=";
    fleet.publishMigration("ALTER TABLE work_order ADD COLUMN urgency INTEGER");
    assertThatThrownBy(() -> DriverManager.getConnection(url + 2))
        .hasMessageContainingAll("needs schemaVersion=2", "at version 1", "sync=true");

    try (Syncline site = Syncline.open(directory, 2)) {
      assertThatThrownBy(site::openConnection).isInstanceOf(SQLException.class);
      while (site.getStatus().schemaVersion() < 2) {
        site.syncOnce().get();
      }
      try (Connection connection = site.openConnection()) {
        executeSql(connection, "CREATE TABLE local_draft AS SELECT urgency FROM work_order");
      }
      assertThatThrownBy(() -> DriverManager.getConnection(url + "3&sync=true"))
          .hasMessageContaining("its depot does not have that version");
      Syncline.open(directory, 2).close();
      fleet.publishMigration("CREATE TABLE local_draft(body)");
      while (site.getStatus().latestSchemaVersion() < 3) {
        site.syncOnce().get();
      }
    }
    assertThatThrownBy(() -> DriverManager.getConnection(url + 3))
        .hasMessageContaining("has its own table of that name");
  }

  @Test
  void reportsUnreachableDepotOfRequiredSchemaVersion() {
    Path directory = fleet.joinDevice("offline");
    fleet.stopDepot();

    assertThatThrownBy(
            () ->
                DriverManager.getConnection(
                    "jdbc:syncline:" + directory + "?schemaVersion=2&sync=true"))
        .hasMessageContaining("its sync failed");
    try (Syncline site = Syncline.open(directory, 2)) {
      site.startSync();
      assertThatThrownBy(site::openConnection).hasMessageContaining("its sync failed");
    }
  }

  @Test
  void holdsNewerDataUntilPinIsRaised() throws Exception {
    Path pinnedDirectory = fleet.joinDevice("pinned");
    Path currentDirectory = fleet.joinDevice("current");
    fleet.publishMigration("ALTER TABLE work_order ADD COLUMN urgency INTEGER");
    try (Syncline current = Syncline.open(currentDirectory);
        Connection connection = current.openConnection()) {
      current.syncOnce().get();
      executeSql(connection, "INSERT INTO work_order(title, urgency) VALUES('fan', 3)");
      current.syncOnce().get();
    }

    try (Connection connection =
            DriverManager.getConnection("jdbc:syncline:" + pinnedDirectory + "?schemaVersion=1");
        Syncline pinned = Syncline.open(pinnedDirectory)) {
      executeSql(connection, INSERT);
      assertThat(queryColumn(connection, SELECT_STATUS))
          .containsExactly("version=1/1 pending=1 held=0 pin=0 depot=");
      pinned.syncOnce().get();
      assertThat(queryColumn(connection, SELECT_STATUS))
          .containsExactly("version=1/2 pending=0 held=1 pin=1 depot=hq");
      assertThat(queryColumn(connection, "SELECT reason || edit_count FROM syncline_quarantine"))
          .containsExactly("schema_version1");
    }

    fleet.stopDepot();
    try (Syncline upgraded = Syncline.open(pinnedDirectory, 2);
        Connection connection = upgraded.openConnection()) {
      assertThat(queryColumn(connection, "SELECT max(urgency) FROM work_order"))
          .containsExactly("3");
    }
  }

  @Test
  void showsClockRefusalToPlainSqliteClient() throws SQLException {
    Path file = fleet.getHeadquartersDirectory().resolve("data.db");
    try (Replica replica = Replica.open(file, Clock.SYSTEM);
        Connection plain = DriverManager.getConnection("jdbc:sqlite:" + file)) {
      replica.getOutbox().recordClockRefusal(7_200_000, true);
      executeSql(plain, "PRAGMA trusted_schema = OFF");
      assertThat(queryColumn(plain, "SELECT clock_offset_millis FROM syncline_status"))
          .containsExactly("7200000");
      assertThat(queryColumn(plain, "SELECT * FROM syncline_restamping")).isEmpty();
    }
  }

  @Test
  void reportsStoredKeysAndRaisedPin() throws Exception {
    fleet.publishMigration(
        "CREATE TABLE Gauge(size REAL PRIMARY KEY); CREATE TABLE tag(name TEXT PRIMARY KEY COLLATE RTRIM)");
    Path directory = fleet.joinDevice("reader");
    BlockingQueue<ChangeSet> changeSets = new LinkedBlockingQueue<>();
    try (Syncline reader = Syncline.open(directory, 2);
        Syncline writer = Syncline.open(fleet.joinDevice("writer"));
        Connection connection = writer.openConnection()) {
      reader.addListener(
          new SiteListener() {
            @Override
            public void onChange(ChangeSet changes) {
              changeSets.add(changes);
            }
          });
      executeSql(
          connection, "BEGIN; INSERT INTO Gauge VALUES (2); INSERT INTO tag VALUES ('a '); COMMIT");
      writer.syncOnce().get();
      reader.syncOnce().get();
      ChangeSet changes = changeSets.take();
      assertThat(changes.findKeys("GAUGE")).contains(List.of(List.of(2.0)));
      assertThat(changes.findKeys("tag")).isEmpty();

      fleet.publishMigration("UPDATE work_order SET hours = hours * 60");
      while (reader.getStatus().latestSchemaVersion() < 3) {
        reader.syncOnce().get();
      }
      reader.stopSync();
      Syncline.open(directory, 3).close();
      assertThat(changeSets.take().findKeys("work_order")).isEmpty();
    }
  }

  @Test
  void ignoresQuotesThatLocalRenameRewrites() throws Exception {
    fleet.publishMigration(
        """
        CREATE TABLE job(id INTEGER PRIMARY KEY, code, state CHECK (state IN ("open", 'open', "it's")));
        CREATE TABLE grade(id INTEGER PRIMARY KEY,
          first_grade DEFAULT 'a' CHECK (first_grade IN ("a","b","c","d","e","f","g","h","i","j","k")),
          last_grade CHECK (last_grade IN ('a','b','c','d','e','f','g','h','i','j','k')));
        CREATE UNIQUE INDEX open_job ON job(code) WHERE state = "open";
        CREATE VIEW open_jobs AS SELECT 'state', "state" FROM job WHERE state = "open";""");
    try (Syncline site = Syncline.open(fleet.joinDevice("laptop"));
        Connection connection = site.openConnection()) {
      executeSql(
          connection, "CREATE TABLE local_draft(a, b); ALTER TABLE local_draft DROP COLUMN b");
      assertThat(site.getStatus().drift()).isEmpty();
      fleet.publishMigration("ALTER TABLE job ADD note");
      while (site.getStatus().latestSchemaVersion() < 3) {
        site.syncOnce().get();
      }
      assertThat(site.getStatus().schemaVersion()).isEqualTo(3);
      assertThat(site.getStatus().drift()).isEmpty();
    }
  }
}
