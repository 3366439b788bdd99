# The trial run broke triggers that delete and refill a local parent (fix30, fix31, fix32)

**Found by** an independent, model-run test of the fixes to local triggers. The fix of local72 caused all three; release 0.4.0 has no trial run.

**Symptom.** With such a trigger, a merge of several changes was quarantined (fix30), kept a deleted line's local row (fix31), or failed or duplicated a moved line (fix32).

**Cause.** The trial run has no actions, so a refill meets the old children. Its REPLACE was traced as a move (fix31), and the last run skipped moved children
for a firing that inserts them again (fix32). `DisplacedRows` could not return a stored row whose key one firing wrote twice, and that error belonged to no firing (fix30).

**Fix.** `ReferenceTrace` observes a refill: one change gives a value to a parent and inserts a child with it. Its action is unrestricted, it moves no child, and it waits for
the changes that do. `DisplacedRows` treats a repeated write as the firing's duplicate, also without foreign keys.

**Rejected on paper.** Restricting only the actions of merged DELETEs: fix31's trigger is a DELETE trigger, and an UPDATE trigger can delete a parent for good.
Running a refill's action in the trial: a child that it does not insert again would never be seen to move.

**Limit.** If two lines exchange two refreshed jobs, the changes wait in a cycle and one refresh precedes a move, so it resets that line's local row, as plain SQLite does in that order ([local74](local74-exchange-resets-other-child.md)).
A refill with `OR ROLLBACK` leaves no trace, so it still meets a moved child; it then fails and is listed. That limit comes from reading the code.

**Cost.** One more trace event for each inserted child. Not measured.

**Tests.** `LocalActionShapeTest` (`refillsChildrenThatOtherChangesWrite`, `keepsChildThatLeavesRefreshedParent`: 7 of 17 cases failed before; `listsTriggerThatRepeatsStoredKey`), `local_objects/refill_trigger_*.py`.
