# The page writer's CPU, memory and pacing

**Problem.** The page writer took 2.3 of a warm reference merge's 3.7 CPU seconds, kept only 2.9 of four cores busy, and
its plan limited a commit to 700,000 edits.

All times are from four reserved cores of a machine at a load average of 50 to 110. The same run varied by 30%, so most
single changes are judged by their share of a CPU profile, which includes kernel time.

## Roofline

For the 169,000 pages of that merge, in CPU milliseconds: reading from the page cache 390, writing into new pages of it
300, the copy into native memory 140, checksums 80. That is **0.9 s, or 5.3 µs a page, before any B-tree work**. The WAL
writes are serial, and took up to 1.2 s when the virtual machine had to fault in fresh memory. The other 1.4 s are spread
over searching, sorting and encoding, with no method above 50 ms. Copying the plan costs the collector another 0.3 to 0.4 s.

## Result

The engine alone, 243,000 rows and 145,000 pages, old and new alternately. Seconds of wall time, with CPU time in parentheses:

| | Before | After |
|---|---|---|
| Fourth merge | 0.71, 0.77, 0.77 (1.83, 1.88, 1.81) | 0.63, 0.75, 0.72 (1.81, 1.91, 2.01) |
| First merge, quick compiler | 1.37, 1.61, 1.64 (3.6, 3.7, 3.6) | 1.10, 1.21, 1.14 (3.5, 3.6, 3.4) |
| First merge, optimizing compiler | 1.49, 1.61, 1.44 (4.8, 5.0, 4.2) | 1.36, 1.47, 1.56 (5.1, 5.2, 5.5) |

**CPU time did not fall, and stays at twice the roofline.** The background syncs below spend what the loops saved. Wall time
fell by 7% warm and 25% under the quick compiler.

| Change | Effect |
|---|---|
| Checksums from a copy into `long[]`, not a `VarHandle` | Quick compiler 356 to 114 ms; optimizing compiler up to a third slower |
| Locating a leaf's cells in one loop, and copying adjacent ones together | About 190 to 120 ms |
| Setting fields without `Value` objects, and copying unchanged fields as ranges | No gain above the noise |
| Describing each table from an in-memory copy of its definition | Removes a 35 to 58 ms parse of all triggers, for which every thread waited |
| Bursts of 50 ms instead of 35, and 24 MB of buffers instead of 16 | Planning threads had been parked for 27% of their time; not measured apart from the previous row |

**Not kept.**

- Skipping triggers by a limit on the length of SQL. Most are shorter than the longest table, so it still took 12 ms.
- Sorting index edits by prefixes in a `long[]`. It halved the sort of 2 million rows, from 580 to 330 ms of 6 s, and did nothing for the reference merge.
- `-XX:+UseCondCardMark`, against false sharing between planning threads. No difference above the noise.

Untried: patching pages in the frame buffer, which would save two of their four copies, and plans without an object per row.

## Plans beyond the heap

A finished table's plan is reduced to its sets of pages once 330,000 rows are retained. A client's commit on one of those
pages makes the whole table be planned again, once. Spilling plans was rejected without building it: a rebase follows
references between edits and rewrites. Clients get 4 MB of pages of their own, because their first allocation would
otherwise hit the first table. Two million rows commit in 1.6 to 2.3 s and need one full collection, which takes 200 ms and leaves 114 MB.

## The first save

Staged frames were synced only after a client had committed. Every benchmark's client saved continuously, which hid that
an application's first save syncs the whole WAL. One save, 1.3 s into a 1 GB rewrite:

| Until a client commits | That save, ms | Reference merge, s |
|---|---|---|
| No sync | 331, 294 | 0.78 to 0.92 |
| Planning waits at 24 MB unsynced | 10, 6 | 0.93 to 1.07 |
| Planning waits at 128 MB | 6, 7 | 0.82 to 0.96 |

The product syncs on a background thread and does not wait, so that a slow disk cannot slow an undisturbed merge. On a disk
slower than the planner, the first save still waits for the backlog.

## LOCKED against STAGED, alternately

Forty successive merges of 243,000 rows into one 2 GB file, beside a Python client with default settings that saved every
50 ms. A counter in each written row added up, and `integrity_check` passed. Medians, with ranges:

| | Merge and fsync, s | CPU, s | Frames | Checkpoint, s | Both, s | Longest hold, ms | Slowest save of a merge, ms |
|---|---|---|---|---|---|---|---|
| LOCKED, ten slices | 1.16 (1.00-1.73) | 2.7 | 284,000 | 1.61 | 2.78 | 26 (23-154) | 39 (21-134) |
| STAGED | 0.64 (0.57-1.84) | 1.6 | 150,000 | 1.57 | 2.20 | 12 (6-38) | 33 (13-228) |

The first of each was cold. After six STAGED merges the checkpoint call returned at once, and they are left out of the two
checkpoint columns. STAGED stays.

## Gates

| Gate | Result |
|---|---|
| Fuzzed merges, beside clients on 3.40.1 and 3.54.1 | 104,000 without a difference from SQL; 55,961 were rebased and 3,961 aborted cleanly |
| `kill -9` at 256 steps; an I/O error, and an interrupt, at 458 | Whole merges |
| A 48 MB ext4 file system filled at each of 458 steps | Whole merges |
| Simulated power loss | 10,000 images without a fault |

Power loss on real machines and the run under Wine were not repeated.
