# Headquarters shows a late row before its correction (open)

**Found by** reading the exemptions of [the waits for corrections](../correction-waits.md#what-remains).

**Symptom.** Until it has corrected a late row, headquarters shows it with placeholders, and its snapshots pass that state on.

**Cause.** Headquarters applies a late edit first, because the queue is filled by merges and a correction is computed against the live rows.

**Attempt.** Headquarters held late batches like any site, queued them when it held them, and confirmed the clocks of held batches. The placeholder was gone, but corrections became wrong.
In all four runs of `CorrectedRowHistoryTest` the rows differed from plain SQLite's, and jobs that the new schema had edited were deleted. Half of the runs of `CorrectionGuardTest` failed, and both of `UncorrectedEditHistoryTest`.
The likely cause, not traced: the guard reads new-schema writes from the live rows, and those that follow a held batch are missing there. Lost work is worse than a placeholder, so the change was undone.

**Not tried.** Computing corrections against a second copy of the live rows that has the held batches. The other sites of the known issue were not changed.

**Test.** `UncorrectedEditHistoryTest.headquartersShowsNoPlaceholder`, an expected failure.
