# Merging any backlog in one pass

How can a site merge 60 million edits without rewriting its file 25 times, and without starving its own edits meanwhile?
[The manual page](../docs/internals/one-pass-merge.md) describes the result. It is behind `-Dsyncline.merge.onePass=true`.

## The problem

The page writer's planner keeps an object for each row, so the heap limits a merge to 2.5 million edits, and each merge rewrites most pages.
In a storm of 0.5.0 a laptop wrote 100 GB for a 4.6 GB replica, and a depot 170 GB. Merges ran back to back on the replica's only worker, so in a storm of 12 depots a
save reached a depot after 9.5 s at the median and 124 s at p99.

| CPU seconds for 60 million edits, one profile each | Planner | Prototype |
|---|---|---|
| Decode, sort, fold | 34 | 41 |
| Resolve, detect conflicts | 15 | 6 |
| Row clocks, with compaction | 114 | 9 |
| Table leaves and indexes | 86 | 18 |
| Page reads, WAL, checkpoint | 100 | 10 |
| Garbage collection, compilers, other | 59 | 12 |

Repeated page I/O was only a quarter. Row clocks cost more, because each merge adds a run that later merges search and compaction rewrites. The conflict rule is cheap, so
`TableMerger` stays as it is.

## Options for the backlog

The figures of this section are those of a prototype for the benchmark's schema, on two cores. (E) marks an estimate.

| Option | Result |
|---|---|
| The planner, in merges of 2.5 million | 197 to 206 s, 83 GB |
| **External sort, and one streamed commit** | 40 to 47 s, 9.4 GB. About 23 CPU seconds plus 1.0 µs an edit |
| The same in six passes, back to back | 79 to 87 s, 26.8 GB |
| Depots fold the log into one segment | 595 MB instead of 951, and 58 CPU seconds instead of 85, for 117 at the depot. It needs a format, and discards the losing writes that conflicts list |
| A snapshot | 1,303 MB |
| Writing new pages once, as committed free pages, without the WAL | No corrupt image in 18,000 power losses of a model. It would save 2.8 GB and 4 s (E), but the file would keep both versions |

The prototype gave wrong values for `WITHOUT ROWID` tables, generated columns and defaults, lost the pass at a duplicate or a missing row, and found saved rows only through the outbox.

## Repeating rows

The planner patches a saved row: it resolves the folded change again, and cancels some conflicts. That cannot follow a seal or another merge, which change the row's clock.
The pass instead retracts all that it wrote for the row, and merges it again from its unfolded changes. A ledger of the internal keys that each row has written makes that
independent of the observers. One mechanism then serves saves, seals, early merges, absent rows and omitted batches.

| Question | Rejected | Chosen |
|---|---|---|
| Which rows have other commits changed? | A stored log of changed keys. It was built, and removed again: it needs a table, trimming, and cleanup after a crash | The keys of the clock runs that are newer than the snapshot, and the outbox. Nothing is stored |
| Which commits are safe to rebase on? | All that only write row clocks. Repairs and restores also remove clocks and change the quarantine | Those that mark themselves: seals and early merges. Any other aborts the pass, as before |
| How do block ids avoid those of other commits? | Renumbering at the commit, which rewrites every run | The pass skips 2^20 ids |
| A batch updates a missing row | Row lookups for the whole backlog, which decode it again and query each UPDATE | Omit that batch and its dependents, commit the rest, and schedule only the remainder with lookups |
| Where does the feed get its keys? | From that log | From `RowObserver`, which `TableMerger` calls beside each write of a row clock |

## Letting other work proceed

| Design | Delay of a save or a small transaction | Cost |
|---|---|---|
| Passes that are bounded in time | One pass. A pass over a 2 GB file takes at least 8 s on two cores, and 15 s for 10 million edits | Passes of 15 s back to back write three times as much as one (measured with the prototype), and still miss the targets of 3 s and 10 s |
| The pass on a second `Replica` and worker | None | Not built. Two `WalManager`s would each verify, checkpoint and trim the other's 3 GB of frames, and a seal could commit between the bookkeeping and the commit, which needs another lock |
| **The replica's worker runs its queue while it waits for a phase** | Scheduling, the bookkeeping and the commit | A second merge connection during the pass |

The last keeps one `WalManager` and one thread, and the tasks keep their order. They only overtake the merge.

