# Killed restore

Found by an independent, model-run test of the operator's tools. After a killed `restore`, the directory with the unsent edits was
no site.

**Cause.** Its `identity` was written last.

**Fix.** `replaced-N` appears whole before anything is overwritten, and the site keeps its edits.

**Tests.** `repro/operations/restore_killed.py`, which kills at each step.
