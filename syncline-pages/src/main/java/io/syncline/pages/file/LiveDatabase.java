package io.syncline.pages.file;

import io.syncline.core.SynclineException;
import io.syncline.core.time.Clock;
import io.syncline.pages.sqlite.Database;
import io.syncline.pages.sqlite.StorageException;
import java.io.IOException;
import java.nio.channels.ClosedChannelException;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.Deque;
import org.jspecify.annotations.Nullable;

/** The connections, files and buffers that a page writer keeps between its transactions. */
public final class LiveDatabase implements AutoCloseable {
  private final Deque<AutoCloseable> resources = new ArrayDeque<>();
  private final CommittedFrames committedFrames = new CommittedFrames();
  private final Path file;
  private final Clock clock;
  private final WalSettings settings;
  private final Database lockConnection;
  private final Database pinConnection;
  private final Database sqlConnection;
  private final Database mutexConnection;
  private final PositionalFile mainFile;
  private final PositionalFile wal;
  private final WalIndex walIndex;
  private final WalWriteback writeback;
  private @Nullable FrameQueue frameQueue;

  /** Opens {@code databaseFile}, which must exist and be in WAL mode. */
  public LiveDatabase(Path databaseFile, Clock clock, WalSettings settings) {
    this.clock = clock;
    this.settings = settings;
    try {
      file = databaseFile.toRealPath();
      sqlConnection = addResource(Database.openWithoutSchema(file, clock));
      pinConnection = addResource(Database.openWithoutSchema(file, clock));
      lockConnection = addResource(Database.openWithoutSchema(file, clock));
      // From its first read on, the connection keeps clients from deleting -wal and -shm.
      lockConnection.readSchemaCookie();
      lockConnection.executeScript("PRAGMA busy_timeout = 0; PRAGMA wal_autocheckpoint = 0");
      sqlConnection.executeScript("PRAGMA wal_autocheckpoint = 0");
      Path walFile = getSibling("-wal");
      Path indexFile = getSibling("-shm");
      wal = addFile(walFile, ChannelFile.openWal(walFile));
      writeback = new WalWriteback(walFile, settings.writebackExecutor());
      walIndex = new WalIndex(addFile(indexFile, LockPreservingFile.openFile(indexFile, true)));
      mainFile = addFile(file, LockPreservingFile.openFile(file, false));
      mutexConnection = addResource(Database.createWithRollbackJournal(getSibling("-mutex")));
      mutexConnection.executeScript("PRAGMA journal_mode = MEMORY; PRAGMA busy_timeout = 0");
    } catch (IOException | StorageException e) {
      close();
      throw new PageWriteAbortedException("cannot open the database and its WAL", e);
    }
  }

  /** Returns a connection for reading the schema. Threads synchronize on it. */
  public Database getSqlConnection() {
    return sqlConnection;
  }

  Path getFile() {
    return file;
  }

  Clock getClock() {
    return clock;
  }

  WalSettings getSettings() {
    return settings;
  }

  PositionalFile getMainFile() {
    return mainFile;
  }

  PositionalFile getWal() {
    return wal;
  }

  WalIndex getWalIndex() {
    return walIndex;
  }

  CommittedFrames getCommittedFrames() {
    return committedFrames;
  }

  WriteLock createWriteLock() {
    return new WriteLock(lockConnection, clock, this::isCheckpointRunning);
  }

  private boolean isCheckpointRunning() {
    synchronized (sqlConnection) {
      return !sqlConnection.checkpointWal();
    }
  }

  SnapshotPin createSnapshotPin() {
    return new SnapshotPin(mutexConnection, pinConnection, sqlConnection);
  }

  /** The page size cannot change while a connection has the database open in WAL mode. */
  FrameQueue getFrameQueue(int pageSize) {
    if (frameQueue == null) {
      frameQueue = FrameQueue.acquireQueue(pageSize, settings.bufferSize());
    }
    return frameQueue;
  }

  /** Uses the generator of the WAL's salts, which starts faster than SecureRandom. */
  long drawRandomSeed() {
    return mutexConnection.queryLong("SELECT random()");
  }

  /** Returns the last commit, which must continue {@code snapshot}. Requires the write lock. */
  WalState readStateAfter(WalState snapshot) throws IOException {
    WalState state = walIndex.readState();
    if (state.salts() != snapshot.salts() || state.frameCount() < snapshot.frameCount()) {
      throw new PageWriteAbortedException(
          "the WAL no longer contains the snapshot at frameCount=" + snapshot.frameCount());
    }
    return state;
  }

  /** A failed fsync may have lost clients' commits too, so it is reported and is not an abort. */
  void syncWal() throws ClosedChannelException {
    try {
      wal.syncFile();
    } catch (ClosedChannelException e) {
      throw e;
    } catch (IOException e) {
      throw createSyncError(e);
    }
  }

  /** Starts a sync in the background unless one is running, and calls {@code listener} after it. */
  void requestWriteback(Runnable listener) {
    writeback.requestSync(listener);
  }

  void checkWriteback() {
    try {
      writeback.throwFailure();
    } catch (IOException e) {
      throw createSyncError(e);
    }
  }

  private SynclineException createSyncError(IOException cause) {
    return new SynclineException(
        file + ": cannot sync the WAL: " + cause + "; check that the disk works and has free space",
        cause);
  }

  private Path getSibling(String suffix) {
    return file.resolveSibling(file.getFileName() + suffix);
  }

  private Database addResource(Database connection) {
    resources.push(connection);
    return connection;
  }

  private PositionalFile addFile(Path path, PositionalFile openFile) {
    resources.push(openFile::releaseFile);
    return settings.fileDecorator().apply(path, openFile);
  }

  @Override
  public void close() {
    if (frameQueue != null) {
      FrameQueue.releaseQueue(frameQueue);
      frameQueue = null;
    }
    resources.addLast(LockPreservingFile::closeUnlinkedFiles);
    Exception failure = null;
    while (!resources.isEmpty()) {
      try {
        resources.pop().close();
      } catch (Exception e) {
        failure = e;
      }
    }
    if (failure != null) {
      throw new SynclineException("cannot close the page writer: " + failure, failure);
    }
  }
}
