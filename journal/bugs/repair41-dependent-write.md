# A later write kept the increments of a cascade's trigger

**Found by** an independent, model-run test of the fixes for `repair`.

**Symptom.** Every site had 109 instead of 99, and `repair` exited with 0.

**Cause.** The trigger's writes were removed, but the application's later value included them.

**Fix.** `repair` lists such a row and exits with 1. It cannot correct the value: `SET n = n - 1` and `SET n = 109` leave the same record.

**Cost.** One more scan of the outbox after a cascade.

**Tests.** `repro/operations/cascade_trigger_increment_survives.py`, `RepairInferenceTest`.
