package io.syncline.storage.drift;

import io.syncline.storage.drift.ReferringRows.EndedReference;
import io.syncline.storage.outbox.OutboxEditor.Write;
import java.util.IntSummaryStatistics;
import java.util.List;

/** The writes of one millisecond that can be the cascade of a DROP TABLE. */
final class CascadeCandidate {
  final long afterSequence;
  final long wallMillis;
  long lastSequence;
  long rowCount = 1;

  /** The least {@link EndedReference#startSequence} of its rows. */
  long minStartSequence;

  /** Whether {@link EndedReference#mayHaveParent} holds for one of its rows. */
  boolean mayHaveParent;

  private final List<Long> prefixSequences;
  private final IntSummaryStatistics laterPrefixSizes = new IntSummaryStatistics();

  /**
   * The writes of the first row's BEFORE triggers. They precede its start record, and so look like
   * a previous statement of the same millisecond.
   *
   * @param isAmbiguous false if every later row has the same number of such writes
   */
  record Prefix(long afterSequence, long lastSequence, boolean isAmbiguous) {}

  /**
   * Starts with the first row's {@code action}.
   *
   * @param prefixSequences the sequence before each directly preceding write that a BEFORE trigger
   *     can have made
   */
  CascadeCandidate(Write action, EndedReference reference, List<Long> prefixSequences) {
    afterSequence = action.afterSequence();
    lastSequence = action.lastSequence();
    wallMillis = action.wallMillis();
    minStartSequence = reference.startSequence();
    mayHaveParent = reference.mayHaveParent();
    this.prefixSequences = List.copyOf(prefixSequences);
  }

  void addAction(Write action, EndedReference reference, int prefixSize) {
    lastSequence = action.lastSequence();
    rowCount++;
    minStartSequence = Math.min(minStartSequence, reference.startSequence());
    mayHaveParent |= reference.mayHaveParent();
    laterPrefixSizes.accept(prefixSize);
  }

  /** Takes at most as many preceding writes as a later row has, if any has one. */
  Prefix inferPrefix() {
    int maxSize = laterPrefixSizes.getMax();
    int size = maxSize > 0 ? Math.min(maxSize, prefixSequences.size()) : prefixSequences.size();
    return new Prefix(
        size == 0 ? afterSequence : prefixSequences.get(prefixSequences.size() - size),
        afterSequence,
        size != maxSize || size != laterPrefixSizes.getMin());
  }
}
