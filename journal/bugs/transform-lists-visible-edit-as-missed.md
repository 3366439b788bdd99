# A late value that every site showed stayed listed

**Found by** an independent, model-run test of the core.

**Symptom.** A second laptop's late edit ended a transform's condition, and the first laptop's value returned but stayed `missed_migration`.

**Cause.** Nothing removed an entry. It mirrors [the unlisted value](transform-discards-merged-edit-unlisted.md).

**Fix.** The same examination deletes the entry of a write that takes effect again. A write has one entry whatever listed it, so the entry stays if an expression fails on the row, or if the write is late for a statement that ran at headquarters on that table.

**Cost.** None beyond that examination.

**Tests.** `tests/system/migrations/transform_lists_visible_edit_as_missed.py`; `IgnoredWriteOrderTest`.
