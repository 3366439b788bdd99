# Replaced only depot

Found by an independent, model-run test of the operator's tools. The edits in `replaced-N` of a fleet's only depot reached nobody.

**Cause.** That directory has no depot to sync with but its own copy.

**Fix.** The restored depot [keeps them](file16-restore-strands-edits.md). Headquarters cannot keep those of a later schema version at
once, because a restore also ends a forked chain. It marks `replaced-N`, and when the fleet has returned that same migration, it seals
them there and appends the batches to its own. That costs one copy of the file, during which the site merges nothing.

**Tests.** `repro/operations/replaced_only_depot_cannot_sync.py`, `repro/limits/restore_loses_edit_of_later_version.py`, `LostWorkTest`.
