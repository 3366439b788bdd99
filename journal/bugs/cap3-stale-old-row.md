# A value was lost if a BEFORE trigger wrote the same row

**Found by** an independent, model-run test of the clients.

**Symptom.** An UPDATE repeated a column's old value, which its BEFORE trigger had just changed. Other sites got only the
trigger's value.

**Cause.** The cell triggers compared NEW with OLD, which SQLite reads before any trigger runs.

**Fix.** They also compare NEW with the stored row. If a BEFORE UPDATE or DELETE trigger has changed the row's key, the reconciler
compares both keys with the table.

**Cost.** One row lookup for each column that an UPDATE assigns without changing it, and one for each UPDATE and DELETE of a table
with a hidden rowid or an ambiguous key.

**Tests.** `CaptureTest`, `PlainSqliteComparisonTest`; `repro/clients/before_trigger_same_row.py`.

**Measured.** With the other capture fixes, a plain client's UPDATE takes 3.56x plain SQLite's time, up from 3.10x. Medians of three alternating runs of `bench local --scale 0.05`, 5a6d9837 against a0673e1f.
