# From an SQL file to transforms

## Problem

The first planner passed DDL through and ran data statements at headquarters. It refused every table
rebuild, which is how tools alter a SQLite table, and a backfill never saw an offline edit. Of the
histories of memos and pingvin-share it accepted 41 of 61 and 8 of 24 files.

## Options

| Option | Result |
|---|---|
| One pattern per tool | Not built. Real files rebuild a table twice, update the copy before the rename, and go through untyped temporary tables. |
| Every site runs the file as written | Not built. Subqueries and random values differ by site, an unchanged table is copied, and `DROP TABLE` removes the site's own triggers. |
| **Follow each table and column through the file, then compare the schemas** | Chosen. |

SQLite runs the DDL on an empty draft. Each draft table has an origin, and each column an expression
over the origin's stored columns. At the end, a table continues its origin if its key columns are
the origin's, unchanged. The sites' steps come from the difference between the two schemas, so the
order and the temporary names of the file do not matter.

## Lineage may be incomplete

Headquarters runs the file verbatim on one copy, runs the steps on another, and compares the written
tables. The difference becomes edits. So an expression that the planner does not understand costs
edits and quarantine entries, and a misjudged one is corrected for the rows that headquarters has.
What must be complete is the set of written tables. Two gaps in it were found by review: a cascade
from `ON CONFLICT REPLACE`, and a bulk statement whose target's name had occurred earlier as a column.

| Decision | Reason |
|---|---|
| Stage the edits, not the statements | The first design ran the statements after publishing. They could then fail on a row that had arrived meanwhile, and the migration could not name the edits that they had seen. |
| The current time is a constant | `DEFAULT CURRENT_TIMESTAMP` in a rebuild would otherwise send one edit per row and leave NULL in late rows. The verbatim run needs the same constant, so it overrides the time functions. A backfill of 2 million dates took 59 s with the overrides, so they are installed only if the file can read the time. |
| Foreign keys are off by default in a file that rebuilds | Django, Alembic and hand-written files omit the pragma; with enforcement, `DROP TABLE` deletes the children. Other files keep enforcement, as before. |
| A foreign key to a missing table is a note | It was refused. `RENAME TO _user_old` followed by a drop leaves such keys in memos for many versions. |
| Statements are parsed one at a time | Holding every token of a 15 MB file exhausted the 512 MB heap. The driver also limits a statement to 1 MB unless told otherwise. |

## Public histories

`MigrationHistoryTest` fills every table, lets a laptop update every column, insert and delete offline,
publishes the file, and compares three replicas with plain SQLite. The generator prefers the literals
of the file, so conditions usually hit a late row. "Listed" means that the replicas equal plain SQLite
without the listed edits, outside their rows. No file differed silently.

| History | Files | First run | Exact | Listed |
|---|---|---|---|---|
| usememos/memos (hand-written) | 62 | Stopped at file 54 by the generator | 54 | 8 |
| stonith404/pingvin-share (Prisma) | 24 | All accepted | 22 | 2 |
| dani-garcia/vaultwarden (Diesel) | 71 | All accepted | 67 | 4 |
| Mintplex-Labs/anything-llm (Prisma) | 47 | All accepted | 46 | 1 |
| karakeep-app/karakeep (Drizzle) | 107 | Stopped at file 31 by the generator; then 1 refused for a foreign key to a UNIQUE column | 98 | 9 |
| authelia/authelia | 43 | Refused at file 2 (application function), then at 4 (foreign key to UNIQUE; 8 files have one) | 36 | 7 |
| mtlynch/screenjournal | 15 | Refused at file 3 (foreign key to UNIQUE; 9 files have one) | 13 | 2 |
| mtlynch/picoshare | 16 | Refused at file 2 (no key); rebuilding the unreplicated table was then refused too, and is now accepted | 16 | 0 |

The last two columns count the files after the printed fixes were applied. Four more histories were
followed only in part:

| History | First refusal | Files compared (exact) | End of the run |
|---|---|---|---|
| homarr-labs/homarr | File 1, no key; then `COMMIT; ... BEGIN;`, now accepted | 29 (28) of 60 | Generated rows broke an enforced foreign key |
| gotson/komga | File 1, no key | 39 (36) of 90 | One more table without a key |
| BloopAI/vibe-kanban | File 1, `'subsec'` (18 files have it) | 28 (26) of 76 | An unguarded JSON column |
| sysadminsmedia/homebox | File 18 | 17 (15) of 29 | It uses a table that no SQL file creates |

The first runs of memos and karakeep stopped because the generator had made rows on which plain SQLite
fails too unless the late edits come first. The listed files change a key, delete rows or read other rows.
With other seeds memos had 55 and 56 exact files.
In up to one file per history the generator found no valid rows, and the file ran on empty tables.

What real files are still refused for: a table without any key, a foreign key to a UNIQUE column,
`'subsec'` in a default, a virtual table, and an unguarded JSON expression in an added generated column.

## Cost at headquarters

`syncline migrate` on a table of 2 million rows, single runs on a busy shared machine:

| File | Time | Edits |
|---|---|---|
| `ADD COLUMN` | 2.5 s | 0 |
| Add, backfill and drop, with the archive | 27 s | 0 |
| Rebuild with another column order | 21 s | 0 |
| `SET x = random()` | 44 s | 2 million |
| 15 MB as 360,000 INSERTs (empty table) | 28 s; 20 s with one compilation less per statement | 360,000 |
| 15 MB as one INSERT (empty table) | 36 s | 1.6 million |

A file that writes rows runs three times: verbatim, as steps on the copy, and on the replica. Only the
last holds the write lock.
