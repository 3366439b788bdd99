# The salvage deletes a renamed table's rows

Found by an independent, model-run test of the fixes to `restore` and `repair`. An unreadable row of a renamed table was deleted
on every site. No release had it.

**Cause.** Damage was recorded under the present name and looked up under the published one.

**Fix.** It is recorded under both.

**Tests.** `repro/operations/salvage_deletes_renamed_rows.py`.
