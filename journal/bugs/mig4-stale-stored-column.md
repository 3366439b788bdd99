# An added column showed the values of a dropped STORED column

**Found by.** An independent, model-run test of migrations.

**Symptom.** A site applied two versions together, which dropped a STORED column and added it as VIRTUAL. The next added
column showed the old values.

**Cause.** `StorageSignatures` gave STORED and VIRTUAL columns one signature, so the online migration kept records with
a surplus field.

**Fix.** The signature includes whether the column is stored.

**Cost.** Such a table is now rewritten, outside the write lock.

**Tests.** `OnlineMigrationTest`, `repro/storage/migration_stale_stored_column.py`.
