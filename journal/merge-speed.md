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
corrupts the file. It would gain little on a two-core laptop.

The whole sync measures 1.28x, so about 0.7 s above that floor remains.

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

## Large yielding transactions against small fixed ones

Both are built, because the small ones are what an active application gets. In one quiet run the sync
took 4.5 s in one transaction, and 11.1 and 12.5 s in 25 with a writer between them. So transactions are
large until there is a sign of a writer. A plain client gives no sign while it waits, so the sign is its
previous commit, or the signal file that the JDBC driver touches.

With a fixed pause of 26 ms, commit p99 was 1.3 s through JDBC and 1.1 s from another process (loaded
machine). After 228 ms of waiting SQLite's busy handler sleeps 100 ms at a time, so the pause now follows
the time for which the lock was held. The quiet figures since are 0.48 s and 0.99 s: still a miss. One
20,000-edit batch is indivisible and holds the lock for 0.2 s or more. We suspect that the rest is the
application's own commit, which fsyncs the merge's pages and may run the checkpoint; that is not profiled.
Keeping the checkpoint's connection open and repeating it, to get there before the application, changed
little (p99 1.26 to 1.22 s and 1.09 to 1.01 s, one run each on a loaded machine) and was dropped.

## Bugs

- With an application reading and committing throughout, the WAL reached 8 GB beside a 307 MB database.
  Passive checkpoints never found a moment without a reader. Above 256 MB a restart is now forced.
- Twelve 30 MB blobs in one transaction exhausted the heap at every seal. Rows waiting for their clocks to
  be encoded were bounded by count and kept their values alive. Every queue is now bounded by bytes.
- Snapshots made by `VACUUM INTO` have full pages and took 7.7 s against 3.0 s for a page copy.
