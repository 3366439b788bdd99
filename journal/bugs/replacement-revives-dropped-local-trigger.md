# The replacement of a corrupt file revived dropped local triggers

**Found by** an independent, model-run test of local objects, snapshots and old applications.

**Symptom.** Published full-text triggers that a site had dropped came back over its stale index, and an UPDATE failed with "database disk image is malformed".

**Cause.** `LocalObjectTransfer` kept each of the snapshot's local objects that the old file lacked.

**Fix.** If the old file's schema is readable and has the same version, its local objects are the complete set.

**Test.** `replacement_revives_dropped_local_trigger.py`.
