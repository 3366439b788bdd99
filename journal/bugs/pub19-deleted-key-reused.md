# A migration reused a deleted row's key

- **Found by** an independent, model-run test of migrations.
- **Symptom.** A late edit of the deleted row changed the new one.
- **Cause.** Below 2^32, the dry run left the key to a table without AUTOINCREMENT.
- **Fix.** Assigned keys follow the largest tombstone; see pub13.
- **Cost.** That of pub13.
- **Tests.** `MigrationKeyTest`, `repro/usage/migration_reuses_deleted_key.py`.
