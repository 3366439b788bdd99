# The page writer

**Problem.** A merge through SQL runs on one thread and holds the write lock until it ends: 3.8 s for 243,000 rows of a
2 GB database. A prototype that wrote pages to the WAL was faster, but it could corrupt the file, changed clients'
rowids and refused ordinary schemas.

All times are for the engine alone, on four cores with the serial collector and a warm page cache. The machine was shared,
with load averages of 20 to 80, and so was its disk: the same checkpoint took from 2 to 105 s.

Later changes are in [CPU, memory and pacing](page-writer-cpu.md) and [migrations outside the write lock](online-migrations.md).

## Design

**The rebase is memoized planning.** A plan is a set of rewrites, each replacing adjacent pages of one level and reading
only the snapshot. A client's commit discards the rewrites whose pages or key ranges it changed, and their edits are
planned again. Clients' pages are never parsed for their changes, so their rows and rowids cannot be altered.
Rejected without building: replaying the client's changes onto the plan, which must attribute every changed page to a
row; and recursive balancing, which has to read its own output when a subtree empties.

**Rows are resolved during the descent, and frames stream to the WAL.** Each leaf is read once, and 16 MB of frames are buffered.

**Nothing is mapped.** A random page costs 1.7 µs through `RandomAccessFile`, 1.3 µs through `FileChannel` and 0.95 µs
mapped: at most 0.15 s per merge. An interrupt closes a channel, which releases SQLite's locks, and a mapping turns an I/O error into a signal.

## LOCKED against STAGED

Twenty successive merges of 243,000 rows, beside a Python client that saved every 50 ms with `synchronous=FULL`. The three
series ran one after another, before the last pacing change below. Medians, with ranges:

| | Merge and fsync, s | CPU, s | Frames | Longest hold, ms | Checkpoint, s | Saves: p99, maximum, ms | Final pages |
|---|---|---|---|---|---|---|---|
| SQL, without the client | 3.8 (3.3-9.5) | 3.5 | | | 2.7 | | 596,639 |
| LOCKED, ten slices | 3.8 (2.9-6.3) | 5.1 | 264,000 | 353 (290-640) | 5.4 | 455, 739 | 603,552 |
| STAGED | 1.1 (1.0-5.0) | 2.55 | 160,000 | 57 (24-96) | 3.0 | 234, 542 | 597,379 |

Each file passed `integrity_check`; contents were not compared, because the client's edits were random. Slices rewrite
shared pages, so LOCKED serves only transactions that fit the buffer, and as the last resort against a client that fills every gap.

## CPU

The prototype took 2.4 CPU seconds warm and 3.5 cold under the quick compiler, in separate runs on this machine. It folded
edits too, but neither encoded records nor checked bounds. The product takes 2.55 and 3.7, so **the aim of clearly less CPU
was missed**. The profile is flat: page reads 18%, WAL writes and syncs 12%, checksums and frame copies 13%, record
encoding 9%, key comparison 7%. With the optimizing compiler, a JVM's first merge takes 10 to 13 CPU seconds.

| Change | Effect |
|---|---|
| Patching compact leaves, one object per rewrite, no retained keys, lock-free ownership (measured only together) | Heap 84 to 62 MB; quick compiler 3.7-4.4 to 3.5 CPU s |
| Checksum through a `VarHandle` instead of a copy into `long[]` | 1.2 to 1.05 µs per page |

Wrong guess: parsing every cell of a leaf looked like the main cost, and was 16%.

## Pacing

- A pause as long as each hold left planning threads blocked for 11% of their time, because garbage collection lengthens holds.
- Capping that pause at 8 ms left each retry of a client's busy handler to chance. Lock waits reached 436 ms, although no hold exceeded 80 ms.
- Bursts of 35 ms followed by 26 ms, one whole sleep of that handler, bounded the waits at 60 ms over ten merges. Of 297 saves,
  8 still took over 100 ms and the slowest 269 ms, mostly in their own commit. Those merges took 1.3 to 3.1 s.
- An earlier version beside a client that never paused and never synced, 4,500 commits a second: 3.0 to 4.6 s, with the frames staged twice.

## Migrations outside the lock

The copies are ordinary tables, so every intermediate commit passes `integrity_check`. Changed rows are found from the WAL,
because triggers miss the rows that REPLACE deletes. A rewrite in place would not grow the file, but its pages would have to
share a commit with the migration's SQL.

A 1 GB table with 6 million rows, in a cold JVM, without the checkpoint, alternating:

| | Plain SQLite, s | Page writer, s | Longest lock wait and save in one more run, ms |
|---|---|---|---|
| `DROP COLUMN` | 4.8, 5.1, 4.7 | 3.6, 3.6, 2.9 | 105, 291 |
| `CREATE INDEX` on an integer | 5.1, 5.6, 3.7 | 7.0, 6.8, 7.3 | 237, 350 |

Both miss half of SQLite's time. The drop grew the file from 286,000 to 497,000 pages. Sorting dominates the index. A 32-byte
order-preserving prefix took an index on a status and a time from 12.3 to 6.8 s; merging key ranges in parallel took the
integer index from 8-10 s to 5.6-7.3 s. Conversions stay under the lock, because they also scan the table to save hidden values.

## Gates

| Gate | Result |
|---|---|
| Fuzzed merges, beside clients on 3.40.1 and 3.54.1 | Twice 104,000 without a difference from SQL; 116,000 were rebased and 3,490 aborted cleanly |
| `kill -9` at 144 steps; an I/O error or short write, and an interrupt, at 314 | Whole merges, beside both client versions |
| Simulated power loss | 10,000 images without a fault; ignoring the fsync fails |
| Power loss on eight virtual machines | 320 cuts, nothing acknowledged lost; 79 undid an unsynced merge whole |
| Corrupt pages | 4,000 files, no error other than an abort |
| Fuzzed table copies | 1,500 without a difference |
| Under Wine | The self-test and 200 fuzzed merges passed |
| Removing one safety rule at a time | 15 of 16 mutations fail a test. Releasing the lock by ROLLBACK does not, because that connection never reads |

A full disk was injected, not real. The fuzzer's second page writer runs in the same process; only a hazard test uses another.

The fuzzer found one bug: new rows shifted the indexes of the rows that a rebase had marked stale. Reading found another:
a renamed database looked unlinked, and closing its descriptors released live locks.

The fuzzer also stopped on two behaviors that SQLite shows without the page writer, and now avoids them. 3.54.1 converts
the text `7` followed by a NUL to a number and 3.40.1 does not, so they disagree on an indexed generated column. And 3.54.1's
`integrity_check` reports "TEXT value" for the integer `b` in `t(g AS (1), k INTEGER PRIMARY KEY, b INT DEFAULT 'x')`.
