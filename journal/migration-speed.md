# Applying migrations without regenerating all capture

## Problem

Capture for the 40-table workload was 781 triggers and 460 KB of SQL. The first version dropped and
recreated all of them in every migration, about 0.2 s each at any database size, on the critical path
of a reconnect. Each `DROP TRIGGER` and `CREATE TRIGGER` scans `sqlite_schema`.

## Changes

Measured on a 32-core AMD EPYC machine with a load average near 40, on the workload's schema with
few rows.

| Step | One `ADD COLUMN`, wall time, 8 runs |
|---|---|
| Drop and recreate everything | 214 to 331 ms |
| Delete the trigger rows with one statement, and put back those of unchanged tables that own no helper table | 124 to 257 ms |
| Keep the helper tables of unchanged tables too | 66 to 148 ms |

The middle step gained little, because every table with an assigned key owns a helper table. Removing
those tables' rows from `sqlite_schema` as well was rejected: `auto_vacuum` moves root pages.

Pending migrations also share one transaction and skip the fsync, unless headquarters runs data
statements. After a failure they run one at a time, so the site gets as far as it can. Three migrations
(add, rename, drop) went from 405 to 798 ms of CPU time to 76 to 119 ms, in 3 alternating processes of
9 runs each. Of the rest, a quarter is the DDL and a third is SQLite freeing and parsing the schema.

A checksum of `sqlite_schema`, stored when it has nothing to report, cut a drift check after a schema
change from 7 to 58 ms to 1 ms. Storing the schema cookie instead was rejected: a backup resets it, and
later DDL can reach the stored value again.

## Hazard

A connection that parsed the schema while the triggers were deleted would write without capture if the
transaction rolled back and the cookie still matched. Each edit of `sqlite_schema` therefore
increments the cookie, and each rollback reloads the schema.

## The schema's other costs in a reconnect

SQLite takes 17 ms to parse the 792 triggers and 10 ms to free them. The merge's connection did both when it opened
and again after a migration, only to hide the triggers. It now loads a stub first: with `writable_schema` on and a
limit of 100 bytes on the length of SQL, SQLite skips nearly every definition, and `sqlite_schema` can be edited.

CPU time in ms, medians of 30 runs at scale 0.02 on a busy machine:

| Step | Before | After |
|---|---|---|
| Open the replica | 20 | 20 |
| First merge transaction, empty | 34 | 9 |
| Two migrations, of which 22 are the DDL | 93 | 97 |
| Next merge transaction, empty | 33 | 8 |

Of the migrations' rest, 27 ms free and parse the triggers on the replica's ordinary connection, 16 ms generate those
of five tables, and 20 ms read `sqlite_schema` and record its checksums. Leaving that connection without triggers
would save the first part, and was rejected: a write through it would be lost silently.

## Dropping a column of the largest table

A profile showed a blocking checkpoint of the migration's 300 MB before the merge: the step between them found the
replica idle and truncated the WAL. That took 0.24 s on tmpfs, where its two fsyncs are free. The migration now
schedules a delayed checkpoint, which the merge postpones and shares.

| `DROP COLUMN` on 1.5 million rows, on a busy disk | Seconds |
|---|---|
| 2 MB cache | 2.32, 1.93 |
| With the WAL preallocated (chosen) | 1.76, 1.50 |
| With `mmap` | 1.89, 1.76 |
| With both | 1.71, 2.14 |
| With both and a 64 MB cache | 1.75, 1.85 |

A 32 MB cache did nothing measurable for the reference workload's migrations. The commit still checksums the WAL a
second time (0.25 s), because the triggers are written to schema pages that the rewrite has spilled.
