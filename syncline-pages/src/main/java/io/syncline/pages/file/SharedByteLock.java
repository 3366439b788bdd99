package io.syncline.pages.file;

import java.io.File;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Objects;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * A read lock that SQLite takes once and holds until the process's last connection closes. Only
 * Linux shows a process its own locks; elsewhere the lock is assumed to be held.
 */
final class SharedByteLock implements AutoCloseable {
  private static final Path DESCRIPTOR_DIRECTORY = Path.of("/proc/self/fd");
  private static final Path INFO_DIRECTORY = Path.of("/proc/self/fdinfo");

  private final Path file;
  private final boolean isWritable;
  private final long offset;
  private final @Nullable Object inode;

  /**
   * Matches the range of a lock on the file. Null if locks are not observable, or after closing.
   */
  private @Nullable Pattern rangePattern;

  /** The fdinfo file of the descriptor through which the lock was last held. */
  private @Nullable RandomAccessFile infoFile;

  /** The last content of that file that showed the lock. */
  private @Nullable String heldInfo;

  private final byte[] buffer = new byte[4096];

  SharedByteLock(Path file, boolean isWritable, long offset) throws IOException {
    this.file = file;
    this.isWritable = isWritable;
    this.offset = offset;
    inode = LockPreservingFile.readInode(file);
    if (Files.isDirectory(INFO_DIRECTORY)) {
      rangePattern =
          Pattern.compile("POSIX.*:" + Files.getAttribute(file, "unix:ino") + " (\\d+) (\\d+)");
      if (!isHeld(rangePattern)) {
        rangePattern = null;
      }
    }
  }

  boolean isObservable() {
    return rangePattern != null;
  }

  boolean isFileReplaced() {
    return inode != null && !hasSameInode(file);
  }

  /** Takes the lock again and returns true if it was released. */
  boolean restoreLock() throws IOException {
    if (rangePattern == null || isHeld(rangePattern)) {
      return false;
    }
    if (!isFileReplaced() && !LockPreservingFile.openFile(file, isWritable).tryLockShared(offset)) {
      throw new IOException("they were released, and another process holds an exclusive lock");
    }
    return true;
  }

  private boolean isHeld(Pattern pattern) throws IOException {
    if (showsLock(pattern)) {
      return true;
    }
    String[] candidates = DESCRIPTOR_DIRECTORY.toFile().list();
    if (candidates == null) {
      throw new IOException("cannot list " + DESCRIPTOR_DIRECTORY);
    }
    for (String candidate : candidates) {
      if (hasSameInode(DESCRIPTOR_DIRECTORY.resolve(candidate))
          && tryOpenInfo(candidate)
          && showsLock(pattern)) {
        return true;
      }
    }
    return false;
  }

  private boolean tryOpenInfo(String descriptor) throws IOException {
    closeInfo();
    File path = INFO_DIRECTORY.resolve(descriptor).toFile();
    try {
      infoFile = new RandomAccessFile(path, "r"); // Unlike a channel, it ignores an interrupt.
      return true;
    } catch (IOException e) {
      if (path.exists()) {
        throw e;
      }
      return false;
    }
  }

  private boolean showsLock(Pattern pattern) {
    if (infoFile == null) {
      return false;
    }
    try {
      infoFile.seek(0);
      String info =
          new String(buffer, 0, Math.max(0, infoFile.read(buffer)), StandardCharsets.US_ASCII);
      if (!info.equals(heldInfo)
          && pattern.matcher(info).results().noneMatch(this::containsOffset)) {
        return false;
      }
      heldInfo = info;
      return true;
    } catch (IOException e) {
      return false; // The descriptor was closed.
    }
  }

  private boolean containsOffset(MatchResult range) {
    return Long.parseLong(range.group(1)) <= offset && offset <= Long.parseLong(range.group(2));
  }

  private void closeInfo() throws IOException {
    if (infoFile != null) {
      infoFile.close();
      infoFile = null;
    }
  }

  private boolean hasSameInode(Path path) {
    try {
      return Objects.equals(inode, LockPreservingFile.readInode(path));
    } catch (IOException e) {
      return false;
    }
  }

  @Override
  public void close() throws IOException {
    rangePattern = null;
    closeInfo();
  }
}
