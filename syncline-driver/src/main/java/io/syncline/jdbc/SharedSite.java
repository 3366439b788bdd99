package io.syncline.jdbc;

import io.syncline.core.SynclineException;
import io.syncline.core.schema.Catalog;
import io.syncline.core.time.Clock;
import io.syncline.core.util.Text;
import io.syncline.storage.Replica;
import io.syncline.storage.batch.CorrectionWaitStore;
import io.syncline.storage.conflict.Conflicts;
import io.syncline.storage.feed.ChangeTracker;
import io.syncline.storage.inspect.ReplicaStatus;
import io.syncline.storage.merge.MergeResult;
import io.syncline.storage.migration.PinOverride;
import io.syncline.storage.migration.ReplicaSchema;
import io.syncline.sync.site.PinFile;
import io.syncline.sync.site.Site;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * What the connections and {@link Syncline} handles of one directory share in a process: the clock
 * sampler and the background sync. Reference-counted and thread-safe.
 */
final class SharedSite {
  private static final Duration CORRECTION_TIMEOUT = Duration.ofSeconds(20);
  private static final Duration CORRECTION_POLL_INTERVAL = Duration.ofSeconds(1);

  private static final Logger LOGGER = LoggerFactory.getLogger(SharedSite.class);
  private static final long SAMPLE_INTERVAL_MILLIS = 1_000;

  /** Rows changed, outbox rows included, between commit points. That is about 200 edits. */
  private static final long COMMIT_POINT_CHANGE_COUNT = 1_000;

  private record Key(Path databaseFile, Clock clock) {}

  /** Guards itself and every {@link #referenceCount}. */
  private static final Map<Key, SharedSite> OPEN_SITES = new HashMap<>();

  private final Key key;
  private final Path directory;
  private final AtomicLong changesSinceCommitPoint = new AtomicLong();
  private final ScheduledExecutorService sampler;

  /** Guarded by {@code this}. */
  private SharedDatabase database;

  private volatile @Nullable BackgroundSync sync;
  private int referenceCount;
  private boolean isClosed;

  private SharedSite(Key key, Path directory) {
    SqliteVersion.checkVersion();
    this.key = key;
    this.directory = directory;
    database = new SharedDatabase(directory, key.databaseFile, key.clock);
    sampler =
        Executors.newSingleThreadScheduledExecutor(task -> createDaemon(task, "syncline-clock"));
    var unused =
        sampler.scheduleWithFixedDelay(
            this::maintainOutbox,
            SAMPLE_INTERVAL_MILLIS,
            SAMPLE_INTERVAL_MILLIS,
            TimeUnit.MILLISECONDS);
  }

  /** Returns the open site for {@code directory}. The caller must {@link #release} it once. */
  static SharedSite acquire(Path directory, Clock clock) {
    Key key = new Key(findDatabaseFile(directory, clock), clock);
    synchronized (OPEN_SITES) {
      SharedSite site = OPEN_SITES.computeIfAbsent(key, unused -> new SharedSite(key, directory));
      site.referenceCount++;
      return site;
    }
  }

  void release() {
    synchronized (OPEN_SITES) {
      if (--referenceCount > 0) {
        return;
      }
      OPEN_SITES.remove(key);
    }
    sampler.shutdown();
    try {
      BackgroundSync openSync = sync;
      if (openSync != null) {
        openSync.close();
      }
    } finally {
      closeReplica();
    }
  }

  static Thread createDaemon(Runnable task, String name) {
    Thread thread = new Thread(task, name);
    thread.setDaemon(true);
    return thread;
  }

  /** Returns the open {@code data.db}, after reopening it if another file has taken its path. */
  synchronized SharedDatabase getDatabase() {
    if (!isClosed && database.getLockMonitor().isDatabaseReplaced()) {
      try (SharedDatabase unused = replaceDatabase()) {
        findOpenSync()
            .ifPresent(
                openSync ->
                    database.useReplica(
                        replica ->
                            openSync
                                .getTracker()
                                .reportChanges(
                                    replica.getSchema().getSiteContext(),
                                    /* isFileReplaced= */ true)));
      }
    }
    return database;
  }

  private SharedDatabase replaceDatabase() {
    SharedDatabase previous = database;
    database = new SharedDatabase(directory, key.databaseFile, key.clock);
    return previous;
  }

  private Optional<BackgroundSync> findOpenSync() {
    return Optional.ofNullable(sync).filter(unused -> !sampler.isShutdown());
  }

  void addListener(SiteListener listener) {
    BackgroundSync openSync = getSync();
    getDatabase().useReplica(replica -> openSync.addListener(listener, replica));
  }

  /** Reports what another process has merged. It never waits for the write lock. */
  private void pollChanges(ChangeTracker tracker) {
    getDatabase()
        .useReplica(
            replica ->
                tracker.reportChanges(
                    replica.getSchema().getSiteContext(),
                    replica.getDatabase()::runOptionalTransaction));
  }

  Path getDatabaseFile() {
    return key.databaseFile;
  }

  Clock getClock() {
    return key.clock;
  }

  /**
   * Pins the site, then applies the migrations and held edits up to the pin that it has received.
   */
  void pinSchema(int version) {
    if (getDatabase().queryReplica(replica -> isPinned(replica, version))) {
      return;
    }
    try (Replica replica = Replica.open(key.databaseFile, key.clock)) {
      findOpenSync().ifPresent(openSync -> openSync.trackChanges(replica));
      pinSchema(replica, version);
    }
  }

