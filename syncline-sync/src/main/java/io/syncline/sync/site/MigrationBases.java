package io.syncline.sync.site;

import io.syncline.core.SynclineException;
import io.syncline.core.migration.Migration;
import io.syncline.core.util.Text;
import io.syncline.pages.sqlite.Database;
import io.syncline.storage.Replica;
import io.syncline.storage.batch.AppliedBatches;
import io.syncline.storage.log.StreamLog;
import io.syncline.storage.log.VersionVector;
import io.syncline.storage.migration.ReplicaSchema;
import io.syncline.storage.rebuild.LogReplay;
import io.syncline.storage.rebuild.SnapshotStager;
import io.syncline.storage.row.SnapshotFilter;
import io.syncline.storage.sqlite.Metadata;
import io.syncline.sync.files.DurableFiles;
import io.syncline.sync.files.FileFailures;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.IntStream;

/**
 * The snapshots that headquarters writes before migrations, and keeps while its log continues them.
 * A migration has no inverse, so only such a base and the log give the rows of a site that stays at
 * an earlier schema version. Every method blocks.
 */
public final class MigrationBases {
  /**
   * Part of each failure of {@link #checkAvailable}, by which the requesting site recognizes it.
   */
  public static final String MISSING_BASE_TEXT = "it has no base for schemaVersion=";

  /** The metadata entry with the ids of the sites that were enrolled when the base was written. */
  private static final String SITE_IDS = "base_site_ids";

  /** Any id but that of headquarters, whose replica archives what a migration drops. */
  private static final int STAGED_SITE_ID = Migration.RESIDUAL_SITE_ID - 1;

  /** Separates the name of a base from that of the version to which a copy was advanced. */
  private static final String ADVANCED_SUFFIX = "-at-";

  private final Site site;
  private final Path directory;

  public MigrationBases(Site site) {
    this.site = site;
    directory = site.getDirectory().resolve("bases");
  }

  /** Writes the base of the present schema version. Returns false if there are unsealed edits. */
  boolean tryWriteBase() {
    BitSet siteIds = new BitSet();
    site.getControlStore()
        .listSites()
        .forEach(enrolled -> siteIds.set(enrolled.identity().siteId()));
    siteIds.clear(site.getIdentity().siteId());
    if (siteIds.isEmpty()) {
      return true;
    }
    try (Replica replica = site.openReplica();
        ScratchDirectory scratch = ScratchDirectory.createForExport(site)) {
      Path file = scratch.path().resolve("base.db");
      if (!replica.getOutbox().isEmpty() || !replica.tryWriteSnapshot(file)) {
        return false;
      }
      try (Database base = Database.createWithRollbackJournal(file)) {
        new Metadata(base).setValue(SITE_IDS, siteIds.toByteArray());
      }
      DurableFiles.createPrivateDirectory(directory);
      DurableFiles.publishFile(file, getFile(replica, ReplicaSchema.readVersion(file)));
      return true;
    } catch (IOException e) {
      throw FileFailures.describeFailure("write to", directory, e);
    }
  }

  /**
   * Fails unless a base leads to {@code schemaVersion}. A site that was enrolled after it must not
   * get the values that later migrations have dropped.
   */
  public void checkAvailable(Replica replica, int schemaVersion, int siteId) {
    if (!wasEnrolled(siteId, requireBase(replica, schemaVersion))) {
      throw new SynclineException(
          Text.format(
              "%s%d, because siteId=%d was enrolled after that base was written",
              MISSING_BASE_TEXT, schemaVersion, siteId));
    }
  }

  /** Returns whether {@link #checkAvailable} succeeds. */
  public boolean isAvailable(Replica replica, int schemaVersion, int siteId) {
    return findBase(replica, schemaVersion).filter(file -> wasEnrolled(siteId, file)).isPresent();
  }

  private static boolean wasEnrolled(int siteId, Path baseFile) {
    try (Database base = Database.openReadOnly(baseFile)) {
      return base.queryFirst(
              "SELECT value FROM _syncline_meta WHERE name = ?",
              row -> BitSet.valueOf(row.getBytes(0)),
              SITE_IDS)
          .orElseThrow()
          .get(siteId);
    }
  }

