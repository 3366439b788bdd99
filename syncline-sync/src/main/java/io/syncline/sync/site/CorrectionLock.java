package io.syncline.sync.site;

import io.syncline.sync.files.DurableFiles;
import io.syncline.sync.files.FileFailures;
import io.syncline.sync.files.FileLocks;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.function.Consumer;

/**
 * Lets one process at a time correct late edits. A run reads the queued parts outside a
 * transaction, and the commit of another run would delete them.
 */
public final class CorrectionLock {
  private CorrectionLock() {}

  /**
   * Runs {@code correction} under the lock, with a scratch directory. Returns false without running
   * it if another process has the lock, unless {@code waitsForLock}.
   */
  public static boolean runCorrection(Site site, boolean waitsForLock, Consumer<Path> correction) {
    Path file = site.getSnapshotDirectory().resolve("correction.lock");
    try {
      DurableFiles.createPrivateDirectory(site.getSnapshotDirectory());
      try (FileChannel lock =
          waitsForLock ? FileLocks.awaitLock(file) : FileLocks.tryLockFile(file)) {
        if (lock == null) {
          return false;
        }
        // The site's owner must be able to lock a file that root has created.
        var unused = file.toFile().setWritable(true, /* ownerOnly= */ false);
        try (ScratchDirectory scratch = ScratchDirectory.createForExport(site)) {
          correction.accept(scratch.path());
        }
        return true;
      }
    } catch (IOException e) {
      throw FileFailures.describeFailure("lock", file, e);
    }
  }
}
