# The size and order of merge transactions

This is the design of 0.1.0. [write-scheduling.md](write-scheduling.md) says what replaced it.

Two goals conflict: an application's commit should wait at most 250 ms, and a long backlog should cost no more per
edit than the 500,000-edit job. The base is the 1.95 GB reference database on a 32-core AMD EPYC virtual machine.
"Quiet" means that nothing else ran on it; even then one transaction's time varied by a factor of two. "Busy" means six
cores beside other builds and benchmarks. Figures are single runs unless noted.

## Large yielding transactions against small fixed ones

Both are built. The job takes 3.0 to 3.8 s in one transaction. In 25 of one batch each, the lock alone is held for
about 5.5 s, because they write twice the pages. So transactions are large until there is a sign of a writer: its
previous commit, or the signal file that the JDBC driver touches, at which a running transaction rolls back.

## Commits during a sync

A batch of 20,000 edits is indivisible, and dirties 12,000 to 16,000 pages. The first version gave a commit p99 of 483 ms
through JDBC and 989 ms from another process, at 3.0x the undisturbed time. A trace of each transaction and commit
showed that a commit waited for the lock, for the sleep of SQLite's busy handler, for the fsync of the merge's frames
(50 ms), and at times for their checkpoint (200 ms and more).

| Change | Its own effect | Kept |
|---|---|---|
| A read snapshot, which makes the application's automatic checkpoint return at once | Once it has the lock, a commit takes only its fsync | Yes |
| One checkpoint after all merges (`e86449e`) | Its fsync of 800 MB stalled one commit for 1.0 to 1.6 s | Only without a writer |
| Checkpoint each merge during the next, when the application cannot commit anyway | Slowest commit after the first second 1,041 ms down to 335 ms (quiet); 9.7 s up to 10.3 s, within noise | Yes |
| Extend the WAL while the transaction runs | `COMMIT` 85 ms down to 50 ms (quiet) | Yes |
| No `mmap` while a writer is active: SQLite unmaps the file after every foreign commit | Statements 356 ms down to 317 ms, and 273 ms down to 246 ms (busy) | Yes |
| Start a transaction right after a commit that did not queue | Slowest commits 331, 330, 269 ms down to 247, 230, 200 ms (quiet, JDBC). It helps only a periodic writer | Yes |
| Fsync the WAL during the busy handler's sleep | Not separable from noise (10.3 s with, 9.7 s without). Kept because traces show the 50 ms fsync ending before the retry | Yes |
| Pace migrations and seals too, and count a pause only if a writer certainly had its turn | First commits 450 to 1,040 ms down to 210 to 370 ms (busy) | Yes |
| Restart the WAL every 256 MB to reuse its pages | No faster (9.8 s); 200 ms more at each restart | No |
| A 2 MB page cache, so that frames are written early | 588 ms per transaction against 529 ms (busy) | No |

| Quiet, at `41f07d6` | Time | Commit p99, maximum |
|---|---|---|
| Undisturbed | 3.85, 3.03 s | |
| JDBC writer | 8.39, 7.76 s: 2.35x | 231, 275 ms |
| Writer in another process | 7.83, 7.84 s: 2.28x | 213, 259 ms |
| Replay of 2 million edits with both writers and live edits | 38.2 s | 331, 333 ms; live edit p99 819 ms |

**Why 2x is missed.** A cycle takes about 300 ms: 170 ms of statements, 50 ms of `COMMIT`, and 80 ms for the
application's fsync and the wait for its next commit. The statements are 55% rows, 25% row clocks and 7% preparing
`UPDATE`s again. The lock time and the first 0.6 s alone are 1.8x.

**Why the replay misses 250 ms.** As the clock table grows, a batch touches more of its pages: a transaction rose from
230 ms to 390 ms over 100 batches (busy). A client that has waited 228 ms sleeps until 328 ms, which is the p99.

**Two million random keys beside a busy application** (`LargeMergeTest`) have the same limit: 110,000 rows/s fall to
15,000, against 55,000 and 13,000 before. A batch's 20,000 rows touch a few hundred pages of an empty table and
tens of thousands of a full one. Only larger transactions would hold the rate, and the application would wait for them.

## A long backlog

Dirty pages saturate at the size of the file, so a transaction has a nearly fixed cost.

| Edits per transaction | WAL | µs per edit, with the checkpoint | Conditions |
|---|---|---|---|
| 200,000 to 360,000 (2.5 s) | 0.4 to 0.6 GB | 17.2 | Busy, disk |
| The same, checkpointed during the next | The same | 14.1 | Busy, disk |
| The same, with a WAL limit of 4 GB | The same | 14.7; not kept | Busy, disk |
| 1,240,000 | 1.3 GB | 9.1 | Busy, tmpfs |
| 5,000,000, folded in one pass | 2.0 GB | 4.3 to 5.6, in 2.6 GB of memory | Busy, tmpfs |
| 5,000,000, in passes by table | 2.0 GB | 4.3 to 4.8, in 700 MB | Busy, tmpfs |

Passes in input order would write every page once per pass. `FoldPass` divides by table instead and decompresses all
chunks again for each pass, at 2% of the CPU time. Batches beyond the first 16 MB are reread from the log. On two-core
machines a depot went from 115,000 edits/s, falling to 80,000, to a steady 140,000. A fifth to a quarter of the writer's
time is one loop in SQLite, by its behaviour the search of the WAL index, which has one hash table per 4,096 frames.

**A wrong guess:** that a time limit of 20 s would find the right size. The fixed cost was 12 s, so the size settled at
2.8 million edits and 7.5 to 8.6 µs. The limit is 40 s. One depot, restarted with a WAL left over, needed 165 s for its
first transaction; a `kill -9` and restart did not reproduce it. Syncline's own busy timeout is ten minutes.

**Not taken: long transactions on a device.** `e86449e` let them grow with the time spent on a backlog: 8.6 µs per edit
over 17 million edits with the 20 s limit, in 449 MB (busy, tmpfs). But a waiting plain client leaves no trace in the
file, so a transaction cannot yield to it, and its usual timeout of 3 to 5 s would fail a user's save. `1fa2e71` removed
it. A device therefore misses the target for 60 million edits, and a depot meets it.

| 60 million edits at `41f07d6` (busy, disk, tests running beside it) | Time | µs per edit | Longest lock | Memory |
|---|---|---|---|---|
| The 500,000-edit job, for comparison, at earlier commits | 3.9 to 4.3 s | 7.8 to 8.5 | 3.7 s | 461 to 579 MB |
| Depot, applying its log | 381 s | 6.3, steady | 34 s | Not sampled |
| Device, the whole sync; sampled rows checked | 1,441 s | 24.0 | 5.3 s | 455 MB |

The device began at 15 µs and reached 27 µs. As the clock table grew, the fixed cost filled its 2.5 s, and transactions
shrank to 100,000 edits.
