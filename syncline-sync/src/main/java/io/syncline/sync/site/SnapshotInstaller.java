package io.syncline.sync.site;

import io.syncline.core.time.Clock;
import io.syncline.storage.CorruptReplica;
import io.syncline.storage.Replica;
import io.syncline.storage.batch.AppliedBatches;
import io.syncline.storage.capture.KeyCounters;
import io.syncline.storage.integrity.FileWarnings;
import io.syncline.storage.outbox.Outbox;
import io.syncline.storage.salvage.DatabaseReplacement;
import io.syncline.storage.salvage.PlainDatabaseTransfer;
import io.syncline.storage.salvage.ReplicaSalvage;
import io.syncline.storage.sqlite.DatabaseFiles;
import io.syncline.sync.control.ControlStore;
import io.syncline.sync.files.DurableFiles;
import io.syncline.sync.files.FileFailures;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Makes a snapshot the {@code data.db} of a site whose file is missing or corrupt. */
public final class SnapshotInstaller {
  private static final Logger LOGGER = LoggerFactory.getLogger(SnapshotInstaller.class);

  private SnapshotInstaller() {}

  /**
   * Consumes {@code snapshotFile}. Changes nothing if another process has installed a snapshot
   * meanwhile. A corrupt file is copied to a subdirectory {@code corrupt-N}. Blocks.
   */
  public static void installSnapshot(
      SiteLayout layout, Path snapshotFile, ControlStore store, Clock clock) {
    installSnapshot(layout, snapshotFile, store, clock, outbox -> {});
  }

  /** Passes {@code clockCheckRecorder} to the salvage of a corrupt file. */
  public static void installSnapshot(
      SiteLayout layout,
      Path snapshotFile,
      ControlStore store,
      Clock clock,
      Consumer<Outbox> clockCheckRecorder) {
    Path file = layout.getDatabaseFile();
    try {
      createReplica(snapshotFile, store.getIdentity().siteId(), clock);
      try (SiteReplacement replacement = new SiteReplacement(layout)) {
        boolean isMarked = Files.exists(layout.getCorruptionMarkerFile());
        if (!DatabaseFiles.hasContent(file)) {
          if (isMarked) {
            LOGGER.warn(
                "the corrupt {} is now missing or empty, so none of its unsent edits and local objects is kept",
                file);
          }
          PinFile.restorePin(file, snapshotFile, clock);
          replacement.createDatabase(snapshotFile);
        } else if (!isMarked && CorruptReplica.isPlainDatabase(file)) {
          LOGGER.warn(
              "{} has no table of Syncline, so the site's previous file and its unsent edits are lost",
              file);
          PinFile.restorePin(file, snapshotFile, clock);
          replaceCorruptFile(
              layout,
              replacement,
              snapshotFile,
              clock,
              "local objects",
              PlainDatabaseTransfer::copyObjects);
        } else if (isMarked) {
          PinFile.restorePin(file, snapshotFile, clock);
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
                      clockCheckRecorder));
        }
        Files.deleteIfExists(layout.getCorruptionMarkerFile());
      }
    } catch (IOException e) {
      throw FileFailures.describeFailure("replace", file, e);
    } finally {
      DatabaseFiles.deleteDatabase(snapshotFile);
    }
  }

  /** Edits of {@code siteId} in the snapshot show that another file can have assigned its keys. */
  private static void createReplica(Path snapshotFile, int siteId, Clock clock) {
    try (Replica replica = Replica.createFromSnapshot(snapshotFile, siteId, clock)) {
      if (new AppliedBatches(replica.getDatabase()).getMaxClocks().containsKey(siteId)) {
        KeyCounters.skipKeys(replica.getDatabase(), replica.getSchema().getCatalog());
      }
    }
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