  /**
   * Calls {@code reader} on the replica of {@link #writeSnapshot}, unless {@link #checkAvailable}
   * fails.
   */
  public <T> Optional<T> tryReadPinnedReplica(
      Replica replica, int schemaVersion, int siteId, Function<Replica, T> reader) {
    List<T> results = new ArrayList<>();
    if (isAvailable(replica, schemaVersion, siteId)) {
      advanceBase(replica, schemaVersion, pinned -> results.add(reader.apply(pinned)));
    }
    return results.stream().findFirst();
  }

  /**
   * Writes to {@code target} the snapshot of a site that is pinned to {@code schemaVersion} and has
   * received the whole log.
   */
  public void writeSnapshot(
      Replica replica, int schemaVersion, SnapshotFilter filter, Path target) {
    advanceBase(replica, schemaVersion, pinned -> pinned.writeSnapshot(target, filter));
    DurableFiles.restrictFileMode(target);
  }

  /**
   * Keeps the advanced copy, so that the next call merges only the rest of the log. The copy is in
   * a scratch directory while it is written, so a crash or a concurrent call starts from the base.
   */
  private void advanceBase(Replica replica, int schemaVersion, Consumer<Replica> reader) {
    Path baseFile = requireBase(replica, schemaVersion);
    Path advancedFile =
        Path.of(baseFile + ADVANCED_SUFFIX + getFile(replica, schemaVersion).getFileName());
    try (ScratchDirectory scratch = ScratchDirectory.createForExport(site)) {
      Path file = scratch.path().resolve("base.db");
      if (!advancedFile.toFile().renameTo(file.toFile())) {
        Files.copy(baseFile, file);
      }
      new SnapshotStager(replica, site::installMigrations)
          .advanceSnapshot(
              file,
              STAGED_SITE_ID,
              schemaVersion,
              staged -> {
                new LogReplay(site::openLog, depotId -> false).mergeLog(staged);
                staged.getDatabase().execute("DELETE FROM _syncline_meta WHERE name = ?", SITE_IDS);
                reader.accept(staged);
              });
      DurableFiles.publishFile(file, advancedFile);
    } catch (IOException e) {
      throw FileFailures.describeFailure("copy a file of", directory, e);
    }
  }

  /** Deletes the bases that {@code log} no longer continues. */
  public void deleteExpiredBases(StreamLog log) {
    try {
      if (Files.isDirectory(directory)) {
        DurableFiles.listDirectory(directory).stream()
            .filter(
                file ->
                    !isContinuedBy(
                        file.resolveSibling(
                            file.getFileName().toString().replaceFirst(ADVANCED_SUFFIX + ".*", "")),
                        log))
            .forEach(DurableFiles::deleteRecursively);
      }
    } catch (IOException e) {
      throw FileFailures.describeFailure("list", directory, e);
    }
  }

  private Path requireBase(Replica replica, int schemaVersion) {
    return findBase(replica, schemaVersion)
        .orElseThrow(
            () ->
                new SynclineException(
                    Text.format(
                        "%s%d, which only headquarters keeps, for the retention of its log",
                        MISSING_BASE_TEXT, schemaVersion)));
  }

  private Optional<Path> findBase(Replica replica, int schemaVersion) {
    if (schemaVersion > replica.getSchema().getVersion()) {
      return Optional.empty();
    }
    try (StreamLog log = site.openLog()) {
      return IntStream.iterate(schemaVersion, version -> version > 0, version -> version - 1)
          .mapToObj(version -> getFile(replica, version))
          .filter(file -> isContinuedBy(file, log))
          .findFirst();
    }
  }

  private static boolean isContinuedBy(Path file, StreamLog log) {
    if (!Files.exists(file)) {
      return false;
    }
    try (Database base = Database.openReadOnly(file)) {
      return new VersionVector(new AppliedBatches(base).getVector())
          .covers(log.getLogStartOffsets());
    }
  }

  private Path getFile(Replica replica, int version) {
    return directory.resolve(
        Text.format("V%d-%016x.db", version, replica.getSchema().getSchemaHash(version)));
  }
}
