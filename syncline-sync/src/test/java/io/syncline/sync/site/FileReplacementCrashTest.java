package io.syncline.sync.site;

import static org.assertj.core.api.Assertions.assertThat;

import io.syncline.core.time.Clock;
import io.syncline.pages.sqlite.CommitObserver;
import io.syncline.pages.sqlite.Database;
import io.syncline.pages.sqlite.DatabaseFiles;
import io.syncline.storage.Replica;
import io.syncline.sync.snapshot.TransferProgress;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/**
 * After a crash at any commit of a restore or of the replacement of a corrupt or lost file, the
 * site has its old or its new state, and a repetition succeeds.
 */
class FileReplacementCrashTest extends ControlFleetTestBase {
  private static final String STATE_SQL =
      "SELECT (SELECT schema_version FROM syncline_status) || ':' || group_concat(id ORDER BY id) FROM job";

  private final CrashingClock clock = new CrashingClock();
  private SiteLayout layout;
  private Path backupFile;
  private Path snapshotFile;

  /** Unlike an exception, it passes the handlers that tolerate damaged records. */
  private static final class CrashError extends Error {
    private static final long serialVersionUID = 1;
  }

  private final class CrashingClock implements Clock, CommitObserver {
    int remainingCommitCount;

    @Override
    public long getEpochMillis() {
      return fleet.clock.getEpochMillis();
    }

    @Override
    public long getMonotonicNanos() {
      return fleet.clock.getMonotonicNanos();
    }

    @Override
    public void onCommit(Path file, boolean isDurable) {
      if (--remainingCommitCount == 0) {
        throw new CrashError();
      }
    }
  }

  /** The laptop is one version ahead of both files, with a sealed and an unsealed edit. */
  @BeforeEach
  void createLaptop() {
    headquarters.publishMigration(ControlFleet.CREATE_JOB);
    headquarters.executeSql("INSERT INTO job VALUES (1, NULL)");
    ControlNode laptop = fleet.addDevice("laptop", headquarters.startServing());
    layout = laptop.site.getLayout();
    snapshotFile = root.resolve("laptop.snapshot");
    SnapshotFile.exportSnapshot(laptop.site, snapshotFile);
    backupFile = fleet.createBackup(laptop, "laptop.backup");
    headquarters.publishMigration("ALTER TABLE job ADD note TEXT");
    laptop.exchangeWith(headquarters);
    try (Replica replica = laptop.site.openReplica()) {
      laptop.site.applyMigrations(replica);
      replica.getDatabase().execute("INSERT INTO job VALUES (2, NULL, 'sealed')");
      replica.sealEdits();
      replica.getDatabase().execute("INSERT INTO job VALUES (3, NULL, 'unsealed')");
    }
    fleet.closeNode(laptop);
  }

  @Test
  void restoreKeepsUnsentEdits() {
    crashAtEachCommit(() -> Backup.restoreBackup(layout.directory(), backupFile, clock), "2:1,2,3");
  }

  @Test
  void replacementOfCorruptFileKeepsUnsentEdits() throws IOException {
    Files.createFile(layout.getCorruptionMarkerFile());

    crashAtEachCommit(this::installSnapshot, "2:1,2,3");

    assertThat(layout.getCorruptionMarkerFile()).doesNotExist();
  }

  @Test
  void replacementOfLostFileNeverShowsTheSnapshotsOlderVersion() {
    DatabaseFiles.deleteDatabase(layout.getDatabaseFile());

    crashAtEachCommit(this::installSnapshot, "2:1");
  }

  private void installSnapshot() {
    try (Site site = Site.open(layout.directory(), clock)) {
      Path file = site.getSnapshotDownloadFile();
      SnapshotFile.extractSnapshot(
          snapshotFile, site.getControlStore(), file, TransferProgress.NONE);
      site.installSnapshot(file);
    }
  }

  private void crashAtEachCommit(Runnable replacement, String expectedState) {
    String initialState = readState();
    int crashCount = 0;
    while (!tryReplacement(replacement, crashCount + 1)) {
      crashCount++;
      assertThat(readState()).as("crashCount=%d", crashCount).isIn(initialState, expectedState);
    }
    assertThat(crashCount).isGreaterThan(3);
    assertThat(readState()).isEqualTo(expectedState);
  }

  private boolean tryReplacement(Runnable replacement, int maxCommitCount) {
    clock.remainingCommitCount = maxCommitCount;
    try {
      replacement.run();
      return true;
    } catch (CrashError expected) {
      return false;
    }
  }

  private String readState() {
    if (!DatabaseFiles.hasContent(layout.getDatabaseFile())) {
      return "missing";
    }
    try (Database database = Database.openReadOnly(layout.getDatabaseFile())) {
      return database.queryFirst(STATE_SQL, row -> row.getString(0)).orElseThrow();
    }
  }
}
