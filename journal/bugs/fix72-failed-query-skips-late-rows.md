# A full temporary directory made a late DELETE remove later rows

**Found by** an independent, model-run test of the fix that moved held DELETEs to a temporary table. That fix had caused it, and was never released.

**Symptom.** A depot's temporary directory was full for one attempt to restore row clocks. It then kept 6,051 of 20,000 rows that had been inserted after the DELETE.

**Cause.** `HistoryRestoration.createQuery` failed in the middle of a chunk and kept its selection, so the retry never queried the rest of that chunk.

**Fix.** Any failure of a query or a reply clears the selection.

**Cost.** A failure repeats the pass.

**Tests.** `HistoryRestorationTest.failedQueryRestartsTheRestoration`, `tests/system/collection/full_temporary_directory_deletes_rows.py`.
