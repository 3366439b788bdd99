# `repair` replicated a key change that a cascade's trigger made

**Found by** an independent, model-run test of the fixes for `repair`.

**Symptom.** The cascade was undone, but the last row's key change reached every site, with exit code 0. No release had this regression.

**Cause.** `CascadeTriggers` took SET for an UPDATE only. The outbox records a key change as a DELETE and an INSERT.

**Fix.** A trigger's possible writes include key changes, the deletes of REPLACE, and the foreign key actions of both.

**Cost.** More writes in the millisecond of a DROP TABLE count as its triggers' writes.

**Tests.** `repro/operations/cascade_trigger_key_change_replicates.py`, `RepairInferenceTest`.
