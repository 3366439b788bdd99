package io.syncline.sync.files;

import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;
import static java.nio.file.StandardOpenOption.WRITE;

import io.syncline.core.SynclineException;
import io.syncline.core.util.Text;
import io.syncline.pages.sqlite.DatabaseFiles;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.channels.OverlappingFileLockException;
import java.nio.charset.StandardCharsets;
import java.nio.file.DirectoryStream;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.nio.file.attribute.AclEntry;
import java.nio.file.attribute.AclEntryFlag;
import java.nio.file.attribute.AclEntryPermission;
import java.nio.file.attribute.AclEntryType;
import java.nio.file.attribute.AclFileAttributeView;
import java.nio.file.attribute.PosixFilePermissions;
import java.nio.file.attribute.UserPrincipal;
import java.nio.file.attribute.UserPrincipalNotFoundException;
import java.util.EnumSet;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.slf4j.LoggerFactory;

/** File operations that survive a power loss and behave alike on POSIX systems and Windows. */
public final class DurableFiles {
  /** The number is the id of the process that writes the file. */
  private static final Pattern TEMPORARY_NAME =
      Pattern.compile("\\.syncline-([0-9]{1,18})-[0-9]+\\.tmp");

  private static final int MAX_MOVE_ATTEMPT_COUNT = 100;
  private static final long MOVE_RETRY_NANOS = TimeUnit.MILLISECONDS.toNanos(50);

  private DurableFiles() {}

  /** Produces a file's content. */
  public interface ContentWriter {
    void writeContent(OutputStream output) throws IOException;
  }

  /** Replaces {@code file} atomically with one that only its owner can read. */
  public static void writePrivateFile(Path file, ContentWriter writer) {
    try {
      if (Files.exists(file) && !Files.isRegularFile(file)) {
        throw new IOException("it is not a regular file");
      }
      Path temporaryFile = createPrivateFile(getParentDirectory(file));
      try {
        try (FileChannel channel = FileChannel.open(temporaryFile, WRITE);
            OutputStream output = Channels.newOutputStream(channel)) {
          tryLockChannel(channel);
          writer.writeContent(output);
        }
        publishFile(temporaryFile, file);
      } finally {
        Files.deleteIfExists(temporaryFile);
      }
    } catch (IOException e) {
      throw FileFailures.describeFailure("write", file, e);
    }
  }

  /**
   * Deletes the temporary files that killed calls of {@link #writePrivateFile} left beside {@code
   * file}. The file lock identifies a writer on another machine or in another container.
   */
  public static void deleteAbandonedFiles(Path file) {
    try (DirectoryStream<Path> entries = Files.newDirectoryStream(getParentDirectory(file))) {
      for (Path entry : entries) {
        Matcher name = TEMPORARY_NAME.matcher(entry.getFileName().toString());
        if (name.matches()
            && ProcessHandle.of(Long.parseLong(name.group(1))).isEmpty()
            && Files.isRegularFile(entry, LinkOption.NOFOLLOW_LINKS)
            && Files.isWritable(entry)) {
          try (FileChannel channel = FileChannel.open(entry, WRITE)) {
            if (tryLockChannel(channel)) {
              Files.delete(entry);
            }
          }
        }
      }
    } catch (IOException e) {
      LoggerFactory.getLogger(DurableFiles.class)
          .debug("cannot delete the temporary files beside {}", file, e);
    }
  }

  /** Also returns false on a file system without locks. */
  private static boolean tryLockChannel(FileChannel channel) {
    try {
      return channel.tryLock() != null;
    } catch (IOException | OverlappingFileLockException e) {
      return false;
    }
  }

