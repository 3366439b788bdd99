package io.syncline.sync.site;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.syncline.core.schema.SchemaRefusedException;
import io.syncline.pages.sqlite.Database;
import io.syncline.sync.security.Role;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.DisabledOnOs;
import org.junit.jupiter.api.condition.OS;

class SiteTest extends ControlFleetTestBase {
  @Test
  void refusesDirectoryThatIsNotSiteAndCreatesNothing() throws IOException {
    Path emptyDirectory = Files.createDirectory(root.resolve("empty"));
    assertThatThrownBy(() -> Site.open(emptyDirectory, fleet.clock))
        .hasMessageContaining("is not a Syncline site");
    assertThatThrownBy(() -> Site.open(root.resolve("missing"), fleet.clock))
        .hasMessageContaining("does not exist");
    assertThat(emptyDirectory).isEmptyDirectory();
    assertThat(root.resolve("missing")).doesNotExist();
  }

  @Test
  void refusesToInitializeUsedDirectory() throws IOException {
    Path directory = Files.createDirectory(root.resolve("used"));
    Path file = Files.writeString(directory.resolve("data.db"), "the user's file");
    assertThatThrownBy(() -> initSite(directory, null)).hasMessageContaining("is not empty");
    assertThat(file).hasContent("the user's file");
    assertThatThrownBy(() -> initSite(root.resolve("hq"), null)).hasMessageContaining("already");
  }

  @Test
  void adoptsDatabaseAsVersionOne() {
    Path source = createDatabase(ControlFleet.CREATE_JOB + "; INSERT INTO job VALUES (7, x'00')");
    initSite(root.resolve("adopted"), source).close();
    ControlNode node = fleet.openNode(root.resolve("adopted"), fleet.clock);
    assertThat(node.getView().getSchemaVersion()).isEqualTo(1);
    assertThat(node.queryLong("SELECT id FROM job")).isEqualTo(7);
  }

  @Test
  void leavesNothingAfterRefusedAdoption() {
    Path source = createDatabase("CREATE TABLE no_key(value)");
    assertThatThrownBy(() -> initSite(root.resolve("adopted"), source))
        .isInstanceOf(SchemaRefusedException.class);
    assertThat(root.resolve("adopted")).doesNotExist();
  }

  @Test
  void startsOverAfterInterruptedSetup() throws IOException {
    Path directory = Files.createDirectory(root.resolve("interrupted"));
    Files.createFile(directory.resolve("setup.incomplete"));
    Files.writeString(directory.resolve("data.db"), "half a copy");
    assertThatThrownBy(() -> Site.open(directory, fleet.clock))
        .hasMessageContaining("did not finish");
    try (Site site = initSite(directory, null)) {
      assertThat(site.getIdentity().role()).isEqualTo(Role.HEADQUARTERS);
    }
  }

  @Test
  void givesEachOpenSiteItsOwnDownloadFileAndReusesFirstOne() {
    Path firstFile = headquarters.site.getSnapshotDownloadFile();
    ControlNode second = fleet.openNode(root.resolve("hq"), fleet.clock);
    assertThat(second.site.getSnapshotDownloadFile()).isNotEqualTo(firstFile);
    fleet.closeNode(headquarters);
    ControlNode third = fleet.openNode(root.resolve("hq"), fleet.clock);
    assertThat(third.site.getSnapshotDownloadFile()).isEqualTo(firstFile);
  }

  @Test
  void refusesNewerControlFormat() {
    try (Database database = Database.open(root.resolve("hq/control.db"), fleet.clock)) {
      database.execute("PRAGMA user_version = 99");
    }
    assertThatThrownBy(() -> Site.open(root.resolve("hq"), fleet.clock))
        .hasMessageContainingAll("format version 99", "upgrade Syncline");
  }

  @Test
  void refusesToPublishAfterLosingControlRecords() throws IOException {
    fleet.closeNode(headquarters);
    Files.delete(root.resolve("hq/control.db"));
    ControlNode reopened = fleet.openNode(root.resolve("hq"), fleet.clock);
    assertThatThrownBy(() -> reopened.publishMigration(ControlFleet.CREATE_JOB))
        .hasMessageContaining("has lost control.db");
  }

  @Test
  @DisabledOnOs(OS.WINDOWS)
  void keepsFilesWithPrivateKeysOwnerOnly() throws IOException {
    Path credentialsFile = Files.writeString(root.resolve("laptop.credentials"), "");
    fleet.enrollSite("laptop", Role.DEVICE).write(credentialsFile);
    Path backupFile = fleet.createBackup(headquarters, "hq.backup");
    for (Path file : List.of(root.resolve("hq/identity"), credentialsFile, backupFile)) {
      assertThat(PosixFilePermissions.toString(Files.getPosixFilePermissions(file)))
          .isEqualTo("rw-------");
    }
  }

  private Site initSite(Path directory, Path adoptedFile) {
    return Headquarters.createFleet(
        directory, "hq", adoptedFile, fleet.clock, new SplittableRandom(1));
  }

  private Path createDatabase(String sql) {
    try (Database database = Database.create(root.resolve("source.db"), fleet.clock)) {
      database.executeScript(sql);
      return database.getFile();
    }
  }
}
