# A pinned site showed cents as euros

- **Found by** an independent, model-run test of the migration fixes.
- **Symptom.** After a conversion by subquery, a pinned site applied a newer write of the column.
- **Cause.** The target of a residual UPDATE kept its column id, so newer writes fitted the old version.
- **Fix.** It gets a new id as an exact copy of the old one. So do the columns of a table that is refilled by DELETE or
  REPLACE with INSERT SELECT.
- **Cost.** Older sites hold those writes. The catalog gains a column, and row clocks keep the old one as a hidden
  column.
- **Tests.** `MigrationRowsTest`, `repro/regressions/pinned_site_gets_newer_cents.py`.
