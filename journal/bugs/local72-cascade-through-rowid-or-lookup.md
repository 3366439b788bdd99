# A merged DELETE cascaded to a moved child through a rowid, a lookup or a subquery (local70, local72)

**Found by** an independent, model-run test of the fixes. Release 0.4.0 does not have it.

**Symptom.** An author moved a line and deleted its old job. Other sites lost the line's local row if the triggers used `rowid`, a
looked-up surrogate key or a subquery. A generator also lost grandchildren, and the children of a parent that an UPDATE trigger deletes.

**Cause.** `MirroredColumns` inferred from the triggers' text which columns a local foreign key mirrors, in order to delay the DELETE.

**Fix.** The inference is deleted. If an action reaches a child in a transaction with several changes, sync undoes the run and makes a trial
run without actions. `ReferenceTrace` records which firing releases, takes or leaves each value of a local foreign key. In the last run an
ON DELETE action skips the children that another change moves, and a child that takes a value waits for the parent that releases it.

**Rejected on paper.** The order of timestamps: a row that moved twice has only its last one, and snapshots have none. Actions at the end of the
transaction: a trigger that deletes and refills would meet its old rows. Delaying the DELETE by observed edges: two lines that exchange
two deleted jobs form a cycle, and a grandchild's parent is released only by an action.

**Limit.** Net changes do not tell "move, then delete" from "delete, then move". Both keep the row; in the second, plain SQLite deletes it.

**Cost.** Such a transaction runs its triggers twice, plus the part before the first action. Others are unchanged. Not measured.

**Tests.** `LocalActionShapeTest` (generated against plain SQLite; 24 of its 40 cases gave other rows before the fix), `local_cascade_deletes_child_moved_by_subquery.py`.
