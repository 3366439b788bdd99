package io.syncline.sync.site;

import io.syncline.core.SynclineException;
import io.syncline.core.migration.Migration;
import io.syncline.core.partition.Subscription;
import io.syncline.core.time.Clock;
import io.syncline.core.util.Text;
import io.syncline.pages.sqlite.Database;
import io.syncline.pages.sqlite.DatabaseFiles;
import io.syncline.pages.sqlite.StorageException;
import io.syncline.storage.CorruptReplica;
import io.syncline.storage.LiveFileCopier;
import io.syncline.storage.Replica;
import io.syncline.storage.batch.DiscardedWriteStore;
import io.syncline.storage.log.StreamLog;
import io.syncline.storage.migration.ReplicaSchema;
import io.syncline.storage.migration.ResidualBlocks;
import io.syncline.storage.outbox.Outbox;
import io.syncline.storage.rebuild.LogReplay;
import io.syncline.storage.rebuild.RebuildPipeline;
import io.syncline.storage.sqlite.FeatureLevelStore;
import io.syncline.storage.sqlite.PartitionStore;
import io.syncline.storage.sqlite.ReplicaFormat;
import io.syncline.sync.control.ControlStore;
import io.syncline.sync.control.CredentialsFile;
import io.syncline.sync.control.JoinState;
import io.syncline.sync.files.SiteOwnership;
import io.syncline.sync.runtime.Address;
import io.syncline.sync.security.Credentials;
import io.syncline.sync.security.Role;
import io.syncline.sync.security.SiteIdentity;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A site's directory, open. Thread-safe; several processes may open one directory. */
public final class Site implements AutoCloseable {
  /** A device has no such bound, because its user waits for the merge. */
  private static final long MAX_DEPOT_WAL_BYTES = 1_000_000_000;

  private final SiteLayout layout;
  private final Clock clock;
  private final ControlStore controlStore;
  private final LiveFileCopier fileCopier;
  private @Nullable DownloadSlot downloadSlot;

  private Site(SiteLayout layout, Clock clock, ControlStore controlStore) {
    this.layout = layout;
    this.clock = clock;
    this.controlStore = controlStore;
    fileCopier = new LiveFileCopier(clock);
  }

  /** Opens an existing site. It creates nothing if {@code directory} is not one. */
  public static Site open(Path directory, Clock clock) {
    SiteLayout layout = new SiteLayout(directory);
    if (!Files.exists(layout.getIdentityFile())) {
      throw new SynclineException(directory + " is not a Syncline site: " + findRemedy(layout));
    }
    CredentialsFile identity = CredentialsFile.read(layout.getIdentityFile());

    ControlStore store = ControlStore.open(layout.getControlFile(), identity, clock);
    if (store.getView().getChainLength() == 0
        && DatabaseFiles.hasContent(layout.getDatabaseFile())) {
      // A new control.db receives records before the replica is open.
      try (Database database = Database.openReadOnly(layout.getDatabaseFile())) {
        JoinState.restoreFromCopy(store, database);
      } catch (StorageException e) { // openReplica reports an unreadable data.db, with the remedy.
      }
    }
    return new Site(layout, clock, store);
  }

  /**
   * Opens the replica in {@code databaseFile} without the keys of its site in {@code directory}.
   * Like {@link #open}, it converts nothing while an earlier release has the site open.
   */
  public static Replica openReplicaOnly(Path directory, Path databaseFile, Clock clock) {
    Path controlFile = new SiteLayout(directory).getControlFile();
    try (Database database = Database.openWithoutSchema(databaseFile, clock)) {
      database.loadPlainDefinitions();
      if (ReplicaFormat.readVersion(database) < ReplicaFormat.VERSION
          && Files.exists(controlFile)) {
        ControlStore.checkNoOlderProcess(controlFile, clock);
      }
    }
    return Replica.open(databaseFile, clock);
  }

  public SiteIdentity getIdentity() {
    return controlStore.getIdentity();
  }

  /** Returns the keys with the newest known certificate. */
  public Credentials getCredentials() {
    return controlStore.getView().getCredentials();
  }

