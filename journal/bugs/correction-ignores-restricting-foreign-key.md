# A correction deleted a row that a foreign key protects

**Found by** an independent, model-run test of migrations and corrections.

**Symptom.** After a late cancellation, a correction deleted a job whose invoice has ON DELETE RESTRICT.

**Cause.** A run discarded all foreign-key violations, because merges leave orphans. The shadow replica also lacked the invoices.

**Fix.** The children of a table from which the file deletes are inputs of the file. A run fails if a child's parent existed before the file and not after it. Letting SQLite check each DELETE would miss deferred keys. Shadow replicas of 0.4.0 have only the children that their file names.

**Cost.** Shadow replicas also have those child tables, and receive their late edits.

**Tests.** `corrections/correction_ignores_restricting_foreign_key.py`, `FailedRunTest`.
