# A restore across a subscription change caused false conflicts

**Found by** an independent, model-run test of the core promises.

**Symptom.** Other sites listed their writes of one row as `overwritten` for weeks, although the laptop had seen them.

**Cause.** A restored edit outside the backup's subscription got a record in `_syncline_seen` without a shadowed row, and only shadowed rows lose that
record.

**Fix.** A seal that empties the outbox deletes such records. Not writing them was rejected, because the restored edit needs its record once.

**Cost.** One statement on a usually empty table for each seal.

**Tests.** `tests/system/partitions/restore_across_subscription_lists_false_conflicts.py`.
