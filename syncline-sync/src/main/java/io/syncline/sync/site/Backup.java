package io.syncline.sync.site;

import io.syncline.core.SynclineException;
import io.syncline.core.codec.Hash;
import io.syncline.core.time.Clock;
import io.syncline.core.util.Text;
import io.syncline.pages.sqlite.Database;
import io.syncline.pages.sqlite.DatabaseFiles;
import io.syncline.pages.sqlite.StorageException;
import io.syncline.storage.CorruptReplica;
import io.syncline.storage.Replica;
import io.syncline.storage.conflict.RestoredEdits;
import io.syncline.storage.integrity.FileWarnings;
import io.syncline.storage.integrity.TableCheck;
import io.syncline.storage.log.LogImport;
import io.syncline.storage.log.StreamLog;
import io.syncline.storage.merge.StorageExecutors;
import io.syncline.storage.rebuild.LogReplay;
import io.syncline.storage.salvage.DeferredEditMarker;
import io.syncline.storage.salvage.ReplicaSalvage;
import io.syncline.sync.consensus.WithdrawnBallots;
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
import java.util.concurrent.CompletableFuture;
import org.slf4j.LoggerFactory;

/** Copies a whole site, private keys included, to one file and back. Every method blocks. */
public final class Backup {
  private static final String IDENTITY_ENTRY = "identity";

  /**
   * The files that a restore has replaced.
   *
   * @param directory holds them as a site of its own
   * @param losses descriptions of the unsent work that only they hold
   */
  public record ReplacedFiles(Path directory, List<String> losses) {}

  private Backup() {}

  /**
   * Backs up a site, which may be running. The databases are copied one after the other, {@code
   * data.db} first, so the log and the records cover everything that it has applied.
   */
  public static void createBackup(Site site, Path file) {
    SiteLayout layout = site.getLayout();
    // A backup without data.db must not look like a success.
    try (Replica replica = site.openReplica()) {
      DeferredBacklog.awaitMerge(site, replica);
    }
    try (ScratchDirectory scratch = ScratchDirectory.createForExport(site)) {
      ArchiveWriter.writeArchive(
          file,
          ArchiveKind.BACKUP,
          writer -> {
            // A running site deletes a marker only after data.db has its edits.
            List<DeferredEditMarker> deferredEdits =
                DeferredEditMarker.listMarked(site.getDirectory());
            List<Path> sources = layout.getSqliteFiles().stream().filter(Files::exists).toList();
            for (Path source : sources) {
              try (Database database = Database.open(source, site.getClock())) {
                site.getFileCopier()
                    .copyDatabase(database, scratch.path().resolve(source.getFileName()));
              }
            }
            SiteLayout copy = new SiteLayout(scratch.path());
            CompletableFuture<Optional<String>> defect =
                CompletableFuture.supplyAsync(
                    () -> CorruptReplica.findDefect(copy.getDatabaseFile()));
            try {
              writer.addFile(IDENTITY_ENTRY, layout.getIdentityFile());
              for (Path source : sources) {
                writer.addFile(getEntryName(source), scratch.path().resolve(source.getFileName()));
              }
            } finally {
              defect.handle((result, failure) -> true).join(); // It reads the copy.
            }
            checkRestorable(site, copy, StorageExecutors.awaitResult(defect));
            DropArchiveEntries.addEntries(writer, layout.getDropArchiveDirectory(), scratch.path());
            ShadowEntries.addEntries(writer, layout, scratch.path());
            for (DeferredEditMarker edits : deferredEdits) {
              DeferredEditEntries.addEntries(writer, edits, scratch.path());
            }
          });
    }
  }

  /** Fails if a restore would reject {@code copy}. A damaged log is fetched again from peers. */
  private static void checkRestorable(Site site, SiteLayout copy, Optional<String> defect) {
    if (defect.filter(TableCheck::isIndexDefect).isPresent()) {
      // Unlike a StorageException, this does not stop a running site.
      throw new SynclineException(
          Text.format(
              "no backup was written, because %s is corrupt: %s; 'syncline compare' rebuilds the index",
              site.getDatabaseFile(), defect.get()));
    } else if (defect.isPresent()) {
      throw StorageException.forCorruptFile(
          site.getDatabaseFile(),
          "no backup was written, because the file is corrupt: " + defect.get());
    }
    Replica.open(copy.getDatabaseFile(), site.getClock()).close();
    CredentialsFile identity = CredentialsFile.read(site.getLayout().getIdentityFile());
    ControlStore.open(copy.getControlFile(), identity, site.getClock()).close();
  }

