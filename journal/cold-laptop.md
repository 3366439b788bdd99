# A cold laptop's time until the backlog is queryable

## Problem

In the full storm of 0.5.0, a new `sync --watch` on two cores needed 3.7 times plain SQLite's time for the backlog at p50, and 6.1 times at p99. The targets are 1.1 and 1.6.

## Method

The sites come from `bench storm` (`--aged-edits 20000000 --seed 41`): a replica of 2.16 GB with 20,000 unsent edits, a migration that rebuilds a table of a million rows, and a backlog of 540,000 edits in 39,946 batches.
In the depot's log, 600,000 edits of a rush follow the backlog. Each run starts the watcher on two pinned cores with `data.db` evicted from the page cache, beside a client that saves once a second, and ends when
a query shows the backlog. The depot has two other cores and is otherwise idle. The storm's third migration is omitted.

The machine was a shared 32-core AMD EPYC at a load average of 30 to 100, with OpenJDK 17. Plain SQLite took 4.4 to 5.5 s. Differences below 0.5 s are within the noise, so CPU seconds decide.

## Where 0.5.0 spent the time

| Phase, with one merge | Wall s | CPU s | Idle core s | MB read |
|---|---|---|---|---|
| JVM start, TLS, control records | 0.9 | 1.5 | 0.2 | 7 |
| Seal, with the download beside it | 2.4 | 3.3 | 1.6 | 93 |
| Hidden values of the rebuilt table | 1.2 | 1.4 | 1.0 | 246 |
| The table's copy | 1.0 | 1.8 | 0.1 | 0 |
| DDL and capture triggers of two migrations | 0.9 | 1.2 | 0.5 | 20 |
| Read the log, schedule, decompress | 1.2 | 2.2 | 0.2 | 0 |
| The page merge | 6.9 | 11.1 | 2.7 | 1,731 |

A second merge added 2.5 to 3.3 s. Three causes made up most of the time: small dependent disk reads, the optimizing compiler, and that second merge. The rest of the profile is flat.

The necessary work at the speed of compiled code is about 3.7 CPU s: 0.7 for 235,000 written pages, 1.0 for the start, 0.85 for the download, the seal and the DDL, and 1.1 for the rows. That is 0.37 times the baseline.
A new JVM adds about 2 s for compiling, slower code and collection, which gives **a limit of 0.55**. These are estimates.

## The changes

| Change | Its own gain | Measured |
|---|---|---|
| [One merge](first-part.md) | 2.5 to 3.3 s; 4 to 5 CPU s | 13.4 s with two merges; 10.2, 9.5, 9.5 with one. Both have the prefetch |
| Prefetch | 2.4 s in a prototype on a busy disk. Nothing on an idle one that reads 4 GB/s | 75,000 requests of 28 kB become 1,300. The wait for the disk fell from 2.1 to 0.3 core s |
| [Only the quick compiler](first-merge-compiler.md) | 1.2 s; 4 CPU s | 8.3, 8.3, 9.0 s |
| Hidden values are spliced into the encoded row clocks (`ClockValueSplicer`) | 0.25 s; 0.43 CPU s | That stage, in one profile each |
| An evaluation avoids method handles, and no connection takes SQLite's mutex | 0.17 CPU s | The same |
| The log is read and hashed beside the migration | 0.45 s | That phase, in three traces each |
| The batches are decoded beside the migration's DDL | 0.16 s | From the migration's start to the merge's: 2.82 to 2.95 s against 2.89 to 3.16, in five alternating pairs. The totals did not differ |
| No checkpoint starts between the migration and the merge | Not measured | In a storm's profile, that checkpoint took 0.7 CPU s of the merge's cores. It needs a gap of 0.5 s, which this machine seldom has |
| The startup cache is trained on a migration that uses the page writer | Not measured | Loading classes and linking lambdas took 0.3 CPU s in all |

Together, in alternating runs at a load average of 90 to 140. The depot had the new first part in all of them, which favors 0.5.0.

