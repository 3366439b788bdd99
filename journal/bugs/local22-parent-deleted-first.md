# A merge deleted a parent before its child

Found by an independent, model-run test of the fixes to local objects; no release had it. The child's DELETE trigger
missed the parent, and a total stayed 700.

**Cause.** local10's fix moved a parent table first, with its deletes.

**Fix.** A merge keeps the creation order if sorting would move a delete before a table with a local trigger.

**Cost.** The edits of a moved table are decoded twice; not measured. Such a merge has local10 again (local25).

**Test.** `repro/regressions/child_delete_trigger_misses_parent.py`.
