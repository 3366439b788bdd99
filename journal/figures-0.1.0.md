# The figures of 0.1.0

All merges used SQL. These are the reference for [the page merge](page-merge.md).

## Figures

The figures are for commit `37049c3` on an otherwise idle 32-core AMD EPYC virtual machine with 125 GB of memory and
JDK 17, with the files on its disk. Every timed run is listed, and each passed the contents check. A ratio is of the
medians within one invocation. Runs differ by 15% and more, so a figure that close to its target could fall on either
side. A linked "Missed" leads to the analysis of the cause.

| Work | Target | Measured | Result | Runs, in seconds unless noted |
|---|---|---|---|---|
| Reconnect sync | 1.0x baseline, then 0.55x | **1.23x**, 3.12 s; note 1 | [Missed](merge-speed.md#roofline) | 3.39, 3.11; 3.01, 3.12; 3.32, 3.43; 3.12, 2.94, 3.43 against 2.70, 2.67; 2.54, 2.40; 2.69, 2.53; 2.72, 2.45, 3.29 |
| Cold `syncline sync`, until queryable | 1.4x baseline | 1.58x | [Missed](cold-start.md#a-cold-sync-of-the-full-backlog) | 4.09, 4.30, 4.60 |
| The same, until exit | 1.4x baseline | 2.04x, or 1.25x the baseline with its checkpoint | [Missed](exit-checkpoint.md) | 5.40, 5.55, 6.14 |
| 35/3 Mbit/s, 50 ms | 1.5x loopback | 1.59x | [Missed](pull-pipeline.md#a-slow-link) | 4.99, 4.95, 4.93 |
| Bytes per edit | 20 | 19.8 | Met | The same in all four invocations |
| Small batches, time | 2x the sync | 1.66x, against a separate invocation | Met | 5.20, 5.29, 4.94 |
| Small batches, bytes | 2.5x | 2.47x, 48.9 per edit | Met | One value |
| With a JDBC writer | 2x the sync | 2.60x | [Missed](merge-pacing.md#commits-during-a-sync) | 8.02, 9.15, 8.12 |
| Its commits | p99 250 ms | 284 ms | Missed; note 2 | 255 commits, maximum 331 ms |
| With a writer in another process | 2x the sync | 2.60x | [Missed](merge-pacing.md#commits-during-a-sync) | 7.91, 8.80, 8.13 |
| Its commits | p99 250 ms | 262 ms | Missed; note 2 | 263 commits, maximum 362 ms |
| Replay of 2 million held edits | 1.25x a direct merge | 0.84x a sync, which includes the transfer | Met | 15.0, 16.7 against 18.9, 18.9 |
| Commits during replay | p99 250 ms | 339 ms | [Missed](merge-pacing.md#commits-during-a-sync) | 339, 337 ms, maximum 431 ms; the replay takes 42.6, 41.2 |
| Live edit during replay | p99 1 s | 894 ms | Met | 908, 802 ms, maximum 1,011 ms |
| Idle sync | Independent of size | Median 11.3 ms at 1.95 GB, 12.1 ms at 20 MB | Met | 300 each; p99 24.5 and 29.5 ms |
| Live edit through two depots | p99 50 ms above the network | 28.0 ms at 1.95 GB, 29.6 ms at 20 MB, on loopback | Met | 300 each; maximum 29.8 and 33.6 ms |
| Local commits | 1.3x | 1.34x; driver 1.28x | Met in two of three invocations; note 3 | 0.52, 0.63, 0.60; driver 0.52, 0.67, 0.57; plain 0.45, 0.44, 0.53 |
| Bulk writes, 100,000 statements | 2.5x | 1.79x; driver 1.66x | Met | 3.82, 5.12, 4.60; driver 3.39, 4.40, 4.26; plain 2.05, 2.57, 2.70 |
| One `UPDATE` of 100,000 rows | 2.5x | 3.36x; driver 3.43x | [Missed][statements] | 370, 379, 371 ms; driver 392, 379, 358; plain 116, 102, 110 |
| One `INSERT … SELECT` of 100,000 rows | 2.5x | 2.62x; driver 2.78x | [Missed][statements] | 781, 721, 709 ms; driver 853, 766, 685; plain 280, 275, 275 |
| The same with assigned keys | 2.5x | 3.26x; driver 3.29x | [Missed][statements] | 935, 956, 911 ms; driver 852, 944, 948; plain 286, 287, 308 |
| Reads | 1.05x | 1.03x; driver 1.01x | Met in two of three invocations; note 3 | 2.86, 3.33, 2.65; driver 2.69, 3.44, 2.80; plain 2.78, 3.17, 2.75 |
| Adopting 1.95 GB, in a running process | 3x a copy | 1.35x an fsynced copy | Met; note 4 | 1.84, 1.37, 1.39 against 1.03, 1.01, 1.11 |
| File size after the sync | 1.05x | 1.005x | Met | 1.005x three times; 1.007x after a sync beside a writer |
| With every row edited, at a receiver | 1.2x | 1.15x | Met | One run |
| The same at the author | 1.2x | 1.39x, or 1.19x without free pages | [Missed](seal-speed.md#the-price-the-authors-file) | One run |
| Device memory | 512 MB | 467 MB | Met | 457, 457, 444, 445, 436, 437, 465, 467, 464 MB; other variants 450 to 468; cold command 349 to 350 |
| The same at ten times the backlog | 512 MB | 463 MB | Met | 460, 463 MB |
| The same with small batches | 512 MB | 557 MB | [Missed](device-memory.md) | 554, 554, 557 MB |

[statements]: capture-triggers.md#single-statements-over-many-rows

1. The median of four invocations: 1.21x, 1.24x, 1.30x and 1.15x. The cold, throttled and writer variants belong to
   the last. [The first version](first-version.md), timed alternately with the other three, takes 4.50 s.
2. Two runs at `41f07d6` gave [231 and 213 ms](merge-pacing.md#commits-during-a-sync). The difference
   has not been profiled.
3. The table has the first invocation of `bench local`. Two more gave 1.24x and 1.15x for commits (driver 1.23x twice),
   and 1.02x and 1.07x for reads (driver 1.05x and 1.06x). Their bulk writes took 1.88x and 1.96x, and their single
   statements 2.7x to 3.6x.
4. Against a copy without fsync and from a cold JVM, [runs on a busy machine](adoption.md) gave 1.8x to 3.9x.

### Other workloads

These have no targets. The commit and the machine are the same.

| Workload | Over its baseline | Syncs, s | Baselines, s | Bytes per edit | Peak memory, MB |
|---|---|---|---|---|---|
| `wide` | 1.41x | 8.60, 8.33, 9.20 | 6.08, 7.19, 5.44 | 49.8 | 508 |
| `narrow` | 1.07x | 1.21, 1.29, 1.12 | 1.14, 1.13, 1.16 | 9.3 | 405 |
| `hot_rows` | 1.88x | 0.74, 0.65, 0.66 | 0.37, 0.35, 0.35 | 2.5 | 308 |
| `large_transactions` | 1.35x | 3.95, 3.51, 3.03 | 2.44, 2.59, 2.65 | 19.5 | 451 |
| `drop_column` | 1.43x | 4.88, 4.98, 5.15 | 3.49, 3.29, 3.68 | 19.7 | 463 |
| Cold page cache | 1.04x | 3.43, 3.46, 3.31 | 3.07, 3.52, 3.29 | 19.8 | 453 |
| Small batches | 2.15x | 5.20, 5.29, 4.94 | 2.40, 2.42, 2.61 | 48.9 | 557 |
| Ten times the backlog, from the log | 3.72x | 45.9, 45.2 | 11.9, 12.6 | 19.8 | 463 |
| `join` of 1.95 GB, against an fsynced copy | 4.86x | 5.98, 5.01, 4.71 | 1.03, 1.01, 1.11 | | |

### Long runs

Each figure is one run on two to six cores of a busy machine, and not at the commit above. The links give the conditions.

| Work | Target | Measured | Result |
|---|---|---|---|
| 60 million edits on a depot | No slower per edit than the 500,000-edit job, in the same memory | 6.3 µs per edit against 7.8 to 8.5; memory not sampled | [Met for the time](merge-pacing.md#a-long-backlog) |
| 60 million edits on a device | The same | 24.0 µs per edit, in 455 MB | [Missed](merge-pacing.md#a-long-backlog) |
| 80 million edits, log against snapshot | The faster is chosen | 1,740 s against 67.6 s, on tmpfs; the snapshot is chosen | [Met](snapshot-catch-up.md#measurements) |
| Depot memory while 1,000 devices pull | 1 GB | 379 MB; 660 MB at ten times the backlog | [Met](stream-log.md#memory-with-1000-connections) |

The journal also compares [page sizes](page-size.md), [transaction sizes](merge-pacing.md) and
[a full mesh with gossip](simulated-scale.md).

