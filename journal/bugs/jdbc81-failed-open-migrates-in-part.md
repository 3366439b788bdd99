# A failed open left a laptop without an application

**Found by** an independent, model-run test of the driver.

**Symptom.** An application for version 3 could not open, because that migration awaited a correction. It had applied version 2, so the application for version 1 did not open either.

**Cause.** Each migration checked only its own wait.

**Fix.** A pinned site applies no migration while one up to its pin must wait.

**Cost.** The earlier migrations of a pinned site wait too. A site can still stop between two versions if a later migration fails or has not arrived, as in 0.4.0,
or if headquarters stops after correcting one file and before the next file has used that correction.

**Tests.** `tests/system/driver/failed_upgrade_blocks_previous_application.py`, `UncorrectedEditHistoryTest`. The missing migration is an expected failure in `WritePauseTest`.
