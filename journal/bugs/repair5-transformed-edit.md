# `repair` reverted a late edit of a transformed column

**Found by** an independent, model-run test of operations.

**Symptom.** The stale 1000 replaced another laptop's 1100 everywhere.

**Cause.** Only the derived cell's own timestamp was compared.

**Fix.** `ExpectedRows` compares all writes that determine a cell, and derives the value if the site has the hidden
inputs.

**Cost.** None measured.

**Test.** `repro/operations/repair_reverts_transformed_edit.py`, `RowRecoveryPropertyTest`.
