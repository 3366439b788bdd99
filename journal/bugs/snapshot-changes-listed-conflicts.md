# A snapshot changed the listed conflicts (list3)

- **Found by** a model-run reproduction of the admitted bugs.
- **Symptom.** After a snapshot, a laptop omitted a DELETE that had lost, and listed as `deleted` an UPDATE that another site had replaced knowingly.
- **Cause.** Two rules took a row clock for the row's whole history. It omits an INSERT between two DELETEs, and each write that the winner's predecessor had replaced.
- **Fix.** In a snapshot both cases are `undetermined`. One difference remains: if an INSERT that had seen the site's INSERT or DELETE loses to one that had not, only the log clears the entry. It is a true conflict with the winner, so the row clock was not extended for it.
- **Cost.** More `undetermined` entries after a snapshot, in rows that several sites have deleted and inserted.
- **Tests.** `conflicts/snapshot_changes_listed_conflicts.py`; `SnapshotConflictFuzzTest` compares both lists in both directions.
