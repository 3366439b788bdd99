# Erasing dropped values at the sender

A site that joined after a drop downloaded the dropped values, erased them only from `data.db`, and kept their edits in `log.db`.
A script that searched all its files showed that. [Collection](../docs/collection.md#values-of-dropped-columns) has the present rule and its limits.

## Options

Only the last was built, so the others have no measurements.

| Option | Result |
|---|---|
| Erase every snapshot | One cached file, but its horizon is near the present. Every absent laptop would then rebuild instead of merging |
| Replace each value by a marker, and keep its timestamp | No horizon moves, but every merge and comparison must handle a row that it cannot derive |
| Derive the filter from the enrollment time | The depot could enforce it, but it misses a site that is enrolled before the drop and joins after it |
| The site sends a filter, and the depot caches a snapshot for each | Chosen. It replaces three filters on the receiver |

Nearly every laptop joins at another version. So for devices the depot extends the filter to a boundary 45 to 90 days ago, and those that joined earlier share one file.

## What the tests found

| Guess | What happened |
|---|---|
| Omitting log ranges from the snapshot keeps them out of `log.db` | A new depot fetched the whole retained log from its neighbors. Its streams now start at the snapshot |
| A short log only costs a snapshot | A pinned laptop cannot load one, and did not try another depot. It now does |
| `control.db` is enough for the filter | A site can lose it, so `data.db` has a copy |

A stored row clock also keeps the bytes of a plainly dropped column until it is encoded again, so the depot rewrites the clocks of every table that has lost a column.
A late edit of any column fetched all hidden inputs of its row. The query now marks the rows that need none.

## Costs, not measured

- The rewrite decodes those tables' clocks once for each snapshot, on one thread, and twice for a join.
- While laptops still write on a version before the drop, an erased snapshot replaces the receiver's rows instead of joining them.
- A new depot counts as a holder of the entries before its snapshot, although it has only their result.

## Who lists a late value

The process check reported unlisted values with seeds 1 and 96104. The first guess was that erasure had removed them from a snapshot. It had not:
headquarters had every one of them before the drop. The check took headquarters' first read at a version as its state at the publication, and after a restore that read is empty.
It now reads headquarters after each `migrate`, and requires the entry on the author and at headquarters whenever they merged the value.

That stricter reading exposed a real gap: a restored author did not list a late value that it had regained before the drop, or in a snapshot.
Scanning its row clocks in every migration would lengthen the write lock, so it scans only if it has applied late batches of its own that it does not store.

**Tests.** `JoinAfterDropTest`, `DroppedValueEraserTest`, `RegainedDroppedValueTest`, `DroppedValueRuleTest`.
