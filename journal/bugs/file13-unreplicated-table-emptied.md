# Unreplicated table emptied

Found by an independent, model-run test of the operator's tools. The replacement of a corrupt file emptied `--unreplicated`
tables.

**Cause.** Only tables outside the baseline, or named `local_*`, counted as local.

**Fix.** Every table outside the catalog is copied, as are added views and plain indexes.

**Tests.** `repro/operations/corrupt_file_empties_unreplicated_table.py`.
