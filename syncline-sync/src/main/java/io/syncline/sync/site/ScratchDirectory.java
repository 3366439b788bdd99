package io.syncline.sync.site;

import io.syncline.sync.files.DurableFiles;
import io.syncline.sync.files.FileFailures;
import io.syncline.sync.files.FileLocks;
import io.syncline.sync.files.SiteOwnership;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.DirectoryNotEmptyException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;

/** A private directory for one export's copies of the databases, on the site's own disk. */
public record ScratchDirectory(Path path, FileChannel lock) implements AutoCloseable {
  /** The number is the id of the process that uses the directory. */
  private static final Pattern NAME = Pattern.compile("export-([0-9]{1,18})-.*");

  /** Identifies a user in another PID namespace. Releases before 0.5.0 create none. */
  private static final String LOCK_FILE_NAME = "scratch.lock";

  /** Also deletes what killed exports have left. */
  public static ScratchDirectory createForExport(Site site) {
    Path parent = site.getSnapshotDirectory();
    try {
      DurableFiles.createPrivateDirectory(parent);
      for (Path entry : DurableFiles.listDirectory(parent)) {
        Matcher name = NAME.matcher(entry.getFileName().toString());
        if (name.matches() && ProcessHandle.of(Long.parseLong(name.group(1))).isEmpty()) {
          deleteIfUnlocked(entry);
        }
      }
      String prefix = "export-" + ProcessHandle.current().pid() + "-";
      while (true) {
        Path directory = Files.createTempDirectory(parent, prefix);
        FileChannel lock = tryLockDirectory(directory);
        if (lock != null) { // Otherwise another process has taken it for an abandoned one.
          // The site's owner must be able to test a lock of root.
          var unused =
              directory.resolve(LOCK_FILE_NAME).toFile().setWritable(true, /* ownerOnly= */ false);
          SiteOwnership.transferToOwner(site.getDirectory(), /* includesFiles= */ false);
          return new ScratchDirectory(directory, lock);
        }
      }
    } catch (IOException e) {
      throw FileFailures.describeFailure("create", parent, e);
    }
  }

  private static void deleteIfUnlocked(Path directory) {
    try {
      FileChannel lock = tryLockDirectory(directory);
      if (lock != null) {
        new ScratchDirectory(directory, lock).close();
      }
    } catch (IOException e) {
      LoggerFactory.getLogger(ScratchDirectory.class).debug("cannot delete {}", directory, e);
    }
  }

  private static @Nullable FileChannel tryLockDirectory(Path directory) throws IOException {
    try {
      return FileLocks.tryLockFile(directory.resolve(LOCK_FILE_NAME));
    } catch (NoSuchFileException deletedDirectory) {
      return null;
    }
  }

  @Override
  public void close() {
    try {
      try (lock) {
        DurableFiles.listDirectory(path).stream()
            .filter(entry -> !entry.endsWith(LOCK_FILE_NAME))
            .forEach(DurableFiles::deleteRecursively);
      }
      Files.deleteIfExists(path.resolve(LOCK_FILE_NAME));
      Files.deleteIfExists(path);
    } catch (DirectoryNotEmptyException | NoSuchFileException e) {
      LoggerFactory.getLogger(ScratchDirectory.class).debug("another process deletes {}", path, e);
    } catch (IOException e) {
      throw FileFailures.describeFailure("delete", path, e);
    }
  }
}
