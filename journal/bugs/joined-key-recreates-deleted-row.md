# A late edit of a joined column gave a row a new key

**Found by** an independent, model-run test of migrations.

**Symptom.** The file made one invoice per job with a JOIN of its customer. After a late change of the customer, a deleted invoice came back and a paid one was doubled.

**Cause.** A row's identity had the key of every joined table.

**Fix.** `JoinDependencies` omits each source that the others determine through ON, USING, NATURAL or WHERE. A first attempt searched the text of the ON clause, and missed `FROM parent JOIN child` and WHERE joins. See [published keys](../published-keys.md).

**Cost.** Such identities are counted in an in-memory table, because a merged duplicate can match twice.

**Tests.** `corrections/joined_key_recreates_deleted_row.py`, `PublishedKeyTest`, `upgrade/previous_correction_keeps_keys.py`.