  /** Creates a missing {@code directory} that only its owner can enter, and its parents. */
  public static void createPrivateDirectory(Path directory) throws IOException {
    if (Files.isDirectory(directory)) {
      return;
    }
    Files.createDirectories(getParentDirectory(directory));
    if (isPosix(directory)) {
      Files.createDirectories(
          directory,
          PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rwx------")));
    } else {
      Files.createDirectories(directory);
      restrictDirectoryAcl(directory);
    }
  }

  /** Gives {@code file} mode 0600. On Windows it keeps the ACL that it has inherited. */
  public static void restrictFileMode(Path file) {
    try {
      if (isPosix(file)) {
        Files.setPosixFilePermissions(file, PosixFilePermissions.fromString("rw-------"));
      }
    } catch (IOException e) {
      throw FileFailures.describeFailure("write", file, e);
    }
  }

  /** On Windows, grants access to {@code directory} only to its owner and the current user. */
  public static void restrictDirectoryAcl(Path directory) throws IOException {
    restrictAcl(directory, EnumSet.of(AclEntryFlag.FILE_INHERIT, AclEntryFlag.DIRECTORY_INHERIT));
  }

  /** Refuses to let a command replace a file with content, unless it starts with {@code magic}. */
  public static void checkReplaceable(Path file, String magic) {
    if (!Files.isRegularFile(file)) {
      return;
    }
    try (InputStream input = Files.newInputStream(file)) {
      String start = new String(input.readNBytes(magic.length()), StandardCharsets.ISO_8859_1);
      if (!start.isEmpty() && !start.equals(magic)) {
        throw new SynclineException(
            Text.format(
                "%s exists and is not a %s file; choose another path or delete it",
                file, magic.strip()));
      }
    } catch (IOException e) {
      throw FileFailures.describeFailure("read", file, e);
    }
  }

  /** Moves a complete {@code temporaryFile} to {@code file}, durably. */
  public static void publishFile(Path temporaryFile, Path file) throws IOException {
    syncFile(temporaryFile);
    moveAtomically(temporaryFile, file);
    syncDirectory(getParentDirectory(file));
  }

  /** Like {@link #publishFile}, for a directory of regular files. */
  public static void publishDirectory(Path temporaryDirectory, Path directory) throws IOException {
    for (Path file : listDirectory(temporaryDirectory)) {
      syncFile(file);
    }
    syncDirectory(temporaryDirectory);
    moveAtomically(temporaryDirectory, directory);
    syncDirectory(getParentDirectory(directory));
  }

  /** On Windows a rename fails while another process, such as a virus scanner, has a file open. */
  private static void moveAtomically(Path source, Path target) throws IOException {
    for (int attemptCount = 1; ; attemptCount++) {
      try {
        Files.move(source, target, ATOMIC_MOVE);
        return;
      } catch (FileSystemException e) {
        if (isPosix(target) || attemptCount == MAX_MOVE_ATTEMPT_COUNT) {
          throw e;
        }
        LockSupport.parkNanos(MOVE_RETRY_NANOS);
      }
    }
  }

  private static void syncFile(Path file) throws IOException {
    try (FileChannel channel = FileChannel.open(file, WRITE)) {
      channel.force(true);
    }
  }

  /** Makes the entries of {@code directory} durable. */
  public static void syncDirectory(Path directory) throws IOException {
    DatabaseFiles.syncDirectory(directory);
  }

  public static Path getParentDirectory(Path file) {
    return Objects.requireNonNull(file.toAbsolutePath().getParent());
  }

  public static List<Path> listDirectory(Path directory) throws IOException {
    try (Stream<Path> entries = Files.list(directory)) {
      return entries.sorted().toList();
    }
  }

  /** Deletes a file or a directory tree, if it exists, without following symbolic links. */
  public static void deleteRecursively(Path path) {
    try {
      if (Files.isDirectory(path, LinkOption.NOFOLLOW_LINKS)) {
        listDirectory(path).forEach(DurableFiles::deleteRecursively);
      }
      Files.deleteIfExists(path);
    } catch (IOException e) {
      throw FileFailures.describeFailure("delete", path, e);
    }
  }

  /** A temporary file has mode 0600 on POSIX; elsewhere its ACL is replaced while it is empty. */
  private static Path createPrivateFile(Path directory) throws IOException {
    Path file =
        Files.createTempFile(directory, ".syncline-" + ProcessHandle.current().pid() + "-", ".tmp");
    restrictAcl(file, Set.of());
    return file;
  }

  private static void restrictAcl(Path path, Set<AclEntryFlag> flags) throws IOException {
    AclFileAttributeView view = Files.getFileAttributeView(path, AclFileAttributeView.class);
    if (!isPosix(path) && view != null) {
      // The files of an elevated process belong to the Administrators group, not to its user.
      view.setAcl(
          Stream.concat(Stream.of(view.getOwner()), findCurrentUser(path).stream())
              .distinct()
              .map(
                  principal ->
                      AclEntry.newBuilder()
                          .setType(AclEntryType.ALLOW)
                          .setPrincipal(principal)
                          .setPermissions(EnumSet.allOf(AclEntryPermission.class))
                          .setFlags(flags)
                          .build())
              .toList());
    }
  }

  /** Returns empty for a service of LocalSystem, whose user.name, COMPUTER$, names no account. */
  private static Optional<UserPrincipal> findCurrentUser(Path path) throws IOException {
    try {
      return Optional.of(
          path.getFileSystem()
              .getUserPrincipalLookupService()
              .lookupPrincipalByName(System.getProperty("user.name")));
    } catch (UserPrincipalNotFoundException e) {
      return Optional.empty();
    }
  }

  private static boolean isPosix(Path path) {
    return path.getFileSystem().supportedFileAttributeViews().contains("posix");
  }
}
