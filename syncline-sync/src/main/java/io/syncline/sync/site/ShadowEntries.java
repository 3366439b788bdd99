package io.syncline.sync.site;

import io.syncline.core.SynclineException;
import io.syncline.core.util.Text;
import io.syncline.storage.CorruptReplica;
import io.syncline.storage.migration.ShadowFiles;
import io.syncline.sync.files.DurableFiles;
import io.syncline.sync.snapshot.TransferProgress;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.List;
import java.util.regex.Pattern;

/** Carries the {@linkplain ShadowFiles shadow replicas} in a backup. No other site has them. */
final class ShadowEntries {
  private static final String ENTRY_PREFIX = "shadow-";

  /** The pattern keeps an extracted entry inside its directory. */
  private static final Pattern ENTRY_NAME =
      Pattern.compile(ENTRY_PREFIX + "V[0-9]+-[0-9a-f]{8}\\.db");

  private ShadowEntries() {}

  /** Call after {@code data.db} is copied: a shadow may be ahead of it, but not behind. */
  static void addEntries(ArchiveWriter writer, SiteLayout layout, Path scratchDirectory)
      throws IOException {
    for (Path file : listFiles(layout.getShadowDirectory())) {
      String name = ENTRY_PREFIX + file.getFileName();
      Path copy = scratchDirectory.resolve(name);
      try (InputStream input = Files.newInputStream(file)) {
        Files.copy(input, copy); // A correction can replace the file meanwhile.
      } catch (NoSuchFileException e) {
        continue; // The shadow has just expired.
      }
      if (Files.size(copy) == 0 || CorruptReplica.findDefect(copy).isPresent()) {
        throw new SynclineException(
            Text.format(
                "no backup was written, because %s is corrupt; 'syncline restore' replaces it from a backup that has it. Without one, delete it: late edits of that migration are then listed instead of corrected",
                file));
      }
      writer.addFile(name, copy);
      Files.delete(copy);
    }
  }

  static void extractEntries(ArchiveReader reader, SiteLayout layout) throws IOException {
    while (ENTRY_NAME.matcher(reader.getNextName()).matches()) {
      Path directory = Files.createDirectories(layout.getShadowDirectory());
      Path copy = directory.resolve(reader.getNextName());
      Path file = directory.resolve(reader.getNextName().substring(ENTRY_PREFIX.length()));
      reader.extractFile(reader.getNextName(), copy, TransferProgress.NONE);
      DurableFiles.publishFile(copy, file);
    }
  }

  /** Replaces the shadows of {@code target} with those of {@code source}. */
  static void moveFiles(SiteLayout source, SiteLayout target) throws IOException {
    for (Path file : listFiles(source.getShadowDirectory())) {
      DurableFiles.publishFile(
          file, Files.createDirectories(target.getShadowDirectory()).resolve(file.getFileName()));
    }
  }

  private static List<Path> listFiles(Path directory) throws IOException {
    return Files.isDirectory(directory)
        ? DurableFiles.listDirectory(directory).stream()
            .filter(file -> ENTRY_NAME.matcher(ENTRY_PREFIX + file.getFileName()).matches())
            .toList()
        : List.of();
  }
}
