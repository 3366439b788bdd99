# A later migration hid a write from the guard

**Found by** an independent, model-run test of migrations.

**Symptom.** A correction deleted a job and its note after a later file had moved notes to another table.

**Cause.** The guard read only the live row's clocks, which lose a dropped column's cells.

**Fix.** It also reads the cells, DELETEs and foreign keys of later shadow replicas. Reading them was not enough: a write that arrives after the correction reaches the later shadow only after the earlier review. Each run therefore makes the earlier reviews due.

**Cost.** More reviews when several migrations are corrected.

**Tests.** `tests/system/corrections/later_migration_hides_new_write.py`, `CorrectedRowTest`.
