package io.syncline.sync.site;

import io.syncline.core.SynclineException;
import io.syncline.sync.files.DurableFiles;
import io.syncline.sync.files.FileFailures;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;

/** A private directory for one export's copies of the databases, on the site's own disk. */
record ScratchDirectory(Path path) implements AutoCloseable {
  private static final String PREFIX = "export-";

  /** Refuses an {@code outputFile} that would replace one of the site's own files. */
  static ScratchDirectory createForExport(Site site, Path outputFile) {
    SiteLayout layout = site.getLayout();
    try {
      if (Files.exists(outputFile)
          && Files.isSameFile(DurableFiles.getParentDirectory(outputFile), layout.directory())) {
        throw new SynclineException(
            outputFile + " is a file of the site; choose a path outside " + layout.directory());
      }
      Files.createDirectories(layout.getSnapshotDirectory());
      return new ScratchDirectory(Files.createTempDirectory(layout.getSnapshotDirectory(), PREFIX));
    } catch (IOException e) {
      throw FileFailures.describeFailure("create", layout.getSnapshotDirectory(), e);
    }
  }

  @Override
  public void close() {
    DurableFiles.deleteRecursively(path);
  }
}
