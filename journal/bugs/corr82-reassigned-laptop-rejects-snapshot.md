# A reassigned laptop rejected every snapshot

**Found by** an independent, model-run test of corrections with partitions.

**Symptom.** A laptop behind the retention had a late edit in a partition that it was to leave. Every `sync` exited with 1, although headquarters had corrected the edit.

**Cause.** The snapshot had to show that it had applied the edit, and a snapshot of another subscription has no record of it.

**Fix.** Only the late edits within the snapshot's subscription are required. The load removes the others.

**Cost.** None.

**Test.** `tests/system/corrections/reassigned_laptop_rejects_snapshot.py`. The same find's pinned laptop is part of [late23](late23-snapshot-needs-headquarters.md).
