# An upsert of a migration inserted a duplicate

**Found by** an independent, model-run test of the documented features.

**Symptom.** While other rows of the table were merged duplicates, an upsert inserted a second row, or was refused with "does not match any PRIMARY KEY or UNIQUE constraint". A correction undid a published upsert in the same way.

**Cause.** A violated index was plain during every statement with SET, and stayed so after the file had resolved its duplicates.

**Fix.** `ViolatedIndexes` declares it unique during upserts too, and for good once it has no duplicate.

**Cost.** One index lookup before each statement while an index is violated.

**Tests.** `migrations/migration_upsert_inserts_duplicate.py`, `migrations/migration_upsert_refusal_omits_duplicate.py`, `corrections/correction_undoes_upsert_of_other_row.py`, `FailedRunTest`.
