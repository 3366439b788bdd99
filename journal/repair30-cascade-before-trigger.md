# A cascade's BEFORE trigger replicates

Found by an independent, model-run test of the fixes to `restore` and `repair`. `repair` undid the cascade of a DROP TABLE, but
not the write of its first BEFORE DELETE trigger.

**Cause.** The cascade was taken to begin at its first DELETE.

**Fix.** It includes the directly preceding writes of that millisecond to the tables that such triggers write.

**Tests.** `repro/operations/cascade_trigger_write_replicates.py`.
