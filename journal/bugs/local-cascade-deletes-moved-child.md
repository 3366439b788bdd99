# A merged DELETE cascaded to the local row of a child that had moved

**Found by** an independent, model-run test of local objects, snapshots and old applications.

**Symptom.** The author moved a line to another job and deleted the first job. Other laptops lost the line's local row. 0.4.0, which ran no actions, kept it.

**Cause.** DELETEs run first, and `ChangeOrder` knew only replicated foreign keys and lookups.

**Fix.** An action may reach only the rows that belong to its parent row. `MirroredColumns` maps a local foreign key back to the replicated columns that triggers copy to it.
A parent's DELETE waits for the children that leave it, and a child that takes a value waits for the parent that gives it up.

**Rejected on paper.** Deferring the actions to the end of the merge: a trigger's later statements would count rows that plain SQLite has removed. Making every DELETE wait for every UPDATE: it would cascade to the children of a reinserted parent.

**Superseded.** The mapping needed `new` or `old` columns in the copying statement, or equal column names. [A trial run](local72-cascade-through-rowid-or-lookup.md) has replaced it.

**Tests.** `LocalActionScopeTest`, `local_cascade_deletes_moved_child.py`.
