# A key change after an old REPLACE lost added columns

**Found by** an independent, model-run test of the manual's statements.

**Symptom.** A pinned laptop replaced a job and moved it to another region before its next sync. `priority` was NULL on every site.

**Cause.** `ResetColumns` kept the values under the old key, where no row remained.

**Fix.** Each INSERT names the row whose pending values it takes over. For a key change that is the old key.

**Cost.** None.

**Tests.** `OldApplicationTest.replaceByUniqueColumnAndKeyChangeKeepAddedColumns`; `old_replace_before_move_resets_column.py`.
