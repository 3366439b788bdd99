# Leaving a partition erased drafts

**Found by** an independent, model-run test of the manual's statements.

**Symptom.** A local DELETE trigger removed the drafts of every job in a partition that the laptop left.

**Cause.** The snapshot load, and the replacement of a corrupt file, fired those rows as ordinary DELETEs.

**Fix.** `PartitionRemoval` deletes and inserts the rows once in a savepoint. A local table that does not get its rows back is protected while the
real DELETEs fire, and the trigger is listed. Skipping whole triggers, as a key change does, was rejected: one trigger can both delete drafts and
maintain a full-text index.

**Cost.** The triggers run three times for the removed rows, under the write lock.

**Tests.** `tests/system/partitions/subscription_change_deletes_local_rows.py`, `PartitionRemovalTest`, `GeneratedSubscriptionTest`.
