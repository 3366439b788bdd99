# Merging through the page writer

## Problem

The SQL merge ran on one thread under the write lock, at 1.3 times the baseline. The page writer plans without the lock,
but no SQL statement can join its commit, and applications go on editing the rows that it plans.

## Design

- **One resolver.** Workers resolve whole tables and keep the operations in byte arrays, so the page writer can repeat
  them and the collector does not trace them.
- **Bookkeeping.** Clocks, conflicts and dropped values are written as rows. The rest stays SQL, which runs under
  temporary triggers and is rolled back; the changed rows go to the page writer. An intent record completed by a later
  transaction was rejected, because every reader of the file would have had to know of it.
- **Concurrent edits** count as made before the merge. Their rows are resolved again under the lock.
  `WriterContractTest` compares that with the SQL writer running after the same edits.

## Roofline

On four idle cores the baseline takes 2.5 s, so 0.4 times is 1.0 s. Connecting, the migrations and the seal took 0.65 to
0.8 s before the first row on a busy machine, and the first 1.2 to 1.4 s of a cold command. The merge then needs about
4 CPU seconds (resolution 1.3 before the changes below, pages 3.0), or 1 s on four cores, plus 0.3 to 0.8 s of collector
pauses. The depot's merge of the pushed edits shares the cores. The target is therefore out of reach without planning
during the migrations and much less CPU per row. The migrations' transaction, 250 to 450 ms, is also the longest lock.

## Each change

Reference sync in a running process, in seconds. "Busy" is four cores at a load average near 45, in separate invocations,
so only large differences count. "Idle" lists a JVM's second to fourth sync.

| Change | Before | After | Machine |
|---|---|---|---|
| Page writer, with fsyncs | 4.9 to 7.3 | 3.8 to 4.4 | Busy |
| No fsync unless a client commits; conflict detection was added meanwhile | 3.2 to 3.7 | 3.0 to 3.9 | Busy, C1 |
| Updated rows assumed to exist (0.36 CPU s), a handwritten `Timestamp.equals` (0.3 CPU s), pages planned between tables | 3.0 to 3.9 | 2.2 to 2.4 in the last two runs | Busy, C1 |
| Parallel collector, no survivor copies, 300 MB initial heap, huge pages | 2.96, 2.27, 1.82 | 2.40, 2.40, 1.69 | Idle |
| Less inlining | 2.40, 2.40, 1.69 | 1.93, 1.64, 1.49 | Idle |
| C1 only instead; not kept | | 2.18, 1.99, 2.02 | Idle |
| Less inlining with the serial collector; not kept | | 2.03, 1.69, 1.75 | Idle |

**Wrong guesses.** The fsync was expected to be the floor, and removing it gained little. The largest consumer was the
optimizing compiler, with 30 CPU seconds over eight syncs.

For the cold command, C1 alone committed first in four of four busy rounds (3.1 to 4.1 s against 3.7 to 6.3 s). It was not
taken, because snapshots would lose the SHA-256 intrinsic. Switching off C1's profiling gave 3.3 and 4.3 s against 5.9 and
3.7 s, which is within the noise.

## Against 0.1.0

Alternately on four idle cores, contents checked. Each invocation has one warm-up and one run of each row, in this order.

| Seconds | 0.1.0 | Now | Target |
|---|---|---|---|
| Baseline | 3.28, 2.48, 2.37 | 2.71, 2.46, 2.43 | |
| Running process | 5.30, 3.24, 2.88 | 4.82, 2.43, 1.98 | 0.4x: missed |
| Command, until queryable | 5.78, 4.62, 4.05 | 4.76, 3.88, 3.16 | 0.65x: missed |
| The same beside a saving client | | 3.29, 3.21, 3.17 | |
| Its slowest save, ms | | 369, 580, 467 | 250: missed |
| Running process beside a saving client | 8.50, 9.59, 7.82 | 1.73, 1.95, 2.21 | 1.5x the undisturbed sync: met |
| Its slowest save, ms | 354, 367, 356 | 258, 223, 203 | 250: met twice; p99 100: missed |

## Other workloads, on the busy machine

| Work | Sync | Baseline |
|---|---|---|
| Two cores | 4.13, 3.87 | 5.55, 4.09 |
| Cold cache | 5.44 | 5.76 |
| One batch per transaction; 533 MB, above the limit | 4.26, 4.68 | 3.79 |
| Half scale, wide rows | 2.42, 2.24, 1.93 | 4.04 |
| Half scale, new | 2.00, 1.35, 1.48 | 1.59 |
| Half scale, aged by 40 million edits; 488 MB | 2.35, 1.51, 1.74 | 1.98 |
| 2.5 million edits; 462 MB, contents unchecked | 18.2, of which 7.7 waiting for checkpoints | |

At half scale, before the JVM options changed, single runs of a JVM's second sync gave 0.76x for wide rows, 1.6x for narrow
ones, 1.6x for large transactions, 1.9x for a large drop, 2.0x for small batches and 1.04 s for hot rows. All missed their targets.
A plan stays on the heap, which limits a commit to about 700,000 edits, so a long backlog rewrites and checkpoints the same
pages many times. Not measured: 60 million edits, ten times the backlog, held edits, default JVM options and a real full-text index.
