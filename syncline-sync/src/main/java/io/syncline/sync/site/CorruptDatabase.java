package io.syncline.sync.site;

import io.syncline.core.SynclineException;
import io.syncline.pages.sqlite.DatabaseFiles;
import io.syncline.storage.CorruptReplica;
import io.syncline.storage.salvage.RowClockRecovery;
import io.syncline.storage.sqlite.DatabaseInUseException;
import io.syncline.sync.files.DurableFiles;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.util.Optional;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Records that a site's {@code data.db} is corrupt. While the marker file exists, Syncline neither
 * reads nor writes the replica.
 */
public final class CorruptDatabase {
  private static final Logger LOGGER = LoggerFactory.getLogger(CorruptDatabase.class);

  private final SiteLayout layout;

  public CorruptDatabase(Site site) {
    layout = site.getLayout();
  }

  /**
   * Checks the whole file, and returns whether it has a defect. Sets or removes the marker, which a
   * transient read error or a killed replacement can leave on an intact file. Blocks.
   */
  public boolean confirmCorruption() {
    if (!DatabaseFiles.hasContent(layout.getDatabaseFile())) {
      return false;
    }
    Optional<String> defect =
        CorruptReplica.findDefect(layout.getDatabaseFile())
            .or(() -> RowClockRecovery.findDefect(layout.getDatabaseFile()))
            .map(text -> text.replaceAll("(?s)^\\*\\*\\*.*?\\n|\\n.*", ""));
    if (defect.isEmpty()) {
      DurableFiles.deleteRecursively(layout.getCorruptionMarkerFile());
    }
    defect
        .filter(unused -> !isMarked())
        .ifPresent(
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

  /** Fails if the marked file is still corrupt and an application has it open. Blocks. */
  public void checkReplaceable() {
    if (confirmCorruption() && DatabaseFiles.isInUse(layout.getDatabaseFile())) {
      throw new DatabaseInUseException(describeRemedy());
    }
  }

  SynclineException createError() {
    return new SynclineException(describeRemedy());
  }

  private String describeRemedy() {
    return layout.getDatabaseFile()
        + " is corrupt; close the applications that use it, and 'syncline sync' or 'syncline serve' replaces it from another depot and keeps its readable unsent edits. Without another depot, use 'syncline restore' or 'syncline recover'";
  }
}
