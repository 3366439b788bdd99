# A subscribed laptop could not load a snapshot of 0.4.0

**Found by** an independent, model-run test of the upgrade from 0.4.0.

**Symptom.** `join --snapshot` and `recover` with a depot's file failed with `no such table: _syncline_notice`.

**Cause.** `SubscriptionCopier.restrictSnapshot` names the current format's tables, and ran before the snapshot was converted.

**Fix.** It converts the snapshot first, for all of its callers.

**Test.** `tests/system/upgrade/previous_snapshot_blocks_subscribed_join.py`.
