# A cascade's BEFORE trigger replicates (open)

**Found by** an independent, model-run test of the fixes to `restore` and `repair`.

**Symptom.** `repair` undid the cascade of a DROP TABLE, but not the write of its first BEFORE DELETE trigger.

**Cause.** The cascade is taken to begin at its first DELETE.

**Fix.** None. Including the preceding writes of that millisecond to the trigger's tables was tried and undone: it removed up to 261 of 500
rows that the application had committed.

**Cost.** None.

**Tests.** `repro/operations/cascade_trigger_write_replicates.py` is expected to fail.