  /** Returns the partitions that the site's newest signed record gives it. */
  public Subscription getSubscription() {
    return controlStore.getView().getSubscription(getIdentity());
  }

  public Clock getClock() {
    return clock;
  }

  public ControlStore getControlStore() {
    return controlStore;
  }

  /** Returns the addresses given at enrollment, then those that other depots announced. */
  public List<Address> getDepotAddresses() {
    return controlStore.getDepotAddresses();
  }

  public Path getDirectory() {
    return layout.directory();
  }

  public Path getDatabaseFile() {
    return layout.getDatabaseFile();
  }

  public Path getLogFile() {
    return layout.getLogFile();
  }

  public Path getSnapshotDirectory() {
    return layout.getSnapshotDirectory();
  }

  /** Its user must close the site after every connection of this process to {@code data.db}. */
  public LiveFileCopier getFileCopier() {
    return fileCopier;
  }

  /** Returns where to download a snapshot. No other open site uses the file until this closes. */
  public synchronized Path getSnapshotDownloadFile() {
    if (downloadSlot == null) {
      downloadSlot = DownloadSlot.claimSlot(layout);
    }
    return downloadSlot.file();
  }

  /**
   * Returns false if {@code data.db} was lost or is corrupt; {@link #installSnapshot} then replaces
   * it. A file without Syncline's tables counts as lost, because any SQLite client that opens the
   * missing file creates one.
   */
  public boolean hasDatabase() {
    return DatabaseFiles.hasContent(getDatabaseFile())
        && !new CorruptDatabase(this).isMarked()
        && !CorruptReplica.isPlainDatabase(getDatabaseFile());
  }

  /** Opens a replica that the caller confines to one thread and closes. */
  public Replica openReplica() {
    boolean hasContent = DatabaseFiles.hasContent(getDatabaseFile());
    if (hasContent && new CorruptDatabase(this).isMarked()) {
      throw new CorruptDatabase(this).createError();
    }
    if (!hasContent) {
      throw new SynclineException(
          getDatabaseFile()
              + " is missing or empty; restore a backup, or let 'syncline sync' or 'syncline serve' load the snapshot of another site that is a running depot");
    }
    Replica replica = Replica.open(getDatabaseFile(), clock);
    try {
      new FleetIdentity(controlStore).checkReplica(replica);
      PinFile.storePin(replica);
      JoinState.restoreFromCopy(controlStore, replica.getDatabase());
      if (getIdentity().role().isDepot()) {
        replica.limitWalSize(MAX_DEPOT_WAL_BYTES);
      }
    } catch (RuntimeException e) {
      replica.close();
      throw e;
    }
    return replica;
  }

  /** Opens or creates the log, which the caller confines to one thread and closes. */
  public StreamLog openLog() {
    return openLog(layout, controlStore, clock);
  }

  private static StreamLog openLog(SiteLayout layout, ControlStore store, Clock clock) {
    StreamLog log = StreamLog.open(layout.getLogFile(), clock);
    try {
      new FleetIdentity(store).checkLog(layout.getLogFile(), clock);
      return log;
    } catch (RuntimeException e) {
      log.close();
      throw e;
    }
  }

  /**
   * Fails if {@code replica} has a migration that is not in the signed chain. Call it after an
   * exchange of control records, because {@code control.db} can be older than {@code data.db}.
   */
  public void checkMigrationsAreSigned(Replica replica) {
    int version = replica.getSchema().getLatestVersion();
    new FleetIdentity(controlStore).checkReplica(replica);
    int signedVersion = controlStore.refreshView().getSchemaVersion();
    if (version > signedVersion) {
      throw new SynclineException(
          Text.format(
              "%s has schema version %d, and this site and its depot have signed migrations only up to version %d; sync with a depot that has the later ones, or, if the file is from another fleet, move it away and sync again",
              getDatabaseFile(), version, signedVersion));
    }
  }

  /** Installs the published migrations in {@code replica}, and applies them up to its pin. */
  public void applyMigrations(Replica replica) {
    installMigrations(replica);
    replica.applyPendingMigrations();
  }

