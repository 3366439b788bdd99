package io.syncline.sync.files;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.channels.OverlappingFileLockException;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import org.jspecify.annotations.Nullable;

/** Locks that the operating system releases when their process ends. */
public final class FileLocks {
  private FileLocks() {}

  /** Creates and locks {@code file} until the result is closed. Returns null if it is locked. */
  public static @Nullable FileChannel tryLockFile(Path file) throws IOException {
    FileChannel channel =
        FileChannel.open(file, StandardOpenOption.CREATE, StandardOpenOption.WRITE);
    boolean isLocked = false;
    try {
      isLocked = channel.tryLock() != null;
      return isLocked ? channel : null;
    } catch (OverlappingFileLockException e) {
      return null;
    } finally {
      if (!isLocked) {
        channel.close();
      }
    }
  }
}
