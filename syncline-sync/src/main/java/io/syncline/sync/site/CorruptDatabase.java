package io.syncline.sync.site;

import io.syncline.core.SynclineException;
import io.syncline.storage.CorruptReplica;
import io.syncline.storage.Replica;
import io.syncline.storage.sqlite.DatabaseFiles;
import io.syncline.sync.files.DurableFiles;
import io.syncline.sync.files.FileFailures;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.util.List;
import java.util.Optional;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Records that a site's {@code data.db} is corrupt, and replaces it from a snapshot. While the
 * marker file exists, Syncline neither reads nor writes the replica.
 */
public final class CorruptDatabase {
  private static final Logger LOGGER = LoggerFactory.getLogger(CorruptDatabase.class);

  private final Site site;
  private final SiteLayout layout;

  public CorruptDatabase(Site site) {
    this.site = site;
    layout = site.getLayout();
  }

  /** Checks the whole file, and marks it if it has a defect. Returns whether it has. Blocks. */
  public boolean confirmCorruption() {
    Optional<String> defect =
        CorruptReplica.findDefect(layout.getDatabaseFile())
            .map(text -> text.replaceAll("(?s)^\\*\\*\\*.*?\\n|\\n.*", ""));
    defect.ifPresent(
        text -> {
          LOGGER.warn(
              "{} is corrupt ({}); it is replaced from a depot's snapshot",
              layout.getDatabaseFile(),
              text);
          DurableFiles.writePrivateFile(
              layout.getCorruptionMarkerFile(),
              output -> output.write(text.getBytes(StandardCharsets.UTF_8)));
        });
    return defect.isPresent();
  }

  public boolean isMarked() {
    return Files.exists(layout.getCorruptionMarkerFile());
  }

  /**
   * Returns whether an application has the marked file open, which could then write to it while it
   * is replaced.
   */
  public boolean isInUse() {
    return isMarked()
        && Files.exists(layout.getDatabaseFile())
        && DatabaseFiles.isInUse(layout.getDatabaseFile());
  }

  SynclineException createError() {
    return new SynclineException(
        layout.getDatabaseFile()
            + " is corrupt; close the applications that use it, and 'syncline sync' or 'syncline serve' replaces it from another depot and keeps its readable unsent edits. Without another depot, use 'syncline restore' or 'syncline recover'");
  }

  /** Consumes {@code snapshotFile}. The old file moves to a subdirectory {@code corrupt-N}. */
  void replaceFromSnapshot(Path snapshotFile) {
    Path file = layout.getDatabaseFile();
    try {
      checkNotInUse();
      FileTime modifiedTime = Files.getLastModifiedTime(file);
      List<String> losses;
      try (Replica replica =
          Replica.createFromSnapshot(snapshotFile, site.getIdentity().siteId(), site.getClock())) {
        site.installMigrations(replica);
        losses = CorruptReplica.salvageContents(file, replica, site.getClock());
      }
      checkNotInUse();
      if (!Files.getLastModifiedTime(file).equals(modifiedTime)) {
        throw createError();
      }
      Path directory = layout.createNumberedDirectory("corrupt");
      DatabaseFiles.moveDatabase(file, directory);
      DurableFiles.publishFile(snapshotFile, file);
      Files.delete(layout.getCorruptionMarkerFile());
      LOGGER.warn(
          "replaced the corrupt {}, which is now in {}; {}",
          file,
          directory,
          losses.isEmpty()
              ? "its unsent edits and local objects were kept"
              : "these could not be read completely: " + String.join(", ", losses));
    } catch (IOException e) {
      throw FileFailures.describeFailure("replace", file, e);
    } finally {
      DatabaseFiles.deleteDatabase(snapshotFile);
    }
  }

  private void checkNotInUse() {
    if (isInUse()) {
      throw createError();
    }
  }
}
