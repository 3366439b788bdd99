package io.syncline.cli.report;

import io.syncline.cli.output.Report;
import io.syncline.storage.merge.MergeResult;
import io.syncline.storage.merge.WriterChoice;
import java.util.Optional;

/** Reports which writer has applied most of the edits of some merges, and why. Thread-safe. */
public final class MergeWriterReport {
  private MergeResult merges = new MergeResult();

  public synchronized void addMerge(MergeResult result) {
    merges.addResult(result);
  }

  /** Describes the merges since the previous call. */
  public synchronized Report addFieldsAndReset(Report report) {
    Optional<WriterChoice> choice = merges.findWriterChoice();
    merges = new MergeResult();
    return addFields(report, choice);
  }

  static Report addFields(Report report, Optional<WriterChoice> choice) {
    return report
        .addField("merge_writer", choice.map(WriterChoice::writer).orElse(null))
        .addField("merge_writer_reason", choice.map(WriterChoice::reason).orElse(null));
  }
}
