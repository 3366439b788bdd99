# A pending migration's DELETE superseded a missed write

**Found by** an independent, model-run test of recovery.

**Symptom.** A job that was reopened without capture was deleted by a migration for cancelled jobs, and `repair` exited with 0.

**Cause.** The migration's DELETE counted as another site's later write, although a captured write would have been corrected.

**Fix.** A row or value that a migration's statement replaced in the reference goes to `local_unverified_*`, with exit code 1.

**Cost.** The exit code is 1 also if no write was missed.

**Tests.** `repair_yields_to_migrations_delete.py`.
