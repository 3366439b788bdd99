package io.syncline.sync.site;

import static java.nio.file.attribute.PosixFilePermission.GROUP_WRITE;
import static java.nio.file.attribute.PosixFilePermission.OTHERS_EXECUTE;
import static java.nio.file.attribute.PosixFilePermission.OTHERS_WRITE;

import io.syncline.core.SynclineException;
import io.syncline.core.time.Clock;
import io.syncline.core.util.Text;
import io.syncline.pages.sqlite.DatabaseFiles;
import io.syncline.sync.control.ControlStore;
import io.syncline.sync.control.CredentialsFile;
import io.syncline.sync.files.DurableFiles;
import io.syncline.sync.files.FileFailures;
import io.syncline.sync.files.FileLocks;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFileAttributeView;
import java.nio.file.attribute.PosixFilePermission;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.Set;
import java.util.regex.Pattern;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A directory that is becoming a site. It is marked and locked until the identity file appears, so
 * a failure or a crash never leaves half a site, and the next attempt starts over. Only a partial
 * download is kept between attempts.
 */
public final class SiteSetup implements AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(SiteSetup.class);

  /** Entries that may share the directory: a mount point's and a file manager's. */
  private static final Pattern FOREIGN_ENTRY =
      Pattern.compile("lost\\+found|\\.DS_Store|desktop\\.ini");

  private final SiteLayout layout;
  private final FileChannel marker;
  private final boolean isDirectoryNew;
  private boolean isClosed;

  private SiteSetup(SiteLayout layout, FileChannel marker, boolean isDirectoryNew) {
    this.layout = layout;
    this.marker = marker;
    this.isDirectoryNew = isDirectoryNew;
  }

  /** Claims a directory that is missing, empty or left by an unfinished setup. */
  public static SiteSetup beginSetup(Path directory) {
    SiteLayout layout = new SiteLayout(directory);
    try {
      boolean isDirectoryNew = !Files.exists(directory);
      if (!Files.isDirectory(directory)) {
        DurableFiles.createPrivateDirectory(directory);
      }
      checkUnused(layout);
      removeDefaultReadAccess(directory);
      GroupAccess.shareNewFiles(directory);
      SiteSetup setup = new SiteSetup(layout, lockMarker(layout), isDirectoryNew);
      setup.deleteSiteFiles();
      return setup;
    } catch (IOException e) {
      throw FileFailures.describeFailure("create a site in", directory, e);
    }
  }

  /**
   * A plain mkdir lets every account read the replica. Write access for the group or for others was
   * granted on purpose, for an application under another account, and stays.
   */
  private static void removeDefaultReadAccess(Path directory) throws IOException {
    PosixFileAttributeView view =
        Files.getFileAttributeView(directory, PosixFileAttributeView.class);
    if (view == null) {
      DurableFiles.restrictDirectoryAcl(directory);
      return;
    }
    Set<PosixFilePermission> permissions = view.readAttributes().permissions();
    if (permissions.contains(OTHERS_EXECUTE) && !permissions.contains(OTHERS_WRITE)) {
      permissions.retainAll(
          PosixFilePermissions.fromString(
              permissions.contains(GROUP_WRITE) ? "rwxrwx---" : "rwx------"));
      try {
        view.setPermissions(permissions);
      } catch (FileSystemException e) {
        LOGGER.warn("every account can read {}; its owner must run chmod o-rx on it", directory);
      }
    }
  }

  private static boolean isForeignEntry(Path entry) {
    return FOREIGN_ENTRY.matcher(entry.getFileName().toString()).matches();
  }

  public SiteLayout getLayout() {
    return layout;
  }

  /** Makes the directory a site. Every other file must be durable and closed. */
  public Site commitSite(CredentialsFile identity, Clock clock) {
    GroupAccess.shareDatabase(layout);
    identity.write(layout.getIdentityFile());
    close();
    return Site.open(layout.directory(), clock);
  }

  /** Undoes the setup unless it was committed. */
  @Override
  public void close() {
    if (isClosed) {
      return;
    }
    isClosed = true;
    try {
      boolean isCommitted = Files.exists(layout.getIdentityFile());
      if (!isCommitted) {
        deleteSiteFiles();
      }
      marker.close();
      if (isCommitted || !Files.exists(layout.getDownloadFile())) {
        DurableFiles.deleteRecursively(layout.getSnapshotDirectory());
        Files.deleteIfExists(layout.getSetupMarkerFile());
      }
      if (isDirectoryNew && DurableFiles.listDirectory(layout.directory()).isEmpty()) {
        Files.delete(layout.directory());
      }
    } catch (IOException e) {
      throw FileFailures.describeFailure("clean up", layout.directory(), e);
    }
  }

  private static void checkUnused(SiteLayout layout) throws IOException {
    Path directory = layout.directory();
    if (Files.exists(layout.getIdentityFile())) {
      throw new SynclineException(
          directory + " is already a Syncline site; choose a new or empty directory");
    }
    if (Files.exists(layout.getSetupMarkerFile())) {
      return;
    }
    for (Path entry : DurableFiles.listDirectory(directory)) {
      if (!isForeignEntry(entry)) {
        throw new SynclineException(
            Text.format(
                "%s is not empty (it holds %s); choose a new or empty directory",
                directory, entry.getFileName()));
      }
    }
  }

  private static FileChannel lockMarker(SiteLayout layout) throws IOException {
    FileChannel marker = FileLocks.tryLockFile(layout.getSetupMarkerFile());
    if (marker != null && !Files.exists(layout.getIdentityFile())) {
      return marker;
    }
    if (marker != null) { // Another setup has finished since the first check.
      marker.close();
    }
    throw new SynclineException(
        "another init, join or restore is using " + layout.directory() + "; wait for it");
  }

  /** Deletes by name, so a file that a user has put here since survives. */
  private void deleteSiteFiles() {
    layout.getSqliteFiles().forEach(DatabaseFiles::deleteDatabase);
    DurableFiles.deleteRecursively(layout.getShadowDirectory());
    DurableFiles.deleteRecursively(layout.directory().resolve(ControlStore.MARKER_FILE_NAME));
  }
}
