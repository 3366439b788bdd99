# A restore forgot that a `migrate` had failed

- **Found by** an independent, model-run test of [the withdrawal of failed publications](failed-migrate-published-later.md).
- **Symptom.** After a restore of headquarters, the next `migrate` published an abandoned file that dropped a column.
- **Cause.** The withdrawn ballots are only in headquarters' `control.db`, which the restore replaced.
- **Fix.** A restore over the directory copies them from the replaced file, as it does revocations. That no site has decided those ballots stays true after any restore.
  The earlier argument that nothing helps had overlooked the replaced file.
- **Still open.** A lost directory, a killed command, and a publication that `serve` begins before the failure; see [the argument](../recovery-open-bugs.md#not-attempted).
- **Cost.** None.
- **Tests.** `migrations/failed_migrate_is_published_after_restore.py`, and `migrations/failed_migrate_is_published_after_lost_directory.py` as an expected failure.
