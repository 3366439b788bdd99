# Planning migrations on a copy without rows

## Problem

A published migration cannot be withdrawn, and it runs weeks later on sites whose rows and SQLite
clients headquarters has never seen. The planner must derive permanent ids through swaps, drops and
re-adds, and refuse whatever could fail or differ elsewhere.

## Options

| Option | Result |
|---|---|
| A full SQL parser | Not built. It would have to match SQLite's name resolution, including `'string'` as a column name and keywords as identifiers. |
| Compare the schema before and after the file | Not built. A swap, or a drop and re-add, leaves the same names. |
| Try the file on headquarters' rows | Proves nothing about other sites: `ADD COLUMN ... NOT NULL` succeeds on an empty table. Kept only for `--dry-run` and for data statements. |
| **Run each statement on an in-memory database without rows, and read the effect from pragmas** | Chosen. A tokenizer and a parser of constraint boundaries cover the rest. Planning one statement on 40 tables takes 10 to 70 ms. |

## Data statements

The edits of data statements are not in the signed migration, because a headquarters restored from a
backup would receive it and make them again. They are staged in `data.db` under the migration's hash and
deleted in the transaction that applies them. The hash covers the planning time; otherwise a restored
headquarters that plans the same file again would stage edits under the published hash.
[Lineage](migration-lineage.md) describes how the planner treats the statements.

## Fuzzing

`MigrationFuzzTest` mutates the tokens of sample statements. A script must be refused with an
obstacle, or apply to a site with malformed JSON, duplicates and CHECK violations, leaving every
trigger compilable and no new edit. Earlier runs found four wrong acceptances:

| Script | Effect |
|---|---|
| `ADD COLUMN f AS (f * 2)` | SQLite accepts it, and every read then fails. |
| `b AS (b + 1) STORED` | The first fix compiled a `SELECT`, which does not evaluate a stored column. |
| `CASE WHEN json_valid(c) THEN b ->> 'k' END` | Any `json_valid` counted as a guard, so the index failed on the site. |
| `CREATE UNIQUE INDEX ... WHERE rowid ...` | The capture triggers did not compile. |

The final run had no failure in 400,000 scripts, of which 30,659 were accepted, and in 400,000
corrupted migration encodings (first seeds 1,000,000 to 8,000,000, 50,000 each). The DDL of the 13,414
distinct accepted scripts also ran on SQLite 3.40.1.

Generated histories found a wrong refusal, `g TEXT AS (typeof(c))`: the real-to-text rule ignored
whether the number can reach the result.

## Nesting

SQLite 3.40 has a parser stack of 100 entries and 3.54 has no such limit, so nine nested subqueries in
one trigger make the file unreadable for older clients. The estimate in `ParserDepth` was compared
with 3.40.1 on 30,000 random expressions, 4 to 30 levels deep:

| Estimate | Overflows accepted | Valid statements refused |
|---|---|---|
| A fixed weight per parenthesis | 270 of 14,185 | 4,843 of 15,815 |
| Weights plus waiting operators | 0 | 2,831 |

The weights were tuned on these same expressions.

## Known gap

Inside a `json_valid` guard, an invalid path or a chain such as `c ->> 'a' ->> 'b'` can still fail on
some rows. The site then stays on its version and reports the error.
