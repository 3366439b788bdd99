# The pipeline from the pull to the commit

## Problem

With the [page writer](page-merge.md) a running process took 0.8 to 1.0 times the baseline, against a target of 0.4.
A plan on the heap limited a commit to 700,000 edits, so 2.5 million edits took 18 s.

## Roofline

0.4 times the baseline is 1.0 s, or 4 CPU seconds on four cores, which the depot shares. These are CPU seconds from
async-profiler on a busy machine, without the checkpoint: a JVM's fourth sync, and the command before the page writer's
own improvements.

| Work | Warm | Cold command |
|---|---|---|
| Planning and writing pages | 1.7 | 3.7 |
| Folding and resolving | 0.4 | 1.1 |
| Collector | 0.4 | 1.1 |
| Compilers | 0.4; about 1.5 in the second sync | 1.4 |
| Seal; migrations | 0.2; 0.15 | 0.7; 0.3 |
| Log, TLS, start-up and the rest | 0.7 | 2.6 |
| The depot, largely its compiler and its merge of the push | 1.0 to 1.7 | 1.0 to 3 |

So the sync is bound by CPU time, at 5 to 7 s, and also before the first row: the seal, the migrations, the download
and two compilers fill the cores for 0.45 s. Overlap cannot reach the target. It needs less work per page and code that is
compiled ahead of time. Narrow rows and hot rows miss for the same fixed costs, beside baselines of 1.1 and 0.4 s.

## Each change

Four cores of a busy machine, with fsync disabled unless stated, and mostly single runs. Only large differences count.

| Change | Before | After |
|---|---|---|
| A depot's compiler inlines less | 3 CPU s per sync | 1.0 to 1.7 |
| Compaction waits 200 ms for the round's last tasks | 50 to 170 ms after the commit | 10 to 50 |
| A seal resolves its row clocks without the lock | Lock of 28 to 41 ms, cold 91 to 123 | 14, cold 25 |
| Its encoding starts beside the reconciliation | Waited 25 ms, cold 90 | No wait |
| Readers parse no trigger, by a limit on expression depth | 17 to 28 ms each | 5.5 |
| One decoder with a spill buffer, replacing passes, a path for small batches, a lookahead thread and a page prefetcher | 700,000 edits per commit; 140,000 edits/s with fsync | 2.8 million; 240,000 edits/s on two cores |
| Tiny batches keep their bodies in that buffer | Collector 3.2 CPU s, 549 MB | 2.4 s, 511 MB |
| Their rows are sorted while they are decoded | 2.4 s | 1.8 s and 490 MB; decoding 0.45 s more, and no gain in time |
| 128 rows per statement into a table with triggers. FTS5 writes a segment after each statement | Rows 6.7 CPU s, locks to 1,060 ms | 4.7 s, 450 ms |

The reference sync's fourth run went from 2.2 to 2.6 s to 1.5 to 1.7 s, together with the page writer's changes.
These have no measurement of their own: fsyncs in the background during a merge or checkpoint; delaying a checkpoint until the
replica is idle; waiting for readers at the WAL's limit; pull parts that start at 125,000 edits and double. The storm's profiles
and a 17 GB WAL beside a polling reader prompted the last three.

## What failed

| Attempt | Result |
|---|---|
| Reading and decoding batches during the download (in `902dd54c`, then removed) | 2.04, 1.86, 1.72 s against 2.12, 1.98, 1.74; cold 3.79, 3.35 against 3.43, 3.27. The migration's lock grew from 200 to 280 ms, cold from 330 to 520. Started after the migration, it gained nothing for tiny batches either |
| Faulting the WAL's pages in by reading a sparse file | 0.28 to 2.2 s, to save 0.05 of 0.21 s |
| C1 alone for the command | 0.4 s faster, but a snapshot needs the SHA-256 intrinsic |
| The serial collector, a larger young generation, lower compiler thresholds, no loop optimizations | No gain, or slower |
| Eight `malloc` arenas | About 70 ms less before the first row, for 30 MB more |
| A grouped DELETE with 128 conditions joined by OR | SQLite scanned the table: 90 s. It now uses IN |

**Wrong guesses.** The time before the first row looked like idle cores. Value objects looked like the main cost of resolving, which is
under a tenth of the whole. The benchmark's depot also began an overdue integrity check 5 s after its start; the fixture no longer has one due,
while the older versions' benchmarks below ran unchanged.

## Against earlier versions

`d1ffcc12`, alternately on four idle cores and a disk, with contents checked. Every run is listed, in seconds.

