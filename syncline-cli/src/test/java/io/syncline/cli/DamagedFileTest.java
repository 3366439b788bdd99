package io.syncline.cli;

import static io.syncline.cli.cluster.LocalCluster.HEADQUARTERS;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Files that are copied, restored and damaged beside real depot processes. */
@Tag("full")
class DamagedFileTest {
  @TempDir Path root;
  private TestFleet fleet;

  @BeforeEach
  void createFleet() throws IOException {
    fleet =
        new TestFleet(
            root,
            "CREATE TABLE job(id TEXT PRIMARY KEY, state TEXT); CREATE INDEX job_state ON job(state)");
    fleet.addDevices("ana");
  }

  @AfterEach
  void stopFleet() {
    fleet.close();
  }

  @Test
  void syncRepairsIndexedValueWhoseBitFlippedInTableOnly() throws IOException {
    fleet.executeDirectly(HEADQUARTERS, "INSERT INTO job VALUES ('a', 'state-0')");
    fleet.syncDevices("ana");
    flipBit("ana", getPageOffset("ana", "job", 1) - 1, 1);

    assertThat(fleet.runCommand("sync", "ana").standardError()).contains("repaired 1 row of job");

    assertThat(fleet.queryValue("ana", "SELECT state FROM job NOT INDEXED")).isEqualTo("state-0");
    assertThat(fleet.queryValue("ana", "PRAGMA integrity_check")).isEqualTo("ok");
  }

  @Test
  void syncReplacesDatabaseWithDestroyedHeader() throws IOException {
    fleet.executeDirectly(HEADQUARTERS, "INSERT INTO job VALUES ('a', 'new')");
    flipBit("ana", 0, 1);

    fleet.syncDevices("ana");

    assertThat(fleet.queryValue("ana", "SELECT id FROM job")).isEqualTo("a");
    assertThat(root.resolve("ana/corrupt-1/data.db")).exists();
  }

  @Test
  void corruptOnlyDepotRecoversFromSnapshotOfDevice() throws IOException {
    fleet.executeDirectly("ana", "INSERT INTO job VALUES ('a', 'new')");
    fleet.syncDevices("ana");
    fleet.killNode(HEADQUARTERS);
    fleet.executeDirectly(HEADQUARTERS, "INSERT INTO job VALUES ('b', 'unsent')");
    flipBit(HEADQUARTERS, getPageOffset(HEADQUARTERS, "_syncline_vector", 0), 0x40);
    assertThat(fleet.tryCommand("serve", HEADQUARTERS, "--listen=127.0.0.1:0").standardError())
        .contains("data.db is corrupt", "syncline recover");

    String snapshotFile = root.resolve("ana.snapshot").toString();
    fleet.runCommand("snapshot", "ana", snapshotFile);
    fleet.runCommand("recover", HEADQUARTERS, snapshotFile);
    fleet.getCluster().startDepot(HEADQUARTERS);
    fleet.syncDevices("ana");

    assertThat(fleet.queryValue("ana", "SELECT count(*) FROM job")).isEqualTo("2");
  }

  @Test
  void restoredCopyOfRunningHeadquartersDoesNotServe() {
    String backupFile = root.resolve("headquarters.backup").toString();
    fleet.runCommand("backup", HEADQUARTERS, backupFile);
    fleet.runCommand("restore", "staging", backupFile);

    assertThat(
            fleet
                .tryCommand("serve", "staging", "--listen=127.0.0.1:0")
                .checkExitCode(1)
                .standardError())
        .contains("another copy of this site is running");
  }

  /** Returns the offset of the page that is {@code pageCount} after the table's root page. */
  private int getPageOffset(String siteName, String tableName, int pageCount) {
    return Integer.parseInt(
        fleet.queryValue(
            siteName,
            "SELECT (rootpage - 1 + "
                + pageCount
                + ") * page_size FROM sqlite_schema, pragma_page_size WHERE name = '"
                + tableName
                + "'"));
  }

  private void flipBit(String siteName, int offset, int mask) throws IOException {
    Path file = root.resolve(siteName).resolve("data.db");
    byte[] content = Files.readAllBytes(file);
    content[offset] ^= (byte) mask;
    Files.write(file, content);
  }
}
