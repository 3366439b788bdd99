# A re-added column was erased on every site

**Found by** an independent, model-run test of operations.

**Symptom.** After `RENAME price TO old_price; ADD price`, `repair` recorded NULL for every row.

**Cause.** The name clash made the reversal of the rename fail, so columns were matched by name.

**Fix.** The added column is renamed first. `SuspectedLoss` covers a column that a rebuild dropped and added again.

**Cost.** A real, uncaptured clearing of most of a column in a redefined table is undone and reported.

**Test.** `repro/operations/repair_replaced_column.py`, `RepairInferenceTest`.
