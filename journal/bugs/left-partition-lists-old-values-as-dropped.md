# Leaving a partition listed old values as dropped

**Found by** an independent, model-run test of the core promises.

**Symptom.** A laptop left a partition after a column was dropped, and headquarters listed 19 of its long-merged values as `dropped`.

**Cause.** A site remembered 64 batches of each author, and merged an older duplicate again as a late edit.

**Fix.** [Old duplicates are recognized by their segment](../duplicate-batches.md). The laptop also no longer pushes those batches again.

**Cost.** See that page.

**Tests.** `tests/system/sync/left_partition_lists_old_values_as_dropped.py`, `DuplicateDeliveryTest`.
