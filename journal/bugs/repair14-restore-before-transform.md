# `repair` restored NULL before a pending transform

**Found by** an independent, model-run test of operations.

**Symptom.** A dropped table came back with NULL prices for good.

**Cause.** The reference has only the transformed values, and the default stood in for the inputs.

**Fix.** `DeferredValues` applies the migrations in the repair's transaction and copies their results. The property test
also found that a restored row which the reference had deleted got an empty NOCASE key.

**Cost.** Those migrations hold the write lock throughout. A pinned site is refused.

**Test.** `repro/operations/repair_behind_transform.py`, `RowRecoveryPropertyTest`.
