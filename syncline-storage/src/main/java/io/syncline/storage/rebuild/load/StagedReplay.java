package io.syncline.storage.rebuild.load;

import io.syncline.core.SynclineException;
import io.syncline.core.batch.Batch;
import io.syncline.pages.sqlite.DatabaseFiles;
import io.syncline.storage.batch.StagingLock;
import io.syncline.storage.merge.ApplyException;
import io.syncline.storage.merge.MergeResult;
import io.syncline.storage.merge.MergeStores;
import io.syncline.storage.merge.WriterMode;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;

/**
 * Applies a unit of batches that no short transaction can commit. No state inside it may show, so
 * it applies to a copy of the replica, which one commit then installs.
 */
public final class StagedReplay {
  private StagedReplay() {}

  /** Returns empty, changing nothing, if the caller must use one SQL transaction. */
  public static Optional<MergeResult> tryReplay(MergeStores live, Supplier<List<Batch>> selector) {
    List<MergeResult> results = new ArrayList<>();
    if (live.writerMode != WriterMode.SQL) {
      StagingLock.runExclusiveIfFree(
          live.database.getFile().resolveSibling("replay.lock"),
          () -> replayInCopy(live, selector).ifPresent(results::add));
    }
    return results.stream().findFirst();
  }

  private static Optional<MergeResult> replayInCopy(
      MergeStores live, Supplier<List<Batch>> selector) {
    Path file = Path.of(live.database.getFile() + "-replay");
    try {
      StagedReplica.createEmptyBase(live, file);
      return StagedLoad.tryLoad(live, file, () -> new StagedContents.Replay(selector));
    } catch (SynclineException e) {
      if (!ApplyException.isCausedByBatch(e)) {
        throw e;
      }
      return Optional.empty(); // The SQL writer lists the failed batch.
    } finally {
      DatabaseFiles.deleteLoadedSnapshot(file);
    }
  }
}
