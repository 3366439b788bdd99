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

| History | Files | Refused | Exact | Listed | First refusal of an earlier planner |
|---|---|---|---|---|---|
| usememos/memos (hand-written) | 62 | 0 | 56 | 6 | |
| stonith404/pingvin-share (Prisma) | 24 | 0 | 22 | 2 | |
| dani-garcia/vaultwarden (Diesel) | 71 | 0 | 67 | 4 | |
| Mintplex-Labs/anything-llm (Prisma) | 47 | 0 | 47 | 0 | |
| cmintey/wishlist (Prisma) | 49 | 0 | 42 | 7 | |
| Wagtail, allauth and Django's own applications (`sqlmigrate`) | 191 | 0 | 191 | 0 | |
| MLflow (Alembic, traced) | 49 | 0 | 43 | 6 | |
| pocket-id/pocket-id | 86 | 0 | 75 | 11 | An index on `json_extract` |
| sysadminsmedia/homebox | 25 | 0 | 22 | 3 | |
| karakeep-app/karakeep (Drizzle) | 107 | 1, foreign key | 97 | 9 | |
| authelia/authelia | 43 | 3, foreign key | 34 | 6 | |
| mtlynch/screenjournal | 15 | 6, foreign key | 8 | 1 | |
| homarr-labs/homarr (Drizzle) | 60 | 1, no key; 1, orphans | 56 | 2 | `COMMIT; ... BEGIN;` |
| mtlynch/picoshare | 16 | 2, no key | 14 | 0 | Rebuilding an unreplicated table |
| gotson/komga (Flyway) | 90 | 12, no key | 70 | 8 | FTS5; a view of an unreplicated table |
| BloopAI/vibe-kanban | 76 | 1, no key | 62 | 13 | `'subsec'` in 18 files; JSON columns |
| **Total** | 1,011 | 27 | 906 (89.6%) | 78 | |

After a refusal the run went on with the printed fix, or with the refused foreign key left in place. Eight more files declare
such a key again, and two call an application's function, which was removed beforehand. Counting those, 96.3% of the files are
accepted unchanged, and at least 88.6% are exact. The figures depend on the sample:

- `sqlmigrate` omits Python data steps, so Django's history is easy. Without it, 87.2% are exact.
- With another seed memos had 54 exact files and pingvin-share 21. vibe-kanban needed that seed: with the first, plain SQLite
  rejected the remaining edits once the listed ones were left out.
- Six of MLflow's files are listed only for `alembic_version`, which the generated laptop also edits.
- Four files of homebox need tables that Go code creates, and are not counted.
- stashapp/stash, not in the table, was followed to file 12 of 88. At least 14 of its files leave a table without a key.

## Fixes that the planner applies

A refusal whose fix is mechanical only makes the user edit a generated file. So the planner rewrites `'subsec'`, names the
triggers of a virtual table `local_*`, and guards JSON reads. It guards only after the unguarded file was refused, because a
query must repeat the guard to use an index. An added CHECK on other columns needed no refusal: sites ignore CHECK while they
migrate.

Two causes of refusal remain.

| Cause | Option | Why not |
|---|---|---|
| No key | Add a key column | Breaks `SELECT *` and INSERTs without a column list, also in later files |
| | All columns as the key | Rejects duplicates that the application may store, and rows that differ only in a column added later |
| A foreign key to a UNIQUE column | Drop it | Its cascades would silently stop |

## Key changes

A row keeps its identity only if its encoded key is the same in both versions. Under 1% of these files add a column to a key,
recode key values or compute a new key.

| Option | Why not |
|---|---|
| Keep the old key as the identity while it stays unique | An extended key exists to let the old one repeat. Otherwise the new key would be a constraint that merges can violate, so foreign keys and upserts could not use it |
| Headquarters or the author writes the late edits again | They would get new timestamps, and overwrite later writes |
| Map keys while merging | General, but the merge, the seal, row clocks and snapshots would each need a second sort, and two old keys can map to one |

Instead the encoding stays the same, and only its conversion to stored values changes (`KeyVersions`). 'J5' is encoded as 5,
and an added key column is omitted while it has the constant that the migration gave it. Nothing is translated, and a pinned
site even applies newer edits of such rows. This needs an inverse, so it covers a prefix, a suffix and zero padding of an
integer key, and constant columns. A prefix on a text key would need an escape for later keys without it, and was not built.
Such a table is copied under the write lock.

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
