# A snapshot passed a migration that had to wait

**Found by** an independent, model-run test of restores and subscriptions under load.

**Symptom.** A laptop left a partition while two corrected migrations were pending. Its own late edit, which only the second used, vanished until the correction arrived.

**Cause.** A snapshot can take the place of several migrations. Only the next one was checked, and only if a wait was stored. By reading, an edit between the check and the load was missed too.

**Fix.** `SnapshotRequirement` lists the late edits of every migration up to the snapshot's version. They are checked before the download, after it, and in the transaction of the load.

**Cost.** The load reads the row clocks of the files' tables under the write lock; not measured.

**Tests.** `tests/system/partitions/subscription_change_hides_late_edit.py`; `UncorrectedEditHistoryTest`, whose histories now also load snapshots.
