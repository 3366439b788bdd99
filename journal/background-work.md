# Background work beside a backlog

## Problem

In the full storm of 0.5.0 the machines were busy, and part of that was not sync. The check of a laptop's own rows for violations took 14% of its two cores, and over 30% on the slowest. It ran
a minute after any merge, on an unnamed thread, and scanned every row clock. A starting depot spent 38% of the CPU time of `bench ingest` on its comparison and structure check.

## One scheduler

`BackgroundScheduler` tells each job to yield while the node has a backlog, and for ten seconds afterwards. A backlog is a merge step that has run for over a second, one that applied 20,000 edits, or
1,000 unapplied entries of the log. The comparison yields between parts and the violation check between snapshots. Each has a limit, an hour and half an hour, after which it runs to its end.
A comparison that a command awaits never yields.

| Alternative | Why not |
|---|---|
| A low thread priority | Java's priorities need root on Linux, and the scans also compete for memory bandwidth and hold read snapshots |
| Refuse other sites' comparisons during a backlog | `compare` would fail for ten seconds after every large merge. The other site yields for its own backlog anyway |
| Let the log's packing and the compaction of row clocks yield too | Both make the pull or the merges of that backlog cheaper |

## The violation check

| Option | Verdict |
|---|---|
| Check the rows that each merge changes | A deleted parent or a new duplicate breaks an *unchanged* own row, so this needs reverse lookups. Logging 14 million changed keys would also slow the merge |
| Take the keys from the retained own batches | No scan at all, but a depot's history is longer than its batches, and migrations change keys |
| **Scan once, then add the keys of each new own batch** (`OwnRowKeys`) | A check costs one lookup per own row, whatever the others wrote. Tables without constraints are skipped |

A migration, a replaced file or 240 checks discard the keys. Tables beyond 100,000 own rows are scanned each time, in at most a twentieth of the time.

The check now belongs to the node, so `serve` clears a resolved violation too. A single `sync` checks after its round has reported the old warning, so it runs a further round if the warning has changed.

## An application's automatic checkpoint

A save took up to 12.5 s in that storm. `CheckpointBarrier` protects only the frames after it, and it advanced even when an older reader then stopped the checkpoint. The first save after that reader's end copied
everything: 2.8, 3.0 and 3.0 s after a merge of 1.7 GB.

| Plain SQLite, 1 GB of frames, after an old reader ends | Next save, ms | Verdict |
|---|---|---|
| The barrier has advanced | 1,678, 1,548, 1,790 | |
| The barrier stays | 0.9, 1.0, 1.2 | It must know of the reader beforehand. One that began while the merge was planned shares the barrier's read mark, and no SQLite call shows it |
| Syncline holds read lock 0 | 8.6, 9.3, 8.5 | Needs Linux's open-file-description locks |
| **Syncline holds the checkpoint lock** | 1.1, 3.0, 1.3 | Portable, through the busy handler that `CheckpointConnection` has already |

The background checkpoint now keeps that lock for 250 ms at a time until it can copy. The lock is free between two attempts, while the next one takes the write lock, so a reader that ends just then still leaves the
copy to a save. Nothing protects a save when no node is running.
