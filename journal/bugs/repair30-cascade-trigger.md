# A cascade's BEFORE trigger replicated

**Found by** an independent, model-run test of the fixes to `restore` and `repair`.

**Symptom.** `repair` undid the cascade of a DROP TABLE, but not the write of its first BEFORE DELETE trigger.

**Cause.** The cascade was taken to begin at its first DELETE.

**Fix.** It includes the directly preceding writes of that millisecond whose table and operation the trigger has, at most as many
as a later row. `local_unverified_<table>` keeps their rows, and `repair` exits with 1 unless every later row has that many.
Following writes count only if an AFTER trigger can have made them.

**Cost.** An application's write of the same kind in that millisecond can be undone; the copy has it.

**Tests.** `repro/operations/cascade_trigger_write_replicates.py`, `RepairInferenceTest`.
