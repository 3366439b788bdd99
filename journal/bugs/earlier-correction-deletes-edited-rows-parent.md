# An earlier version's correction deleted the parent of an edited row

**Found by** an independent, model-run test of migrations.

**Symptom.** A paid invoice lost its job on every site.

**Cause.** The guard ignored a reference that a later migration had written.

**Fix.** Such a reference counts if the new schema has edited or referenced its row, directly or through further such rows.

**Cost.** None measured.

**Tests.** `tests/system/corrections/earlier_correction_deletes_edited_rows_parent.py`, `CorrectedRowTest`.
