# An only depot held a laptop's edits after `compare --keep site`

**Found by** an independent, model-run test of operations.

**Symptom.** The depot had lost a row, and held its INSERT and every later batch.

**Cause.** The comparison excluded the row because a held batch writes it.

**Fix.** The depot, like a device, compares an inconsistent row that blocks a batch, and restores it from the logged INSERT.

**Cost.** None measured.

**Tests.** `repro/operations/keep_site_blocks_only_depot.py`, `ContentComparisonTest`.
