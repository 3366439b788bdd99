# Adopting a database without reading its rows

## Problem

Adoption must turn UNIQUE constraints into plain indexes, and add `AUTOINCREMENT`, a CHECK and `NOT
NULL` to keys. SQLite's documented way is to rebuild each table. The target is three times a file copy.

## Choice

None of these changes affects a b-tree. Adoption copies the file and edits `sqlite_schema`: the table
gets its new SQL, and each automatic UNIQUE index becomes a named index on the same root page. The
key's automatic index is renumbered to 1. Tables with a `DESC` key reindex their UNIQUE constraints,
because in a `WITHOUT ROWID` table an automatic index orders the appended key differently. Rows are
read only to count NULL keys, through the key's index.

The copy is a plain file copy inside a read transaction when the source's WAL is empty, and SQLite's
backup API otherwise.

## Measurements

`syncline init --from` on the 1.95 GB workload, from a cold JVM, alternating with `cp`. The 32-core
AMD EPYC machine had a load average of 30 to 70, so the runs vary widely.

| `cp` | `cp` and fsync | `init --from` | Ratio to `cp` | Ratio to the fsynced copy |
|---|---|---|---|---|
| 1.01 s | 1.44 s | 3.24 s | 3.2 | 2.3 |
| 1.98 s | 2.36 s | 3.64 s | 1.8 | 1.5 |
| 1.82 s | 2.29 s | 5.16 s | 2.8 | 2.3 |
| 2.17 s | 2.58 s | 4.27 s | 2.0 | 1.7 |
| 1.05 s | 1.54 s | 4.07 s | 3.9 | 2.6 |
| 1.13 s | 1.51 s | 3.76 s | 3.3 | 2.5 |

`init` without a file took 1.0 to 1.4 s of that. The adopted file is 1 MB larger than the source.
The Chinook database and the Sakila schema adopt unchanged.
