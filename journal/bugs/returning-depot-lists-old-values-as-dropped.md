# A returning depot listed an old value as dropped

**Found by** an independent, model-run test of the core promises.

**Symptom.** A depot returned with a duplicate from before a column was dropped, and headquarters listed its value as `dropped`.

**Cause.** A site remembered 64 batches of each author, and merged an older duplicate again as a late edit.

**Fix.** [Old duplicates are recognized by their segment](../duplicate-batches.md).

**Cost.** See that page.

**Tests.** `tests/system/sync/returning_depot_lists_old_values_as_dropped.py`, `DuplicateDeliveryTest`.