| | First version | 0.1.0 | Now | Target |
|---|---|---|---|---|
| Baseline | 3.08, 2.44, 2.56 | 2.54, 2.34, 2.48 | 2.30 to 3.31, median 2.47 | |
| A process's first sync | 6.16, 4.88, 5.35 | 4.67, 4.00, 4.11 | 3.91, 3.48, 3.13, 3.38, 3.12, 3.24 | |
| Its second | 5.74, 3.97, 4.07 | 3.32, 2.88, 3.15 | 1.64, 1.56, 1.65, 1.65, 1.58, 1.74 | |
| Its third and fourth | | | 1.52, 1.78, 1.43, 1.51, 1.42, 1.40 | 0.4x: missed, 0.62x |
| The command | | 5.15, 3.75, 3.86 | 2.60, 2.60, 2.66 | 0.65x: missed, 1.05x |
| The same beside a saving client | | | 2.74, 2.73, 2.69 | 1.5x the undisturbed: met |
| Its slowest save, ms | | | 258, 258, 362 | 250: missed |
| A running process beside that client | | 9.07, 7.81, 7.93 | 1.36, 1.40, 1.53 | Met |
| Its slowest save, ms | | 351, 256, 209 | 131, 223, 174 | 250: met; p99 100: missed |
| Default JVM options, first sync | | | 3.60, 3.47, 3.26 | 0.7x: missed, 1.40x |
| Memory, MB | 574 to 587 | 418 to 438 | 448 to 463 | Met; 683 to 781 with default options |
| File over the plain one | 1.003 | 1.007 | 1.006 | 1.03x the SQL writer's: met |

In every timeline the slowest save waited for the migrations' transaction.

## Other targets

Three or four benchmarks shared the machine, each on its own cores. Rows marked * ran at `7f6d2282`, which still decoded during the download.

| Work | Seconds | Result | Target | Cause |
|---|---|---|---|---|
| Two cores | 3.76, 2.29, 2.49 | 0.93x | 0.6x | CPU time |
| The command on two cores | 5.21, 5.63, 4.13 | 1.94x | 1.0x | CPU time |
| New replica on tmpfs; the command | 2.06, 1.36, 1.49; 3.04, 2.72, 2.69 | | | |
| Aged by 80 million edits, tmpfs | 2.08, 2.08, 1.72; 516 MB | 1.40x new | 1.15x | At 30 million, clock blocks took 0.6 CPU s, a quarter of it in the seal |
| Tiny batches, tmpfs; the command | 6.03, 5.70, 2.40; 3.99, 4.35, 4.17 | 3.8x; 1.53x large ones | 1.3x | Twice the CPU time, for the collector, hashes and decoding. The two slow runs are unexplained |
| Tiny against large batches, disk * | 4.53, 3.17, 2.77 against 2.11, 1.52, 1.70 | 1.9x | 1.3x | The same |
| 60 million edits, two cores | 210.7 + 5.2; 519 MB | 278,000/s | 300,000 | CPU time: pages 40%, resolving 15%, collector 13%, checkpoints 9% of 10 million |
| Eight cores | 134.7 + 6.3; 562 MB | 426,000/s | 1,000,000 | Not profiled. A table resolves on one thread, few fit the heap at once, and checkpoints are serial |
| Ten times the backlog | 14.55; 507 MB | 1.20x | 0.4x | Not profiled. Its seven parts rewrite shared pages |
| 2 million held edits, tmpfs | 4.52; slowest save 580 ms | 0.28 of 16 s | 0.2; 250 ms | Four commits, so that a live edit waits at most 1.5 s |
| Wide * | 3.52, 2.63 | 0.48x for the first | 0.6x: met | The invocation timed out before the second run's check. On the busy machine without fsync: 0.38x, 480 MB |
| Narrow * | 1.43, 1.58, 1.49 | 1.34x | 0.6x | Fixed costs |
| Hot rows * | 1.53, 0.80, 0.76 | 0.80 s | 0.5 s | Fixed costs |
| Large transactions * | 3.96, 1.60, 1.46 | 0.62x | 0.6x | As the reference |
| Cold cache * | 6.16, 3.73, 2.82 | 1.11x | 0.6x | Not profiled. Each thread waits for its own reads |
| Many indexes and large drops, half scale * | 2.99; slowest save 120 ms; 496 MB | 0.53x | | Its file is 1.20x the plain one |
| FTS5 index * | 12.21; slowest save 582 ms; 473 MB | 5.1x | | 25 SQL transactions that rewrite shared pages, each followed by a pause of 100 ms |
| The same with transactions of 100,000 edits, busy machine, fsync disabled | 11.28, 9.91; slowest save 1,978 ms; 460 MB | 3.8x, 3.4x | | Each stays whole, and held the lock for 1.5 to 2.4 s |
| Late edits of a converted column against none, tmpfs | 3.00, 6.38, 2.74 against 2.93, 4.51, 2.50 | 1.02x | 1.15x: met, within wide noise | |
| The same with every edit on that column * | 2.84, 2.80, 3.81 against 3.21, 3.48, 2.79 | 0.88x | Met | |

On the busy machine, sealing one transaction of 320,000 edits held the lock for 640 ms, half of it to delete the outbox's rows.
