package io.syncline.sync.snapshot;

import io.syncline.storage.migration.SnapshotRequirement;
import io.syncline.storage.row.SnapshotFilter;
import io.syncline.sync.security.SiteIdentity;
import io.syncline.sync.snapshot.SnapshotProto.Erasure;
import io.syncline.sync.snapshot.SnapshotProto.ManifestRequest;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/** Writes a depot's snapshots. Its methods are called on the event loop, and complete on it. */
public interface SnapshotSource {
  /**
   * Sites with equal variants share a snapshot.
   *
   * @param pinnedVersion an earlier schema version than that of the depot, or 0
   */
  record Variant(int pinnedVersion, SnapshotFilter filter) {
    public static final Variant COMPLETE = new Variant(0, SnapshotFilter.NONE);
  }

  /** Returns the variant for {@code site}, or fails with the reason why there is none. */
  default CompletableFuture<Variant> selectVariant(
      SiteIdentity site, ManifestRequest request, Erasure erasure) {
    return CompletableFuture.completedFuture(Variant.COMPLETE);
  }

  /** Returns the first of {@code requirements} that a new snapshot would not meet. */
  default CompletableFuture<Optional<SnapshotRequirement>> findUnmetRequirement(
      List<SnapshotRequirement> requirements) {
    return CompletableFuture.completedFuture(Optional.empty());
  }

  CompletableFuture<Void> writeSnapshot(Variant variant, Path file);
}
