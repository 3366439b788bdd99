package io.syncline.sync.site;

import io.syncline.sync.files.DurableFiles;
import io.syncline.sync.files.FileFailures;
import io.syncline.sync.files.SiteOwnership;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** A private directory for one export's copies of the databases, on the site's own disk. */
public record ScratchDirectory(Path path) implements AutoCloseable {
  /** The number is the id of the process that uses the directory. */
  private static final Pattern NAME = Pattern.compile("export-([0-9]{1,18})-.*");

  /** Also deletes what killed exports have left. */
  public static ScratchDirectory createForExport(Site site) {
    Path parent = site.getSnapshotDirectory();
    try {
      DurableFiles.createPrivateDirectory(parent);
      for (Path entry : DurableFiles.listDirectory(parent)) {
        Matcher name = NAME.matcher(entry.getFileName().toString());
        if (name.matches() && ProcessHandle.of(Long.parseLong(name.group(1))).isEmpty()) {
          DurableFiles.deleteRecursively(entry);
        }
      }
      String prefix = "export-" + ProcessHandle.current().pid() + "-";
      Path directory = Files.createTempDirectory(parent, prefix);
      SiteOwnership.transferToOwner(site.getDirectory(), /* includesFiles= */ false);
      return new ScratchDirectory(directory);
    } catch (IOException e) {
      throw FileFailures.describeFailure("create", parent, e);
    }
  }

  @Override
  public void close() {
    DurableFiles.deleteRecursively(path);
  }
}
