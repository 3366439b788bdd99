# Carrying late edits through transforms

## The problem

A data statement ran once at headquarters and replicated as edits. An offline write of its input
never reached its output, and its edits overwrote older offline writes: a price of 99.99 euros ended
as 1050 cents. Rebuilds were refused.

## The design

Edits are never translated. A transform's target gets a new column id, and so does each source that
stays. The old ids remain as hidden cells in the row clock, with their values, and `RowDeriver`
computes the visible row from the joined cells. Arrival order therefore has no effect.

An executable model, written before the product code, measured the alternatives. Translating each late
edit diverged in 18% of histories with kept sources, 11% with defaults and 6% with ties. Running the
statement again for late rows overwrote a later write in 22%.

- **Unwritten values are saved only for expressions with several sources.** With one source, the
  expression runs again only when that source gets a newer value. A backfill of an adopted table
  then creates no clocks. In return, a time-zero cell of a derived column is a cached result, which
  loses to any write of a source. Code that zeroes timestamps must leave such columns alone.
- **An added NOT NULL is a CHECK.** SQLite removes `IS NULL` tests on a NOT NULL column, so a late
  NULL stored there would be invisible. Merges already ignore CHECK, and `violations` lists it.
- **A widened integer key keeps its encoding.** After `INTEGER PRIMARY KEY` becomes `TEXT`, '5' is
  still encoded as 5. Forwarding edits to a new table id would cover more key changes, but needs a
  second sort in the merge, the seal and the snapshot join, and has no right answer when two old keys
  map to one. It was not built.
- **A site without the transform holds newer writes of a kept source.** Applying them needs hidden
  values before the migration has run. It was not built.

## Speed

The machine was shared and heavily loaded, so these are CPU times unless stated, and ratios mean more
than seconds. The table has two million rows and 330 MB. Each migration ran once per column.

| Migration | Plain SQLite | Site, no row clocks | Site, a clock on every row |
|---|---|---|---|
| Backfill from one column | 2.7 to 4.0 s | 6.7 s | 9.3 s |
| Backfill from two columns | 1.9 to 3.3 s | 8.3 s | 6.9 s |
| Two recodings of one column | 2.3 to 3.6 s | 6.6 s | 6.5 s |
| Backfill, then drop the source | 4.4 to 6.0 s | 10.2 s | 10.7 s |

The write lock is held throughout. Beyond SQLite's own work, a site scans the table once to save hidden
values and once to find failing expressions. The second scan lets the write run without a statement
journal.

The first version evaluated every chain of statements row by row into a staging table, because SQL
cannot apply an affinity to an intermediate result. The guess that this would cost little was wrong:
two recodings took 23.1 s. Inlining with a guarded CAST brought that to 6.6 s. Staging remains for
values that need converting, failing expressions and tables with local triggers.

The merge of 500,000 edits was timed with the `conversion` profile, where 13 of 25 writers use the
column's old type, alternately with `conversion_control`, where none does. Medians:

| Evaluation and writer | Pairs | Late | Control | Ratio |
|---|---|---|---|---|
| UPDATE and SELECT on a one-row table; SQL writer | 5 | 5.48 s | 5.01 s | 1.09 |
| One query without a table; SQL writer | 6 | 5.73 s | 5.57 s | 1.03 |
| One query without a table; page writer | 8 | 2.32 s (2.20 to 2.99) | 2.25 s (1.99 to 2.82) | 1.03 |

The page writer's wall times were 2.51 s and 2.62 s. All these differences are within the noise. The
whole `conversion` sync took 12.1 s of wall time (10.5 to 15.5), 2.1 times plain SQLite; the rebuild was about 7 s of it.

## What generated histories found

- Renaming a parent table left foreign keys on its old name, because the planner kept a stale
  definition of the child.
- The model and the product disagreed when an expression failed in a statement that a later one
  reads, and on an UPDATE that gives NULL to an added NOT NULL. Plain SQLite aborts in both cases,
  so it defines no result. The generator now avoids them.
- A value that a STRICT or NOT NULL column could not hold passed unlisted to the next statement of the same file. Intermediate
  results now have the constraints of the column that held them.
