package io.syncline.sync.format;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.syncline.core.SynclineException;
import io.syncline.core.batch.Batch;
import io.syncline.core.migration.Migration;
import io.syncline.core.util.Text;
import io.syncline.pages.sqlite.Database;
import io.syncline.sync.bootstrap.BootstrapOptions;
import io.syncline.sync.bootstrap.SiteBootstrapper;
import io.syncline.sync.control.CredentialsFile;
import io.syncline.sync.runtime.Futures;
import io.syncline.sync.site.Backup;
import io.syncline.sync.snapshot.TransferProgress;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.Test;

/** Raises the version in each stored file. The refusal must name that version and the remedy. */
class NewerFormatTest extends FixtureTestBase {
  private static final byte NEWER_VERSION = 99;

  @Test
  void refusesReplica() {
    executeSql(
        "laptop/data.db",
        Text.format(
            "UPDATE _syncline_meta SET value = %d WHERE name = 'format_version'", NEWER_VERSION));
    assertRefused(() -> fleet.getReplica("laptop"));
  }

  @Test
  void refusesLog() {
    executeSql("depot/log.db", "PRAGMA user_version = " + NEWER_VERSION);
    assertRefused(() -> fleet.startDepots("depot"));
  }

  @Test
  void refusesControlStore() {
    executeSql("hq/control.db", "PRAGMA user_version = " + NEWER_VERSION);
    assertRefused(() -> fleet.getSite("hq"));
  }

  @Test
  void refusesIdentityAndCredentialsFile() throws IOException {
    raiseVersionInFirstLine("laptop/identity");
    assertRefused(() -> fleet.getSite("laptop"));
    Path file = raiseVersionInFirstLine("tablet.credentials");
    assertRefused(() -> CredentialsFile.read(file));
  }

  @Test
  void refusesBackup() throws IOException {
    Path file = raiseVersionInFirstLine("laptop.backup");
    assertRefused(() -> Backup.restoreBackup(root.resolve("restored"), file, fleet.getClock()));
  }

  @Test
  void refusesSnapshotFile() throws IOException {
    BootstrapOptions options =
        new BootstrapOptions(
            null, raiseVersionInFirstLine("fleet.snapshot"), TransferProgress.NONE);
    CredentialsFile credentials = CredentialsFile.read(root.resolve("tablet.credentials"));
    assertRefused(
        () ->
            Futures.awaitResult(
                SiteBootstrapper.bootstrapSite(
                    fleet.createEnvironment(), root.resolve("tablet"), credentials, options)));
  }

  @Test
  void refusesBatch() {
    assertRefused(() -> Batch.decode(readWithNewerFirstByte("first.batch")));
  }

  @Test
  void refusesMigration() {
    assertRefused(() -> Migration.decode(readWithNewerFirstByte("V2.migration")));
  }

  private void executeSql(String fileName, String sql) {
    try (Database database = Database.open(root.resolve(fileName), fleet.getClock())) {
      database.executeScript(sql);
    }
  }

  private Path raiseVersionInFirstLine(String fileName) throws IOException {
    Path file = root.resolve(fileName);
    String content = Files.readString(file, ISO_8859_1);
    return Files.writeString(
        file, content.replaceFirst(" \\d+\n", " " + NEWER_VERSION + "\n"), ISO_8859_1);
  }

  private byte[] readWithNewerFirstByte(String fileName) throws IOException {
    byte[] content = Files.readAllBytes(root.resolve(fileName));
    content[0] = NEWER_VERSION;
    return content;
  }

  private static void assertRefused(ThrowingCallable operation) {
    assertThatThrownBy(operation)
        .isInstanceOf(SynclineException.class)
        .hasMessageMatching(".*[vV]ersion[ =]" + NEWER_VERSION + "\\b.*upgrade Syncline");
  }
}
