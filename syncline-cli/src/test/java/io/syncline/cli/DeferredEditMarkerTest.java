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
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The unsent edits that {@code restore} cannot copy into the backup at once. */
@Tag("full")
class DeferredEditMarkerTest {
  private static final String ADD_NOTE_SQL = "ALTER TABLE job ADD note TEXT;";

  @TempDir Path root;
  private TestFleet fleet;
  private String backupFile;

  @BeforeEach
  void startFleet() throws IOException {
    fleet =
        new TestFleet(
            root,
            "CREATE TABLE job(id INTEGER PRIMARY KEY, state TEXT); INSERT INTO job VALUES (1, 'new');");
    fleet.addDevices("ana");
    backupFile = root.resolve("site.backup").toString();
  }

  @AfterEach
  void stopFleet() {
    fleet.close();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "UPDATE job SET state = upper(state);",
        "CREATE TABLE kind(id INTEGER PRIMARY KEY); INSERT INTO kind VALUES (1);"
      })
  void sendsEditsUnderRepublishedMigration(String otherSql) throws IOException {
    republishAfterRestore(ADD_NOTE_SQL + otherSql, ADD_NOTE_SQL + otherSql);

    TestFleet.waitUntil(
        "ana has the edit",
        () -> {
          fleet.tryCommand("sync", "ana");
          return fleet.queryValue("ana", "SELECT state FROM job").equals("done");
        });
    assertThat(fleet.queryValue("ana", "SELECT note FROM job")).isEqualTo("saved");
    assertThat(readWarnings(HEADQUARTERS)).doesNotContain("replaced-1 has unsent edits");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "ALTER TABLE job ADD city TEXT;",
        ADD_NOTE_SQL + "INSERT INTO job(id) VALUES (2);"
      })
  void reportsEditsThatDoNotFitRepublishedMigration(String sql) throws IOException {
    republishAfterRestore(ADD_NOTE_SQL, sql);

    TestFleet.waitUntil(
        "status advises an export", () -> readWarnings(HEADQUARTERS).contains("cannot send"));
    fleet.syncDevices("ana");
    assertThat(fleet.queryValue("ana", "SELECT state FROM job WHERE id = 1")).isEqualTo("new");
  }

  @Test
  void immediateExportPreservesLaterEditsOfOtherSites() throws IOException {
    commitAndAwaitReceipt("INSERT INTO job VALUES (4, 'before backup')");
    fleet.runCommand("backup", HEADQUARTERS, backupFile);
    commitAndAwaitReceipt(
        "DELETE FROM job WHERE id = 4; UPDATE job SET state = 'stale'; INSERT INTO job VALUES (2, 'stale'), (3, 'stale')");
    fleet.syncDevices("ana");
    fleet.runCommand(
        "sql",
        "ana",
        "DELETE FROM job WHERE id = 3; INSERT INTO job(id) VALUES (4); UPDATE job SET state = 'paid'");
    fleet.syncDevices("ana");
    TestFleet.waitUntil(
        "headquarters has state=paid",
        () -> fleet.queryValue(HEADQUARTERS, "SELECT max(state) FROM job").equals("paid"));
    fleet.publishMigration(ADD_NOTE_SQL);
    commitAndAwaitReceipt("UPDATE job SET note = 'undelivered' WHERE id = 1");
    fleet.killNode(HEADQUARTERS);
    fleet.runCommand("restore", HEADQUARTERS, backupFile);
    Path script = root.resolve("unsent.sql");

    fleet.runCommand("export", HEADQUARTERS + "/replaced-1", script.toString());

    assertThat(script)
        .content()
        .contains("undelivered", "(2, 'paid')")
        .doesNotContain("stale", "DELETE");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void exportsConfirmedEditsThatRestoredSiteLacks(boolean isRejected) throws IOException {
    commitAndAwaitReceipt("INSERT INTO job VALUES (2, 'before backup')");
    fleet.runCommand("backup", HEADQUARTERS, backupFile);
    fleet.publishMigration(ADD_NOTE_SQL);
    commitAndAwaitReceipt("UPDATE job SET note = 'with receipt' WHERE id = 1");
    fleet.killNode(HEADQUARTERS);
    fleet.runCommand("sql", HEADQUARTERS, "UPDATE job SET note = 'unsealed' WHERE id = 2");
    if (isRejected) {
      restoreAndRepublish("ALTER TABLE job ADD city TEXT;");
      TestFleet.waitUntil(
          "status advises an export", () -> readWarnings(HEADQUARTERS).contains("cannot send"));
    } else {
      fleet.runCommand("restore", HEADQUARTERS, backupFile);
    }
    Path script = root.resolve("unsent.sql");
    String replacedName = HEADQUARTERS + "/replaced-1";

    fleet.runCommand("export", replacedName, script.toString());

    assertThat(script)
        .content()
        .contains("with receipt", "unsealed")
        .doesNotContain("before backup");
    Files.delete(script);
    Files.move(root.resolve(replacedName), root.resolve("moved"));
    fleet.tryCommand("export", "moved", script.toString());
    assertThat(script).doesNotExist();
  }

  private void commitAndAwaitReceipt(String sql) {
    fleet.runCommand("sql", HEADQUARTERS, sql);
    TestFleet.waitUntil(
        "pending_edit_count=0",
        () -> fleet.readReport("status", HEADQUARTERS).required("pending_edit_count").asInt() == 0);
  }

  @ParameterizedTest
  @ValueSource(strings = {"ana", "new-disk"})
  void firstSyncSendsEditsThatBackupHoldsDeferred(String targetName) throws IOException {
    fleet.executeDirectly("ana", "ALTER TABLE job ADD extra");
    fleet.runCommand("backup", "ana", backupFile);
    fleet.runCommand("repair", "ana");
    fleet.publishMigration(ADD_NOTE_SQL);
    fleet.syncDevices("ana");
    fleet.runCommand("sql", "ana", "UPDATE job SET note = 'saved'");
    fleet.runCommand("restore", "ana", backupFile);
    fleet.runCommand("backup", "ana", backupFile);
    Files.delete(root.resolve("ana/replaced-1/unsent-edits"));

    fleet.runCommand("restore", targetName, backupFile);
    fleet.runCommand("repair", targetName);

    assertThat(readWarnings(targetName)).contains("has unsent edits");
    assertThat(
            fleet
                .readReport(
                    "export", targetName + "/replaced-1", root.resolve("unsent.sql").toString())
                .required("edit_count")
                .asInt())
        .isOne();
    fleet.syncDevices(targetName);
    assertThat(fleet.readReport("status", targetName).required("pending_edit_count").asInt())
        .isZero();
    assertThat(fleet.queryValue(targetName, "SELECT note FROM job")).isEqualTo("saved");
  }

  private void republishAfterRestore(String lostSql, String republishedSql) throws IOException {
    fleet.runCommand("backup", HEADQUARTERS, backupFile);
    fleet.publishMigration(lostSql);
    fleet.killNode(HEADQUARTERS);
    fleet.runCommand("sql", HEADQUARTERS, "UPDATE job SET state = 'done', note = 'saved'");
    restoreAndRepublish(republishedSql);
  }

  private void restoreAndRepublish(String republishedSql) throws IOException {
    fleet.runCommand("restore", HEADQUARTERS, backupFile);
    Files.writeString(root.resolve("migrations/V2__change.sql"), republishedSql);
    fleet.runCommand(
        "migrate",
        HEADQUARTERS,
        root.resolve("migrations").toString(),
        "--yes",
        "--assume-current");
    fleet.getCluster().startDepot(HEADQUARTERS);
  }

  private String readWarnings(String name) {
    return fleet.readReport("status", name).required("warnings").toString();
  }
}
