# The cascade of a second DROP TABLE replicated

**Found by** an independent, model-run test of the fixes to `restore` and `repair`.

**Symptom.** A row saved between two rebuilds of its parent table was on no site after `repair`.

**Cause.** `DropCascades` took one statement per foreign key as the cascade.

**Fix.** Each other statement that left no referring row is undone too. The outbox cannot distinguish it from a DELETE, so
`repair` lists its rows, prints the DELETE and exits with 1.

**Cost.** An intended, unsent DELETE of all referring rows must be repeated.

**Tests.** `repro/operations/second_cascade_replicates.py`, `RepairInferenceTest`.
