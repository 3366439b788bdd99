# A restored headquarters did not count as a copy

**Found by** an independent, model-run test of the operator's procedures.

**Symptom.** After a restore over its directory, from a backup that ran during `migrate`, headquarters published that version again without asking any site.

**Cause.** Only the start of an operation replaces the marker file, so the backup's fingerprint still matched it.

**Fix.** `restore` itself ends the incarnation.

**Cost.** None.

**Tests.** `backup_during_migrate_forks_schema.py`.
