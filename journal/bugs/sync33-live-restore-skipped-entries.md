# A restore under a running sync skipped log entries

**Found by.** An independent, model-run test of recorded histories under load.

**Symptom.** After `.restore`, every later edit of an author stayed held as `predecessor`.

**Cause.** See [the merge that skipped entries](sync2-merge-skipped-entries.md).

**Fix.** As there. A site that is already in this state is marked by the upgrade (`SkippedEntries`), and joins one whole
snapshot if a complete pull leaves a predecessor missing.

**Cost.** One download for such a site.

**Tests.** `SkippedEntriesTest`, `OutdatedMergeTest`, `repro/faults/live_restore_skips_edits.py`.
