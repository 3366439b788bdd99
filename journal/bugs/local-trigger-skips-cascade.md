# A merge ran no foreign-key action between local tables

**Found by** an independent, model-run test of the clients.

**Symptom.** A local trigger deleted a quote and inserted it again. Its author had two lines, and the other laptop four, with no warning.

**Cause.** Sync writes with foreign keys off, which also covers the statements of its triggers.

**Fix.** `LocalConstraints` runs the actions through the temporary triggers that migrations already used, wherever sync fires local triggers.
`PRAGMA foreign_keys` was rejected: it cannot change inside a migration's transaction, and would also cascade between replicated tables.
An action from a replicated parent to a local table still runs only at the author, because a merged key change arrives as a DELETE and would erase drafts.
The test of whether a key change may fire DELETE triggers now includes the tables that actions write; otherwise the fix would have erased drafts there.

**Cost.** Each merge that fires such a trigger creates and drops temporary triggers. If the local tables have triggers too, it is a schema change.

**Tests.** `LocalConstraintsTest`, generated against plain SQLite for merges, transforms, snapshots and joins; `local_trigger_skips_cascade.py`.
