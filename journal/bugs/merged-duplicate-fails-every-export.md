# A merged duplicate failed every export of a fork

**Found by** an independent, model-run test of the replay of exports.

**Symptom.** The script failed on UNIQUE, so no edit was recovered.

**Cause.** It had both authors' rows, and only a merge can store a duplicate.

**Fix.** At first the replay omitted the statement. It now [stores the duplicate](replay-fails-on-unique-value.md).

**Cost.** The row is a listed violation.

**Tests.** `ExportReplayTest.storesAndReportsMergedDuplicate`; `merged_duplicate_fails_every_export.py`.
