# An online migration of large rows exhausted the heap

**Found by.** An independent, model-run test of migrations.

**Symptom.** DROP COLUMN on a table with twelve 25 MB rows crashed `serve` and every `sync`.

**Cause.** Each thread of `TableBuilder` holds several copies of a record. By reading, the merge of an index sort also
held one block per run and thread, without a limit.

**Fix.** The page writer aborts before it reads a record above 2 MiB, when the computed values of a row exceed that, and
when a merge would hold over 12 MiB per thread. The migration then runs through SQL.

**Cost.** Those tables migrate under the write lock.

**Tests.** `OnlineMigrationTest`, `repro/storage/large_rows_out_of_memory.py`.
