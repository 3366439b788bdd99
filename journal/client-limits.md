# Client bugs that remain

Each entry says whether a fix is impossible or only unbuilt. All of it is reasoning; nothing here was built. An independent, model-run review has checked it by reading.

## No fix exists

**open12, definitions copied from 0.2.0.** The script shows two tables with equal text, one with the constraint and one without. No program that reads only that text can tell them apart.

## Only a part is proved

**client28, 32-bit keys.** Offline sites must assign distinct keys without talking, so each owns a disjoint set. 2^31 keys shared by 262,142 sites leave 8,192 each,
and a technician makes 20,000 edits a week. That rules out 32-bit keys only for the largest fleet. 3,000 sites would have about 715,000 each, and ranges for a smaller fleet were not tried.

**client16, gaps in a large INSERT.** A trigger assigns the first key before SQLite knows the row count. A site's set has finite runs, because other sites' keys lie between them, so some
statement exceeds any run. It can only skip or fail. Failing would break the `INSERT … SELECT` of any size that the manual allows, and a trigger cannot tell whether the client will compute keys.
That proves that some limit exists while a key must exceed the table's largest. It does not prove the limit of 10,000: longer runs would pass the script, and were not tried.

## A fix is left to try

**client40 and cap28, upserts on exempt rows.** A trigger [cannot see an upsert clause](upserts-and-exempt-rows.md), so only an index can decide. One more enforcing index for each
row of the largest group of duplicates would contain every row. The merge that brings a first duplicate would have to build it, and tables whose rows are all exempt would keep the bug.

**client18, declared conflict clauses.** A trigger that applied IGNORE or REPLACE would override every upsert, which was the loss that 0.4.0 removed. A table constraint can declare the clause, but cannot be partial.
The table could keep the real constraint while it has no duplicate, and convert it to an index with the first one, as `ConflictClauses` does on a copy. Both merge writers and the drift check would have to know both forms.
The other statements that fail since 0.4.0 are those that touch an exempt row or match two rows. They fail before any change and name the remedy.

**An old driver outside Linux (upg73).** The released driver holds only SQLite's own locks, as a plain client does, and that client may stay connected.
Listing another process's threads needs native code for each system, which nothing here can run.
`tests/system/upgrade/upgrade_misses_invisible_driver.py` shows the bug on Linux, from another PID namespace.

## No promise is broken

**Hidden rowids and quoted names.** A hidden rowid does not replicate, and SQLite's own `VACUUM` may change it; the guide says when a snapshot does. A view that reads a dropped column's double-quoted name as a string
does so in plain SQLite after a rebuild too, and `status` reports it.
