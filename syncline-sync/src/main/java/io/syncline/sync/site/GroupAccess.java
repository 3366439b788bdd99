package io.syncline.sync.site;

import io.syncline.sync.files.FileFailures;
import java.io.IOException;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import org.slf4j.LoggerFactory;

/** Lets the group of a group-writable site directory write {@code data.db}, under any umask. */
final class GroupAccess {
  private static final String MODE_ATTRIBUTE = "unix:mode";
  private static final int SET_GROUP_ID = 02000;
  private static final int GROUP_READ = 0040;
  private static final int GROUP_WRITE = 0020;

  private GroupAccess() {}

  /** Gives new files, such as the WAL, the group of {@code directory} and not their creator's. */
  static void shareNewFiles(Path directory) throws IOException {
    if (isGroupWritable(directory) && (readMode(directory) & SET_GROUP_ID) == 0) {
      try {
        Files.setAttribute(directory, MODE_ATTRIBUTE, readMode(directory) | SET_GROUP_ID);
      } catch (FileSystemException e) {
        LoggerFactory.getLogger(GroupAccess.class)
            .warn("other accounts cannot use {} until its owner runs chmod g+s on it", directory);
      }
    }
  }

  /** SQLite creates a database with mode 0644 at most, and copies its mode to -wal and -shm. */
  static void shareDatabase(SiteLayout layout) {
    Path file = layout.getDatabaseFile();
    try {
      if (isGroupWritable(layout.directory())) {
        Files.setAttribute(
            file,
            MODE_ATTRIBUTE,
            readMode(file) | GROUP_READ | GROUP_WRITE,
            LinkOption.NOFOLLOW_LINKS);
      }
    } catch (IOException e) {
      throw FileFailures.describeFailure("write", file, e);
    }
  }

  private static boolean isGroupWritable(Path directory) throws IOException {
    return directory.getFileSystem().supportedFileAttributeViews().contains("unix")
        && (readMode(directory) & GROUP_WRITE) != 0;
  }

  private static int readMode(Path path) throws IOException {
    return (Integer) Files.getAttribute(path, MODE_ATTRIBUTE);
  }
}
