# file54: an open query ignored the loss of its lock

- **Found by:** an independent, model-run test of the driver's fixes.
- **Symptom:** After the application read `data.db-shm`, its open query returned half of another transaction.
- **Cause:** Only writes consulted `LockMonitor`, so a checkpoint overwrote the snapshot unnoticed.
- **Fix:** The driver checks before each query, after its last row and when it closes early. Each row also tests for a loss that the monitor has already seen. Rows of the second before that can be wrong, but the query then fails.
- **Cost:** Up to two reads of `/proc` per query.
- **Tests:** `LockTest`; `repro/clients/query_ignores_lock_loss.py`.

**Measured.** With jdbc42's checks, the driver's reads take 1.95x plain SQLite's time, up from 1.04x. Medians of three alternating runs of `bench local --scale 0.05`, 5a6d9837 against a0673e1f.
