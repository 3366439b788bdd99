# A rebuild listed a removed partition's valid edits for good

**Found by** an independent, model-run test of partitioned fleets.

**Symptom.** A laptop that lost a region while a depot was revoked listed that region's edits as `revoked_depot`, and nothing removed them.

**Cause.** The snapshot lacks the region, so the laptop reports its edits. It then never receives the batches or the release that end the entries.

**Fix.** It still reports them, since only a depot can tell whether they are valid, but lists no batch outside its subscription.

**Cost.** None.

**Tests.** `tests/system/partitions/rebuild_lists_removed_partition.py`.
