package io.syncline.planner.correction;

/**
 * The states from which one correction is computed.
 *
 * @param previousShadow the shadow without the new late edits
 * @param uncorrected {@code shadow} after the migration
 * @param published {@code uncorrected} after {@code sentEdits}, the earlier corrections
 * @param expected {@code shadow} after the file
 */
record CorrectionInputs(
    RowReader previousShadow,
    RowReader shadow,
    RowReader uncorrected,
    RowReader published,
    RowReader expected,
    SentEdits sentEdits) {
  /** Runs {@code work}, which changes no row, without a lock and a query for each repeated read. */
  void runInSnapshots(Runnable work) {
    previousShadow.runInSnapshot(
        () ->
            shadow.runInSnapshot(
                () -> published.runInSnapshot(() -> expected.runInSnapshot(work))));
  }
}
