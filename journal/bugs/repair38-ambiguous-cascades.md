# `repair` listed a cascade as the DELETE that preceded it

**Found by** an independent, model-run test of the fixes for `repair`.

**Symptom.** The deleted rows returned unlisted, and the printed DELETE removed the rows saved afterwards.

**Cause.** Of several statements that each emptied the child table, one counted as the certain cascade. The outbox has the same records for a DELETE.

**Fix.** All of them are ambiguous. Each has its own list and its own printed DELETE.

**Cost.** The operator chooses among the lists.

**Tests.** `repro/operations/repair_lists_cascade_as_delete.py`, `RepairInferenceTest`.
