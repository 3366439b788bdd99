# Catching up from the log or from a snapshot

## Problem

A laptop that missed a week of the whole fleet lacks 80 million edits. It can merge them from the log, or load a
snapshot and keep its own edits. The depot chose a snapshot above 64 MiB and a third of its file. That rule came
from one run at a tenth of the size, and ignored the link. For this backlog (1.3 GB, against a file that has grown
to 4.0 GB) it was on the boundary.

## Loading a snapshot

The first version joined every edited row of the snapshot, in one transaction. Its cost follows all rows that were
ever edited, whether the laptop has them or not. It was not timed at full size.

| Option | Time for 1.95 GB | Verdict |
|---|---|---|
| Rename the snapshot over `data.db` | About none | Corrupts the database of an application that has it open |
| Move the site's state into the snapshot, then SQLite's backup onto `data.db` | 6.1 s of CPU, in Python | Safe for open connections. But every local object and internal table has to be moved while the write lock is held, and one that is forgotten is lost silently |
| Chosen: `DELETE` and `INSERT … SELECT` per table, then merge the site's own rows back | 16.8 s of CPU, in the same script | An ordinary merge transaction. Whatever it does not name stays |

The rows to merge back are those with a timestamp of this site, or of a site of which the snapshot lacks a batch.
A second connection reads them from before the transaction, so there is no temporary copy. A table keeps the row
join if it has a local trigger or unique index, if few of its rows were ever edited, or if the snapshot is at an
older schema version.

| Change | Write lock, 2.1 GB | Write lock, 4.0 GB |
|---|---|---|
| Copy the tables | | About 50 s, from thread dumps |
| Delete from all tables before inserting into any | 33.2 to 33.9 s | 46.7 s |
| Attach the snapshot writable | 20.5 s | 36.5 s |

The last line was a surprise. SQLite copies whole records only between tables with equal constraints, and it does
not parse the CHECK constraints of a read-only file. Every table with assigned keys has one, so those were inserted
row by row, with random index writes. `EXPLAIN` showed it; the plain-file experiment above could not.

What remains is one thread: the b-tree inserts, a third in the kernel's page copies, and about a fifth in two
adjacent instructions of the stripped library, most likely the search of the growing WAL index.

## Measurements

`bench catch-up`, with the laptop's 20,000 unsent edits and two migrations, on four cores of a busy 32-core AMD
EPYC machine and on tmpfs, so without the cost of fsync. Each time includes writing the snapshot. Every run passed
the contents check, which at 80 million edits covers one row in 14.

| Edits | Link | Log | Snapshot | Automatic choice | Received: log; snapshot |
|---|---|---|---|---|---|
| 2 million | Loopback | 28.6, 26.3 s | 47.5 s | Log | 31 MB; 958 MB |
| 5 million | Loopback | 68.9 s | 40.9 s | Not run | 79 MB; 989 MB |
| 5 million | 35 Mbit/s, 50 ms | 78.8 s | 244 s | Log | 79 MB; 930 MB |
| 80 million | Loopback | 1,740 s | 67.6 s | Snapshot | 1,268 MB; 1,738 MB |
| 80 million | 35 Mbit/s, 50 ms | Not run | 446 s | Snapshot | 1,673 MB for the snapshot |

Each figure is one run; the 2-million row, the 5-million throttled runs and the 80-million log had two cores. The laptop's
private memory peaked at 387 to 464 MB.

Earlier runs, none left out. With the read-only attachment, the snapshot took 53.8, 55.5, 53.7 and 58.3 s at 5
million edits, and 100.8, 90.2 and 80.4 s at 80 million; the first two of those also predate the faster
[snapshot build](snapshot-transfer.md). With long merge transactions, which devices [do not use](merge-pacing.md),
the log took 55.7 and 42.4 s at 5 million, and 737 s at 80 million, of which 126 s were the deadlock below.

## The choice

A fixed share of the file cannot be right. The log costs time per edit, and a megabyte holds 60,000 edits or one
photo. The snapshot costs time per byte of the file, and needs a fast link. So the depot samples the backlog's edits
per byte, and `CatchUpEstimate` gives the link speed at which both take equally long. The device starts on the log,
measures the first 2 MiB, and reconnects for a snapshot if the link is faster than that. What it downloaded is kept.

| Rejected | Why |
|---|---|
| Start on the snapshot and abandon it on a slow link | The depot would write a snapshot for every such laptop |
| Remember the last round's speed | A laptop changes networks, and a short round measures nothing |
| Measure the device's own merge rate | The first transaction runs in a cold JVM, together with the migrations |

The constants are 13 µs per edit and 18.5 ns per byte of the file. For 2.1 GB they put the crossover at 3.0
million edits on a fast link, and at 19 million on 35 Mbit/s. Interpolating the measurements gives 3 to 3.5 million and about 15 million.

The snapshot's price is its single transaction, during which the application cannot write. Below 16 MiB of backlog
the log is always used.

## A deadlock that the benchmark found

The fixture enrols 4,000 sites that the laptop does not know. The depot counted the exchange of control records as
complete once it had the laptop's, and sent ranges between its own remaining records. The laptop holds ranges back
until it has all records, and stops reading at 4 MiB, so each attempt ended in the handshake's timeout. No data now
precedes a site's last record (`BulkEnrolmentTest`).

# The missed week, with saves going on

The sections above describe the first design. Its single transaction made saves fail, and the targets were 30 s at
1 Gbit/s, 200 s at 35 Mbit/s, 40 s each for 25 laptops, saves within 250 ms (p99 100 ms) and 512 MB.

