package io.syncline.sync.site;

import io.syncline.core.SynclineException;
import io.syncline.core.partition.Partitions;
import io.syncline.core.util.Text;
import io.syncline.storage.Replica;
import io.syncline.storage.SnapshotCombiner;
import io.syncline.storage.SubscriptionCopier;
import io.syncline.storage.migration.ReplicaSchema;
import io.syncline.sync.files.DurableFiles;
import io.syncline.sync.files.FileFailures;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.UUID;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The snapshots of subscribed sites that {@code recover} stores for a depot without a usable {@code
 * data.db}, until together they have every partition of the depot. Every method blocks.
 */
final class PartialSnapshots {
  private static final Logger LOGGER = LoggerFactory.getLogger(PartialSnapshots.class);

  private final Site site;
  private final Path directory;

  PartialSnapshots(Site site) {
    this.site = site;
    directory = site.getLayout().getPartialSnapshotDirectory();
  }

  /**
   * Stores {@code snapshotFile}, and returns the partitions that no stored snapshot has. If there
   * are none or {@code allowsMissingPartitions}, it replaces that file with the combination of all
   * stored snapshots.
   */
  List<String> addSnapshot(Path snapshotFile, boolean allowsMissingPartitions) {
    try (SiteReplacement replacement = new SiteReplacement(site.getLayout())) {
      DurableFiles.createPrivateDirectory(directory);
      DurableFiles.publishFile(snapshotFile, directory.resolve(UUID.randomUUID() + ".db"));
      List<Path> files = DurableFiles.listDirectory(directory);
      Set<String> missingNames =
          new TreeSet<>(site.getControlStore().refreshView().getPartitionRecords().getNames());
      missingNames.removeIf(name -> !site.getSubscription().contains(Partitions.computeId(name)));
      files.forEach(
          file ->
              SubscriptionCopier.readSubscription(file).getNames().forEach(missingNames::remove));
      if (missingNames.isEmpty() || allowsMissingPartitions) {
        combineSnapshots(files, replacement.getScratchDirectory(), snapshotFile);
        SubscriptionCopier.restrictSnapshot(snapshotFile, site.getSubscription(), site.getClock());
        if (!missingNames.isEmpty()) {
          LOGGER.warn(
              "no snapshot has the partitions {}; they keep only the edits that log.db retains, and their other rows are lost",
              missingNames);
        }
      }
      return List.copyOf(missingNames);
    } catch (IOException e) {
      throw FileFailures.describeFailure("store a snapshot in", directory, e);
    }
  }

  private void combineSnapshots(List<Path> files, Path scratchDirectory, Path targetFile)
      throws IOException {
    List<Path> copyFiles = new ArrayList<>();
    try {
      for (Path file : files) {
        Path copyFile = Files.copy(file, scratchDirectory.resolve(file.getFileName()));
        advanceSnapshot(copyFile);
        copyFiles.add(copyFile);
      }
      SnapshotCombiner.combineSnapshots(copyFiles, targetFile, site.getClock());
    } catch (SynclineException e) {
      throw new SynclineException(
          Text.format(
              "cannot combine the snapshots in %s: %s; delete that directory and use devices that have synced more recently, or run 'syncline restore' before 'syncline recover'",
              directory, e.getMessage()),
          e);
    }
  }

  /** Gives each snapshot the same schema version and, if the log has them, the same batches. */
  private void advanceSnapshot(Path file) {
    try (Replica replica = Replica.open(file, site.getClock())) {
      site.installMigrations(replica);
      ReplicaSchema schema = replica.getSchema();
      schema.applyPendingMigrations();
      if (schema.getVersion() < schema.getLatestVersion()) {
        throw new SynclineException(
            Text.format(
                "the snapshot of %s cannot migrate from schemaVersion=%d",
                replica.getSubscription(), schema.getVersion()));
      }
      Site.createLogReplay(site.getLayout(), site.getControlStore(), site.getClock())
          .mergeLog(replica);
    }
  }
}