  /**
   * Restores a backup into a new or empty directory, or over a stopped copy of the same site. In
   * that case the site keeps its unsent edits and a depot's log, and its files are copied to a
   * subdirectory {@code replaced-N}.
   */
  public static Optional<ReplacedFiles> restoreBackup(Path directory, Path file, Clock clock) {
    SiteLayout layout = new SiteLayout(directory);
    if (!Files.exists(layout.getIdentityFile())) {
      extractSite(directory, file, clock, /* samplesClock= */ true);
      return Optional.empty();
    }
    try (SiteReplacement replacement = new SiteReplacement(layout)) {
      return Optional.of(restoreOverSite(layout, replacement, file, clock));
    } catch (IOException e) {
      throw FileFailures.describeFailure("restore into", directory, e);
    }
  }

  private static ReplacedFiles restoreOverSite(
      SiteLayout layout, SiteReplacement replacement, Path file, Clock clock) throws IOException {
    SiteLayout staged = new SiteLayout(replacement.getScratchDirectory().resolve("restore"));
    extractSite(staged.directory(), file, clock, /* samplesClock= */ false);
    checkSameSite(layout, staged, file);
    if (Files.exists(staged.getCorruptionMarkerFile())) {
      throw new SynclineException(
          file
              + " holds a corrupt data.db; restore it into a new directory, or use another backup");
    }
    // Every Syncline process opens control.db first, and a restored one marks the whole site.
    List<Path> databases = new ArrayList<>(layout.getSqliteFiles());
    Collections.reverse(databases);
    databases.forEach(replacement::lockDatabase);
    ReplacedFiles replaced =
        new ReplacedFiles(layout.findUnusedDirectory("replaced"), new ArrayList<>());
    SiteLayout previous = replacement.copyLockedDatabases(replaced.losses());
    Files.copy(layout.getIdentityFile(), previous.getIdentityFile());
    keepSignedRecords(previous, staged, clock);
    if (!importPreviousLog(previous, staged, clock)) {
      replaced.losses().add("the edits since the backup that only log.db has");
    }
    try (Replica replica = Replica.open(staged.getDatabaseFile(), clock)) {
      if (DatabaseFiles.hasContent(previous.getDatabaseFile())) {
        replaced
            .losses()
            .addAll(
                ReplicaSalvage.copyIntoBackup(
                    previous.getDatabaseFile(),
                    replica,
                    replacement.getScratchDirectory(),
                    hash -> findResidualBlock(previous, hash, clock),
                    target -> replayLog(previous, staged, target)));
      }
      FileWarnings.recordReplacementLosses(
          replica.getDatabase(), replaced.directory(), replaced.losses(), clock.getEpochMillis());
      replica.getOutbox().tryRecordClockSample(); // It must follow the edits of both files.
    }
    DropArchiveEntries.moveMissingFiles(
        staged.getDropArchiveDirectory(), layout.getDropArchiveDirectory());
    ShadowEntries.moveFiles(staged, layout);
    DurableFiles.publishDirectory(previous.directory(), replaced.directory());
    DeferredEditEntries.publishDirectories(
        DeferredEditMarker.listMarked(staged.directory()).stream()
            .map(DeferredEditMarker::directory)
            .toList(),
        layout);
    for (Path database : databases) {
      replacement
          .lockDatabase(database)
          .overwriteFrom(staged.directory().resolve(database.getFileName()));
    }
    Files.deleteIfExists(layout.getCorruptionMarkerFile());
    DurableFiles.deleteRecursively(layout.getPartialSnapshotDirectory());
    return replaced;
  }

  /**
   * Gives a {@code staged} depot the entries of its {@code previous} log, which it merges when it
   * starts. Returns false if any of them is unreadable.
   */
  private static boolean importPreviousLog(SiteLayout previous, SiteLayout staged, Clock clock) {
    try (Site site = Site.open(staged.directory(), clock);
        StreamLog log = site.openLog()) {
      if (!site.getIdentity().role().isDepot()) {
        return true;
      }
      ReplacedLog previousLog = new ReplacedLog(previous.directory());
      LogImport.Result result = previousLog.importEntries(log, site.getControlStore(), clock);
      previousLog.updateMarker(result);
      return !result.hasLostEntries();
    }
  }

