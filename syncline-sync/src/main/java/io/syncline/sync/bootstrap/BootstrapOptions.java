package io.syncline.sync.bootstrap;

import io.syncline.sync.site.SnapshotFile;
import io.syncline.sync.snapshot.TransferProgress;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;

/**
 * How a site joins.
 *
 * @param pin the schema version that the site must not pass; at least the snapshot's
 * @param snapshotFile a file from {@link SnapshotFile#exportSnapshot} to use instead of a depot
 */
public record BootstrapOptions(
    @Nullable Integer pin, @Nullable Path snapshotFile, TransferProgress progress) {
  public static final BootstrapOptions DEFAULT =
      new BootstrapOptions(null, null, TransferProgress.NONE);
}
