package io.syncline.sync.site;

import io.syncline.core.SynclineException;
import io.syncline.core.batch.Batch;
import io.syncline.core.clock.ClockSample;
import io.syncline.core.partition.Subscription;
import io.syncline.core.time.Clock;
import io.syncline.core.util.Text;
import io.syncline.pages.sqlite.Database;
import io.syncline.pages.sqlite.DatabaseFiles;
import io.syncline.storage.Replica;
import io.syncline.storage.SubscriptionCopier;
import io.syncline.storage.collection.SnapshotRecovery;
import io.syncline.storage.conflict.RestoredEdits;
import io.syncline.storage.integrity.FileWarnings;
import io.syncline.storage.migration.MigrationStore;
import io.syncline.storage.outbox.Outbox;
import io.syncline.storage.outbox.OutboxEditor;
import io.syncline.storage.rebuild.LogReplay;
import io.syncline.storage.rebuild.RebuildPipeline;
import io.syncline.storage.rebuild.SnapshotStager;
import io.syncline.sync.control.ControlStore;
import io.syncline.sync.control.OmittedBlocks;
import io.syncline.sync.files.DurableFiles;
import io.syncline.sync.files.FileFailures;
import io.syncline.sync.security.Role;
import io.syncline.sync.snapshot.TransferProgress;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Iterator;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;

/** A snapshot with the fleet's control records and no private key, for joining without a depot. */
public final class SnapshotFile {
  private static final String AUTHORITY_ENTRY = "authority";
  private static final String BLOCK_ENTRY = "block";
  private static final String RECORDS_ENTRY = "records";
  private static final String WALL_TIME_ENTRY = "wall_time";
  private static final String BATCH_ENTRY = "batch";
  private static final String DATABASE_ENTRY = "snapshot.db";

  private SnapshotFile() {}

  /** Exports a snapshot of a depot whose own edits are all in its log. Blocks. */
  public static void exportSnapshot(Site site, Path file) {
    exportSnapshot(
        site,
        file,
        () -> {
          throw new SynclineException(
              Text.format(
                  "%s has local edits that are not in its log yet; run 'syncline serve' and try again",
                  site.getIdentity()));
        });
  }

  /**
   * Exports a snapshot of a site, which may be running. Blocks.
   *
   * @param download returns a serving depot's snapshot, which this call consumes. It is used if
   *     {@code site} has edits that are not in its log, which only its server can put there.
   */
  public static void exportSnapshot(Site site, Path file, Supplier<Path> download) {
    try (ScratchDirectory scratch = ScratchDirectory.createForExport(site)) {
      Path snapshot = scratch.path().resolve(DATABASE_ENTRY);
      ArchiveWriter.writeArchive(
          file,
          ArchiveKind.SNAPSHOT,
          writer -> {
            if (!tryWriteSnapshot(site, snapshot)) {
              if (!site.getIdentity().role().isDepot()) {
                throw new SynclineException(
                    site.getIdentity() + " has unsent edits; run 'syncline sync' and try again");
              }
              Files.move(download.get(), snapshot, StandardCopyOption.REPLACE_EXISTING);
            }
            addRecords(writer, site);
            writer.addFile(DATABASE_ENTRY, snapshot);
          });
    }
  }

  /**
   * Exports a snapshot with the unsent edits of a device, which only {@link #importSnapshot}
   * accepts. They are sealed in a copy, with their earliest possible times if a refusal or the
   * uptime shows a clock error, and the file has the device's wall time for a clock check. Blocks.
   */
  public static void exportWithUnsentEdits(Site site, Path file) {
    try (ScratchDirectory scratch = ScratchDirectory.createForExport(site)) {
      Path copyFile = scratch.path().resolve("copy.db");
      Path snapshot = scratch.path().resolve(DATABASE_ENTRY);
      boolean hasVerifiedTimes;
      try (Replica replica = site.openReplica()) {
        // With this sample, a later snapshot measures a correction of the clock.
        replica.getOutbox().recordClockSample();
        DatabaseFiles.copyPages(replica.getDatabase(), copyFile);
        FileWarnings.expectEditsOfCopy(replica.getDatabase(), site.getClock().getEpochMillis());
        boolean clearsWallTimes = hasClockErrorEvidence(replica.getOutbox(), site.getClock());
        hasVerifiedTimes =
            clearsWallTimes
                || (replica.getOutbox().isClockConfirmedByUptime()
                    && replica.getOutbox().measureSleepSinceCheck() <= Clock.MAX_SKEW_MILLIS);
        try (Replica copy = Replica.open(copyFile, site.getClock())) {
          if (clearsWallTimes) {
            new OutboxEditor(copy.getDatabase(), copy.getSchema().getCatalog()).clearWallTimes();
          }
          long minClock = copy.getSealedBatches().getChainHead().maxClock() + 1;
          copy.writeSnapshot(snapshot);
          long maxClock = copy.getSealedBatches().getChainHead().maxClock();
          // The device's own seal replaces the edits of the copy, which is no conflict.
          RestoredEdits edits = new RestoredEdits(replica.getDatabase());
          if (clearsWallTimes && minClock <= maxClock) {
            replica.getDatabase().runInTransaction(() -> edits.recordExport(minClock, maxClock));
          }
        }
      }
      ArchiveWriter.writeArchive(
          file,
          ArchiveKind.SNAPSHOT,
          writer -> {
            addRecords(writer, site);
            writer.addBytes(
                WALL_TIME_ENTRY,
                new SnapshotClock(site.getClock().getEpochMillis(), hasVerifiedTimes).encode());
            addUnsentBatches(writer, copyFile, site.getClock());
            writer.addFile(DATABASE_ENTRY, snapshot);
          });
    }
  }

