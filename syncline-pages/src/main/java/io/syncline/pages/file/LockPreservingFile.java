package io.syncline.pages.file;

import io.syncline.pages.sqlite.LockWait;
import java.io.EOFException;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.channels.FileLock;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;

/**
 * A file on which SQLite holds locks. On POSIX, closing any descriptor of a file releases all of
 * the process's locks on it, so the descriptors stay open and reachable until the file is unlinked.
 * No interruptible thread reads or writes them through a FileChannel, which an interrupt closes.
 */
final class LockPreservingFile implements PositionalFile {
  private static final int MAX_DESCRIPTOR_COUNT = 8;
  private static final Map<Object, LockPreservingFile> FILES_BY_INODE = new HashMap<>();
  private static final AtomicInteger THREAD_COUNT = new AtomicInteger();
  private static final ThreadLocal<Integer> THREAD_INDEX =
      ThreadLocal.withInitial(THREAD_COUNT::getAndIncrement);

  private volatile Path file;
  private final String mode;

  /** Null on Windows, where a lock belongs to one handle and an open file cannot be deleted. */
  private final @Nullable Object inode;

  private final Descriptor[] descriptors;

  /** Guarded by the first descriptor. */
  private @Nullable FileLock sharedLock;

  /** Guarded by the first descriptor. */
  private @Nullable DescriptionLocks descriptionLocks;

  /** Guarded by the first descriptor. */
  private boolean hasHolderLock;

  /** One file position, guarded by this object's monitor. */
  private final class Descriptor {
    private @Nullable RandomAccessFile handle;

    RandomAccessFile getHandle() throws IOException {
      if (handle == null) {
        if (inode != null && !isAtPath()) {
          throw new NoSuchFileException(file.toString(), null, "it was moved while in use");
        }
        handle = new RandomAccessFile(file.toFile(), mode);
      }
      return handle;
    }
  }

  private LockPreservingFile(Path file, boolean isWritable, @Nullable Object inode)
      throws IOException {
    this.file = file;
    this.inode = inode;
    mode = isWritable ? "rw" : "r";
    descriptors = new Descriptor[isWritable ? 1 : MAX_DESCRIPTOR_COUNT];
    for (int index = 0; index < descriptors.length; index++) {
      descriptors[index] = new Descriptor();
    }
    getSize(); // An open descriptor keeps the file system from reusing the inode number.
  }

  /** Opens {@code file}, which a SQLite connection of this process must have open. */
  static synchronized LockPreservingFile openFile(Path file, boolean isWritable)
      throws IOException {
    Object inode = readInode(file);
    LockPreservingFile sharedFile = FILES_BY_INODE.get(inode);
    if (sharedFile != null) {
      sharedFile.file = file;
      return sharedFile;
    }
    closeUnlinkedFiles();
    sharedFile = new LockPreservingFile(file, isWritable, inode);
    if (inode != null) {
      FILES_BY_INODE.put(inode, sharedFile);
    }
    return sharedFile;
  }

  /** Opens {@code file}, on which SQLite holds no lock, for reads that no interrupt can fail. */
  static LockPreservingFile openUnlockedFile(Path file) throws IOException {
    return new LockPreservingFile(file, false, null);
  }

  static synchronized void closeUnlinkedFiles() throws IOException {
    for (LockPreservingFile sharedFile : List.copyOf(FILES_BY_INODE.values())) {
      if (!sharedFile.isAtPath() && sharedFile.hasNoLinks()) {
        FILES_BY_INODE.remove(sharedFile.inode);
        sharedFile.closeDescriptors();
      }
    }
  }

  static @Nullable Object readInode(Path file) throws IOException {
    return Files.readAttributes(file, BasicFileAttributes.class).fileKey();
  }

  /** Returns false for a file that was only renamed, and if the platform does not tell. */
  private boolean hasNoLinks() {
    if (file.toString().endsWith("-shm") && Files.isDirectory(file.resolveSibling("."))) {
      return true; // SQLite deletes it with each last connection, and never renames it.
    }
    try (DirectoryStream<Path> openFiles = Files.newDirectoryStream(Path.of("/dev/fd"))) {
      for (Path openFile : openFiles) {
        if (isUnlinkedDescriptor(openFile)) {
          return true;
        }
      }
      return false;
    } catch (IOException e) {
      return false;
    }
  }

