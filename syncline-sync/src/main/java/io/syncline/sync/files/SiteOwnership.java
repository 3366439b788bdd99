package io.syncline.sync.files;

import static java.nio.file.LinkOption.NOFOLLOW_LINKS;

import java.io.IOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.SecureDirectoryStream;
import java.nio.file.attribute.PosixFileAttributeView;
import java.nio.file.attribute.PosixFileAttributes;
import java.util.Objects;
import org.slf4j.LoggerFactory;

/**
 * Gives the entries that root creates in a site to the owner of {@code identity}, as SQLite does
 * with its journals. That owner can replace any entry by a symbolic link, so subdirectories are
 * accessed through descriptors.
 */
public final class SiteOwnership {
  public static final String IDENTITY_FILE_NAME = "identity";

  private static final String ROOT_NAME = "root";

  private final Path siteDirectory;
  private final PosixFileAttributes identity;
  private final boolean includesFiles;

  private SiteOwnership(Path siteDirectory, PosixFileAttributes identity, boolean includesFiles) {
    this.siteDirectory = siteDirectory;
    this.identity = identity;
    this.includesFiles = includesFiles;
  }

  /**
   * Gives root's entries in {@code siteDirectory} to the owner of its {@code identity}. Does
   * nothing unless this process runs as root.
   *
   * @param includesFiles false while the process can hold a lock in a subdirectory, which a change
   *     of owner releases
   */
  public static void transferToOwner(Path siteDirectory, boolean includesFiles) {
    transferMatchingEntries(siteDirectory, entry -> true, includesFiles);
  }

  /**
   * Like {@link #transferToOwner}, for one {@code file} that is directly in the site's directory.
   */
  public static void transferFile(Path file) {
    transferMatchingEntries(
        DurableFiles.getParentDirectory(file),
        file.toAbsolutePath()::equals,
        /* includesFiles= */ true);
  }

  private static void transferMatchingEntries(
      Path siteDirectory, DirectoryStream.Filter<Path> filter, boolean includesFiles) {
    if (!ROOT_NAME.equals(System.getProperty("user.name"))) {
      return;
    }
    Path directory = siteDirectory.toAbsolutePath();
    try (DirectoryStream<Path> entries = Files.newDirectoryStream(directory, filter)) {
      if (entries instanceof SecureDirectoryStream<Path> secureEntries) {
        PosixFileAttributes identity =
            Files.readAttributes(directory.resolve(IDENTITY_FILE_NAME), PosixFileAttributes.class);
        if (!identity.owner().getName().equals(ROOT_NAME)) {
          new SiteOwnership(directory, identity, includesFiles).transferEntries(secureEntries);
        }
      }
    } catch (NoSuchFileException e) {
      // The site was deleted, or has no identity yet.
    } catch (IOException e) {
      LoggerFactory.getLogger(SiteOwnership.class)
          .warn("cannot give root's files in {} to the site's owner: {}", directory, e.toString());
    }
  }

  private void transferEntries(SecureDirectoryStream<Path> entries) throws IOException {
    for (Path entry : entries) {
      try {
        transferEntry(entries, entry);
      } catch (NoSuchFileException e) {
        // Another process has deleted the entry.
      }
    }
  }

  private void transferEntry(SecureDirectoryStream<Path> parent, Path entry) throws IOException {
    // The view by path opens no descriptor, whose close would release the locks of a database.
    PosixFileAttributeView view =
        siteDirectory.equals(entry.getParent())
            ? Files.getFileAttributeView(entry, PosixFileAttributeView.class, NOFOLLOW_LINKS)
            : parent.getFileAttributeView(
                entry.getFileName(), PosixFileAttributeView.class, NOFOLLOW_LINKS);
    PosixFileAttributes attributes = view.readAttributes();
    if (attributes.owner().getName().equals(ROOT_NAME)
        && (attributes.isDirectory()
            || (includesFiles
                && attributes.isRegularFile()
                && Objects.equals(Files.getAttribute(entry, "unix:nlink", NOFOLLOW_LINKS), 1)))) {
      view.setGroup(identity.group());
      view.setOwner(identity.owner());
    }
    if (attributes.isDirectory()) {
      try (SecureDirectoryStream<Path> entries =
          parent.newDirectoryStream(entry.getFileName(), NOFOLLOW_LINKS)) {
        transferEntries(entries);
      }
    }
  }
}