  private static void addUnsentBatches(ArchiveWriter writer, Path copyFile, Clock clock)
      throws IOException {
    try (Replica copy = Replica.open(copyFile, clock)) {
      for (Batch batch :
          copy.getSealedBatches().listMissing(copy.getAppliedVector(), 0, Integer.MAX_VALUE)) {
        writer.addSource(BATCH_ENTRY, batch.getEncoded());
      }
    }
  }

  /** A reboot alone is no evidence of an error. */
  private static boolean hasClockErrorEvidence(Outbox outbox, Clock clock) {
    return outbox.findClockRefusal().isPresent()
        || outbox
            .findLastClockCheck()
            .filter(
                check ->
                    Math.abs(check.predictOffset(ClockSample.read(clock)).orElse(0))
                        > Clock.MAX_SKEW_MILLIS)
            .isPresent();
  }

  private static void addRecords(ArchiveWriter writer, Site site) throws IOException {
    writer.addBytes(AUTHORITY_ENTRY, getAuthorityKey(site.getControlStore()));
    // Read first, so that the blocks include those of every migration among the records.
    byte[] records = site.getControlStore().exportRecords();
    for (Iterator<byte[]> blocks = site.getControlStore().exportResidualBlocks();
        blocks.hasNext(); ) {
      writer.addBytes(BLOCK_ENTRY, blocks.next());
    }
    writer.addBytes(RECORDS_ENTRY, records);
  }

  /**
   * Merges a snapshot file into {@code site}, which may be running, or creates its missing {@code
   * data.db}. Blocks.
   */
  public static void importSnapshot(Site site, Path file) {
    importSnapshot(
        site,
        file,
        null,
        /* allowsMissingPartitions= */ false,
        batchFiles -> {
          throw createUnsentEditsError(file);
        },
        outbox -> {});
  }

  /**
   * Passes the files of the snapshot's unsent batches, if it has any, to {@code batchPublisher}
   * before the merge. Calls {@code clockCheckRecorder} before it seals edits of a corrupt file.
   *
   * @param writeTime when the file was written, by another clock than its device's; or null
   * @param allowsMissingPartitions as in {@link PartialSnapshots#addSnapshot}
   * @return the partitions whose snapshots must follow before {@code data.db} is replaced
   */
  public static List<String> importSnapshot(
      Site site,
      Path file,
      @Nullable Instant writeTime,
      boolean allowsMissingPartitions,
      Consumer<List<Path>> batchPublisher,
      Consumer<Outbox> clockCheckRecorder) {
    try (ScratchDirectory scratch = ScratchDirectory.createForExport(site)) {
      Path snapshot = scratch.path().resolve(DATABASE_ENTRY);
      List<Path> batchFiles =
          extractSnapshot(
              file,
              site.getControlStore(),
              snapshot,
              TransferProgress.NONE,
              deviceClock -> deviceClock.checkTime(file, site.getClock(), writeTime));
      boolean isInstalled = new CorruptDatabase(site).confirmCorruption() || !site.hasDatabase();
      Subscription held = SubscriptionCopier.readSubscription(snapshot);
      Subscription own =
          isInstalled
              ? site.getSubscription()
              : SubscriptionCopier.readSubscription(site.getDatabaseFile());
      boolean isDepot = site.getIdentity().role().isDepot();
      boolean isPartial = isInstalled && isDepot && !held.covers(own);
      if (isDepot && !own.covers(held)) {
        LoggerFactory.getLogger(SnapshotFile.class)
            .warn(
                "this depot holds only the partitions {}, and ignores the others of {} ({}); recover those at headquarters",
                own,
                file,
                held);
      }
      SubscriptionCopier.restrictSnapshot(
          snapshot, isInstalled && !isPartial ? own : own.intersectWith(held), site.getClock());
      if (!batchFiles.isEmpty()) {
        batchPublisher.accept(batchFiles);
      }
      if (isPartial) {
        List<String> missingNames =
            new PartialSnapshots(site).addSnapshot(snapshot, allowsMissingPartitions);
        if (!missingNames.isEmpty() && !allowsMissingPartitions) {
          return missingNames;
        }
      }
      if (isInstalled) {
        site.installSnapshot(snapshot, clockCheckRecorder);
        return List.of();
      }
      try (Replica replica = site.openReplica()) {
        site.applyMigrations(replica);
        if (site.getIdentity().role() == Role.HEADQUARTERS
            && SnapshotRecovery.precedesCollectedMigration(snapshot, replica.getDatabase())) {
          if (held.isAll()) {
            // The rebuild returns the row clocks that late edits and their corrections need.
            site.createRebuildPipeline(replica, RebuildPipeline.Scope.ALL_TRANSACTIONS)
                .rebuildReplica(snapshot, () -> {});
            return List.of();
          }
          new SnapshotStager(replica, site::installMigrations)
              .advanceSnapshot(
                  snapshot,
                  replica.getSiteId(),
                  replica.getSchema().getVersion(),
                  new LogReplay(site::openLog, depotId -> false)::mergeLog);
        }
        SnapshotRecovery.dateCollectedEdits(
            snapshot, replica.getDatabase(), replica.getOutbox(), replica.getSchema().getCatalog());
        replica.mergeSnapshot(snapshot);
      }
      return List.of();
    }
  }

