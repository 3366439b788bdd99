# Other laptops showed placeholders in a late row

**Found by** an independent, model-run pilot of an ordinary application.

**Symptom.** A late invoice had `customer_id = 0` on another laptop until its correction arrived.

**Cause.** A migrated site merged a late batch at once, and filled the new columns with defaults.

**Fix.** `CorrectionDependencies` holds the batch as `correction` until it is confirmed, and applies it no earlier than its correction. [The design](../correction-waits.md) has the costs.

**Tests.** `tests/system/corrections/late_row_shows_placeholder_values.py`, `UncorrectedEditHistoryTest`.
