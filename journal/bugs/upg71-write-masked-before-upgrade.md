# Corrections ignored a write that a row clock had lost under 0.4.0 (upg71, partly open)

**Found by** a model-run review of the conversion to [masked writes](../masked-writes.md).

**Symptom.** After the upgrade, a row that the new schema had deleted stayed inserted, and one that it had edited stayed deleted.

**Cause.** The conversion filled `_syncline_masked_write` from the row clocks, in which a late edit had already replaced those writes.

**Fix.** If the conversion finds a late DELETE or INSERT that is dated after its migration, the next correction first records the batches of the log, and then reviews the sent corrections.

**What remains.** The log keeps 35 days and corrections last 90. An older write is in neither the log nor the row clocks of headquarters.

**Cost.** Headquarters reads its log once before the first correction; not measured.

**Tests.** `tests/system/upgrade/write_that_previous_release_masked.py`; `masked_write_missing_from_log.py` is an expected failure.
