# Where the merge's time goes

All figures are for the 500,000-edit job (243,000 rows, 163,000 dirty pages, 670 MB of WAL) on a 32-core
AMD EPYC virtual machine. "Quiet" figures are two or three warm runs on an otherwise idle machine. Runs
there still differ by 0.3 s, so smaller gains were judged by counts and profiles.

## Roofline

SQLite has one writer per file, and a transaction must appear whole, so one thread does the following.

| Part | Quiet baseline | Merge |
|---|---|---|
| B-tree work | 1.0 to 1.1 s | The same statements |
| Checksumming and writing the WAL | 1.3 s with the fsync | About 0.6 s, without an fsync |
| Finding spilled pages in the WAL index | None: its cache holds all 650 MB | 10% of the writer's samples |
| Sealing 20,000 edits, two migrations, the transfer | DDL only | 0.5 to 0.6 s before the merge starts |

Decoding, folding and row clocks run on other cores. The floor for a design in which SQLite writes the
pages is therefore about 0.75x the baseline for the merge alone, and about 1.0x for the whole sync, on
a disk this fast. The 0.55x goal lies below it.

**Not built: writing pages in parallel.** Tables could be merged on separate connections against private
WALs, and their frames spliced into the real one. That is the only route to 0.55x that we see. It needs
our own page allocator, WAL writer and wal-index protocol beside live SQLite clients, and an error there
corrupts the file. Without a VFS of our own, the private views would have to be hard links to `data.db`, which
SQLite documents as a cause of corruption, and the driver's build has no `sqlite_dbpage` through which to write the
pages back. It would gain little on a two-core laptop.

## Changes, each by itself

| Change | Effect | Kept |
|---|---|---|
| Append zeros to the WAL from another core | Merge 3.9 to 4.9 s down to 2.9 to 3.4 s, in a noisy run; the writer's kernel time 1.8 to 2.0 s down to 1.3 to 1.4 s | Yes |
| `mmap` | 2.9 to 3.0 s without, 2.6 to 2.8 s with | Yes |
| 128 MB cache, row clocks and dropped values written last | Write calls 488,753 down to 325,637 | Yes |
| Stream the fold in 1 MB blocks | Longest collector pause 375 ms down to 64 ms; whole sync 4.4 s down to 3.4 and 4.3 s | Yes |
| Bookkeeping without fsync, and no automatic checkpoint | Removes 2.3 s (loaded machine) after the merge's commit | Yes |
| Hide AUTOINCREMENT and the empty guard indexes from the merge | Within noise here (2.87 and 2.91 s without, 2.93 and 3.00 s with); it removes a `sqlite_sequence` scan per insert | Yes |
| A cache that never spills | 2.4 to 2.6 s, but 650 MB of memory | No |
| A cache of 0.5 or 2 MB, to stay in the CPU's cache | 2.9 to 3.2 s, no better | No |
| `SQLITE_OPEN_NOMUTEX` | No gain (2.7 and 2.9 s without it) | No |

**Preallocation.** In a C program that imitates SQLite's two writes per frame, 160,000 frames took 1.0 s
appended, 0.9 s after `fallocate`, 1.3 s after `ftruncate` and a read, and 0.33 s over zeros written in
64 KB calls (which took 0.2 s). With 1 MB calls the zeros took 1.2 s.

**The second checksum pass.** If a transaction spills a page and changes it again, SQLite rereads and
rechecksums the WAL from that frame on at commit. One counter in `_syncline_meta`, updated early and
late, was enough. Until it was deferred too, a larger cache did nothing (470,084 calls at 200 MB).
Deferring without the cache did nothing either (483,384 at 16 MB, 444,687 at 64 MB).
`/proc/thread-self/io` showed this exactly on a machine too busy to time.

**Wrong guesses.** We expected JNI and SQL execution to dominate; the first profile had 42% in the
kernel. We expected separate virtual machines to be quieter than the shared one; first-touch page faults
made them just as noisy.

## Bytes on the wire

| Change | Bytes per edit |
|---|---|
| Streams by field type, zstd 3 | 22.9 |
| Each timestamp once per chunk, in time order; zstd 7 | 20.7 |
| zstd 11 with a minimum match of 6, for streams up to 1 MB | 19.7 |

Level 11 costs about 60 ms per 20,000 edits when sealing. Level 17 would save another byte for 400 ms.

## The writer thread, by function

A `perf` profile of the merge alone, with a copy of the driver's library that has symbols. The machine was half
loaded, which stretched the merge from 2.5 to 3.8 s; the shares are what matters.

| Part | Share | Avoidable inside SQLite's API |
|---|---|---|
| Two `pwrite` calls per frame | 24% | No: only a VFS could batch them |
| Fetching pages: copy, page faults, cache lookup | 13% | No |
| Frame checksums | 7% | No |
| Searching the WAL index, on each read and each spill | 7% | Only with a cache of 650 MB |
| Bytecode and b-tree logic | About 33% | Partly, by grouping inserts |
| Java, JNI and binding | About 13% | Partly |
| Waiting for the collector and for the first block | 5% | Partly |

Much of the user time is CPU-cache misses in the 128 MB page cache: with a 1 MB cache it fell from 2.7 to 1.8 s. But
then pages are spilled twice, and the second checksum pass costs as much in system calls.

## Before the first row

One traced sync on a quiet machine at `d1264a9`: 3.08 s against a baseline of 2.62 s.

