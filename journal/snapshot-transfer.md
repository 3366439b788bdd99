# Moving a 2 GB snapshot

## Problem

A snapshot must be compressed and resumable, and a slow receiver must not hold a read transaction that keeps
the depot's WAL from shrinking.

## Options

| Option | Why not |
|---|---|
| Stream pages from a read transaction | The WAL grows for as long as the slowest peer takes |
| One compressed file, resumed by offset | Compression finishes before the first byte leaves, decompression is serial, and an offset is worthless once the depot has built a newer snapshot |
| Chosen: a plain file, a manifest of chunk hashes, chunks compressed on request | Each transfer pays for compression again |

With hashes the receiver needs no progress record and no ordered fsync: after a power loss it hashes what it
has and asks for the rest.

## Measurements

On the 1.95 GB reference database, on a shared 32-core AMD EPYC machine at a load average of 30 to 40.

| zstd level, 1 MiB chunks | Ratio | Compression per core |
|---|---|---|
| 3 | 2.48 | 201 MB/s |
| 1 (chosen) | 2.23 | 278 MB/s |
| -1 | 2.04 | 339 MB/s |
| -7 | 1.73 | 349 MB/s |

Negative levels buy little speed, and their bytes cost on every link slower than loopback.

Going from four compression workers to eight did not show a gain: the transfer took 5.1 to 13.0 s with four and
6.1 to 8.8 s with eight, against 4.7 s for an fsynced `cp`. The noise of the shared disk was larger than the effect.

The first join also waits for the build. `VACUUM INTO` took 7.7 s, or 6.0 s without its fsync, and a page copy
3.0 s (one run each). The result is reused for the joins that follow.

## Speeding up `join`

`bench files` on four cores of the same machine, on its disk, where an fsynced copy took 1.2 to 1.7 s. A profile of a
12.7 s join showed 3.5 s in SQLite's backup, 1.2 s erasing page slack, 0.5 s adding ranges, 0.7 s hashing, and a 6 s
transfer in which zstd used 13 core-seconds.

| Version | Three joins in one process | Median over the copy |
|---|---|---|
| Before | 15.0, 14.6, 12.9 s | 10.3x |
| A plain file copy without fsync | 11.5, 10.0, 8.6 s | 7.3x |
| Also uncompressed chunks on a very fast link | 10.9, 6.7, 6.3 s | 4.7x |

The benchmark's depot and laptop shared one event loop in the first row, which separate processes do not. With the
third row's code, separating them took the joins from 10.9, 8.5 and 8.8 s to 8.7, 7.1 and 5.9 s.

| Way to copy 1.95 GB | Time |
|---|---|
| SQLite's backup, which writes page by page; with `mmap` | 4.3 s; 4.1 s |
| The same without a journal or fsync | 3.5 s |
| `sqlite_dbpage` | Not compiled into the driver |
| Chosen: the kernel's file copy, inside a read transaction, after a complete checkpoint | 1.0 s |

Closing a descriptor of `data.db` would release SQLite's locks, so the site keeps it open until it closes. If a
reader prevents the checkpoint, the depot uses the backup.

What remains is a sequence: the copy (1 s), erasing slack (1.2 s), ranges (0.5 s), hashing (0.7 s) and the transfer
(3 s, TLS and SHA-256). Overlapping the build with the transfer was not tried. The manifest names the hash of every
finished chunk before the first is sent, and resuming depends on that.

## Bugs found

- Writing a snapshot sealed the depot's outbox without a clock check, and the batch was in no stream. The
  simulator found it. The depot now flushes through its normal path, and an export refuses such edits.
- A join whose depot lost power waited 120 s before it tried the next one. Heartbeats now run every 3 s.
- Each upload was bounded, but their number was not. There are now 64 slots that share one allowance of chunks.
- `backup DIR other/data.db` replaced that database. An archive now replaces only a file of its own kind.
- A crash while `join` was turning the download into a replica left `download.db-wal`. The next attempt
  rewrote the file to a newer snapshot, SQLite replayed the old WAL onto it, and the site wrote values into the
  wrong columns. Every chunk hash had matched. The simulator found it; journals are now deleted before each write.
- Reviewing that bug showed a second way to the same result: `sync` beside `sync --watch`, both behind
  retention, shared one download file. Each open site now locks a file of its own.

## Remnants in page slack

A page copy also copies the unused bytes of each page. `strings` on a newly joined laptop showed a row and a table that
had been deleted before `init --from`. Compacting only sites that had `local_*` tables, and filling only the free pages,
missed both cases and any local table that had been dropped since. `VACUUM` for every snapshot would remove the slack that
keeps the first merges from splitting pages. So `PageScrubber` zeroes the slack, the overflow tails and the freelist in place.
It is also cheaper than the filler table that it replaces: `snapshot` of a 771 MB replica that had deleted 600 MB of rows
took 4.0, 4.2 and 4.3 s against 6.0, 6.5 and 5.5 s (alternating, in memory, 4 cores), and wrote 165.6 MB against 170.5 MB.
