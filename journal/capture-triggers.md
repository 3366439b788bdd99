# Capture: start and end records, and repair from the table

## Problem

AFTER triggers alone lose or misorder writes in three ways. A TEMP trigger fires first, and its `RAISE(IGNORE)` leaves a
stored row uncaptured. A foreign-key action runs before AFTER triggers, so `NEW` is stale for a self-referencing row.
REPLACE on a hidden rowid deletes without any trigger. Creation order fixes none of them. Per-column triggers also give
no boundary between two updates of one row in one millisecond, so edits cannot be counted.

## Options

Only the chosen one was built; the others were rejected by counting outbox operations for an update of n columns.

| Option | Operations | Outcome |
|---|---|---|
| AFTER only, with a header row | n + 1 | Leaves all three gaps |
| AFTER, plus intents in a side table that AFTER deletes | 3n + 1 | Closes them, at about twice the cost and one more dirty page per commit |
| BEFORE only, values read from the table at seal time | 1 | Random reads on the sync's critical path, and no state at intermediate commit points |
| **Start and cells in BEFORE, end in AFTER, repair where they are not adjacent** | n + 2 | Chosen |

One rule covers all gaps. When nothing is wrong, the check reads one digit per record and no table.

## Measurements

Reference workload at a tenth of its size, 20,000 prepared statements in one transaction through sqlite-jdbc, thread CPU
time, best of seven, alternated. The 32-core AMD EPYC machine had a load average of about 30 and then 70, so read the
ratios, and read them loosely.

| Work | First version | After shortening the triggers |
|---|---|---|
| The mix | 2.50x (7.7 to 19.2 µs) | 2.52x |
| Updates of 1 to 3 columns | 2.28x | 2.58x |
| Inserts | 2.23x | 2.21x |
| Deletes | 1.41x | 1.34x |
| One UPDATE of 100,000 rows | 3.33x (0.7 to 2.3 µs a row) | 3.98x |
| One INSERT … SELECT, explicit keys | 2.53x | 2.14x |
| One INSERT … SELECT, assigned keys | 4.88x | 3.25x |
| Schema SQL, 779 triggers | 488 KB | 418 KB |

These exclude the commit, which both sides pay; `bench local` includes it. Set-based statements miss the 2.5x target,
because plain SQLite then costs under a microsecond a row and each record is one more B-tree append. Shortening the
triggers gave no gain in run time that stood out from the noise, and neither did removing the size checks or narrowing the
outbox, tried on SQLite 3.40.

Reading those 20,000 edits (69,509 rows), warm, best and median of 60 under the same load: the adjacency check 6 and 7 to
11 ms, the pass over wall times 8 and 8 to 12 ms, decoding 37 and 53 to 61 ms, counting 8 and 9 to 12 ms. In a cold JVM
the first three take about 250 ms together. Selecting two slots and not 16, with reuse of the start's encoded key, took
decoding from medians of 72 and 57 ms to 61 and 53 ms in alternated runs. The rest is about five JNI calls per row.

## Single statements over many rows

`bench local` now times them with the commit. On a disk, with 30,000 rows: UPDATE 3.3x, INSERT … SELECT 2.6x to 2.7x, and
3.9x with assigned keys before the change below, 2.9x after it. All three miss 2.5x. To see why, variants of the
triggers ran alternately on one table of ten columns and one index, over 100,000 rows on a disk, median of seven:

| Triggers | UPDATE of one column | Of three | INSERT … SELECT |
|---|---|---|---|
| As shipped | 3.76x | 4.38x | 2.66x |
| The same with empty bodies | 2.01x | 2.07x | 1.49x (tmpfs, where shipped is 2.23x) |
| Without the size checks | 3.76x | 4.65x | 2.38x |
| Without `julianday()` | 3.80x | 4.86x | |
| Without the start record | 3.15x | 4.59x | 2.43x |
| An outbox of two value columns | 3.33x | 4.00x | |
| One record with every changed column | 4.20x | 4.04x | |
| AFTER INSERT alone | | | 1.77x |

Having triggers at all doubles an UPDATE, because SQLite then makes two passes and reloads each row. Each record adds about
0.5x, so 2.5x allows one record per row, and the three gaps above need a start and an end. The narrow outbox is a new stored
format in which inserts need a second table or five records, and it would still miss. For inserts, a cheaper size test, a
prefilter for it, and a separate trigger for the prior row were all within 3% of the shipped triggers in 41 alternated runs.

What did help was `EXPLAIN`: some trigger statements opened a temporary table for every row.

| Change | Before | After |
|---|---|---|
| `id = 1` in each UPDATE of the key state, 20,000 narrow rows with assigned keys | 7.7 to 8.4 µs a row | 4.2 to 4.9 µs |
| The same, in a process where the tables' memory kept returning to the kernel | 11.0x | 2.7x |
| A scalar subquery for `1 IN` in the size check, updates to 800-byte text | 12.4, 13.5 µs | 8.5, 11.2 µs |
| A rowid condition in the probe's UPDATE, inserts under a partial UNIQUE index | 11.9, 7.7 µs | 11.2, 6.7 µs |

The narrower the table, the worse the ratio: plain SQLite inserts those three-column rows in 0.5 µs.

The first pending count after a bulk write takes 275 ms for 2.1 million records. Looking up the previous record by its
sequence took 260 ms, and a bare scan takes 83 ms, so it was left.

## Smaller decisions

- `atan2` would tell 0.0 from -0.0, but math functions are optional, and a client without them could not update the
  column at all. The trigger records both values when they are zero, and Java compares them.
- The empty index that blocks incremental blob writes is created on an empty table and reassigned in `sqlite_schema`.
  `CREATE INDEX … WHERE 0` would scan the table.
- UNIQUE is checked in BEFORE triggers that fire after the application's. Expression indexes evaluate the new row in a
  scratch table, because `NEW` has no affinity and `WHERE a <> '2'` would then differ from the index.

## Bugs found

- Random statements under skipping TEMP triggers: a prior row that held an attempted value proved a lost update, but a
  later lost REPLACE then hid that column.
- Generated histories: a key changed from 0.0 to -0.0 produced no edit; the real -2^63 as a numeric key reached peers as
  an integer; foreign-key violations ignored the collation of the parent's key.
- The comparison with plain SQLite disagreed once in our favour: without triggers, SQLite 3.40 and 3.54 let a
  multi-row REPLACE on a self-referencing table leave an orphan.

## Did local commits get slower?

One invocation of `bench local` at `37049c3` gave 1.34x, after 1.15x at `ef8a15c`. Alternating on an idle 32-core
machine, `5ce8465` gave 1.23x and 1.09x, and the same product code as `37049c3` gave 1.24x and 1.15x. A third pair was
not run. The spread between invocations exceeds the difference, so these runs show no regression and would miss a small one.
