# How the benchmarks get their sites, their reference and their verdict

## Problem

Every speed target is a ratio to plain SQLite, on 2 GB replicas, with the contents checked. A full storm has
3,120 such replicas and 60 million edits. Neither the replicas nor the edits can be stored or shipped, and a
slow baseline would flatter every ratio. The times below are single runs on a shared 32-core VM with a load
average between 2 and 80, so they show directions and not results.

## The workload is a function

A value is derived from the seed, the row and the column, and an edit holds only a seed for its values. A UUID
key encodes its row index reversibly. The checker can thus scan any file in any order and regenerate what each
row must hold, with no expected database beside it: 10 s on 8 cores for 9.9 million rows. Only edited rows go
through the reference model.

The generator redraws an update that would store the value that the site already has. Capture records no such
write, so the model and the replica would disagree about who wrote the column last. With eight status values,
that would be one status update in eight.

Each author's last edit inserts a row that nobody else touches. One primary-key query then shows whether an
author's edits are visible. The storm stops its clock on these queries and trusts no progress report.

## The baseline

| Change | Time of the statements (243,000 rows, tmpfs, warm JIT) |
|---|---|
| Reused JDBC statements, prebuilt parameters, a page cache that never spills | 1.76 to 2.19 s |
| With `mmap_size` | 1.41 to 1.58 s |
| With the merge's native bind calls instead of JDBC's (on disk; not measured alternately) | 1.17 to 1.97 s |

The first run in a process takes 2.6 to 4.1 s, so it is a warm-up. On this disk (250 MB/s), COMMIT adds 1.8 to
3.1 s, and the checkpoint 2.1 s. The baseline skips a column whose final value equals the laptop's, which the
merge cannot know in advance.

A joined laptop and the baseline's file hold the same rows but not necessarily the same pages: the first joined
laptop was 1.2% smaller, because its snapshot had been vacuumed.

## Writers without replicas

Twenty-five more 2 GB replicas would take 50 GB and add nothing to the measured path. The writers' batches come
from the production encoder and are appended to the depot's signed stream. The laptop's edits are real SQL under
an injected clock, so the model knows their timestamps without reading them from the code under test.

## Storm sites without downloads

Joining from a depot would move 6 TB. Instead the fleet is created with empty tables (an 11 MB bundle for 120
depots and 3,000 laptops, in 7 s). Each machine generates the base (57 s, of which 30% is value generation and
the rest SQLite), and each site replaces its database by an adopted copy. Adopted rows have no clocks, so that
equals a join. A machine with three laptops is ready in about 100 s.

Rejected without measuring: generating tables in parallel and copying them in, which packs the indexes fuller
than an application's and so changes the cost of every later insert.

A laptop may truncate its log at once, so its vector cannot be checked from its own files. It checks its rows
for the authors that it shows, and the report compares those authors with the log of headquarters.

## What went wrong

- The first storm never started. Depots that joined from a snapshot file knew no announced address and dialled
  nobody. The plan now announces the address of headquarters before it exports the snapshot.
- The first report had depots converging 0.4 s before the last push. It dated a push by polling the laptop's
  status, which sees the receipt late. It now uses the time of the push's last confirmation.
- A late storm laptop would by default load a snapshot, in which the fixed backlog has no time of its own. The
  storm switches that choice off.
- A lone sync that pushed on every machine would add up to 20 million edits before the storm. It pushes nothing,
  so it is too fast, and the ratios to it are pessimistic.
