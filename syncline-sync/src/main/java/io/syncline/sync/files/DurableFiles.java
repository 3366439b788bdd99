package io.syncline.sync.files;

import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import io.syncline.core.SynclineException;
import io.syncline.core.util.Text;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.channels.FileChannel;
import java.nio.charset.StandardCharsets;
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
import java.util.EnumSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Stream;

/** File operations that survive a power loss and behave alike on POSIX systems and Windows. */
public final class DurableFiles {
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
        try (OutputStream output = Files.newOutputStream(temporaryFile)) {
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

  /** Creates a missing {@code directory} that only its owner can enter, and its parents. */
  public static void createPrivateDirectory(Path directory) throws IOException {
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
    Files.move(temporaryFile, file, ATOMIC_MOVE);
    syncDirectory(getParentDirectory(file));
  }

  /** Like {@link #publishFile}, for a directory of regular files. */
  public static void publishDirectory(Path temporaryDirectory, Path directory) throws IOException {
    for (Path file : listDirectory(temporaryDirectory)) {
      syncFile(file);
    }
    syncDirectory(temporaryDirectory);
    Files.move(temporaryDirectory, directory, ATOMIC_MOVE);
    syncDirectory(getParentDirectory(directory));
  }

  private static void syncFile(Path file) throws IOException {
    try (FileChannel channel = FileChannel.open(file, WRITE)) {
      channel.force(true);
    }
  }

  /** Makes the entries of {@code directory} durable. */
  public static void syncDirectory(Path directory) throws IOException {
    if (isPosix(directory)) { // Windows cannot open a directory; NTFS journals the rename.
      try (FileChannel channel = FileChannel.open(directory, READ)) {
        channel.force(true);
      }
    }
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
    Path file = Files.createTempFile(directory, ".syncline-", ".tmp");
    restrictAcl(file, Set.of());
    return file;
  }

  private static void restrictAcl(Path path, Set<AclEntryFlag> flags) throws IOException {
    AclFileAttributeView view = Files.getFileAttributeView(path, AclFileAttributeView.class);
    if (!isPosix(path) && view != null) {
      // The files of an elevated process belong to the Administrators group, not to its user.
      UserPrincipal user =
          path.getFileSystem()
              .getUserPrincipalLookupService()
              .lookupPrincipalByName(System.getProperty("user.name"));
      view.setAcl(
          Stream.of(view.getOwner(), user)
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

  private static boolean isPosix(Path path) {
    return path.getFileSystem().supportedFileAttributeViews().contains("posix");
  }
}
