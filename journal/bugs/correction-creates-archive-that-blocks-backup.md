# A correction created an archive that `backup` refused

**Found by** an independent, model-run review of corrections.

**Symptom.** After one late edit, `backup` called an intact archive without tables corrupt.

**Cause.** The archive was created before it was known whether a late value belonged in it, and `backup` took a database without tables for a truncated file.

**Fix.** The archive is written only for a value. `backup` and `restore` accept the files that 0.4.0 has left.

**Cost.** One more pass over a run's late edits.

**Tests.** `tests/system/corrections/correction_creates_archive_that_blocks_backup.py`.
