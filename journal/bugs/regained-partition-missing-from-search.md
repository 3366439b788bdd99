# Leaving a partition left derived local tables wrong

**Found by** an independent, model-run test of the fixes of partitions and held edits.

**Symptom.** After a laptop left and regained a partition, its search missed rows, an external-content index was corrupt, and a REAL total
counted rows twice. Release 0.4.0 had none of these.

**Cause.** The [fix for erased drafts](subscription-change-deletes-local-rows.md) protected each local table whose rows did not return bit for bit.
Assigned ids, rounding and counters made derived tables look like drafts. Their DELETEs were suppressed, and the later INSERTs were not.

**Fix.** Every table that an INSERT trigger can write follows the DELETEs, whatever its values. Keeping or undoing all outputs of a trigger together
was rejected: the INSERTs of the regained rows would still count twice.

**Cost.** Drafts in such a table need an [archive](regained-partition-overwrites-draft.md). A value that a DELETE trigger only overwrites in such a
table is not saved, as in 0.4.0.

**Tests.** `regained_partition_missing_from_search.py`, `leaving_partition_corrupts_search_index.py` and `leaving_partition_keeps_local_total.py`
in `tests/system/partitions/`; `GeneratedSubscriptionTest`.
