package io.syncline.sync.site;

import io.syncline.pages.sqlite.DatabaseFiles;
import io.syncline.storage.salvage.DatabaseReplacement;
import io.syncline.sync.files.DurableFiles;
import io.syncline.sync.files.FileLocks;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * The one way to replace the databases of a site: lock them, copy them to a numbered subdirectory,
 * and overwrite each in one transaction. No file of the site is renamed or deleted, so after a kill
 * each has its previous or its new content, and the replacement can be repeated. Every method
 * blocks.
 */
final class SiteReplacement implements AutoCloseable {

  private final SiteLayout layout;
  private final FileChannel lockChannel;
  private final Path scratchDirectory;
  private final Map<Path, DatabaseReplacement> replacementsByFile = new LinkedHashMap<>();

  /** Waits until no other process replaces a file of the site. */
  SiteReplacement(SiteLayout layout) throws IOException {
    this.layout = layout;
    Path directory = layout.getSnapshotDirectory();
    DurableFiles.createPrivateDirectory(directory);
    scratchDirectory = directory.resolve("replacement");
    lockChannel = FileLocks.awaitLock(directory.resolve("replacement.lock"));
    try {
      DurableFiles.deleteRecursively(scratchDirectory);
      DurableFiles.createPrivateDirectory(scratchDirectory);
    } catch (IOException | RuntimeException e) {
      lockChannel.close();
      throw e;
    }
  }

  /** Returns a directory that is deleted on close. */
  Path getScratchDirectory() {
    return scratchDirectory;
  }

  /** Excludes every other connection from {@code file} until close, or throws if it is in use. */
  DatabaseReplacement lockDatabase(Path file) {
    return replacementsByFile.computeIfAbsent(file, DatabaseReplacement::new);
  }

  /**
   * Copies the locked databases into the scratch directory, and returns the layout of the copy.
   *
   * @param losses gets descriptions of the transactions that the copy lacks
   */
  SiteLayout copyLockedDatabases(List<String> losses) throws IOException {
    Path directory = Files.createDirectory(scratchDirectory.resolve("previous"));
    for (Map.Entry<Path, DatabaseReplacement> entry : replacementsByFile.entrySet()) {
      if (!entry.getValue().copyInto(directory)) {
        losses.add("any transaction after the unreadable part of " + entry.getKey() + "-wal");
      }
    }
    return new SiteLayout(directory);
  }

  /** Consumes {@code sourceFile} to fill a {@code data.db} that is missing or has no tables. */
  void createDatabase(Path sourceFile) throws IOException {
    Path file = layout.getDatabaseFile();
    // A kill can leave both links, and only the scratch directory's files are never written again.
    Path stagedFile = scratchDirectory.resolve(file.getFileName());
    DurableFiles.publishFile(sourceFile, stagedFile);
    if (Files.exists(file) || !tryLinkFile(file, stagedFile)) {
      lockDatabase(file).overwriteFrom(stagedFile);
    }
    DurableFiles.syncDirectory(layout.directory());
  }

  /** Unlike a rename, a link fails if a client has just created {@code file}. */
  private static boolean tryLinkFile(Path file, Path sourceFile) {
    DatabaseFiles.deleteJournals(file); // SQLite would replay them onto the new file.
    try {
      Files.createLink(file, sourceFile);
      return true;
    } catch (IOException | UnsupportedOperationException e) {
      return false;
    }
  }

  @Override
  public void close() throws IOException {
    try (lockChannel) {
      replacementsByFile.values().forEach(DatabaseReplacement::close);
      DurableFiles.deleteRecursively(scratchDirectory);
    }
  }
}