| Laptop | Seconds | CPU seconds | Over plain SQLite (4.9 to 6.2 s) | Memory, MB |
|---|---|---|---|---|
| 0.5.0 | 17.2, 16.5, 16.1 | 23.1, 24.3, 24.2 | 2.9, 2.7, 2.9 | 478 |
| With these changes | 8.8, 8.5, 8.5 | 14.8, 13.9, 14.3 | 1.5, 1.4, 1.5 | 423 |

On a quieter machine, before the last three changes, it took 6.9 and 6.6 s and 11.3 CPU s against a baseline of 5.5 s. **The target of 1.1 is missed.**

### Prefetch

CPU seconds for 2.1 GB, two cold runs each:

| Method | CPU s | Resident file pages |
|---|---|---|
| Reads into a direct buffer | 0.27, 0.28 | None |
| `MappedByteBuffer.load` | 0.41, 0.41 | 2.1 GB |
| A mapping, touched every 128 kB | 0.25, 0.25 | 1.7 GB |
| **`transferTo` the null device** | 0.15, 0.14 | None |

`POSIX_FADV_WILLNEED` for each of the 200,000 needed leaves took 1.2 CPU s. The size of the backlog is known only after 0.6 s, so the prefetch starts at once and stops if the depot names a small one.

## What failed, or was not built

| Attempt | Result |
|---|---|
| Evaluating the transform in Java | 0.8 CPU s in a prototype that knew one expression. A second evaluator of SQL is not worth that |
| A cache of the transform's results | Not built: the million rows have 433,000 distinct inputs |
| One statement for 32 rows | Not built. It saves a reset per row, 0.2 CPU s (estimated), and 32 large results must fit in memory |
| Mapped reads, in the page writer and in SQLite | No gain after the prefetch |
| Migrating before the push | At most 0.5 s, and the push is 1.6 s later |
| A merge kernel without an object per cell | 0.2 s, for a second copy of the conflict rule |
| JDK 25 with an AOT cache trained under C1 | 0.3 to 1.7 s in a prototype, and 130 MB more. With profiles for C2, that compiler still took 4.6 CPU s |
| A backlog that the depot has folded | 0.8 to 1.5 s and 2 to 3 CPU s in a prototype. It needs a new format that keeps batch boundaries and losing writes |

## What remains

CPU seconds in one profile of the result, 12.1 with the profiler:

| Stage | CPU s |
|---|---|
| The page merge: decoding 0.7, clocks and resolving 1.1, B-trees 1.2, page reads 0.55, the WAL 0.8, scheduling and bookkeeping 0.45 | 4.8 |
| The migrations: the copy 1.0, SQLite's evaluations 0.6, DDL 0.6, hidden values 0.4 | 2.6 |
| C1 1.3, the collector 0.5, the start 0.6 | 2.4 |
| TLS 0.4, and reading, hashing and storing the log 0.9, half of it in SHA-256 without its intrinsic | 1.3 |
| The seal 0.8, the prefetch 0.15 | 1.0 |

The cores still idle for 1.5 s, half of it beside the DDL. Both migrations in one transaction would save about 0.2 s (estimated).

**The storm's virtual machines add a cost that this machine lacks.** Their host takes idle memory back, so the first touch of a page costs 14 µs in place of 1, or 3.5 CPU s per GB. A cold laptop touches 0.85 GB for its WAL and
0.4 GB for the JVM, and the warm baseline touches none. In a storm of 12 depots, the backlog took 10.4 to 12.1 s in place of 25, but still about 2.4 times the baseline, with 35 to 40% of the CPU time in the kernel.

| Next step | Estimated gain there | Obstacle |
|---|---|---|
| Write the staged frames with `O_DIRECT` | 3.5 CPU s | Frames are not aligned, the page writer reads some of them again, and the write lock would be held for the disk's time |
| Read a sparse extension of the WAL on the idle core, so that its pages exist | 1 s at most | It helps only such machines, and must guess the merge's size |
