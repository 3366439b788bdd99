# Below feature level 4, late edits were never corrected

**Found by** an independent, model-run test of the faults that the manual admits.

**Symptom.** One laptop had not synced since the upgrade from 0.3.0. After a lookup-table migration, another laptop's offline `done` showed as `new` for good, and its new job had no state.

**Cause.** Below level 4 the planner turned corrections off, and `migrate` published the file with only a note.

**Fix.** `MigrationDryRun` refuses a file whose statements can miss a late edit below level 4, unless it has `PRAGMA syncline_corrections = OFF`.

**Cost.** Such a file waits for the last upgrade, or for `raise-level`.

**Tests.** `tests/system/corrections/late_edit_uncorrected_below_level_4.py`, `UncorrectedFileTest`.
