# `repair` replicates an added default

Found by an independent, model-run test of the fixes to `restore` and `repair`. A column that was added again with another default
overwrote every value on every site.

**Cause.** `SuspectedLoss` knew only the published default.

**Fix.** It also knows the default of the changed definition.

**Tests.** `repro/operations/repair_replicates_added_default.py`.
