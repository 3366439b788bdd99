package io.syncline.sync.site;

import io.syncline.storage.sqlite.DatabaseFiles;
import io.syncline.sync.files.FileFailures;
import io.syncline.sync.files.FileLocks;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/**
 * The exclusive use of one download file, from the first chunk until it is merged. Two processes
 * that shared a file would mix chunks of different snapshots. The first slot's file outlives its
 * process, so that the next one resumes it.
 */
record DownloadSlot(Path file, Path lockFile, FileChannel lockChannel, boolean isFirst) {
  /** Closing any channel of a file releases the process's POSIX lock, so none is opened twice. */
  private static final Set<Path> CLAIMED_LOCK_FILES = ConcurrentHashMap.newKeySet();

  static DownloadSlot claimSlot(SiteLayout layout) {
    try {
      Path directory = Files.createDirectories(layout.getSnapshotDirectory()).toRealPath();
      for (int index = 0; ; index++) {
        Path lockFile = directory.resolve("download-" + index + ".lock");
        FileChannel channel = tryLockFile(lockFile);
        if (channel != null) {
          Path first = layout.getDownloadFile();
          Path file = index == 0 ? first : first.resolveSibling("download-" + index + ".db");
          return new DownloadSlot(file, lockFile, channel, index == 0);
        }
      }
    } catch (IOException e) {
      throw FileFailures.describeFailure("lock a file in", layout.getSnapshotDirectory(), e);
    }
  }

  void releaseSlot() {
    try (lockChannel) {
      if (!isFirst) {
        DatabaseFiles.deleteDatabase(file);
      }
    } catch (IOException e) {
      throw FileFailures.describeFailure("close", lockFile, e);
    } finally {
      CLAIMED_LOCK_FILES.remove(lockFile);
    }
  }

  private static @Nullable FileChannel tryLockFile(Path lockFile) throws IOException {
    if (!CLAIMED_LOCK_FILES.add(lockFile)) {
      return null;
    }
    FileChannel channel = null;
    try {
      channel = FileLocks.tryLockFile(lockFile);
      return channel;
    } finally {
      if (channel == null) {
        CLAIMED_LOCK_FILES.remove(lockFile);
      }
    }
  }
}
