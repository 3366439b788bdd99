# The first version

`e602d8dcc56884a7b13bb3e97bdcddf0730d5396` is the first commit on main with the demo, the scale-1 benchmark, the
README, the manual, the journal and `.ci/run`. It precedes the [merge optimizations](merge-speed.md), and is the
commit against which later ones are timed.

`mvn verify` failed there in two places: the snapshot export in `RunbookTest`, and a replay test's expected count,
which the next commit fixed. The earliest commit on which `.ci/run` was seen to pass in full, from a fresh clone, is
`a9400944cd28898c0a0e48f8af1cc5c8fbe35126`. It was not run on every commit in between.

## Against `37049c3`

The two commits ran alternately on an otherwise idle 32-core AMD EPYC virtual machine with JDK 17. Each row is one
`./syncline bench reconnect --reuse-sites --repeats 2 --work-directory DIR`, with one directory per commit. Every
run is listed, in order, and each timed run passed the contents check.

| Commit | Syncs | Baselines | Ratio | Warm-up sync | Private memory |
|---|---|---|---|---|---|
| `e602d8d` | 4.94, 3.72 s | 2.71, 2.35 s | 1.72 | 6.84 s | 747 MB |
| `37049c3` | 3.39, 3.11 s | 2.70, 2.67 s | 1.21 | 4.43 s | 457 MB |
| `e602d8d` | 4.70, 4.29 s | 2.85, 3.07 s | 1.52 | 5.35 s | 730 MB |
| `37049c3` | 3.01, 3.12 s | 2.54, 2.40 s | 1.24 | 4.09 s | 445 MB |
| `e602d8d` | 4.75, 4.25 s | 2.82, 2.41 s | 1.72 | 4.85 s | 754 MB |
| `37049c3` | 3.32, 3.43 s | 2.69, 2.53 s | 1.30 | 4.32 s | 437 MB |

The median sync fell from 4.50 s to 3.22 s, by 28%, and the slowest new run is faster than the fastest old one. The
median ratio fell from 1.72 to 1.24, which still misses the target of 1.0. Bytes per edit fell from 23.1 to 19.8. The
old commit's memory is a sample at the end of a round and the new one's is the peak, which favours the old.

## Against `79a014f`

An earlier comparison, in the same way but with `--repeats 1`. Both commits sample memory at the end of the round.

| Commit | Sync | Baseline | Ratio | Warm-up sync | Private memory |
|---|---|---|---|---|---|
| `e602d8d` | 5.21 s | 3.24 s | 1.61 | 10.24 s | 604 MB |
| `79a014f` | 4.65 s | 2.97 s | 1.57 | 7.03 s | 496 MB |
| `e602d8d` | 4.92 s | 3.26 s | 1.51 | 6.42 s | 597 MB |
| `79a014f` | 3.76 s | 3.31 s | 1.14 | 5.69 s | 494 MB |
| `e602d8d` | 5.21 s | 3.12 s | 1.67 | 6.04 s | 629 MB |
| `79a014f` | 4.00 s | 3.02 s | 1.32 | 4.97 s | 607 MB |

The median sync fell from 5.21 s to 4.00 s, by 23%, and the two ranges of times do not overlap. The ranges of
ratios do: the worst new run is above the best old one. Bytes per edit fell from 23.1 to 19.8, and the file grew
from 1.003x to 1.006x the plain one. Neither commit meets the target of 1.0x.

## Figures of intermediate commits

These are superseded by [the current ones](../docs/performance.md). They come from the same kind of idle machine but
were not timed alternately with `37049c3`, so a small difference from today's figure shows nothing.

| Work | Figure | Runs | Commit |
|---|---|---|---|
| Reconnect sync | 1.28x; 853 MB | 3.54, 3.17 s against 2.63, 2.63 s | `ef8a15c` |
| Cold `syncline sync`, until exit | 2.52x | 6.77, 6.50 s | `ef8a15c` |
| Throttled | 1.58x the sync | 5.45, 5.15 s | `ef8a15c` |
| Small batches | 1.98x the sync; 50.6 bytes per edit | 6.30, 6.95 s | `ef8a15c` |
| JDBC writer | 3.00x the sync; p99 483 ms | 10.24, 9.89 s | `ef8a15c` |
| Writer in another process | 3.01x the sync; p99 989 ms | 10.47, 9.71 s | `ef8a15c` |
| Replay | 0.91x; commit p99 377 ms; live edit p99 707 ms | 20.5 s against 22.6 s; 43.3 s under load | `d1e2db0` |
| Idle sync; live edit | Median 8.3 ms; p99 24.8 ms | 300 each | `ef8a15c` |
| Local commits; bulk writes; reads | 1.15x; 2.00x; 0.98x | 1.05 to 1.24; 1.76 to 2.00; 0.88 to 0.99 | `ef8a15c` |
| Adoption | 1.45x; the benchmark timed out before its contents check | 2.00, 1.49 s against 1.28, 1.12 s | `79a014f` |
| Every row edited; `join` | 1.22x at the author, 1.17x at a receiver; 5.4x | One, with a third of the cores busy | `b20961e` |
| Ten times the backlog | 3.87x; 490 MB | 60.0 s against 15.5 s, without a warm-up | `d1e2db0` |
| `wide` | 1.33x | 9.00, 9.34 s against 7.01, 6.78 s | `ef8a15c` |
| `narrow` | 1.29x | 2.24, 2.09 s against 1.73, 1.63 s | `ef8a15c` |
| `hot_rows` | 2.36x | 0.86, 0.92 s against 0.36, 0.39 s | `ef8a15c` |
| `large_transactions` | 1.19x | 3.51, 3.41 s against 2.92, 2.91 s | `ef8a15c` |
| `drop_column` | 1.57x | 5.60, 6.17 s against 3.55, 3.94 s | `ef8a15c` |
| Cold page cache | 1.30x | 5.02, 5.04 s against 3.54, 4.18 s | `ef8a15c` |

The current figures are worse for local commits, the idle sync, the live edits, the author's file, `wide` and
`large_transactions`. Only [the author's file](seal-speed.md#the-price-the-authors-file) has a known cause.
