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
| Two copies of the row in an otherwise empty partial unique index on the table | Exact | Exact |
| **An UPDATE that moves the two duplicates into that index** | Exact | Exact |

## The cost of preparing a write

The copies came first. SQLite compiles every trigger that a statement can reach, once per conflict clause, so an update
compiled all insert triggers twice. Dropping triggers one by one attributed 620 of its 872 µs to the copies, and 105 to a
shared check that staged each row in a helper table. Now an UPDATE of a column that no constraint reads replaces the copies,
which remain for tables without such a column. Each constraint has its own triggers, and a row is staged only for a CHECK or
an expression.

CPU µs to prepare and run one write of a table with an assigned key and one UNIQUE column. Each figure is the best of three
alternating runs on a shared machine, with the worst in parentheses:

| Client | Write | Release 0.1.0 | Copies | Now |
|---|---|---|---|---|
| Python, SQLite 3.40, no statement cache | Insert | 193 (251) | 442 (570) | 330 (563) |
| | Update | 63 (109) | 489 (518) | 114 (196) |
| `syncline sql`, 5,000 statements, with JVM start | Insert | 608 (677) | 785 (870) | 694 (792) |
| | Update | 273 (332) | 811 (964) | 327 (449) |
| JDBC driver, triggers alone | Insert | 307 (336) | 428 (607) | 432 (593) |
| | Update | 65 (100) | 496 (648) | 119 (194) |
| JDBC driver, which now also reuses programs | Insert | 193 (309) | 447 (608) | 24 (32) |
| | Update | 61 (95) | 474 (804) | 16 (23) |

A client without a statement cache still pays 1.7 to 1.8 times the first release. That release had no AFTER check, and
simpler key assignment (128 against 180 µs without UNIQUE). The marker insert of key assignment needs OR IGNORE, so each
insert trigger is compiled twice.

## What no trigger can do

All remaining differences follow from three facts of SQLite.

1. Only a conflict in a real unique index of the table gives SQLite's message, or activates an upsert clause.
2. A merge must store duplicates, so that index is empty between statements. A trigger may fill it only if the statement
   is certain to be rolled back, because no trigger runs after DO NOTHING or after a FAIL error.
3. A trigger sees no upsert clause. It learns the OR clause only by provoking a conflict, and for ABORT, FAIL and ROLLBACK
   that already ends the statement. An upsert's update looks like `UPDATE OR ABORT`.

| Difference | Why it must remain | What the user sees |
|---|---|---|
| `ON CONFLICT` without a target ignores only the key | By 1 it needs an entry, which by 2 would stay | A UNIQUE error, and a warning in the plan |
| The message under OR ABORT, FAIL or ROLLBACK, or in an upsert's update | By 3 the statement may be OR FAIL, so by 2 the probe must raise | SQLite's code, and its text after an internal name, which the driver removes |
| The same, where a key's declared REPLACE removes the duplicate | Only the AFTER trigger knows that no upsert applied, and one row is left | The same |
| The same, for an expression index | The message is the name of the real index, and the plain one has that name | The same |
| A row that also duplicates a key other than the rowid is stopped by the key | By 3 it may be an upsert, which must proceed | The key's error; for a declared IGNORE, a warning in the plan |
| Under a key's declared REPLACE, a declared IGNORE or FAIL precedes an upsert or OR clause | By 3 either choice is wrong for some statement; the declared behaviour was preferred | That action; `init --check` and the plan warn |
| The explicit key -1 in an upsert with an OR clause | NEW.id is -1 for an unassigned key too | The clause applies; they warn too |

The counter of an AUTOINCREMENT helper table could show that an update belongs to an INSERT statement. It would not
distinguish an upsert from a trigger's `UPDATE OR FAIL`, and was not built.

## What the differential test found

In the new triggers: the first filter skipped row -1; the candidate row lacked the key; and the copies reached the
application's triggers, because storing one changes `last_insert_rowid()`, which had marked them. The test does not compare
hidden rowids, or the order of one REPLACE's delete triggers under `recursive_triggers`.

It later gained conflict clauses on the primary key and updates of several rows. SQLite checks UNIQUE before a key's declared
REPLACE deletes the old row, and the triggers did not. The guard index also lacked the constraint's collations. Reading found a
worse fault: a `RAISE(FAIL)` during a REPLACE left the row on the list of rows to delete, where the next REPLACE deleted it.

## Installation

CREATE TRIGGER and DROP TRIGGER each scan `sqlite_schema`, so installation was quadratic in the table count. The triggers are
now inserted there as rows, with one reload.
