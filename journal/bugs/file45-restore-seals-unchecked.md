# A second restore sealed edits without a clock check

**Found by** an independent, model-run test of the fixes to `restore` and `repair`.

**Symptom.** After an older and then a newer backup were restored, an edit under a fast clock beat a later one. No release had it.

**Cause.** The fix of file37 sealed the backup's outbox before it appended older records.

**Fix.** `OutboxInterleaver` merges the two outboxes and their clock events in the order of time, without duplicates, and seals nothing.

**Cost.** A temporary copy of the backup's outbox.

**Tests.** `SalvageFuzzTest`; `repro/operations/restore_seals_fast_clock_edits.py`.
