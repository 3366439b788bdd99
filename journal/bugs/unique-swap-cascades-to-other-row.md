# A merged swap cascaded local rows to another parent

**Found by** an independent, model-run test of local objects, snapshots and old applications.

**Symptom.** After a swap or a shift of mirrored UNIQUE values, the ON UPDATE CASCADE children of several parents ended up under one.

**Cause.** `TransientDuplicates` lets two parents hold one value for a moment, and `ActionTriggers` matched children by value.

**Fix.** When a stored parent is displaced, `SharedKeyChildren` records its children. Its action reaches only those, and the duplicate's action only the others.

**Rejected on paper.** A placeholder value fails CHECKs and is seen by triggers. Displacing the children too hides them from their own firings.

**Cost.** One temporary table for each foreign key, only in a merge that meets a duplicate.

**Tests.** `LocalActionScopeTest` (generated permutations on four kinds of key), `unique_swap_cascades_to_other_row.py`.
