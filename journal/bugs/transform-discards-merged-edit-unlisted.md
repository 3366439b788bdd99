# A transform discarded a late value that no site listed

**Found by** an independent, model-run test of the core.

**Symptom.** Under `SET hours = 0 WHERE state = 'cancelled'`, one laptop's late hours vanished when another laptop's late cancellation arrived.

**Cause.** A write was examined only when it arrived or its site migrated, and not when another input of its transform changed.

**Fix.** `IgnoredWrites.examineChange` also examines the row's earlier writes that share a transform with the change, and reports those whose effect has changed.

**Cost.** A late edit of an input evaluates the transform a few more times for each other written input of its row.

**Tests.** `tests/system/migrations/transform_discards_merged_edit_unlisted.py`, also with `--carl-first`; `IgnoredWriteOrderTest`.
