package io.syncline.sync.site;

import io.syncline.pages.sqlite.Database;
import io.syncline.pages.sqlite.DatabaseFiles;
import io.syncline.pages.sqlite.StorageException;
import io.syncline.storage.salvage.DeferredClockCheck;
import io.syncline.storage.salvage.DeferredEditMarker;
import io.syncline.sync.files.DurableFiles;
import io.syncline.sync.files.FileFailures;
import io.syncline.sync.snapshot.TransferProgress;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/** Carries each {@code replaced-N} with {@link DeferredEditMarker} in a backup, without its log. */
final class DeferredEditEntries {
  private static final String ENTRY_PREFIX = "replaced/";
  private static final String MARKER_ENTRY = ENTRY_PREFIX + DeferredEditMarker.MARKER_NAME;
  private static final String CLOCK_CHECK_ENTRY = ENTRY_PREFIX + DeferredClockCheck.FILE_NAME;
  private static final List<String> DATABASE_NAMES = List.of("data.db", "control.db");

  private DeferredEditEntries() {}

  /** A running site can have deleted the marker of {@code edits} since it was listed. */
  static void addEntries(ArchiveWriter writer, DeferredEditMarker edits, Path scratchDirectory)
      throws IOException {
    writer.addBytes(MARKER_ENTRY, edits.encodeMarker());
    for (String name : DATABASE_NAMES) {
      Path file = edits.directory().resolve(name);
      if (Files.exists(file)) {
        Path copy = scratchDirectory.resolve("replaced.db");
        writer.addFile(ENTRY_PREFIX + name, tryCopyPages(file, copy) ? copy : file);
        DatabaseFiles.deleteDatabase(copy);
      }
    }
    if (Files.exists(edits.getClockCheckFile())) {
      writer.addFile(CLOCK_CHECK_ENTRY, edits.getClockCheckFile());
    }
  }

  /** Returns false if {@code file} is corrupt. */
  private static boolean tryCopyPages(Path file, Path copy) {
    try (Database database = Database.openReadOnly(file)) {
      DatabaseFiles.copyPages(database, copy);
      return true;
    } catch (StorageException e) {
      if (!e.isCorrupt()) {
        throw e;
      }
      return false;
    }
  }

  /** Returns the subdirectories of {@code stagingDirectory} that it has filled. */
  static List<Path> extractEntries(ArchiveReader reader, Path stagingDirectory, byte[] identity)
      throws IOException {
    List<Path> directories = new ArrayList<>();
    while (reader.isAtEntry(MARKER_ENTRY)) {
      Path directory = stagingDirectory.resolve("replaced-" + directories.size());
      DurableFiles.deleteRecursively(directory);
      reader.extractFile(
          MARKER_ENTRY, directory.resolve(DeferredEditMarker.MARKER_NAME), TransferProgress.NONE);
      for (String name : DATABASE_NAMES) {
        if (reader.isAtEntry(ENTRY_PREFIX + name)) {
          reader.extractFile(ENTRY_PREFIX + name, directory.resolve(name), TransferProgress.NONE);
        }
      }
      if (reader.isAtEntry(CLOCK_CHECK_ENTRY)) {
        reader.extractFile(
            CLOCK_CHECK_ENTRY,
            directory.resolve(DeferredClockCheck.FILE_NAME),
            TransferProgress.NONE);
      }
      DurableFiles.writePrivateFile(
          new SiteLayout(directory).getIdentityFile(), output -> output.write(identity));
      directories.add(directory);
    }
    return directories;
  }

  /** Moves each of {@code directories} to an unused {@code replaced-N} of {@code layout}. */
  static void publishDirectories(List<Path> directories, SiteLayout layout) {
    try {
      for (Path directory : directories) {
        DurableFiles.publishDirectory(directory, layout.findUnusedDirectory("replaced"));
      }
    } catch (IOException e) {
      throw FileFailures.describeFailure("restore into", layout.directory(), e);
    }
  }
}
