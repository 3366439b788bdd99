# A merged REPLACE corrupted a full-text index

Found by an independent, model-run test of local objects. FTS5's integrity check failed on the receivers.

**Cause.** `INSERT ... ON CONFLICT DO NOTHING` fired BEFORE INSERT for a stored row, and the UPDATE then fired its own
trigger.

**Fix.** `SqlTableWriter` looks the key up, and runs one of the two statements.

**Cost.** One lookup per row that the SQL writer inserts; not measured.

**Test.** `LocalTriggerMergeTest`, `repro/usage/merged_replace_corrupts_full_text.py`.
