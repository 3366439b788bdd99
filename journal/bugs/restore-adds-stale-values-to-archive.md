# A restore added stale values to a migration's archive

**Found by** an independent, model-run test of leads from earlier tests.

**Symptom.** The runbook's UPDATE from the archive wrote a backup's old values to the fleet.

**Cause.** The restored headquarters repeated the migration before it had the earlier edits, and added each differing row to the archived table. A repeated attempt without a restore did the same.

**Fix.** `MigrationDelay` waits for those edits while they keep arriving. `ArchiveRewrite` keeps one state in each table, and moves other rows to `syncline_stale_TABLE`. An unbounded wait was rejected, because the edits can be lost.

**Cost.** A restored headquarters that lacks such an edit migrates 15 seconds later.

**Tests.** `tests/system/corrections/restore_adds_stale_values_to_archive.py`, also with `--new-directory`; `MigrationWorkflowTest`.
