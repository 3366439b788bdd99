# `repair` failed on an outbox without rows

**Found by** an independent, model-run test of operations.

**Symptom.** "UNIQUE constraint failed: _syncline_outbox.sequence" at headquarters.

**Cause.** The first sequence was NULL, so both placeholders got sequence 1.

**Fix.** The first sequence defaults to 1.

**Cost.** None.

**Test.** `repro/operations/repair_empty_outbox.py`.
