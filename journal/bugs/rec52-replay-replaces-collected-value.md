# An old script replaces a later value on a laptop

- **Found by** an independent, model-run test of `export`.
- **Symptom.** A script whose edits precede the laptop's horizon replaces later values, deletes rows that were inserted later, and restores rows that were deleted later.
- **Cause.** The laptop has collected the timestamps that order those writes.
- **Fix.** At the first such edit, `syncline sql` on a device downloads a depot's snapshot. `SnapshotTimestamps` takes its timestamps for the values that both have. The first version skipped a depot that refuses the laptop's clock, which old timestamps do not depend on.
- **Still open.** An offline laptop, edits before the depot's horizon, and the timestamps of 0.4.0 that look like those of a replay. Each replaced value is printed.
- **Cost.** One snapshot download, [before the script's write lock](fix100-replay-waits-under-write-lock.md), only for such scripts; not measured.
- **Tests.** `export/replay_replaces_later_collected_value.py`, and `export/offline_replay_replaces_later_collected_value.py` as an expected failure.
