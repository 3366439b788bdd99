# A rolled-back batch committed with the next one

**Found by** an independent, model-run test of the clients.

**Symptom.** After a lock timeout, `rollback()` and a retry, every site had the payment twice.

**Cause.** sqlite-jdbc clears a batch in its own `finally`, which never ran if BEGIN IMMEDIATE failed.

**Fix.** `SynclinePreparedStatement.executeLargeBatch` always clears the batch.

**Cost.** None measured.

**Tests.** `CallSequenceTest`, which compares generated calls with plain sqlite-jdbc; `repro/clients/rolled_back_batch_commits.py`.
