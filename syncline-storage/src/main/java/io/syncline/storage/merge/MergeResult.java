package io.syncline.storage.merge;

import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Optional;

/** What a merge or replay step did. */
public final class MergeResult {
  private long appliedEditCount;
  private long heldEditCount;
  private long failedBatchCount;
  private final Map<WriterChoice, Long> editCountsByWriter = new LinkedHashMap<>();

  public long getAppliedEditCount() {
    return appliedEditCount;
  }

  /** Returns the number of edits that entered the quarantine. */
  public long getHeldEditCount() {
    return heldEditCount;
  }

  /** Returns whether anything happened. A replay is finished when a step returns false. */
  public boolean hasProgress() {
    return appliedEditCount + heldEditCount + failedBatchCount > 0;
  }

  /** Returns the writer that applied the most edits; empty if no batch was applied. */
  public Optional<WriterChoice> findWriterChoice() {
    return editCountsByWriter.entrySet().stream()
        .filter(entry -> entry.getValue() > 0)
        .max(Map.Entry.comparingByValue())
        .map(Map.Entry::getKey);
  }

  /** Attributes the applied edits of one transaction to {@code choice}. */
  public void setWriterChoice(WriterChoice choice) {
    editCountsByWriter.put(choice, appliedEditCount);
  }

  void addAppliedEdits(long editCount) {
    appliedEditCount += editCount;
  }

  void addHeldEdits(long editCount) {
    heldEditCount += editCount;
  }

  void addFailedBatch() {
    failedBatchCount++;
  }

  /** Adds what a later step did. */
  public void addResult(MergeResult other) {
    appliedEditCount += other.appliedEditCount;
    heldEditCount += other.heldEditCount;
    failedBatchCount += other.failedBatchCount;

    other.editCountsByWriter.forEach(
        (choice, editCount) -> editCountsByWriter.merge(choice, editCount, Long::sum));
  }
}
