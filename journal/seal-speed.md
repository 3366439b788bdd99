# Sealing outside the write lock

## Problem

Sealing a laptop's 20,000 edits (69,509 outbox records) took 0.25 s in a warm process and 0.7 s in a cold one. It
held the write lock and lay between the clock check and the merge. Every merge transaction also rebuilt the index of
unsealed rows from the whole outbox, under the lock.

All figures are from three cores of a shared AMD EPYC virtual machine, with old and new code alternated.

## One mechanism for both

A timestamp is a function of the wall times, the commit points and the clock corrections. Records and earlier commit
points never change, so work done on a prefix of the outbox stays valid while nothing was removed and the corrections
over that prefix are the same. A `ReadPosition` remembers the corrections and the run-length encoded wall times, and
revalidating it reads only newer records. Encoding can therefore precede the clock check: it fixes nothing.

| Change | Before | After |
|---|---|---|
| Encode on another thread and connection, from the start of the round | 220 to 260 ms under the lock | 10 to 30 ms to reconcile, 19 to 45 ms to commit, and 205 to 255 ms in the background |
| Open that connection during the reconciliation, and close it after passing the result on | 205 to 255 ms in the background | 170 to 200 ms |
| Keep the index of unsealed rows: a one-edit merge beside 20,000 unsealed edits | 140, 136, 158 ms | 1.7, 1.8, 2.2 ms |
| The same beside 500,000 | 2.4, 3.6, 3.1 s | 2.5, 1.6, 5.5 ms |

The first merge still builds the index (0.3 s and 3.5 s), but before it takes the lock. In four traced reconnect syncs,
taken before the second change, the seal delayed the merge by 98, 40, 23 and 29 ms, of which 58, 11, 0 and 0 ms were spent
waiting for the encoding. The reconciliation comes on top, but a migration would otherwise do it.

Reconciling first is what makes the prefix safe to seal: a repair belongs to the transaction that lost the write, so a
batch may end only where the outbox was reconciled.

## Where the encoding's time goes

| Part | Warm, ms | Second run of a process, ms |
|---|---|---|
| Opening the connection | 19 | 29 |
| Wall times | 13 | 19 |
| Reading the records | 63 | 130 to 180 |
| Sorting and folding | 15 | 35 |
| Required version, timestamp dictionary, streams | 37 | 85 |
| zstd; 48 ms of it is the one stream of text and blobs | 70 | 85 |

| Attempt | Outcome |
|---|---|
| Sort tables and compress streams in parallel | About 15 ms less when warm, nothing or a loss in the first runs. Dropped |
| zstd level 10 for the text stream | 15 ms less, 4.8 kB more, which exceeds 20 bytes per edit. Not used |
| Parse the outbox's pages in Java, to save five JNI calls per record | The driver's SQLite has no `sqlite_dbpage`. Not built |

## The price: the author's file

With every row edited, the author's file was 1.22x the plain one and a receiver's 1.17x. By `dbstat` at a fifth of the
scale, row clocks were 0.168, retained batches 0.033, and the rest free pages: the outbox's high-water mark, at about
100 bytes per one-column update. That mark depends on a race. The old sealer won it by keeping the application out
for seconds, and even so gave 1.37x at a fifth of the scale; a laptop that edits every row offline reaches about 1.5x with
either version.

| At full scale, one run on tmpfs | Ratio |
|---|---|
| Receiver, after filling clock blocks to the local payload limit (990 bytes with the key, not 900) | 1.154 |
| Author, pages in use | 1.187 |
| Author, file | **1.405, a miss** |
| Author, file after `VACUUM` (20 s) | 1.173 |

SQLite shrinks a file only by `VACUUM` or with `auto_vacuum`, which adoption could enable only by a `VACUUM`. An automatic
one would block the application for those 20 s and leave full pages, which slow the next merge. Later writes reuse the
free pages.

## Bugs found by reading

- A restamping's edit count included the stored checkpoint of the pending count.
- A `local_*` trigger with `RAISE(ROLLBACK)` on a row that the seal refreshed rolled back every seal, so the edits never left.
