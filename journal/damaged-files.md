# Damaged row clocks and salvage

## The problem

Recovery from a corrupt block of row clocks deleted the block, and left the repair to the next comparison. Until then those rows counted as
never edited, so any late edit won. Devices already advanced their horizon first. Depots did not, and neither did a device whose unsent
edits held its horizon back (repair26). Reading the code showed a third case: deleting a block exposed the same rows' outdated clocks in older runs,
which a restoration takes for current ones.

**Invariant.** Each timestamp of a damaged row is stored again, or lies before the horizon. `RowClockRecovery` enforces it in one transaction, and
`CorruptRowClockTest` generates cases for each role, one and many blocks, and logs that do and do not have the writes.

## Options

| Option | Result |
|---|---|
| Hold batches that touch the range until a comparison has passed | Not built. A comparison excludes the rows of held batches, so it never restores the rows that matter |
| Advance the horizon, and lower it after a full comparison | Not built. A pass skips rows that are being edited, so the lower horizon would be a guess |
| Always replace the file from a snapshot | Right, but applications must close the file, and a headquarters without depots has no source. It is used only if the horizon cannot pass other sites' writes |
| Advance the horizon on every role | Chosen. Late edits then fetch their clocks as they do after collection. Headquarters never deletes its intact clocks |
| Recompute the clocks from the site's log | Chosen where the log has every write, because that is exact and needs no peer |

**Cost.** A depot that advances its horizon collects its history, and asks headquarters for every older edit. A headquarters without depots, whose log is
truncated, holds older edits until its backup is restored or `quarantine --release` runs. Before, it let them win.

## Salvage

- SQLite ignores `NOT INDEXED` on a WITHOUT ROWID table, so salvage read an intact table from a stale index. `INDEXED BY` the primary key's index reads the table itself.
- A local table whose indexes need an application's collation lost its rows whenever its b-trees could not be copied whole (file43). They now go to a table without
  indexes. Only the application can build such an index, so the warning gives its SQL.

## Limits

repair27 is a limit: SQLite stores no checksum of a row, plain clients cannot maintain one, and plain SQLite serves a flipped value too.
Two more were proposed as limits, and an independent, model-run review rejected them:

| Bug | The argument | Why it fails |
|---|---|---|
| repair54 | As for repair27 | Headquarters is intact and reachable, and is not asked |
| file56 | The destroyed page had the only copy of the edit's time | With the driver or a watcher, clock anchors survive and date the edit |
