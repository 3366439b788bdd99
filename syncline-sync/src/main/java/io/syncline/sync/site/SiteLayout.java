package io.syncline.sync.site;

import io.syncline.storage.migration.DropArchive;
import io.syncline.storage.migration.ShadowFiles;
import io.syncline.sync.files.SiteOwnership;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;

/** The files of a site's directory. */
public record SiteLayout(Path directory) {
  /** Written last: a directory is a site exactly if it has this file. */
  public Path getIdentityFile() {
    return directory.resolve(SiteOwnership.IDENTITY_FILE_NAME);
  }

  public Path getDatabaseFile() {
    return directory.resolve("data.db");
  }

  public Path getLogFile() {
    return directory.resolve("log.db");
  }

  public Path getControlFile() {
    return directory.resolve("control.db");
  }

  /** Holds only files that can be built or fetched again. */
  Path getSnapshotDirectory() {
    return directory.resolve("snapshots");
  }

  public Path getDownloadFile() {
    return getSnapshotDirectory().resolve("download.db");
  }

  Path getPartialSnapshotDirectory() {
    return getSnapshotDirectory().resolve("partial");
  }

  Path getShadowDirectory() {
    return directory.resolve(ShadowFiles.DIRECTORY_NAME);
  }

  Path getDropArchiveDirectory() {
    return directory.resolve(DropArchive.DIRECTORY_NAME);
  }

  /** Exists while {@code init}, {@code join} or {@code restore} has not finished. */
  Path getSetupMarkerFile() {
    return directory.resolve("setup.incomplete");
  }

  /**
   * Exists from the detection of a corrupt {@code data.db} until its replacement, and names the
   * defect.
   */
  Path getCorruptionMarkerFile() {
    return directory.resolve("data.db.corrupt");
  }

  /** Returns the subdirectory {@code prefix-N} with the lowest unused number. */
  Path findUnusedDirectory(String prefix) {
    int number = 1;
    while (Files.exists(directory.resolve(prefix + "-" + number))) {
      number++;
    }
    return directory.resolve(prefix + "-" + number);
  }

  /** Returns the SQLite files, each before those that must be at least as new in a backup. */
  List<Path> getSqliteFiles() {
    return List.of(getDatabaseFile(), getLogFile(), getControlFile());
  }
}
