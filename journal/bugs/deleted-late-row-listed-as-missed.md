# A late row that its author had deleted was listed

**Found by** an independent, model-run test of migrations.

**Symptom.** A late INSERT was corrected, shown, deleted on the new schema, and then listed as `missed_migration`.

**Cause.** The guard removed the computed child of the deleted row, and the search blamed the INSERT.

**Fix.** `CauseFinder` lists no write whose row a site has deleted after seeing it.

**Cost.** None.

**Tests.** `tests/system/corrections/deleted_late_row_listed_as_missed.py`.
