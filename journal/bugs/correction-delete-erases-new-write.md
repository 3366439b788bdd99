# A correction's DELETE erased a write on the new schema

**Found by** an independent, model-run test of migrations.

**Symptom.** A job and the note that a migrated laptop had added offline were gone on every site.

**Cause.** The DELETE had to follow a late REPLACE, so it was dated after the note. The merge discarded the note, and the guard found no write.

**Fix.** Headquarters records such cells when it merges them. They keep the row, and a correction writes them again. See [masked writes](../masked-writes.md).

**Cost.** A value of a column that a later migration added is listed, and not restored.

**Tests.** `tests/system/corrections/correction_delete_erases_new_write.py`, `CorrectedRowTest`.
