# jdbc11: `stopSync()` waited for its own thread's transaction

- **Found by:** an independent, model-run test of the clients.
- **Symptom:** It and every `sync=true` connection blocked for ten minutes.
- **Cause:** A worker's wait for the write lock could not be cancelled.
- **Fix:** Workers run under a `LockWaitLimit`, which a stop lowers to 250 ms.
- **Cost:** A stop beside a long transaction can leave receipts unstored, so their batches are pushed again.
- **Tests:** `repro/clients/stop_sync_deadlock.py`.
