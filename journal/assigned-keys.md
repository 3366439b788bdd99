# Assigned keys: a marker that is never stored

## Problem

`INTEGER PRIMARY KEY` must yield keys that no other site yields, from any client, and `last_insert_rowid()` must report
them. A trigger can influence the key only by advancing the AUTOINCREMENT counter, which takes an insert.

## Options for the marker

| Option | Outcome |
|---|---|
| Insert a marker row and delete it | Every trigger on the table sees it. Local and TEMP AFTER triggers, the usual audit and search-index kind, would record phantom rows |
| Let a NOT NULL column reject it | Key-only tables have none, and a migration can drop it |
| **Reject it by `CHECK (last_insert_rowid() <> constant)`** | Chosen |

SQLite advances the counter before it checks constraints, allows this function in a CHECK, and restores its value when
a trigger returns. So it is a flag that needs no table, names no column and cannot stay set. Only BEFORE INSERT triggers
need a guard. Syncline's own BEFORE trigger fires last and confirms that the marker got through; otherwise the insert fails.

The counter of a running statement can exceed both `max(id)` and `sqlite_sequence`, after an ignored row with a large
explicit key. A state row tracks that, but only for keys above 2^58: smaller ones cannot affect an assigned key, so
ordinary explicit keys pay nothing.

## Options for the layout

The site id takes 18 of 63 bits. The other 45 trade clone collisions against exhaustion. These are calculations.

| Option | Outcome |
|---|---|
| Milliseconds and 4 random bits | Clones collide 1 time in 16 once the table is ahead of the clock |
| A new second and 13 random bits for every insert | A site that inserts ten rows a second exhausts the keys in 13 years |
| Always the previous key plus one within a site's block | Clones collide with certainty |
| **Follow the clock at 8,192 a second, with a random step; plus one only on the same connection** | Chosen: 17 billion separate inserts per table at worst, and time separates clones normally |

A clone is always a new connection, so it cannot take the plus-one path first. That path also lets bulk inserts skip the
marker. The measured collision rates in [the capture page](../docs/internals/capture.md#assigned-keys) match the calculation.

## A counter that a deleted row exhausted

AUTOINCREMENT never goes down, so an explicit key of 2^63 - 1 ended assignment at its author even after the row was
deleted. The assigning trigger cannot help: a statement loads the counter before any trigger fires. A delete trigger
could, but it would tax every delete and miss deletes that arrive by merge. So each merge step reads `sqlite_sequence`
and lowers such a counter, to the end of the site's latest run of keys, so that deleted keys are not assigned again.

## Triggers that saw the marker

A BEFORE INSERT trigger that a client had just created recorded a phantom row for each marker until the next sync guarded
it. Nothing can fire ahead of the newest trigger, and a trigger cannot read `sqlite_temp_schema`. But `total_changes()`
counts the writes of nested triggers at once, so the assigning trigger compares it around the marker, in statements that
it already ran, and fails the insert with the missing condition. The driver adds that condition itself.

## A second layout: below 2^53 and consecutive

JavaScript rounded every key of the layout above: 198 of 200 `lastInsertRowid` values from better-sqlite3 12 named a wrong
row or none, and Sequelize 6's `bulkCreate` ran out of memory. Following the absolute clock also let one fast clock put
the table ahead of every other, where a restored copy repeated its keys. Both are now 0 wrong ids, of 200 and of 20,000.

SQLite assigns only above the maximum, so slots x run length x rounds <= 2^53 in any layout. These are calculations for one
table with 110 inserts a second in working hours, visible everywhere after 0.2 s.

| Option | Outcome |
|---|---|
| The site id in the low bits | No consecutive keys, which Sequelize and TypeORM assume |
| One slot for each of the 2^18 site ids | About 7 years of 100-row statements |
| 8,192 slots, reassigned at enrolment | About 190 years, but it needs new signed state, and existing fleets have larger ids |
| **8,192 slots of their own, and 8,192 in which the larger ids take turns** | Chosen: 93 years of 100-row statements and 224 below 2^53. With only large ids, 3.4 and 52 years |

With a visibility of 0.03 s the chosen layout gives 23 and 133 years, and with only large ids 0.8 and 16, which misses 50.
Tables that already have large keys keep the old site bits, so the two releases cannot collide during an upgrade.

A copy skips 256 keys per millisecond of pause, which separates it from its original once the pause exceeds one period, 12
minutes or less. A copy that is restored within seconds has only chance to rely on, and chance costs keys: the first 1/32 of
the keys goes to random steps of up to 512 runs, which lasts for about 4,000 separate inserts. A detected restore skips further.

The state is one row, and the usual insert updates it once. Python with SQLite 3.40 in memory, thread CPU time in µs per row,
median of five alternated runs on a busy machine:

| Insert | Plain | First layout | Second |
|---|---|---|---|
| Prepared, assigned key | 1.3 | 6.0 | 7.2 |
| INSERT … SELECT, assigned keys | 0.3 | 2.3 | 2.5 |
| Prepared, explicit key | 1.1 | 5.1 | 5.3 |
| With its prepare, assigned key | 5.1 | 171 | 235 |

## The key expression runs twice

With any BEFORE INSERT trigger, SQLite codes the rowid expression of a single-row VALUES once for NEW and once for the row.
Assignment needs such a trigger, because nothing later can change the key that `last_insert_rowid()` reports, so this cannot
be avoided. `INSERT … SELECT f()` evaluates once (keys 1, 2, 3 where VALUES gave every second number), and the guide says so.
