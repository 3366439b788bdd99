# Sending a bulk upsert blocked saves (bound7)

- **Found by** an independent, model-run stress test.
- **Symptom.** After an upsert of 600,000 rows, `sync` held the write lock for about a minute.
- **Cause.** Each upserted row has an INSERT without an end record, so `Reconciler` compares it with the table. It read the whole outbox once for every 50,000 such rows, under the write lock.
- **Fix.** Before a seal, merge or migration, 50,000 or more records are examined on a snapshot. If none needs a repair, a short transaction marks them as reconciled.
  Beyond 50,000 rows, `SpilledWrites` groups the writes by row in a temporary file, so the outbox is read twice.
- **Not changed.** If one of the rows needs a repair, the examination is repeated under the lock, in linear time. A repair is appended to the outbox, so it must not follow a later write of its row.
- **Cost.** Temporary disk space of a few times the outbox's size.
- **Tests.** `sync/bulk_upsert_sync_blocks_saves.py`, `BoundedWorkTest.reconcilesBulkUpsertWithoutWriteLock`.
