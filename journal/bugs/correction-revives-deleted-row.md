# A correction inserted a row that the new schema had deleted

**Found by** an independent, model-run test of migrations.

**Symptom.** Two laptops deleted one line, on either version, and the file's default line appeared in its place.

**Cause.** A row clock keeps only the latest DELETE, which was the late one.

**Fix.** Headquarters records each DELETE on the new schema, and the guard omits the INSERT. See [masked writes](../masked-writes.md).

**Cost.** Headquarters decodes each merged batch once more while a migration is corrected.

**Tests.** `tests/system/corrections/correction_revives_deleted_row.py`, `CorrectedRowTest`.
