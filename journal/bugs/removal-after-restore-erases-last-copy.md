# Leaving a partition erased the last copy of an edit

**Found by** an independent, model-run test of partitioned fleets under faults.

**Symptom.** The only depot was restored, and `subscribe` took a partition from a laptop that had the only copy of an edit there. Every `sync` succeeded, and no site had the edit.

**Cause.** The depot compared vectors only within the signed subscription, so it neither asked for those entries nor noticed their loss.

**Fix.** It compares every partition that the laptop may write. A session that is asked for lost entries removes no partition; the next one does, after the depot has answered its report.
If the laptop's log lacks the entries, it keeps the partition and `sync` asks for `recover`.

**Cost.** One more connection in such a round. The laptop keeps the rows of a removed partition until the operator has run `recover`.

**Tests.** `tests/system/partitions/removal_after_restore_erases_last_copy.py`, `tests/system/partitions/removal_after_restore_erases_unlogged_edit.py`.