  private boolean isUnlinkedDescriptor(Path openFile) {
    try {
      Map<String, Object> attributes = Files.readAttributes(openFile, "unix:fileKey,nlink");
      return Objects.equals(attributes.get("fileKey"), inode)
          && Objects.equals(attributes.get("nlink"), 0);
    } catch (IOException e) {
      return false; // Another thread has closed it.
    }
  }

  private boolean isAtPath() {
    try {
      return inode != null && inode.equals(readInode(file));
    } catch (IOException e) {
      return false;
    }
  }

  @Override
  public boolean readBytes(long position, byte[] target) throws IOException {
    Descriptor descriptor = selectDescriptor();
    synchronized (descriptor) {
      RandomAccessFile handle = descriptor.getHandle();
      handle.seek(position);
      try {
        handle.readFully(target);
        return true;
      } catch (EOFException e) {
        return false;
      }
    }
  }

  @Override
  public void writeBytes(long position, ByteBuffer source) throws IOException {
    byte[] bytes = new byte[source.remaining()];
    source.get(bytes);
    Descriptor descriptor = selectDescriptor();
    synchronized (descriptor) {
      descriptor.getHandle().seek(position);
      descriptor.getHandle().write(bytes);
    }
  }

  @Override
  public long getSize() throws IOException {
    Descriptor descriptor = selectDescriptor();
    synchronized (descriptor) {
      return descriptor.getHandle().length();
    }
  }

  @Override
  public void syncFile() throws IOException {
    RandomAccessFile handle;
    Descriptor descriptor = selectDescriptor();
    synchronized (descriptor) {
      handle = descriptor.getHandle();
    }
    handle.getFD().sync();
  }

  @Override
  public void releaseFile() throws IOException {
    if (inode == null) {
      closeDescriptors();
    }
  }

  /** Returns a channel for positional reads by a thread that cannot be interrupted. */
  FileChannel getChannel() throws IOException {
    synchronized (descriptors[0]) {
      return descriptors[0].getHandle().getChannel();
    }
  }

  /** Takes a read lock on the byte at {@code position}, replacing that of an earlier call. */
  boolean tryLockShared(long position) throws IOException {
    synchronized (descriptors[0]) {
      if (sharedLock != null) {
        sharedLock.release();
      }
      sharedLock = descriptors[0].getHandle().getChannel().tryLock(position, 1, true);
      return sharedLock != null;
    }
  }

  /**
   * Takes an open-file-description lock on the byte at {@code position}: a read lock, or with
   * {@code isWriteLocked} one that replaces the process's write lock.
   */
  boolean tryKeepLock(long position, boolean isWriteLocked) throws IOException {
    synchronized (descriptors[0]) {
      if (descriptionLocks == null) {
        if (!isAtPath()) {
          return false;
        }
        descriptionLocks = new DescriptionLocks(file, mode.equals("rw"));
      }
      if (!isWriteLocked) {
        return descriptionLocks.tryLockShared(position);
      }
      hasHolderLock = true;
      descriptionLocks.setProcessLock(LockWait.HOLDER_LOCK_OFFSET, /* isLocked= */ true);
      return descriptionLocks.tryReplaceProcessLock(position);
    }
  }

  /** Releases the locks of {@link #tryKeepLock}. */
  void releaseKeptLocks() throws IOException {
    synchronized (descriptors[0]) {
      if (descriptionLocks != null) {
        descriptionLocks.unlockAll();
        if (hasHolderLock) {
          hasHolderLock = false;
          descriptionLocks.setProcessLock(LockWait.HOLDER_LOCK_OFFSET, /* isLocked= */ false);
        }
      }
    }
  }

  private Descriptor selectDescriptor() {
    return descriptors[Math.floorMod(THREAD_INDEX.get(), descriptors.length)];
  }

  private void closeDescriptors() throws IOException {
    synchronized (descriptors[0]) {
      if (descriptionLocks != null) {
        descriptionLocks.close();
        descriptionLocks = null;
      }
    }
    for (Descriptor descriptor : descriptors) {
      synchronized (descriptor) {
        if (descriptor.handle != null) {
          descriptor.handle.close();
        }
      }
    }
  }
}
