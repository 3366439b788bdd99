# Dropping parent and child replicated the cascade

**Found by** an independent, model-run test of operations.

**Symptom.** `repair` restored both tables, and `sync` then deleted the child rows everywhere.

**Cause.** `DropCascades` read the foreign keys of the present child table, which was gone.

**Fix.** It reads the published foreign keys, and takes the surviving rows of a dropped child from the reference.

**Cost.** None measured.

**Test.** `repro/operations/cascade_of_two_dropped_tables.py`, `RepairInferenceTest`.
