# A conflict between two late writes of a moved column was unlisted

**Found by** an independent, model-run test of migrations.

**Symptom.** The loser's value vanished without a conflict or a list entry.

**Cause.** Migrated sites have no clocks of a column that a corrected file has moved.

**Fix.** Headquarters lists a write that loses in the shadow replica if the winner's replaced time precedes it. Like a conflict, only its author lists it; the first attempt also made headquarters warn of it.

**Cost.** It is listed as `missed_migration`. An author that had not migrated also lists a conflict.

**Tests.** `tests/system/corrections/late_conflict_in_moved_column_unlisted.py`, `CorrectedRowTest`.
