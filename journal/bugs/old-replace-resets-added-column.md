# An old REPLACE by a UNIQUE column reset added columns

**Found by** a model-run review of the admitted limits (mig47).

**Symptom.** A pinned application saved a job with REPLACE by its code. The row got a new key, and another site's `priority` became NULL everywhere.

**Cause.** The outbox had the previous values only of a row with the same key.

**Fix.** On a pinned site, a trigger records the added columns of the first row that an INSERT matches (`DisplacedRowRecord`).
Attaching them to the conflict's own start record was rejected: an ignored INSERT leaves such a start, and the next row would have taken its values.

**Cost.** One more trigger on each table with a UNIQUE constraint and an added column. On a pinned site, each conflicting INSERT stores those columns in the outbox.

**Tests.** `OldApplicationTest.replaceByUniqueColumnAndKeyChangeKeepAddedColumns`, generated against plain SQLite; `old_replace_resets_added_column.py`.
