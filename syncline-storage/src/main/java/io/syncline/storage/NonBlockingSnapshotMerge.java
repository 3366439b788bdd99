package io.syncline.storage;

import io.syncline.core.time.Clock;
import io.syncline.storage.merge.MergeResult;
import io.syncline.storage.rebuild.load.SnapshotLoader;
import java.nio.file.Path;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicBoolean;

/** Joins a snapshot only if applications can go on saving meanwhile. */
public final class NonBlockingSnapshotMerge {
  private NonBlockingSnapshotMerge() {}

  /**
   * Like {@link Replica#mergeSnapshot}, with the result of {@link SnapshotLoader#tryMergeSnapshot}.
   */
  public static Optional<MergeResult> tryMergeSnapshot(
      Replica replica, Path snapshotFile, Clock clock) {
    ReplicaUpgrade.upgradeSnapshot(snapshotFile, clock);
    AtomicBoolean isLoaded = new AtomicBoolean();
    MergeResult result =
        new SnapshotCrossCheck(replica, clock, /* isRebuild= */ false)
            .checkLoad(
                snapshotFile,
                () ->
                    replica
                        .getChangeReporter()
                        .callAndReport(
                            () -> {
                              Optional<MergeResult> joined =
                                  replica.getSnapshotLoader().tryMergeSnapshot(snapshotFile);
                              isLoaded.set(joined.isPresent());
                              return joined.orElseGet(MergeResult::new);
                            }));
    return isLoaded.get() ? Optional.of(result) : Optional.empty();
  }
}
