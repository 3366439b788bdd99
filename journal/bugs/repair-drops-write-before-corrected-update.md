# A pending corrected UPDATE hid a missed write

**Found by** an independent, model-run test of `repair`.

**Symptom.** The write was never sent, and `repair` exited with 0.

**Cause.** The reference has only the statement's result, which a site cannot compute. That was treated like a dropped column.

**Fix.** If a pending statement that only headquarters ran uses the column, the kept rows are a problem, with exit code 1.

**Cost.** The exit code is 1 also if no write was missed.

**Tests.** `repair_drops_write_before_corrected_update.py`.