  /** Leaves a failed compatible migration to sync, because each retry needs the write lock. */
  private static boolean isPinned(Replica replica, int version) {
    ReplicaSchema schema = replica.getSchema();
    int pin = schema.findCompatibleVersion(version);
    return schema.getApplicationVersion() == version
        && schema.getPin().equals(OptionalInt.of(pin))
        && (schema.getVersion() == pin
            || (schema.getVersion() >= version && schema.getMigrationFailure().isPresent()))
        && PinOverride.findWarning(replica.getDatabase()).isEmpty();
  }

  private void pinSchema(Replica replica, int version) {
    ReplicaSchema schema = replica.getSchema();
    schema.pinApplication(version);
    PinFile.confirmPin(replica);
    if (schema.getVersion() < schema.findCompatibleVersion(version)) {
      try (Site site = Site.open(directory, key.clock)) {
        site.applyMigrations(replica);
      }
      MergeResult result;
      do {
        result = replica.replayBatches();
      } while (result.hasProgress());
    }
  }

  /**
   * Throws unless the site has at least {@code version}, if necessary after one sync, which {@code
   * canSync} or a running sync allows.
   */
  void requireSchema(int version, boolean canSync) {
    if (version == 0 || getCatalog().getVersion() >= version) {
      return;
    }
    BackgroundSync openSync = sync;
    String cause =
        "that version has not arrived; add sync=true to the URL or call startSync(), or run `syncline sync`";
    if (canSync || (openSync != null && openSync.isWatching())) {
      try {
        syncUntilCorrected(version);
        cause = "its depot does not have that version; publish it with `syncline migrate`";
      } catch (CompletionException e) {
        cause = "its sync failed: " + Objects.requireNonNullElse(e.getCause(), e).getMessage();
      }
    }
    int siteVersion = getCatalog().getVersion();
    if (siteVersion < version) {
      throw new SynclineException(
          Text.format(
              "the application needs schemaVersion=%d, and the site is at version %d: %s",
              version,
              siteVersion,
              getDatabase()
                  .queryReplica(
                      replica ->
                          replica
                              .findCorrectionWait()
                              .map(CorrectionWaitStore.Wait::describeWait)
                              .or(replica.getSchema()::getMigrationFailure))
                  .orElse(cause)));
    }
  }

  /** Syncs once, and again while a migration up to {@code version} awaits corrections. */
  private void syncUntilCorrected(int version) {
    long startNanos = key.clock.getMonotonicNanos();
    while (getSync().syncOnce().join().schemaVersion() < version
        && getDatabase().queryReplica(Replica::findCorrectionWait).isPresent()
        && key.clock.getMonotonicNanos() - startNanos < CORRECTION_TIMEOUT.toNanos()) {
      LockSupport.parkNanos(CORRECTION_POLL_INTERVAL.toNanos());
    }
  }

  Catalog getCatalog() {
    return getDatabase().queryReplica(replica -> replica.getSchema().getCatalog());
  }

  List<String> queryTexts(String sql, String... parameters) {
    return getDatabase()
        .queryReplica(
            replica ->
                replica
                    .getDatabase()
                    .queryList(sql, row -> row.getString(0), (Object[]) parameters));
  }

  ReplicaStatus getStatus() {
    return getDatabase().queryReplica(Replica::getStatus);
  }

  long queryConflicts(ToLongFunction<Conflicts> query) {
    return getDatabase()
        .queryReplica(replica -> query.applyAsLong(new Conflicts(replica.getDatabase())));
  }

  /** Loads the network stack on first use. */
  synchronized BackgroundSync getSync() {
    if (sync == null) {
      sync = new BackgroundSync(Site.open(directory, key.clock), new ConflictMonitor(this));
    }
    return sync;
  }

  void recordCommit(long changeCount) {
    changesSinceCommitPoint.addAndGet(changeCount);
    BackgroundSync openSync = sync;
    if (openSync != null) {
      openSync.notifyLocalCommit();
    }
  }

  /** Returns whether a commit point is due, which the caller then records. */
  boolean claimCommitPoint() {
    return changesSinceCommitPoint.get() >= COMMIT_POINT_CHANGE_COUNT
        && changesSinceCommitPoint.getAndSet(0) >= COMMIT_POINT_CHANGE_COUNT;
  }

  private void maintainOutbox() {
    try {
      getDatabase().runMaintenance();
      findOpenSync()
          .map(BackgroundSync::getTracker)
          .filter(ChangeTracker::isTracking)
          .ifPresent(this::pollChanges);
    } catch (SynclineException e) {
      LOGGER.warn("cannot maintain the outbox; the next interval retries: {}", e.getMessage());
    }
  }

  private synchronized void closeReplica() {
    isClosed = true;
    database.close();
  }

  private static Path findDatabaseFile(Path directory, Clock clock) {
    try {
      return directory.resolve("data.db").toRealPath();
    } catch (IOException e) {
      // The site layer knows why the file is missing, and throws with the remedy.
      try (Site site = Site.open(directory, clock);
          Replica replica = site.openReplica()) {
        return replica.getDatabase().getFile();
      }
    }
  }
}
