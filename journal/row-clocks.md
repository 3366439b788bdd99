# Row clocks and applied batches on an old replica

## Problem

Row clocks were one mutable b-tree of 990-byte blocks. After 80 million edits, a backlog's 243,000 rows
each fell into another block. A prototype measured this, with files that held only clocks:

| Layout | Pages dirtied | CPU seconds |
|---|---|---|
| One b-tree, new | 2,208 | 0.32 |
| One b-tree, aged | 85,318 | 5.16 |
| The same, repacked | 92,405 | 3.89 |
| Two generations, the young one with 10 backlogs | 31,487 | 2.08 |
| Immutable runs, one old and 10 young | 3,849 | 1.23 |

A mutable young generation ages too. Only appending keeps the writes constant.

## Design

Each merge appends one sorted run per table. A run is a static tree of at most three levels, and leaves and
index blocks share one format, so one reader searches both. The prototype's separate array of first keys
(15 MB) was rejected, because a merge of one edit would have to load it.

A run is compacted with all newer ones once they reach its size, or a quarter of it for the oldest run.
Up to 32 kB this happens inside the merge. Larger compactions read 2 MB per transaction: the output has the
keys up to a bound, and the inputs lose their blocks below it. Blocks have 2,020 bytes so that two fill a page; other sizes,
Bloom filters and a mutable table for small merges were not measured.

## Measurement

One run on a machine with a load average of 75, so the times are one thread's CPU. The file holds only clocks, and
received 160 merges of 500,000 edits of the reference workload.

| | New | Aged (764 MB, 4 runs per table) |
|---|---|---|
| Pages dirtied by a backlog | 1,718; 1,725; 1,715 | 2,303; 2,304; 2,298 |
| CPU ms for it | 72; 79; 85 | 536; 589; 678 |
| A transaction of one edit | | 0.18 ms, 2.4 pages |

The 3,504 compaction steps took 17 ms at the median, 25 ms at p99 and at most 46 ms: 0.36 s per backlog.

Age thus adds about 0.5 CPU seconds to a sync of about 4, an estimated 1.13x. That ratio was not measured on a whole sync here.

Two mistakes: a transaction's cached list of runs went stale when a snapshot replaced a table, which the generated
histories found. And a command that syncs once is never idle, so it must compact before it exits; the first version
queued those steps and then cancelled them by closing.

## Applied batches

One record per batch grew by 3.4 GB in 35 days, and pruning held the write lock for 10 s. Now each site has one
record of about 1.4 kB: its last 64 hashes, and the greatest sequence and clock of the earlier ones.

Keeping only the head of each chain would be smaller, but a restored site forks its chain, and the head cannot tell a fork
from a duplicate. So an unknown batch is always applied, which is idempotent, and the bounds only prove a predecessor.
A fork made later has greater clocks, so its order is still enforced. The exception is a fork that is older, in both sequence and clock, than 64
applied batches of another fork of the same site: its batches can apply out of order. The final rows are the same.