| From, in ms | Step on the replica's thread | In parallel |
|---|---|---|
| 0 | Opening the replica and starting the seal, 50 | Handshake and control records |
| 53 | Two migrations, 193 | Encoding the outbox, 159; the download |
| 253 | The seal's durable commit, 44 | |
| 297 | Reading and verifying the log, 37 | The push |
| 334 | Decompressing, 30; the rows, 2,420; the row clocks, 54; the commit, 227 | The depot's own merge, on the same disk |

About half of the migrations' time is the DDL, which the baseline runs too, and a quarter is SQLite parsing the schema
again. A 32 MB cache for them saved 5 ms, and `mmap` 8 ms more (medians of 15); neither was kept.

## Attempts that gained nothing

The merge alone on a quiet machine, alternating in one process, six runs each; seconds.

| Variant | Median | Range | With `glibc.malloc.hugetlb=1` |
|---|---|---|---|
| As before | 2.52 | 2.43 to 2.82 | 2.58 |
| Inserts in groups of 32, always | 2.53 | 2.39 to 3.13 | 2.58 |
| The whole WAL preallocated while the cache fills | 2.62 | 2.40 to 3.10 | 2.49 |
| And `SQLITE_OPEN_NOMUTEX` | 2.72 | 2.41 to 3.23 | 2.43 |
| And fold blocks of 128 KB | 2.58 | 2.44 to 2.91 | 2.51 |
| Or preallocation in 16 KB writes | 2.51 | 2.26 to 3.00 | 2.43 |
| Or a cache of 8 MB | 2.87 | 2.61 to 3.25 | 2.87 |

Only the last differs by more than the noise, and it is worse. The profile had promised 6% for early preallocation,
because the writer spins on the inode lock while the other thread appends. On this virtual machine the appender
is slowed by first-touch page faults, and in one profile it was still appending, and the writer spinning, after 1.2 s.

## Other workloads

These were timed on a half-loaded machine, the merge alone, alternating where two figures are given.

| Change | Workload | Without | With |
|---|---|---|---|
| Insert 32 rows per statement | `narrow`, 7 runs each | 1.56 s (1.47 to 1.83) | 1.19 s (1.02 to 1.32) |
| Read rows ahead on a second connection | Cold page cache, 4 runs each | 5.58 s (5.36 to 6.00) | 4.32 s (3.74 to 4.45) |
| The same | Warm page cache, 4 runs each | 3.57 s (3.12 to 3.62) | 3.62 s (3.53 to 3.72) |
| A lookahead of 10 blocks, not 4 (dropped) | Cold page cache | 4.32 s | 4.33 s |
| Read clock blocks ahead, with one search and not two | A replica aged by 10 million edits; time in that function, one profile each | 0.91 s | 0.49 s |

**Groups can lose.** With an `INTEGER PRIMARY KEY`, SQLite gives every multi-row `INSERT` a statement journal, even
with `OR IGNORE`. On the reference workload, whose index entries are scattered, that added 76,000 write calls. No rule
on the schema separates the two cases, so each table's first 14 groups are timed both ways.

**An aged replica is slower,** about 1.5 times after 10 million edits, and no benchmark had shown it: the usual job
starts with 20,000 row clocks. Clock blocks sit in a `WITHOUT ROWID` table with four per page, so its b-tree is eight
or nine levels deep, and each level of a read searches the WAL index. A rowid table with an index would be shallow,
but needs a search per block in dense merges; it was not built.

**`wide`** spends 30% in index searches and 4% in preparing its many `UPDATE` statements. It was
left alone.

Transaction sizes, checkpoints and concurrent writers are in [merge-pacing.md](merge-pacing.md).

## Bugs

- With an application reading and committing throughout, the WAL reached 8 GB beside a 307 MB database.
  Passive checkpoints never found a moment without a reader. Above 256 MB a restart is now forced.
- Twelve 30 MB blobs in one transaction exhausted the heap at every seal. Rows waiting for their clocks to
  be encoded were bounded by count and kept their values alive. Every queue is now bounded by bytes.
- Snapshots made by `VACUUM INTO` have full pages and took 7.7 s against 3.0 s for a page copy.

## Release 0.1.0 against the page writer

Each row has three alternating invocations of `bench reconnect` for each commit, on an otherwise idle machine. Values are
medians in seconds, then the median and the range of the ratio to the baseline.

| Work | New commit | `3e3f69f` | New |
|---|---|---|---|
| Running process, `--repeats 2` | `f1f1072` | 3.38; 1.34 (1.23 to 1.35) | 2.14; 0.77 (0.69 to 0.97) |
| Running process, `--repeats 1` | `f1f1072` | 3.49; 1.27 (1.26 to 2.02) | 2.66; 1.04 (0.81 to 1.47) |
| Running process, `--repeats 1` | `9116535` | 3.24; 1.30 (1.22 to 1.62) | 2.43; 0.99 (0.82 to 1.78) |
| Cold command until queryable | `f1f1072` | 4.60; 1.68 (1.66 to 2.46) | 3.57; 1.40 (1.31 to 1.93) |
| Cold command until queryable | `9116535` | 4.62; 1.76 (1.71 to 1.86) | 3.88; 1.58 (1.30 to 1.76) |

The first invocation, which also generates the fixture, had the slowest sync for both commits in every row. The cause was not measured.
