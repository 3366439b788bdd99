package io.syncline.sync.files;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.channels.OverlappingFileLockException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;

/** Locks that the operating system releases when their process ends. */
public final class FileLocks {
  private static final long LOCK_RETRY_NANOS = TimeUnit.MILLISECONDS.toNanos(50);

  /** Closing any channel of a file releases the process's POSIX lock, so none is opened twice. */
  private static final Map<Object, FileChannel> CHANNELS_BY_FILE_KEY = new HashMap<>();

  private FileLocks() {}

  /**
   * Creates and locks {@code file} until the result is closed. Returns null if this or another
   * process has locked it.
   */
  public static synchronized @Nullable FileChannel tryLockFile(Path file) throws IOException {
    for (FileChannel channel : List.copyOf(CHANNELS_BY_FILE_KEY.values())) {
      if (!channel.isOpen()) {
        channel.close(); // Waits for a close that another thread has begun.
        CHANNELS_BY_FILE_KEY.values().remove(channel);
      }
    }
    if (Files.exists(file) && CHANNELS_BY_FILE_KEY.containsKey(readFileKey(file))) {
      return null;
    }
    FileChannel channel =
        FileChannel.open(file, StandardOpenOption.CREATE, StandardOpenOption.WRITE);
    boolean isLocked = false;
    try {
      if (channel.tryLock() != null) {
        CHANNELS_BY_FILE_KEY.put(readFileKey(file), channel);
        isLocked = true;
      }
      return isLocked ? channel : null;
    } catch (OverlappingFileLockException | NoSuchFileException e) {
      return null; // Another class loader has the lock, or its holder has just deleted the file.
    } finally {
      if (!isLocked) {
        channel.close();
      }
    }
  }

  /** Like {@link #tryLockFile}, but waits until the file is unlocked. */
  public static FileChannel awaitLock(Path lockFile) throws IOException {
    while (!Thread.currentThread().isInterrupted()) {
      FileChannel channel = FileLocks.tryLockFile(lockFile);
      if (channel != null) {
        return channel;
      }
      LockSupport.parkNanos(LOCK_RETRY_NANOS);
    }
    throw new IOException("interrupted while waiting for " + lockFile);
  }

  private static Object readFileKey(Path file) throws IOException {
    Object inode = Files.readAttributes(file, BasicFileAttributes.class).fileKey();
    return inode != null ? inode : file.toRealPath();
  }
}
