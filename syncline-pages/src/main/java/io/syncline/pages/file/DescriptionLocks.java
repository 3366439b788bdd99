package io.syncline.pages.file;

import com.sun.jna.Function;
import com.sun.jna.LastErrorException;
import com.sun.jna.Memory;
import com.sun.jna.Native;
import com.sun.jna.NativeLibrary;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Set;
import org.slf4j.LoggerFactory;

/**
 * A descriptor for Linux's open-file-description locks, which Java cannot take. Closing another
 * descriptor of the file does not release them. Thread-safe.
 */
final class DescriptionLocks implements AutoCloseable {
  /** The constants and the layout below are those of these architectures. */
  private static final Set<String> ARCHITECTURES = Set.of("amd64", "aarch64");

  private static final int O_RDWR = 2;
  private static final int O_CLOEXEC = 0x80000;
  private static final int F_SETLK = 6;
  private static final int F_OFD_SETLK = 37;
  private static final short F_RDLCK = 0;
  private static final short F_WRLCK = 1;
  private static final short F_UNLCK = 2;
  private static final int EAGAIN = 11;
  private static final int EACCES = 13;

  /** struct flock: l_type i16, l_whence i16, l_start i64, l_len i64, l_pid i32. */
  private static final int FLOCK_BYTES = 32;

  private static final int START_OFFSET = 8;
  private static final int LENGTH_OFFSET = 16;

  private final int descriptor;

  DescriptionLocks(Path file, boolean isWritable) throws IOException {
    try {
      int flags = O_CLOEXEC | (isWritable ? O_RDWR : 0);
      descriptor = getFunction("open").invokeInt(new Object[] {file.toString(), flags});
    } catch (LastErrorException e) {
      throw new IOException("cannot open " + file, e);
    }
  }

  /** Returns whether this is a supported platform on which JNA's native library loads. */
  static boolean isSupported() {
    try {
      return System.getProperty("os.name").equals("Linux")
          && ARCHITECTURES.contains(System.getProperty("os.arch"))
          && Native.POINTER_SIZE == Long.BYTES;
    } catch (LinkageError e) {
      LoggerFactory.getLogger(DescriptionLocks.class).debug("cannot load JNA", e);
      return false;
    }
  }

  /**
   * Replaces the process's POSIX write lock on the byte at {@code offset}. The two kinds conflict
   * even within a process, so the lock passes through read locks, which exclude writers as well. It
   * stays one if another process takes a read lock in between.
   */
  boolean tryReplaceProcessLock(long offset) throws IOException {
    if (!trySetLock(F_SETLK, F_RDLCK, offset, 1) || !tryLockShared(offset)) {
      return false;
    }
    setProcessLock(offset, /* isLocked= */ false);
    try {
      trySetLock(F_OFD_SETLK, F_WRLCK, offset, 1);
    } catch (IOException e) {
      // The caller releases every lock after an exception, and this read lock is the only one left.
      LoggerFactory.getLogger(DescriptionLocks.class).debug("cannot upgrade offset={}", offset, e);
    }
    return true;
  }

  /** Takes or releases a POSIX read lock on the byte at {@code offset}. */
  void setProcessLock(long offset, boolean isLocked) throws IOException {
    trySetLock(F_SETLK, isLocked ? F_RDLCK : F_UNLCK, offset, 1);
  }

  /** Returns false if any POSIX lock, even this process's, is a write lock on that byte. */
  boolean tryLockShared(long offset) throws IOException {
    return trySetLock(F_OFD_SETLK, F_RDLCK, offset, 1);
  }

  /** Releases every open-file-description lock, and no POSIX lock. */
  void unlockAll() throws IOException {
    trySetLock(F_OFD_SETLK, F_UNLCK, 0, 0);
  }

  private boolean trySetLock(int command, short type, long offset, long length) throws IOException {
    try (Memory lock = new Memory(FLOCK_BYTES)) {
      lock.clear();
      lock.setShort(0, type);
      lock.setLong(START_OFFSET, offset);
      lock.setLong(LENGTH_OFFSET, length);
      getFunction("fcntl").invokeInt(new Object[] {descriptor, command, lock});
      return true;
    } catch (LastErrorException e) {
      if (e.getErrorCode() == EAGAIN || e.getErrorCode() == EACCES) {
        return false;
      }
      throw new IOException("fcntl failed: command=" + command + ", offset=" + offset, e);
    }
  }

  private static Function getFunction(String name) {
    return NativeLibrary.getProcess().getFunction(name, Function.THROW_LAST_ERROR);
  }

  /** Also releases all of the process's POSIX locks on the file. */
  @Override
  public void close() {
    getFunction("close").invokeInt(new Object[] {descriptor});
  }
}
