# UNIQUE by a partial index with exempt keys

## Problem

[Triggers that imitate an index](unique-triggers.md) left seven listed bugs, from a wrong message to a refused row that committed.
All had one cause: a trigger runs before or after SQLite's constraint checks, never as one of them.

## Options

| Option | Outcome |
|---|---|
| A unique index that physically holds duplicates | Lookups return one row, and `integrity_check` fails |
| A full unique index that becomes plain while a duplicate exists | Not built: `ON CONFLICT(column)` would start to fail when a duplicate arrives |
| Exempt pairs of key and value | Not built: an edited row would be exact at once, but a deleted partner still needs triggers, and values would enter the schema |
| Exempt keys as `NOT IN` | 59 µs per INSERT with 1,000 keys, in a model |
| **Exempt keys as strings for `instr`, under a `CASE` tree** | Chosen. An INSERT took 37 to 54 µs with 100,000 keys in two indexes, and 24 to 40 µs with none |

The page writer cannot change `sqlite_schema`. A surplus exemption is safe, so its first plan only finds the duplicates, SQL commits
their exemption, and it plans again. Triggers remain for exempt rows and for declared conflict clauses. Refusing those clauses
would end their differences, but existing fleets have them.

## Measurements

A table with two UNIQUE text columns. Three alternating runs on a shared 32-core machine at a load average of 50 to 90, so
differences below 1.5x are noise. The merge is a whole `sync` command that pulls 200,000 inserts.

| Duplicate rows | 0.3.0 | Enforcing indexes |
|---|---|---|
| 0 | 3.0 to 3.6 s | 4.1 to 4.3 s |
| 100 | 2.7 to 2.9 s | 5.8 to 6.6 s, by the page writer |
| 100,000, before the length limit below | 2.7 to 3.3 s | 17.1 to 18.2 s, by the SQL writer |

| Local write through Python and SQLite 3.40, CPU µs | 0.3.0 | Enforcing indexes |
|---|---|---|
| Prepared INSERT | 10 to 18 | 26 to 33 |
| The same with `temp_store = MEMORY` | 17 to 23 | 19 to 27 |
| Prepared UPDATE of a UNIQUE column | 9 to 13 | 24 to 29 |
| Prepared UPDATE of another column | 7 to 8 | 4 to 7 |
| INSERT with its compilation | 716 to 1,009 | 864 to 1,107 |

Dropping any one kind of trigger changed little, and dropping the two indexes halved the time.

## Wrong guesses

- A definition seemed to have no practical size limit. The run with 100,000 duplicates showed that sqlite-jdbc limits SQL to
  1,000,000 bytes, which longer keys would have exceeded in the schema itself. Above 200 KB, a wildcard now exempts every row.
- The page writer's key seemed to be the stored one. It is canonical, so NOCASE and REAL keys got other tokens, and no plan succeeded.
- `integrity_check` misses a surplus entry of a partial index, so `DuplicateMergeTest` counts entries with `dbstat`.
- Repair took the start of a possible REPLACE for the start of a DELETE, and the following writes for its cascade.

## What triggers cannot imitate

The [review](review-0.4.0.md) rejected the remaining differences as limits. Each is now exact or an error, with the exceptions below.

| Difference | Options | Choice |
|---|---|---|
| A declared clause overrode an upsert, fired DELETE triggers, and was never compared under a cascade | The real constraint while no duplicate exists: statements would change their result when one arrives. Imitating it only in the driver: two behaviors for one file | Refused. Older fleets get SQLite's UNIQUE error, which breaks an application that relied on the clause, but never silently |
| REPLACE of an exempt row fired TEMP triggers | Always failing: REPLACE is many applications' only way to save. A second name for the B-tree without triggers: `integrity_check` rejects it | Fail if `total_changes()` shows another write. A cascade looks the same, so it fails too |
| An upsert without a target matched two rows and updated the other one | See below | A second index on the key |

Only the choices were built.

## The order of the key's check (cap13)

| Option | Outcome |
|---|---|
| Fail when the upsert's UPDATE reaches the wrong row | Built first. An upsert whose WHERE is false for that row fires exactly the triggers of `DO NOTHING`, so it silently changed nothing |
| Refuse UNIQUE before the key | `PRIMARY KEY(...)` at the end of a definition is everyday SQL |
| Fail every INSERT that matches two rows | `OR REPLACE` and a key target fail too. Kept for tables whose order no index reproduces, or whose stored definition does not show it |
| **A second unique index on the key, at its declared position** | Chosen. Such tables pay for one more index, and a plain client gets another extended code for a duplicate key |

`DifferentialTest` used to accept the error of a table whose key is checked last. It now requires SQLite's rows and messages, apart from that code and from keys with a declared action.