  /** Stores the file's records in {@code store} and writes its database to {@code target}. */
  public static void extractSnapshot(
      Path file, ControlStore store, Path target, TransferProgress progress) {
    extractSnapshot(
        file,
        store,
        target,
        progress,
        deviceClock -> {
          throw createUnsentEditsError(file);
        });
  }

  private static SynclineException createUnsentEditsError(Path file) {
    return new SynclineException(
        file
            + " has unsent edits, so only 'syncline recover' accepts it; sync its device and write the snapshot again");
  }

  /**
   * Passes the clock of a file with unsent edits to {@code unsentEditCheck}, which can throw.
   * Returns the files beside {@code target} that hold their batches.
   */
  private static List<Path> extractSnapshot(
      Path file,
      ControlStore store,
      Path target,
      TransferProgress progress,
      Consumer<SnapshotClock> unsentEditCheck) {
    List<Path> batchFiles = new ArrayList<>();
    List<Path> blockFiles = new ArrayList<>();
    try {
      store.importRecords(
          ArchiveReader.readArchive(
              file,
              ArchiveKind.SNAPSHOT,
              reader -> {
                if (!Arrays.equals(reader.readBytes(AUTHORITY_ENTRY), getAuthorityKey(store))) {
                  throw new SynclineException(
                      file + " is a snapshot of another fleet than that of the credentials");
                }
                while (reader.isAtEntry(BLOCK_ENTRY)) {
                  blockFiles.add(target.resolveSibling(BLOCK_ENTRY + blockFiles.size()));
                  reader.extractFile(
                      BLOCK_ENTRY, blockFiles.get(blockFiles.size() - 1), TransferProgress.NONE);
                }
                byte[] records = reader.readBytes(RECORDS_ENTRY);
                if (reader.isAtEntry(WALL_TIME_ENTRY)) {
                  unsentEditCheck.accept(SnapshotClock.decode(reader.readBytes(WALL_TIME_ENTRY)));
                  while (reader.isAtEntry(BATCH_ENTRY)) {
                    Path batchFile = target.resolveSibling(BATCH_ENTRY + batchFiles.size());
                    reader.extractFile(BATCH_ENTRY, batchFile, TransferProgress.NONE);
                    batchFiles.add(batchFile);
                  }
                }
                reader.extractFile(DATABASE_ENTRY, target, progress);
                return records;
              }));
      importBlocks(blockFiles, store, target);
      return batchFiles;
    } catch (RuntimeException e) {
      DurableFiles.deleteRecursively(target);
      throw e;
    } finally {
      blockFiles.forEach(DurableFiles::deleteRecursively);
    }
  }

  /** Needs the migrations in {@code store}, which determine the omitted blocks. */
  private static void importBlocks(List<Path> blockFiles, ControlStore store, Path snapshot) {
    if (blockFiles.isEmpty()) {
      return;
    }
    try (Database database = Database.openReadOnly(snapshot)) {
      OmittedBlocks omitted =
          new OmittedBlocks(
              store,
              Math.min(
                  OmittedBlocks.readJoinVersion(store),
                  new MigrationStore(database).getAppliedVersion()));
      for (Path blockFile : blockFiles) {
        store.importRecords(Files.readAllBytes(blockFile), omitted);
      }
    } catch (IOException e) {
      throw FileFailures.describeFailure("read the blocks of", snapshot, e);
    }
  }

  /** An edit that is in no stream has had no clock check, and would reach only the imaged sites. */
  private static boolean tryWriteSnapshot(Site site, Path snapshot) {

    try (Replica replica = site.openReplica()) {
      return replica.getOutbox().getEditCount() == 0
          && replica.tryWriteSnapshot(snapshot)
          && (site.getIdentity().role().isDepot()
              ? replica.getSealedBatches().listMissing(replica.getAppliedVector(), 0, 1).isEmpty()
              : replica.getSealedBatches().getUnacknowledgedEditCount() == 0);
    }
  }

  private static byte[] getAuthorityKey(ControlStore store) {
    return store.getView().getCredentials().authorityKey().encoded().toByteArray();
  }
}
