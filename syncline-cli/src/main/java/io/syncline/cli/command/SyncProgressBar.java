package io.syncline.cli.command;

import io.syncline.cli.output.ProgressBar;
import io.syncline.cli.process.ProcessContext;
import io.syncline.storage.log.VersionVector;
import io.syncline.storage.merge.MergeResult;
import io.syncline.sync.client.SyncListener;
import io.syncline.sync.device.SyncProgress;
import java.util.Locale;
import java.util.function.Consumer;

/** Shows the progress of a device's round. Of the overlapping phases, the merge has priority. */
final class SyncProgressBar implements SyncListener, AutoCloseable {
  private final ProgressBar bar;
  private final Consumer<MergeResult> mergeListener;
  private boolean isMerging;

  SyncProgressBar(ProcessContext context) {
    this(context, result -> {});
  }

  SyncProgressBar(ProcessContext context, Consumer<MergeResult> mergeListener) {
    this.mergeListener = mergeListener;
    this.bar = new ProgressBar(context);
  }

  @Override
  public void onProgress(SyncProgress progress) {
    SyncProgress.Phase phase = progress.phase();
    if (phase == SyncProgress.Phase.MERGE) {
      isMerging = progress.doneCount() < progress.totalCount();
    } else if (isMerging && phase != SyncProgress.Phase.REPLAY) {
      return;
    }
    bar.updateProgress(
        phase.name().toLowerCase(Locale.ROOT),
        phase == SyncProgress.Phase.REPLAY ? ProgressBar.Unit.EDITS : ProgressBar.Unit.BYTES,
        progress.doneCount(),
        progress.totalCount());
  }

  @Override
  public void onMerge(MergeResult result, VersionVector appliedVector) {
    mergeListener.accept(result);
  }

  @Override
  public void close() {
    bar.close();
  }
}