## Pacing

Back-to-back merges write 0.3 to 0.4 GB/s with either engine, so only pacing lowers a storm's bytes. The prototype's costs give, for a storm of ten minutes (E):

| Period | CPU seconds | Written, GB | Seconds after the last push |
|---|---|---|---|
| None | Up to 1,200 | About 200 | Under 10 |
| 100 s | 167 | 27 | 12 to 25 |
| 300 s | 100 | 14 | 23 to 35 |

A logged edit should show within 150 s, so the period stays near 120 s. A pause of 15 times the last merge reaches it after two or three merges, and is a few milliseconds on an idle site.
"No batch for two seconds" would never end a pause beside live traffic, so the test is the backlog's growth. Small transactions bypass the pause through `EarlyMerge`.

## Measurements

`bench merge` on two cores of a machine with a load average near 100. Each line is one run, with one save a second. The pass had a profiler attached.

| 60 million edits | Seconds | CPU seconds | Written, GB | Memory, MB | Slowest save, ms |
|---|---|---|---|---|---|
| Planner | 874 | 1,451 | 262 | 493 | 267 |
| Pass | 56 | 103 | 15.1 | 596 | 159 |

The planner wrote 83 GB without saves. It plans a table again after each save to it, which probably explains the difference.
The pass misses its targets of 50 s and 12 GB. By the profile's shares of `pwrite`, the WAL, the checkpoint and the sort of the changes take 3 GB each, and the page writer's temporary files 6 GB (E).

| 540,000 edits in a cold JVM with C1 only, on tmpfs, alternating | Seconds | CPU seconds |
|---|---|---|
| Planner | 3.66, 3.55, 4.79 | 5.7, 6.2, 8.3 |
| Pass | 3.94, 4.44, 4.44 | 6.3, 7.4, 7.5 |

So the pass is probably a tenth slower on the main job's critical path, which has to change before it becomes the default.

A local storm with the pass (2 depots, 100 laptops, scale 0.05, one depot killed) ended with equal contents. Its slowest save took 6.2 s at a load average of 125, which is unexplained.

One storm of 12 depots with the pass ended with equal digests. A depot wrote 49 GB and a laptop 39 GB, well above the estimates for pacing.
At p99 a save was logged after 10 s and visible after 25 s, so the targets of 3 s and 10 s are still missed.

## A scan of the row clocks after each large merge

In a storm with the planner, a laptop's replica thread was busy for 12 to 20 s after each large merge, without writing. No stack was recorded. The code has one candidate: after a concurrent DELETE,
`ConcurrentDeletes` decoded all row clocks of the table to find the INSERT that may have followed it. It now asks `MergedInserts` first, which reads the batches that were just merged. The gain is not measured.
All row clocks are still read after a snapshot or a replay.

## What failed

- The bookkeeping is recorded on the newest state, but was first given to the page writer on its old snapshot. After any seal, its check of old values aborted the pass.
- A rebase dropped the writes to the list of missed edits, because the SQL that takes them had already run. An entry that a seal added during the pass then stayed listed. The generator found both.
- Merging the due runs of row clocks into the pass's own run took 0.8 of 7.1 CPU seconds in a merge of 540,000 edits, on the critical path. Only long passes do it now.
- The generator first demanded equal tables whenever the rows were equal. But the winner that a conflict names, the replaced times in a clock, and even whether an UPDATE waits after a DELETE
  depend on which batches share a commit, with either writer. It now compares every table only if both sites made the same commits, and otherwise rows, timestamps, lost writes, dropped values and the quarantine.

## What remains

- The default, after storms with faults; then the deletion of `PageMerge`, `PageTableWriter`, `PlanMemory`, `PageCommitSizer` and `StagedReplay`. The SQL writer still uses `DecodedBatches`.
- The scheduler keeps about a kilobyte per batch (E), so 250,000 batches limit a pass, and their bookkeeping holds the write lock.
- Batches are not sorted as they arrive. That would take a fifth off the last pass.
- One thread resolves a table, and a merge has at most eight.
- A replay of the quarantine still takes steps of 500,000 edits, between which live edits merge.
- An early merge that creates a duplicate changes the schema, and aborts the pass.
- No test fills the disk during a pass, and the simulator and `check local` have not run with the pass.
- A local trigger still sends the whole merge to the SQL writer.
