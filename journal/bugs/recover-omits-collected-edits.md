# `recover` omitted a subscribed laptop's collected UPDATEs and DELETEs

**Found by** an independent, model-run test of partitioned fleets.

**Symptom.** `recover` restored only INSERTs if the author of the old values had written over 64 batches in other regions.

**Cause.** The comparison of the chains counted the depot's batches of other partitions as missing from the laptop, so no older write counted as
common.

**Fix.** It compares only the laptop's partitions, and uses their heads for the part below the floor.

**Cost.** None.

**Tests.** `tests/system/partitions/recover_omits_collected_edits.py`.