  /**
   * Hands the feature level, the partition names and the published migrations to {@code replica},
   * which applies none.
   */
  public void installMigrations(Replica replica) {
    installMigrations(controlStore, replica);
  }

  /** Like {@link #installMigrations(Replica)}, for a site that is not open yet. */
  public static void installMigrations(ControlStore store, Replica replica) {
    ReplicaSchema schema = replica.getSchema();
    int knownVersion = schema.getLatestVersion();
    List<Migration> migrations =
        store.refreshView().getSchemaVersion() > knownVersion
            ? store.listMigrations(knownVersion)
            : List.of();
    FeatureLevelStore.raiseLevel(replica.getDatabase(), store.getView().getFeatureLevel());
    if (store.getView().isPartitioned()) {
      new PartitionStore(replica.getDatabase())
          .addNames(store.getView().getPartitionRecords().getNames());
    }
    // A snapshot has no blocks, even of a migration that it knows and has not applied.
    Stream<Migration> unapplied =
        IntStream.rangeClosed(schema.getVersion() + 1, knownVersion)
            .mapToObj(version -> schema.findMigration(version).orElseThrow());
    ResidualBlocks blocks = new ResidualBlocks(replica.getDatabase());
    Stream.concat(unapplied, migrations.stream())
        .forEach(migration -> blocks.copyMissingBlocks(migration, store::findResidualBlock));
    if (store.getIdentity().role() == Role.DEPOT
        && (schema.getVersion() < knownVersion || !migrations.isEmpty())) {
      DiscardedWriteStore.listAllAuthors(replica.getDatabase());
    }
    if (!migrations.isEmpty()) {
      replica.getDatabase().runInTransaction(() -> migrations.forEach(schema::addMigration));
    }
  }

  /** Returns the pipeline that replaces the contents of {@code replica}, which is this site's. */
  public RebuildPipeline createRebuildPipeline(Replica replica, RebuildPipeline.Scope scope) {
    return new RebuildPipeline(
        replica, createLogReplay(layout, controlStore, clock), this::installMigrations, scope);
  }

  /** Merges the entries of this site's log that {@code replica} lacks. Blocks. */
  public void mergeLog(Replica replica) {
    createLogReplay(layout, controlStore, clock).mergeLog(replica);
  }

  static LogReplay createLogReplay(SiteLayout layout, ControlStore store, Clock clock) {
    // The fleet keeps every range of a revoked depot that an unrevoked one holds.
    IntPredicate isDistrusted =
        store.getIdentity().role().isDepot() ? depotId -> false : store.getView()::isDistrusted;
    return new LogReplay(() -> openLog(layout, store, clock), isDistrusted);
  }

  /** Consumes a snapshot file to replace the missing or corrupt {@code data.db}, atomically. */
  public void installSnapshot(Path snapshotFile) {
    installSnapshot(snapshotFile, outbox -> {});
  }

  /** Calls {@code clockCheckRecorder} before it seals edits of a corrupt {@code data.db}. */
  public void installSnapshot(Path snapshotFile, Consumer<Outbox> clockCheckRecorder) {
    SnapshotInstaller.replaceDatabase(
        layout, snapshotFile, controlStore, clock, clockCheckRecorder);
  }

  @Override
  public synchronized void close() {
    controlStore.close();
    fileCopier.close();
    if (downloadSlot != null) {
      downloadSlot.releaseSlot();
      downloadSlot = null;
    }
    SiteOwnership.transferToOwner(layout.directory(), /* includesFiles= */ true);
  }

  SiteLayout getLayout() {
    return layout;
  }

  private static String findRemedy(SiteLayout layout) {
    if (Files.exists(layout.getSetupMarkerFile())) {
      return "its init, join or restore did not finish; run that command again";
    }
    if (Files.isRegularFile(layout.directory())) {
      return "it is a file; pass the directory that holds data.db";
    }
    if (Files.isDirectory(layout.directory()) && !Files.isExecutable(layout.directory())) {
      return "permission denied; run the command as the directory's owner";
    }
    return (Files.exists(layout.directory()) ? "it has no identity file" : "it does not exist")
        + "; create a site with 'syncline init' or 'syncline join'";
  }
}
