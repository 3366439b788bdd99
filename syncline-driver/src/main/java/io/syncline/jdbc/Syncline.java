package io.syncline.jdbc;

import io.syncline.core.SynclineException;
import io.syncline.core.time.Clock;
import io.syncline.storage.Replica;
import io.syncline.storage.capture.Violations;
import io.syncline.storage.inspect.ReplicaStatus;
import io.syncline.storage.inspect.Violation;
import io.syncline.sync.device.SyncResult;
import io.syncline.sync.site.Site;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * A site embedded in an application. Thread-safe. Sync is shared with every other handle and {@code
 * jdbc:syncline:} connection to the directory in this process, and ends when the last one closes.
 *
 * <pre>{@code
 * try (Syncline site = Syncline.open(Path.of("laptop"), 12)) {
 *   site.startSync();
 *   try (Connection connection = site.openConnection()) { ... }
 * }
 * }</pre>
 *
 * <p>Methods other than {@link #openConnection} report failures as {@link
 * io.syncline.core.SynclineException}.
 */
public final class Syncline implements AutoCloseable {
  private final Path directory;
  private final SharedSite site;

  /** The least version on which a connection opens. */
  private final int schemaVersion;

  private final List<SiteListener> listeners = new ArrayList<>();
  private volatile boolean isClosed;

  private Syncline(Path directory, int schemaVersion) {
    this.schemaVersion = schemaVersion;
    this.directory = directory;
    site = SharedSite.acquire(directory, Clock.SYSTEM);
  }

  /** Opens a directory created by {@code syncline init} or {@code syncline join}. */
  public static Syncline open(Path directory) {
    return new Syncline(directory, 0);
  }

  /** Opens a site and pins it to the schema version that the application was built for. */
  public static Syncline open(Path directory, int schemaVersion) {
    Syncline handle = new Syncline(directory, schemaVersion);
    try {
      handle.site.pinSchema(schemaVersion);
      return handle;
    } catch (RuntimeException e) {
      handle.close();
      throw e;
    }
  }

  /**
   * Opens a connection that the caller closes. Fails if the site lacks the handle's schema version,
   * and a started sync does not bring it.
   */
  public Connection openConnection() throws SQLException {
    try {
      getOpenSite().requireSchema(schemaVersion, /* canSync= */ false);
    } catch (SynclineException e) {
      throw new SQLException(e.getMessage(), e);
    }
    return SynclineConnection.open(
        ConnectionOptions.createDefault(directory), getOpenSite().getClock(), schemaVersion);
  }

  /** Syncs continuously, reconnecting after every failure. Returns at once. */
  public void startSync() {
    getOpenSite().getSync().startWatching();
  }

  /** Disconnects, and fails unfinished rounds. Local reads and writes go on. */
  public void stopSync() {
    getOpenSite().getSync().stopNode();
  }

  /**
   * Runs one round, with or without {@link #startSync}. It covers every earlier commit. It fails if
   * received edits cannot apply, so its result has no {@code pullProblem}.
   */
  public CompletableFuture<SyncResult> syncOnce() {
    return getOpenSite().getSync().syncOnce();
  }

  /** Adds a listener until it is removed or this handle closes. */
  public synchronized void addListener(SiteListener listener) {
    getOpenSite().addListener(listener);
    listeners.add(listener);
  }

  public synchronized void removeListener(SiteListener listener) {
    if (listeners.remove(listener)) {
      site.getSync().removeListener(listener);
    }
  }

  public ReplicaStatus getStatus() {
    return getOpenSite().getStatus();
  }

  /** Returns up to {@code maxCount} merged rows that break a constraint. It scans the tables. */
  public List<Violation> listViolations(int maxCount) {
    try (Site opened = Site.open(directory, getOpenSite().getClock());
        Replica replica = opened.openReplica()) {
      return new Violations(replica.getDatabase(), replica.getSchema().getCatalog())
          .listViolations(maxCount);
    }
  }

  @Override
  public synchronized void close() {
    if (!isClosed) {
      isClosed = true;
      List.copyOf(listeners).forEach(this::removeListener);
      site.release();
    }
  }

  private SharedSite getOpenSite() {
    if (isClosed) {
      throw new IllegalStateException("the Syncline handle for " + directory + " is closed");
    }
    return site;
  }
}
