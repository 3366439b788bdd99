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
marker. The measured collision rates in [the capture page](../docs/capture.md#assigned-keys) match the calculation.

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
