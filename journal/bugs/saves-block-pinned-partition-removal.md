# Frequent saves kept a pinned laptop in a removed partition

**Found by** an independent, model-run test of the fixes of partitions and held edits.

**Symptom.** With a save every 10 ms, `sync` failed with "local writes did not pause in 10 attempts".

**Cause.** The copy needed an empty outbox after a seal, a schema check and the opening of two connections.

**Fix.** It starts its read transaction right after the seal, as a download of changed rows does, and then restricts the copy.

**Cost.** A whole copy of the file in addition to the restricted one.

**Tests.** `tests/system/partitions/saves_block_pinned_partition_removal.py`.
