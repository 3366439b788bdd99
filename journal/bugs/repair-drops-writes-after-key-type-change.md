# A changed key type discarded every missed write

**Found by** an independent, model-run test of `repair`.

**Symptom.** After a rebuild from a TEXT to a UUID key, `repair` undid all later writes and exited with 0.

**Cause.** Any change of the key set the whole table aside, without a comparison or a problem.

**Fix.** The rows are copied and compared if their keys fit the published table. A table that is set aside with rows gives exit code 1.

**Cost.** The first fix replicated converted keys; see [key-type-change-replicates-duplicates.md](key-type-change-replicates-duplicates.md).

**Tests.** `repair_drops_writes_after_key_type_change.py`, `RepairInferenceTest`.
