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
    return runLocked(site, "correction.lock", waitsForLock, correction);
  }

  /** Like {@link #runCorrection}, under the lock of the reviews, which does not exclude a run. */
  public static boolean runReview(Site site, boolean waitsForLock, Consumer<Path> review) {
    return runLocked(site, "review.lock", waitsForLock, review);
  }

  /** Like {@link #runCorrection}, under both locks. */
  public static boolean runCorrectionAndReview(
      Site site, boolean waitsForLock, Consumer<Path> work) {
    boolean[] hasRun = {false};
    runReview(site, waitsForLock, unused -> hasRun[0] = runCorrection(site, waitsForLock, work));
    return hasRun[0];
  }

  private static boolean runLocked(
      Site site, String lockName, boolean waitsForLock, Consumer<Path> work) {
    Path file = site.getSnapshotDirectory().resolve(lockName);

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
          work.accept(scratch.path());
        }
        return true;
      }
    } catch (IOException e) {
      throw FileFailures.describeFailure("lock", file, e);
    }
  }
}
