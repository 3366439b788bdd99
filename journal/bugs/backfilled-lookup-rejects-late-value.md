# A backfill of a lookup table made corrections reject a late value

**Found by** an independent, model-run test of migrations.

**Symptom.** A late state was listed and lost if the new schema had added the same state.

**Cause.** A transform gives the columns that it reads new ids, and `AddedLookupRows` took the old id for a dropped column.

**Fix.** It follows exact copies to the live column.

**Cost.** None.

**Tests.** `tests/system/corrections/backfilled_lookup_rejects_late_value.py`, `CorrectedRowTest`.
