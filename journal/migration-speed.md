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
