# Components and merge observers

## The problem

Each feature was wired by name into the merge and the recovery paths. A new table had to be considered in `Replica`, `ReplicaUpgrade`, `SnapshotWriter`,
`SubscriptionCopier`, `StagedReplica`, `ReplicaRepair` and `ReplicaSalvage`. 13 classes named `_syncline_conflict` in SQL. `TableMerger` had nine arguments, assembled twice.

It also kept the merge from streaming. For each failed expression or ignored write, the page writer queued a closure that retained the row, and ran it as SQL before the commit.

## The choice

A `ReplicaComponent` declares its tables with their policies, and creates one `MergeObserver` for each commit. An observer reads through a connection that it is given, and writes only rows.
The change feed was the first test. It added one line to the registry, but also six hooks for events that no earlier feature had: a migration, a reset of tables, a seal, a repaired row, a recovery and expiry.

| Question | Options | Choice |
|---|---|---|
| How does an observer get a row? | One method for each kind of resolution; one record | One `ResolvedRow`. A later observer, such as an audit, needs the operation and the old values without another method |
| Who counts the listed late values? | `count(*)` in the view; the observer; the writer | The writer, through `addRow` and `removeRow`. A depot can list millions of values and reports the count often. An observer cannot see the rows that are only planned, so it would count a repeated row twice |
| How does an observer read migrations on a worker? | Decode all of them for each merge; lock the merge connection; load them first | `prepareTable` loads what one table needs. The SQL writer never calls it, and loads lazily |
| What is a row that describes many keys? | An ordinary row; a row at the end of the range | `putRangeRow`. A writer that resolves a key again cancels that key's rows, and must keep this one. Holding them until the range ends would not bound the memory |

No speed was measured, since the work per row is the same but for one record.

## What remains

- The examination of whole batches (`MissedEditStore`, `MovedWrites`) is still SQL that reads and writes. A page commit records it with `SqlChangeRecorder`.
  So the observers' rows of `_syncline_missed` also wait on the heap for that SQL, to be counted once.
- `ArchitectureTest` lists the classes outside a component that still name its tables. `ProtectedKeys`, `PendingUpdates` and `Acknowledgements` are in packages that `conflict` depends on.
- The late edits share the package `batch` with the quarantine, so the test cannot tell those two apart.
- Every site has the same list of components. No role omits one yet.
