# A watcher's check of its own rows kept the WAL from restarting (sync66, jdbc62)

- **Found by** the full storm.
- **Symptom.** Laptops' WALs grew to 17 GB, and saves took up to 11 s.
- **Cause** (by reading). A minute after any merge, `OwnRowMonitor` scanned all row clocks in one snapshot. In a storm these checks follow each other, and no checkpoint can pass them.
  When one ends, the application's next commit copies the backlog. They run on threads without a name, which took 11% of the cores in the [breakdown](../storm-time-breakdown.md).
  That the watcher held a read lock in 99% of the samples proves little, because `CheckpointBarrier` is one.
- **Fix.** The check opens a new snapshot after 50,000 clocks or 500 own rows.
- **Not done.** The storm was not repeated. A longer wait for readers was rejected, because an application's report would then delay sync.
  After such a report, a save can still copy the frames that it had kept in the WAL (jdbc62).
- **Cost.** The count in the warning can mix states, until the next check.
- **Tests.** `BoundedWorkTest.checkOfOwnRowsLetsTheWalRestart`; `saveAfterLongReaderDoesNotCheckpointTheMerges` is an expected failure.
