# UNIQUE by triggers, compared with plain SQLite

## Problem

The first version decided everything in BEFORE triggers, which see a row that may never be stored, or be stored with other
values. An unassigned key looked like the existing row -1 and disabled the check. `OR REPLACE … DO NOTHING` deleted a row and
stored none. The error named a helper table, REPLACE fired delete triggers, and three kinds of lookup scanned.

## When to check

| Option | Outcome |
|---|---|
| BEFORE only | Cannot know the final row |
| AFTER only | Cannot skip the row for OR IGNORE, or keep it out for OR FAIL |
| A real unique index that merges switch off while a duplicate exists | Not built. Both writers and the snapshot loader would have to detect duplicates, and statements would change meaning with the data |
| **BEFORE acts only if NOT NULL, CHECK and the key pass; AFTER checks what was stored** | Chosen. A prepared insert with an assigned key and one UNIQUE column went from 14.6 to 15.6 µs (plain: 2.8) |

## The message

SQLite builds it from the name of the table that has the index, and no helper table can have that name.

| Option | Text | Result code |
|---|---|---|
| `RAISE(ABORT, text)` | Exact | `CONSTRAINT_TRIGGER` |
| A probe table | Names the probe | Exact |
| **Two copies of the row in an otherwise empty partial unique index on the table** | Exact | Exact |

The copies are safe only if the statement is rolled back. A trigger can tell no clause, OR IGNORE and OR REPLACE apart without
raising, but not OR ABORT from OR FAIL. So an explicit clause raises through the probe, whose name makes the message end with
SQLite's own, and the driver removes the rest. The price is paid when a statement is prepared, because the copies compile the
insert triggers: 276 to 619 µs for an insert, and 83 to 660 µs for an update of a UNIQUE column, on SQLite 3.40.

## What a trigger cannot do

- It cannot see an upsert clause. If the key exists, it must leave the row to SQLite, which then reports the primary key even
  where a real index would have been checked first.
- `ON CONFLICT DO NOTHING` without a target reacts only to real indexes. A planted conflicting row would stay, because no
  trigger fires after DO NOTHING. The statement fails instead.
- NEW.id is -1 both for an unassigned key and for the explicit key -1. With an OR clause the trigger assumes the former.

## What the differential test found

In the new triggers: the first filter skipped row -1; the candidate row lacked the key; and the copies reached the
application's triggers, because storing one changes `last_insert_rowid()`, which had marked them. The test does not compare
hidden rowids, or the order of one REPLACE's delete triggers under `recursive_triggers`.

## Installation

CREATE TRIGGER and DROP TRIGGER each scan `sqlite_schema`, so installation was quadratic in the table count. The triggers are
now inserted there as rows, with one reload.
