package io.syncline.sync.site;

import io.syncline.core.SynclineException;
import io.syncline.core.time.Clock;
import io.syncline.core.util.Text;
import io.syncline.storage.Replica;
import io.syncline.storage.sqlite.Database;
import io.syncline.storage.sqlite.DatabaseFiles;
import io.syncline.sync.control.ControlStore;
import io.syncline.sync.control.CredentialsFile;
import io.syncline.sync.files.DurableFiles;
import io.syncline.sync.files.FileFailures;
import io.syncline.sync.security.SiteCertificate;
import io.syncline.sync.snapshot.TransferProgress;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import org.slf4j.LoggerFactory;

/** Copies a whole site, private keys included, to one file and back. Every method blocks. */
public final class Backup {
  private static final String IDENTITY_ENTRY = "identity";

  private Backup() {}

  /**
   * Backs up a site, which may be running. The databases are copied one after the other, {@code
   * data.db} first, so the log and the records cover everything that it has applied.
   */
  public static void createBackup(Site site, Path file) {
    SiteLayout layout = site.getLayout();
    site.openReplica().close(); // A backup without data.db must not look like a success.
    try (ScratchDirectory scratch = ScratchDirectory.createForExport(site)) {
      ArchiveWriter.writeArchive(
          file,
          ArchiveKind.BACKUP,
          writer -> {
            List<Path> sources = layout.getSqliteFiles().stream().filter(Files::exists).toList();
            for (Path source : sources) {
              try (Database database = Database.open(source, site.getClock())) {
                DatabaseFiles.copyPages(database, scratch.path().resolve(source.getFileName()));
              }
            }
            writer.addFile(IDENTITY_ENTRY, layout.getIdentityFile());
            for (Path source : sources) {
              writer.addFile(getEntryName(source), scratch.path().resolve(source.getFileName()));
            }
            DropArchiveEntries.addEntries(writer, layout.getDropArchiveDirectory(), scratch.path());
          });
    }
  }

  /**
   * Restores a backup into a new or empty directory, or over a stopped copy of the same site. In
   * that case the old files move to a subdirectory {@code replaced-N}, with any edits that only
   * they hold.
   *
   * @return that subdirectory, if there was a copy
   */
  public static Optional<Path> restoreBackup(Path directory, Path file, Clock clock) {
    SiteLayout layout = new SiteLayout(directory);
    if (!Files.exists(layout.getIdentityFile())) {
      extractSite(directory, file, clock);
      return Optional.empty();
    }
    checkStopped(layout);
    SiteLayout staged = new SiteLayout(layout.getSnapshotDirectory().resolve("restore"));
    DurableFiles.deleteRecursively(staged.directory());
    try {
      extractSite(staged.directory(), file, clock);
      checkSameSite(layout, staged, file);
      keepSignedRecords(layout, staged, clock);
      DropArchiveEntries.moveMissingFiles(
          staged.getDropArchiveDirectory(), layout.getDropArchiveDirectory());
      return Optional.of(replaceDatabases(layout, staged));
    } catch (IOException e) {
      throw FileFailures.describeFailure("restore into", directory, e);
    } finally {
      DurableFiles.deleteRecursively(staged.directory());
    }
  }

  private static void extractSite(Path directory, Path file, Clock clock) {
    try (SiteSetup setup = SiteSetup.beginSetup(directory)) {
      Path stagingDirectory = setup.getLayout().getSnapshotDirectory();
      byte[] identity =
          ArchiveReader.readArchive(
              file,
              ArchiveKind.BACKUP,
              reader -> {
                byte[] content = reader.readBytes(IDENTITY_ENTRY);
                for (Path target : setup.getLayout().getSqliteFiles()) {
                  if (reader.isAtEntry(getEntryName(target))) {
                    reader.extractFile(getEntryName(target), target, TransferProgress.NONE);
                  }
                }
                DropArchiveEntries.extractEntries(reader, stagingDirectory);
                return content;
              });
      try (Replica replica = Replica.open(setup.getLayout().getDatabaseFile(), clock)) {
        replica.recordRestore();
      }

      DropArchiveEntries.moveMissingFiles(
          stagingDirectory, setup.getLayout().getDropArchiveDirectory());
      CredentialsFile credentials = CredentialsFile.parse(identity, file);
      try (ControlStore store =
          ControlStore.open(setup.getLayout().getControlFile(), credentials, clock)) {
        store.markRestored();
      }
      setup.commitSite(credentials, clock).close();
    }
  }

  /**
   * The directory can know revocations that are newer than the backup. Its publications are not
   * kept, because a restore is also the remedy for a forked chain.
   */
  private static void keepSignedRecords(SiteLayout layout, SiteLayout staged, Clock clock) {
    CredentialsFile identity = CredentialsFile.read(staged.getIdentityFile());
    try (ControlStore current = ControlStore.open(layout.getControlFile(), identity, clock);
        ControlStore restored = ControlStore.open(staged.getControlFile(), identity, clock)) {
      restored.copyUnorderedRecords(current);
    } catch (SynclineException e) {
      LoggerFactory.getLogger(Backup.class)
          .warn(
              "the restored site lacks the records since its backup until it reaches another site: {}",
              e.getMessage());
    }
  }

  private static void checkStopped(SiteLayout layout) {
    for (Path database : layout.getSqliteFiles()) {
      if (Files.exists(database) && DatabaseFiles.isInUse(database)) {
        throw new SynclineException(
            database + " is in use; stop Syncline and the application, then restore again");
      }
    }
  }

  private static void checkSameSite(SiteLayout layout, SiteLayout staged, Path file) {
    SiteCertificate current =
        CredentialsFile.read(layout.getIdentityFile()).credentials().certificate();
    SiteCertificate restored =
        CredentialsFile.read(staged.getIdentityFile()).credentials().certificate();
    if (!current.verifyingKey().equals(restored.verifyingKey())) {
      throw new SynclineException(
          Text.format(
              "%s is a backup of another site (%s) than %s; restore it into a new directory",
              file, restored.identity(), layout.directory()));
    }
  }

  /**
   * The old files form a site of their own. {@code data.db} leaves first and arrives last, so an
   * interruption leaves a site without it, which another restore completes.
   */
  private static Path replaceDatabases(SiteLayout layout, SiteLayout staged) throws IOException {
    checkStopped(layout);
    Path replacedDirectory = layout.createNumberedDirectory("replaced");
    for (Path database : layout.getSqliteFiles()) {
      DatabaseFiles.moveDatabase(database, replacedDirectory);
    }
    Files.deleteIfExists(layout.getCorruptionMarkerFile());
    List<Path> restoredFiles = new ArrayList<>(staged.getSqliteFiles());
    Collections.reverse(restoredFiles);
    for (Path restored : restoredFiles) {
      if (Files.exists(restored)) {
        DurableFiles.publishFile(restored, layout.directory().resolve(restored.getFileName()));
      }
    }
    DurableFiles.publishFile(
        staged.getIdentityFile(), new SiteLayout(replacedDirectory).getIdentityFile());
    return replacedDirectory;
  }

  private static String getEntryName(Path database) {
    return database.getFileName().toString();
  }
}
