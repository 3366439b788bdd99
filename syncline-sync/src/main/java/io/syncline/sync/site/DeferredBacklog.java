package io.syncline.sync.site;

import io.syncline.core.SynclineException;
import io.syncline.storage.Replica;
import io.syncline.storage.log.StreamLog;
import io.syncline.storage.log.VersionVector;
import io.syncline.sync.files.FileLocks;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;

/**
 * Lets a command make the site's running process merge a backlog that it defers. That process locks
 * {@code backlog.lock} meanwhile, and the command creates {@code backlog.request}. Not thread-safe.
 */
public final class DeferredBacklog implements AutoCloseable {
  private static final long POLL_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

  private final Path lockFile;
  private final Path requestFile;
  private @Nullable FileChannel lock;

  public DeferredBacklog(Site site) {
    lockFile = site.getDirectory().resolve("backlog.lock");
    requestFile = site.getDirectory().resolve("backlog.request");
  }

  /** Returns false if a command awaits the backlog, or if another process has the lock. */
  public boolean tryDefer() {
    try {
      if (lock == null) {
        lock = FileLocks.tryLockFile(lockFile);
      }
      return lock != null && !Files.deleteIfExists(requestFile);
    } catch (IOException e) {
      return false; // A merge needs neither file.
    }
  }

  /** Returns when {@code replica} has merged the present log, or no process defers any of it. */
  public static void awaitMerge(Site site, Replica replica) {
    DeferredBacklog backlog = new DeferredBacklog(site);
    try {
      if (backlog.isDeferred()) {
        backlog.requestMerge(site, replica);
      }
    } catch (IOException e) {
      throw new SynclineException("cannot request a merge in " + site.getDirectory() + ": " + e, e);
    }
  }

  private void requestMerge(Site site, Replica replica) throws IOException {
    VersionVector heads;
    try (StreamLog log = site.openLog()) {
      heads = log.getBatchHeads().restrictTo(replica.getSubscription());
    }
    while (!replica.getAppliedVector().covers(heads) && isDeferred()) {
      Files.write(requestFile, new byte[0]);
      LockSupport.parkNanos(POLL_NANOS);
    }
    Files.deleteIfExists(requestFile);
  }

  private boolean isDeferred() throws IOException {
    if (!Files.exists(lockFile)) {
      return false;
    }
    try (FileChannel probe = FileLocks.tryLockFile(lockFile)) {
      return probe == null;
    }
  }

  /** Declares that nothing is deferred any longer. The instance stays usable. */
  @Override
  public void close() {
    try (FileChannel unused = lock) {
      lock = null;
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
