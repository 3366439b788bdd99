package io.syncline.sync.site;

import io.syncline.core.time.Clock;
import io.syncline.pages.sqlite.DatabaseFiles;
import io.syncline.storage.CorruptReplica;
import io.syncline.storage.Replica;
import io.syncline.storage.batch.AppliedBatches;
import io.syncline.storage.capture.KeyCounters;
import io.syncline.storage.integrity.FileWarnings;
import io.syncline.storage.outbox.Outbox;
import io.syncline.storage.rebuild.RebuildPipeline;
import io.syncline.storage.salvage.DatabaseReplacement;
import io.syncline.storage.salvage.PlainDatabaseTransfer;
import io.syncline.storage.salvage.ReplicaSalvage;
import io.syncline.sync.control.ControlStore;
import io.syncline.sync.control.JoinState;
import io.syncline.sync.control.OmittedBlocks;
import io.syncline.sync.files.DurableFiles;
import io.syncline.sync.files.FileFailures;
import io.syncline.sync.security.Role;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Makes a snapshot the {@code data.db} of a site that joins, or whose file is missing or corrupt.
 */
public final class SnapshotInstaller {
  private static final Logger LOGGER = LoggerFactory.getLogger(SnapshotInstaller.class);

  private SnapshotInstaller() {}

  /**
   * Consumes {@code snapshotFile} to create the first {@code data.db} of a site. Blocks.
   *
   * @param initializer stores the site's own state, such as its pin, before any migration
   */
  public static void createDatabase(
      SiteLayout layout,
      Path snapshotFile,
      ControlStore store,
      Clock clock,
      Consumer<Replica> initializer) {
    try (SiteReplacement replacement = new SiteReplacement(layout)) {
      stageReplica(
          snapshotFile,
          store,
          clock,
          staged -> {
            initializer.accept(staged);
            buildInitialState(layout, store, staged);
          });
      replacement.createDatabase(snapshotFile);
    } catch (IOException e) {
      throw FileFailures.describeFailure("create", layout.getDatabaseFile(), e);
    } finally {
      DatabaseFiles.deleteDatabase(snapshotFile);
    }
  }

  /**
   * Consumes {@code snapshotFile}. Changes nothing if another process has installed a snapshot
   * meanwhile. A corrupt file is copied to a subdirectory {@code corrupt-N}, and its salvage gets
   * {@code clockCheckRecorder}. Blocks.
   */
  static void replaceDatabase(
      SiteLayout layout,
      Path snapshotFile,
      ControlStore store,
      Clock clock,
      Consumer<Outbox> clockCheckRecorder) {
    Path file = layout.getDatabaseFile();
    try (SiteReplacement replacement = new SiteReplacement(layout)) {
      boolean isMarked = Files.exists(layout.getCorruptionMarkerFile());
      if (!isMarked && DatabaseFiles.hasContent(file) && !CorruptReplica.isPlainDatabase(file)) {
        return;
      }
      stageReplica(
          snapshotFile,
          store,
          clock,
          staged -> {
            OmittedBlocks.limitJoinVersion(store, staged.getSchema().getVersion());
            PinFile.restorePin(file, staged.getSchema());
            // A salvage builds the state itself. Headquarters migrates only beside its archive.
            if (!(isMarked && DatabaseFiles.hasContent(file))
                && store.getIdentity().role() != Role.HEADQUARTERS) {
              buildInitialState(layout, store, staged);
            }
          });
      if (!DatabaseFiles.hasContent(file)) {
        if (isMarked) {
          LOGGER.warn(
              "the corrupt {} is now missing or empty, so none of its unsent edits and local objects is kept",
              file);
        }
        replacement.createDatabase(snapshotFile);
      } else if (isMarked) {
        replaceCorruptFile(
            layout,
            replacement,
            snapshotFile,
            clock,
            "unsent edits and local objects",
            (previousFile, replica) ->
                ReplicaSalvage.copyIntoSnapshot(
                    previousFile,
                    replica,
                    replacement.getScratchDirectory(),
                    store::findResidualBlock,
                    Site.createLogReplay(layout, store, clock)::mergeLog,
                    clockCheckRecorder));
      } else {
        LOGGER.warn(
            "{} has no table of Syncline, so the site's previous file and its unsent edits are lost",
            file);
        replaceCorruptFile(
            layout,
            replacement,
            snapshotFile,
            clock,
            "local objects",
            PlainDatabaseTransfer::copyObjects);
      }
      Files.deleteIfExists(layout.getCorruptionMarkerFile());
      DurableFiles.deleteRecursively(layout.getPartialSnapshotDirectory());
    } catch (IOException e) {
      throw FileFailures.describeFailure("replace", file, e);
    } finally {
      DatabaseFiles.deleteDatabase(snapshotFile);
    }
  }

  /** Edits of the site in the snapshot show that another file can have assigned its keys. */
  private static void stageReplica(
      Path snapshotFile, ControlStore store, Clock clock, Consumer<Replica> work) {
    int siteId = store.getIdentity().siteId();
    try (Replica staged = Replica.createFromSnapshot(snapshotFile, siteId, clock)) {
      if (new AppliedBatches(staged.getDatabase()).getMaxClocks().containsKey(siteId)) {
        KeyCounters.skipKeys(staged.getDatabase(), staged.getSchema().getCatalog());
      }
      work.accept(staged);
      JoinState.writeCopy(store, staged.getDatabase());
    }
  }

  private static void buildInitialState(SiteLayout layout, ControlStore store, Replica staged) {
    RebuildPipeline.buildInitialState(
        staged,
        replica -> Site.installMigrations(store, replica),
        Site.createLogReplay(layout, store, staged.getSchema().getClock()));
  }

  private static void replaceCorruptFile(
      SiteLayout layout,
      SiteReplacement replacement,
      Path snapshotFile,
      Clock clock,
      String salvageDescription,
      BiFunction<Path, Replica, List<String>> salvage)
      throws IOException {
    DatabaseReplacement database = replacement.lockDatabase(layout.getDatabaseFile());
    List<String> losses = new ArrayList<>();
    SiteLayout previous = replacement.copyLockedDatabases(losses);
    Path directory = layout.findUnusedDirectory("corrupt");
    try (Replica replica = Replica.open(snapshotFile, clock)) {
      losses.addAll(salvage.apply(previous.getDatabaseFile(), replica));
      FileWarnings.recordReplacementLosses(
          replica.getDatabase(), directory, losses, clock.getEpochMillis());
    }
    DurableFiles.publishDirectory(previous.directory(), directory);
    database.overwriteFrom(snapshotFile);
    LOGGER.warn(
        "replaced the corrupt {}, which is now in {}; {}",
        layout.getDatabaseFile(),
        directory,
        losses.isEmpty()
            ? "its " + salvageDescription + " were kept"
            : "these were not kept: " + String.join("; ", losses));
  }
}
