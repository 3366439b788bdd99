# An exchange of children between refilled parents reset the wrong local row (local74)

**Found by** a model-run reading of the fix for [refills](fix30-refill-trigger-in-trial-run.md). A generated comparison with plain SQLite confirmed it.

**Symptom.** Two lines exchanged jobs whose local triggers delete and refill their lines. The merge reset the local row of a line that the author's order keeps.

**Cause.** Each move waits for the refill of its new job, and each refill for the move that leaves it. `ChangeOrder` broke that cycle at the least node id.

**Fix.** Invariant: a merge keeps each child that plain SQLite keeps in the order of the timestamps. The cycle now starts with its earliest change. No order keeps both lines: each would have to move after one refill and before the other.
Cutting an edge that opposes the timestamps was rejected on paper, because a later edit of a moved line hides the time of its move.

**Cost.** One query for each edge of such a cycle. Changes whose timestamps are collected have no order, and keep the previous one.

**Test.** `LocalActionShapeTest.keepsChildThatAuthorKeepsInCycleOfRefills`.
