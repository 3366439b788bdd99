# A kept job lost its lines

**Found by** an independent, model-run test of migrations.

**Symptom.** A job stayed for a write on the new schema, but the correction deleted the lines that cascade from it.

**Cause.** The guard kept a row's parents, but not its children.

**Fix.** It keeps the deleted rows that have a foreign key to a kept row, and withholds `ON DELETE SET NULL`. Keeping only cascades would still lose the lines of a file that deletes them explicitly.

**Cost.** A child that the file deletes for another reason stays too. Its late edit is listed.

**Tests.** `tests/system/corrections/kept_job_loses_cascading_children.py`, `CorrectedRowTest`.
