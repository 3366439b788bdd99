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
