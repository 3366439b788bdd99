# A recreated table was emptied on every site

**Found by** an independent, model-run test of operations.

**Symptom.** After a rename and `CREATE TABLE IF NOT EXISTS`, `repair` recorded a DELETE of each row.

**Cause.** Every row that a table without capture lacked counted as a missed DELETE.

**Fix.** An empty table or a view that took the name is dropped, and the original renamed back. For the same mistake
after DROP TABLE, a partial copy or an uncaptured cascade, `SuspectedLoss` restores the rows. Never replicating a delete
from a rebuilt table was rejected: it undoes committed writes that the manual says are recorded. So a copy that omits at
most half of the rows still deletes them.

**Cost.** A real, uncaptured delete of most rows of a rebuilt table is undone and reported.

**Test.** `repro/operations/repair_deletes_recreated_table.py`, `RepairInferenceTest`.
