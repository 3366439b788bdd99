# A key change hid the increments of a cascade's trigger

**Found by** an independent, model-run test of the fix for repair41.

**Symptom.** `repair` exited with 0, and the incremented counter replicated.

**Cause.** A key change is a DELETE and an INSERT, and only a later write of the same key counted as dependent.

**Fix.** If a row with an undone value was deleted, `repair` lists each INSERT into that table after the cascade, and exits with 1.

**Cost.** It can list unrelated INSERTs.

**Tests.** `repro/operations/cascade_increment_survives_key_change.py`, `RepairInferenceTest`.
