package io.syncline.sync.site;

import io.syncline.core.SynclineException;
import io.syncline.core.util.Text;
import io.syncline.pages.sqlite.Database;
import io.syncline.pages.sqlite.DatabaseFiles;
import io.syncline.pages.sqlite.StorageException;
import io.syncline.sync.files.DurableFiles;
import io.syncline.sync.files.FileFailures;
import io.syncline.sync.snapshot.TransferProgress;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.regex.Pattern;
import org.slf4j.LoggerFactory;

/** Carries the files with the data that migrations dropped in a backup. No other site has them. */
final class DropArchiveEntries {
  /** An entry has its file's name. The pattern keeps an extracted entry inside its directory. */
  private static final Pattern FILE_NAME = Pattern.compile("V[0-9]+-[0-9a-f]{8}\\.db");

  private DropArchiveEntries() {}

  /** Reads each file through SQLite, because a running migration can be rewriting it. */
  static void addEntries(ArchiveWriter writer, Path directory, Path scratchDirectory)
      throws IOException {
    for (Path file : listFiles(directory)) {
      if (isCorrupt(file)) {
        if (Files.size(file) == 0) {
          // A running or interrupted migration also leaves an empty file.
          LoggerFactory.getLogger(DropArchiveEntries.class)
              .warn(
                  "the backup omits {}, which is empty; if its migration is applied, keep an earlier backup, from which 'syncline restore' replaces it",
                  file);
          continue;
        }
        throw new SynclineException(
            Text.format(
                "no backup was written, because %s is corrupt; 'syncline restore' replaces it from a backup that has it. Without one, move it out of %s",
                file, directory));
      }
      Path copy = scratchDirectory.resolve(file.getFileName());
      try (Database database = Database.createWithRollbackJournal(file)) {
        DatabaseFiles.copyPages(database, copy);
      }
      writer.addFile(file.getFileName().toString(), copy);
      Files.delete(copy);
    }
  }

  static void extractEntries(ArchiveReader reader, Path directory) throws IOException {
    while (FILE_NAME.matcher(reader.getNextName()).matches()) {
      reader.extractFile(
          reader.getNextName(), directory.resolve(reader.getNextName()), TransferProgress.NONE);
    }
  }

  /** Keeps an intact file that {@code targetDirectory} already has, which is at least as recent. */
  static void moveMissingFiles(Path sourceDirectory, Path targetDirectory) {
    try {
      for (Path file : listFiles(sourceDirectory)) {
        Path target = Files.createDirectories(targetDirectory).resolve(file.getFileName());
        if (Files.exists(target) && isCorrupt(target)) {
          DatabaseFiles.moveDatabase(
              target, Files.createTempDirectory(targetDirectory, "corrupt-"));
        }
        if (!Files.exists(target)) {
          DurableFiles.publishFile(file, target);
          DurableFiles.syncDirectory(DurableFiles.getParentDirectory(targetDirectory));
        }
      }
    } catch (IOException e) {
      throw FileFailures.describeFailure("restore into", targetDirectory, e);
    }
  }

  private static boolean isCorrupt(Path file) {
    try (Database database = Database.createWithRollbackJournal(file)) {
      // SQLite treats a file of 0 bytes as a valid database. Release 0.4.0 wrote intact files
      // without tables.
      return database.queryLong("PRAGMA page_count") == 0
          || database.queryLong("SELECT quick_check != 'ok' FROM pragma_quick_check") != 0;
    } catch (StorageException e) {
      if (!e.isCorrupt()) {
        throw e;
      }
      return true;
    }
  }

  private static List<Path> listFiles(Path directory) throws IOException {
    if (!Files.isDirectory(directory)) {
      return List.of();
    }
    return DurableFiles.listDirectory(directory).stream()
        .filter(file -> FILE_NAME.matcher(file.getFileName().toString()).matches())
        .toList();
  }
}