  private static void copyLog(SiteLayout previous, SiteLayout staged) {
    DatabaseFiles.deleteDatabase(staged.getLogFile());
    try (Database log = Database.openReadOnly(previous.getLogFile())) {
      DatabaseFiles.copyPages(log, staged.getLogFile());
    }
  }

  /**
   * Merges a device's {@code previous} log into {@code target}, and keeps that log for relaying.
   */
  private static void replayLog(SiteLayout previous, SiteLayout staged, Replica target) {
    Clock clock = target.getSchema().getClock();
    try (Site site = Site.open(previous.directory(), clock)) {
      if (site.getIdentity().role().isDepot()) {
        return; // Its log can belong to the branch of migrations that the restore abandons.
      }
      LogReplay replay = Site.createLogReplay(previous, site.getControlStore(), clock);
      replay.mergeLog(target);
      if (replay.hasMerged()) {
        copyLog(previous, staged);
      }
    }
  }

  private static Optional<byte[]> findResidualBlock(SiteLayout layout, Hash hash, Clock clock) {
    try (Site site = Site.open(layout.directory(), clock)) {
      return site.getControlStore().findResidualBlock(hash);
    }
  }

  private static void extractSite(Path directory, Path file, Clock clock, boolean samplesClock) {
    try (SiteSetup setup = SiteSetup.beginSetup(directory)) {
      Path stagingDirectory = setup.getLayout().getSnapshotDirectory();
      List<Path> deferredDirectories = new ArrayList<>();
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
                ShadowEntries.extractEntries(reader, setup.getLayout());
                deferredDirectories.addAll(
                    DeferredEditEntries.extractEntries(reader, stagingDirectory, content));
                return content;
              });
      try (Replica replica = Replica.open(setup.getLayout().getDatabaseFile(), clock)) {
        replica.recordRestore();
        replica
            .getDatabase()
            .runInTransaction(
                () ->
                    new RestoredEdits(replica.getDatabase())
                        .recordEdits(replica.getOutbox(), clock.getEpochMillis()));
        if (samplesClock) {
          replica.getOutbox().tryRecordClockSample();
        }
      } catch (StorageException e) {
        if (!e.isCorrupt()) {
          throw e;
        }
        // Earlier releases backed up corrupt files. Only the backup may still have the keys.
        DurableFiles.writePrivateFile(setup.getLayout().getCorruptionMarkerFile(), output -> {});
      }

      DropArchiveEntries.moveMissingFiles(
          stagingDirectory, setup.getLayout().getDropArchiveDirectory());
      CredentialsFile credentials = CredentialsFile.parse(identity, file);
      try (ControlStore store =
          ControlStore.open(setup.getLayout().getControlFile(), credentials, clock)) {
        store.markRestored();
      }
      DeferredEditEntries.publishDirectories(deferredDirectories, setup.getLayout());
      setup.commitSite(credentials, clock).close();
    }
  }

  /**
   * The directory can know revocations and failed publications that are newer than the backup. Its
   * publications are not kept, because a restore is also the remedy for a forked chain.
   */
  private static void keepSignedRecords(SiteLayout layout, SiteLayout staged, Clock clock) {
    CredentialsFile identity = CredentialsFile.read(staged.getIdentityFile());
    try (ControlStore current = ControlStore.open(layout.getControlFile(), identity, clock);
        ControlStore restored = ControlStore.open(staged.getControlFile(), identity, clock)) {
      restored.copyUnorderedRecords(current);
      new WithdrawnBallots(restored).copyFrom(current);
      // A repeated restore needs them to migrate the backup to the version of the unsent edits.
      current.exportResidualBlocks().forEachRemaining(restored::importRecords);
    } catch (SynclineException e) {
      LoggerFactory.getLogger(Backup.class)
          .warn(
              "the restored site lacks the records since its backup until it reaches another site: {}",
              e.getMessage());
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

  private static String getEntryName(Path database) {
    return database.getFileName().toString();
  }
}
