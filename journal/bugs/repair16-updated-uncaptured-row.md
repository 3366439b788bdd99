# An uncaptured row was missed after a captured UPDATE

**Found by** an independent, model-run test of regressions.

**Symptom.** `repair --reference` printed "Nothing to repair".

**Cause.** Sealing the UPDATE marked the row as adopted, and the repair trusted that.

**Fix.** A row is adopted only if the reference has it too.

**Cost.** None measured.

**Test.** `repro/regressions/repair_misses_updated_uncaptured_row.py`.
