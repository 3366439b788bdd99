# Repairing a replica whose capture was removed

## Problem

A tool that rebuilds a table drops its triggers, and later writes leave no edit. Row clocks hold
timestamps and no values, so the replica alone cannot say which rows changed.

## Options

| Option | Why not |
|---|---|
| Join again from a snapshot | Loses exactly the uncaptured writes. |
| Record every row as an edit | Overrides other sites' edits that have not arrived, and misses deletes of adopted rows. Kept as `--from-local-rows` for a site with no other replica. |
| Compare rows with another replica | Reads every edit that has not arrived as a local change, and reverts it. |
| Store a hash per row | Costs every write and adoption a scan, for a rare event. |
| **Compare rows and their clocks with another replica** | Chosen. Equal timestamps with different values prove a missed write. |

## Bug found

`RowRecoveryPropertyTest` (seed 130) diverged on the first version, which left a row alone whenever
the reference had a later insert or delete, expecting the merge to replace it. The merge trusts the
clock: where the clock already said "deleted", it did not delete a row that had been inserted without
capture. The repair now records every insert and delete that the site's own clock proves, and defers
to the reference only for a row that has no local clock. 2,000 seeds then passed.

## Rebuilds by database browsers

A browser changes a table by create, copy, drop and rename, and then creates the old triggers again. The first version
took present triggers as proof that no write was missed, and so kept converted values (`'01067'` became `'1067'`).
Now a table is compared with the reference unless ALTER TABLE explains its definition:

- Columns are renamed back by position only if that also restores the text of the capture triggers, which ALTER TABLE
  rewrites. Otherwise they are matched by name, and a missing one comes from the reference.
- A value is restored if it equals the replicated value after conversion to the changed affinity and back. Any other
  difference is a missed edit.
- Edits captured under the changed affinity hold values that the published column cannot store. They are not sealed
  until the repair has converted them.

## The cascade of DROP TABLE

With foreign keys on, DROP TABLE deletes the child rows. The children's triggers fire and the parent's do not, so the
outbox shows an ordinary `DELETE FROM child`.

| Option | Why not |
|---|---|
| Seal nothing under any drift | An added column would keep a week's work on one disk |
| Undo every unsent delete of the child table | Loses the user's own deletes |
| Insert the rows again | The new timestamps override concurrent edits on other sites |
| **Remove the statement after which no row referred to the parent** | Chosen |

One case cannot be told from the outbox. If the user emptied the child table and then changed the parent, the
repair restores those rows and says so.

## A rebuild that reproduces the text

This was first judged undetectable, because the table's text and all its triggers are the same afterwards. That was
wrong: the table's row has moved to the end of `sqlite_schema`.

| Evidence | Outcome |
|---|---|
| The root page, or `schema_version` | VACUUM changes both |
| **The table follows a helper table that each installation of capture creates anew** | Chosen. VACUUM keeps the order of tables, and nothing more is stored |

Such a rebuild is now drift, so its cascade is held back, and what its copy changed is recorded.

## What stops merges

A plain index, a view and a dropped guard index cannot change a merged row, so they are no longer drift. An index or a
trigger that needs an application's collation or function is not drift either, because it stops one table only. It is
found by compiling it on Syncline's own connection, and only for `status`, `repair` or after a batch has failed.
