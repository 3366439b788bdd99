# ADD COLUMN made `repair` undo a DELETE

**Found by** an independent, model-run test of operations.

**Symptom.** The deleted child rows came back, although nothing was dropped.

**Cause.** Any changed parent counted as dropped.

**Fix.** `SchemaInspection.mayBeDropped` requires a new position in `sqlite_schema`, or the loss of all capture objects.

**Cost.** None measured.

**Test.** `repro/operations/repair_undoes_delete.py`, `RepairInferenceTest`.