## Loading outside the lock

| Option | Verdict |
|---|---|
| Build copies beside the tables and exchange root pages, as migrations do | Not built. The file would hold both versions, and free pages never return |
| Merge the snapshot's rows in many short transactions | Not built. Transactions would not become visible whole |
| Chosen: run the join inside the downloaded file, then replace the B-trees in one staged commit | The SQL loader's logic is reused. Roots stay, and old pages are overwritten |

The downloaded file takes the site's internal tables and local indexes, and all writes stay in its WAL. Saves are repeated
there, and each rebase copies only the pages that changed on either side. The last hold of a 1.26 million frame commit took
64 ms. A table with a local trigger is copied into that file and joined row by row. A local table that both a save and
the join change cannot be merged in general, so the device then uses the log. A full-text index keyed by rowid holds
only derived data, and is taken over.

## The whole snapshot against the changed rows

Both were built, and both stay: `b3b71ff` has the staged load, and `74e97051` the changed rows. The device starts the
snapshot, and switches after 2 s if it arrives at under 40 MB of the file a second. The estimate's constants are now
4 µs per edit, 8.5 ns per byte for the snapshot and 30 ns for its changed rows.

| 80 million edits | MB received | 1 Gbit/s | 35 Mbit/s |
|---|---|---|---|
| Log | 1,324 (file size) | Not run | At least 303 s, computed |
| Snapshot | 1,517 | 70.2, 45.3, 60.3, 35.7 s | At least 347 s, computed |
| Changed rows | 778 | About 100 s to encode, extrapolated from the first 444 MB | 202.2, 199.7 s |

A first version ran its stages in sequence. At a tenth of the size and 1 Gbit/s it took 8.6 s to encode, 0.7 s to send and
12.8 s to merge, against 10.1 s for a whole sync by snapshot. So the stages now overlap, and serve only slow links.
Rows are selected by each author's least clock in the log after the device's vector: with one bound for all, a single late
laptop would select weeks of rows. Each row carries all its edited cells, because the receiver may have collected clocks.

## Measurements

The machine was shared, at load averages of 30 to 150, so the runs differ widely, and they were not alternated with the old
version. The link is a throttling proxy. The laptop had four cores and the disk, and the depot's files were in memory.
A plain client inserted ten rows a second into one table. Every run below passed the contents check, unless stated.

| Run | Seconds | Saves: p99, maximum, ms | Private MB |
|---|---|---|---|
| 1 Gbit/s, building the snapshot | 70.2; 45.3; 60.3; 35.7 | 5,512, 6,192; 104, 331; 146, 428; 340, 538 | 502 to 512 |
| 35 Mbit/s, before and after syncing the copy every 10 ms and halving the frame buffer | 202.2; 199.7 | 4,690, 6,582; 56, 474 | 558; 520 |
| 25 copies of one laptop in ten minutes, one link, files in memory, unpinned | Median 39.2, 27.9 to 69.4; 13 within 40 | Maxima 269 to 1,800, and once 7,254 | 507 to 515 |
| Fallback: SQL under the lock | 76.6 | Maximum 39,141 | 513 |
| A tenth, with a full-text index, in memory: staged; SQL | 35.4; 39.0 | Maximum 352; 18,834 | 327; 358 |
| A tenth, beside 12,700 more saves a second; contents check cut short | 46.9 | Maximum 5,242 | 509 |

**30 s is missed.** The best first run spent 5.2 s on control records, migrations, the probe's merge and the push, 5.8 s
waiting for the build, 14.1 s on the transfer (12.1 s is the link's limit) and 10.6 s on the load. With a cached snapshot,
four of the 25 laptops took under 30 s. The last eleven all missed 40 s, while other jobs raised the load average to 150.

**250 ms is missed.** The slowest saves fall in the migrations and first merge, or near the commit; their cause was not isolated.
A 6 s save came at the end of a run in which Syncline had nothing left to checkpoint, so the client's automatic checkpoint
had most likely copied the WAL. The checkpoint's barrier was fixed after these runs, and they were not repeated.

| Change | Its own effect |
|---|---|
| zstd 3 instead of 1, compressed once | 9% fewer bytes; level 9 would save 3% more at a quarter of the speed |
| The benchmark compacts the depot's clocks first, as a week would | 2,239 to 1,517 MB; before it, runs took 61.1 and 82.5 s |

Not measured: an aged laptop, and a depot with a year of row clocks, all of which a whole snapshot carries.

## Gates

| Gate | Result |
|---|---|
| Staged against SQL loads, beside a saving client | 300 seeds equal. The lost value of a conflict that the site's own DELETE won can differ, and is not compared |
| Changed rows against the whole snapshot | 300 seeds equal |
| Replacing random tables beside clients | 3,000 without a difference |
| The page commit: `kill -9` at 264 steps; I/O errors and interrupts at 468 | Whole commits |
| The page commit: 10,000 power-loss images | Passed once the harness recorded a client's automatic checkpoint; without that it failed |

The differential fuzzer found two bugs. Merging the site's rows back listed writes that the site had replaced itself. And the
staged file's empty outbox made earlier edits name the wrong writes as replaced.

## After the checkpoint barrier's fix

Three runs at `7872007` and 1 Gbit/s, with all files on the disk and a load average near 40, took 33.8, 33.7 and 36.8 s and
at most 509 MB. The contents were right. No save stalled for seconds, but the slowest took 1.19, 1.09 and 0.76 s. Each came 9 to
10 s into the sync, before the download, while the depot built the snapshot on the same disk. Whether that is the cause is unknown.
