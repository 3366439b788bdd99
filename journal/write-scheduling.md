# One scheduler for write transactions, and one manager of the WAL

## Problem

Merges were long until there was a sign of a writer. An idle plain client gives none, so its first save waited for a
whole transaction. Eight classes shared the lock and the WAL, and any of Syncline's commits could restart the WAL.

## Pacing

`WriteScheduler` always pauses, for as long as SQLite's busy handler sleeps after the time for which the lock was held.
That removed the signal file, the activity window, the yielding rollback and the depot's long transactions. The price is
paid by the SQL writer: the reference sync takes 11.9 to 12.7 s with it, against 4.9 to 7.3 s in one transaction and 10.3
to 11.9 s beside a writer before (four cores of a busy machine, separate invocations). Large merges use
[pages](page-merge.md) now. A batch is still indivisible: 20,000 edits held the lock for 260 to 370 ms, of which the
commit was 40%, row statements 32%, existence checks 13% and clock reads 6%. Resolving before the lock was not built,
because it removes only the last two. The merge's WAL preallocation, `InsertBuffer` and `Writeback` were deleted without
measurements of their own; the command's final checkpoint went from 1.1 to 1.3 s to 1.4 to 1.8 s.

## Restarting the WAL

A checkpoint of SQLite before 3.51.3 can miss a concurrent restart. Beside `sync --watch` receiving up to 100 commits a
second, a 3.40.1 client that maps the file and checkpoints on two connections found 0.1.0's file corrupt after 47 s, and
the guarded one intact after 150 s (one run each).

| Option, by reading `wal.c` | Defect |
|---|---|
| A TRUNCATE checkpoint first | A reader can fail it and then end, so that the commit restarts the WAL after all. It also frees the file under the write lock |
| Holding read mark 0 until no checkpoint runs | A kill releases it |
| One commit inside the busy handler of a FULL checkpoint (chosen) | One more connection |

SQLite calls that handler with the checkpoint lock held. The same call moves the read snapshot that keeps applications
from checkpointing a merge, so there is no instant in which they can. An application's TRUNCATE checkpoint waits for that
snapshot under the write lock, so it is released after 100 ms of waiting for the lock.

The JDBC driver wraps an auto-commit write in BEGIN IMMEDIATE, so that it can read the WAL's state under the write lock. Holding
a read snapshot across the statement was rejected: it deadlocks with a TRUNCATE checkpoint while the statement waits for the lock.
The driver does not verify checksums, because a save would then read a whole merge's frames. A deferred transaction, or a write
that may go to a TEMP table, must not take the lock early, and stays unguarded.
In one run each of `bench local --scale 0.01`, a driver commit took 1.38 times plain SQLite, against 1.24 for 0.1.0.
