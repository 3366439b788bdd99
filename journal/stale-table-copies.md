# Stale copies of a rebuilt table

## Problem

A rebuild in autocommit mode copies a table, and drops it later. A merge in between reaches only the original. `repair` then finds
equal clocks and different values, exactly as after a missed write, and reverted the merged edit on every site.

## Options

None was measured; they differ in what they can prove.

| Option | Outcome |
|---|---|
| Stop merges while an unreplicated table exists | An added table is allowed for good, and the copy can be a TEMP table or in the application's memory |
| Record the merges that ran beside an unreplicated table | Misses the same copies, and needs a new stored format |
| Compare with the value that the merge replaced | Neither replica keeps it |
| Take any later write of that author that the copy shows as proof of its age | A value that was changed and changed back, or a REPLACE with equal values, shows in a stale copy too |
| **Doubt every dated write of another site, unless the table has a row whose key that site assigned then or later** | Chosen. The row is kept, the merged value stays, and the exit code is 1 |

## Limits

A table without assigned keys has no such proof, so each missed write over another site's dated write must be repeated.
The doubt covers all differences of a row, but not the other rows of the same missed transaction.
The site's own captured write between the copy and the drop is replaced by the copy's value, as in plain SQLite.
