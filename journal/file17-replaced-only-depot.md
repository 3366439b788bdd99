# Replaced only depot

Found by an independent, model-run test of the operator's tools. The edits in `replaced-N` of a fleet's only depot reached nobody.

**Cause.** That directory has no depot to sync with but its own copy.

**Fix.** The restored depot [keeps them](file16-restore-strands-edits.md). Those that it reports as not kept still need `export`.

**Tests.** `repro/operations/replaced_only_depot_cannot_sync.py`.
