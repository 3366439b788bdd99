# A repeated restore strands edits

Found by an independent, model-run test of the fixes to `restore` and `repair`. A repeated `restore` did not keep unsent edits
that followed a migration with rows.

**Cause.** The first attempt replaced `control.db`, which held the migration's residual blocks.

**Fix.** `restore` keeps the blocks.

**Tests.** `repro/operations/repeated_restore_strands_edits.py`.
