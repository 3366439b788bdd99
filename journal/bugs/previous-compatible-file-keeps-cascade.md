# An old REPLACE ran a foreign-key action that 0.4.0 had published as compatible (client41)

**Found by** an independent, model-run test of upgrades.

**Symptom.** The old application's REPLACE of a job deleted its rows in a table that it does not know.

**Cause.** `migrate` now refuses such a file, but one that is already published keeps its action.

**Fix.** On a site that is pinned before such a key, `ReplaceActionGuards` skips the action while an INSERT replaces the parent. SQLite then checks the key as for NO ACTION, so a REPLACE that changes the parent's key fails. [A DELETE or key change fails](client62-old-delete-runs-added-action.md). Only such sites get the triggers.

**Tests.** `previous_compatible_file_keeps_cascade.py`; `OldApplicationTest.replaceRunsNoAddedForeignKeyAction`.
