# Export reorders cascade

Found by an independent, model-run test of the operator's tools. An `export` script deleted a row that its author had kept.

**Cause.** Sealed edits are folded per row, and foreign key actions ran in that order.

**Fix.** The script turns foreign keys off; the edits include their effects. A missing parent no longer fails the script, and
`violations` lists it.

**Tests.** `repro/operations/export_reorders_cascade.py`.
