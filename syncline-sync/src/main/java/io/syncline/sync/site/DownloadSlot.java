package io.syncline.sync.site;

import io.syncline.pages.sqlite.DatabaseFiles;
import io.syncline.sync.files.DurableFiles;
import io.syncline.sync.files.FileFailures;
import io.syncline.sync.files.FileLocks;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Path;

/**
 * The exclusive use of one download file, from the first chunk until it is merged. Two processes
 * that shared a file would mix chunks of different snapshots. The first slot's file outlives its
 * process, so that the next one resumes it.
 */
record DownloadSlot(Path file, Path lockFile, FileChannel lockChannel, boolean isFirst) {
  static DownloadSlot claimSlot(SiteLayout layout) {
    try {
      DurableFiles.createPrivateDirectory(layout.getSnapshotDirectory());
      Path directory = layout.getSnapshotDirectory().toRealPath();
      for (int index = 0; ; index++) {
        Path lockFile = directory.resolve("download-" + index + ".lock");
        FileChannel channel = FileLocks.tryLockFile(lockFile);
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
    }
  }
}
