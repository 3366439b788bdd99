# A merged duplicate failed every export of a fork

**Found by** an independent, model-run test of the replay of exports.

**Symptom.** The script failed on UNIQUE, so no edit was recovered.

**Cause.** It had both authors' rows, and only a merge can store a duplicate.

**Fix.** A script with several authors says so. Its replay omits a statement that violates UNIQUE, and prints the values.

**Cost.** The operator must enter the omitted row with another value.

**Tests.** `ExportReplayTest.reportsMergedDuplicateAndAppliesOtherEdits`; `merged_duplicate_fails_every_export.py`.
