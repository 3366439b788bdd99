package io.syncline.sync.site;

import java.io.File;
import java.util.Optional;

/** Detects a full disk by reading, because a site cannot store that problem. */
public final class DiskSpace {
  private static final long MIN_FREE_BYTES = 1 << 20;

  private DiskSpace() {}

  /** Empty also if the file system reports no size. */
  public static Optional<String> findWarning(Site site) {
    File directory = site.getDirectory().toFile();
    return directory.getUsableSpace() < MIN_FREE_BYTES && directory.getTotalSpace() > 0
        ? Optional.of(
            "this site's disk is full, with less than 1 MiB free, so it cannot store edits; free disk space")
        : Optional.empty();
  }
}
