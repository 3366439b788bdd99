# Real numbers in a full-text index

**Problem.** FTS3, FTS4 and FTS5 remove a row by tokenizing its values again. SQLite prints a real number with 15 digits before 3.52,
and with up to 17 since. Sync and a client therefore removed other tokens than the other had inserted.

**Invariant.** Every value that reaches the tokenizer has the same text in all versions.

| Option | Result |
|---|---|
| Sync prints 15 digits | Not built. It moves the bug to clients of 3.52 and later, and sync cannot know which client will open a site |
| Refuse the index | Not built. A plain client can create it at any time, and published ones exist |
| Declare the column `UNINDEXED` | Not built. Searches would silently miss rows |
| Record the indexed text of each row | Not built. A client's `'rebuild'` makes the record wrong |
| `printf('%!.15g')` in the triggers | Not built. The versions round a near tie differently |
| Round to 13 digits with exact arithmetic, and keep the result a real number | Failed. The guess was that 3.54 prints the shortest text, but it prints 9.93867962e-10 as 9.938679619999999e-10 |
| The same, with text outside 0.001 to 8e9 | Chosen. 40,000 random values have equal text in 3.40 and 3.54 |

`FullTextValues` wraps what triggers write to the column. External content is read through a view that rounds alike, so `'rebuild'`
and a plain DELETE agree with the triggers. Each `ALTER TABLE` of a migration runs without the view, which would block `DROP COLUMN`.
The first version removed it for all steps, so a transform's triggers deleted unrounded tokens. It also left the view out of the copy on which `migrate` runs a file, which now has the declared index.

The first version changed the definitions while FTS5 still buffered a migration's tokens, and the next write failed with "constraint failed". A savepoint now flushes them.

**Cost.** A query of the full-text table's own column returns the rounded number. The index is rebuilt under the write lock when it gets the
rounding, and after each migration that names it. A client that fills it with `INSERT … SELECT` bypasses the rounding, which is new for sites with only one SQLite version.

**What remains** (client50). A contentless table cannot be rebuilt, so its existing tokens could not be rounded. Nor is a view as content, a real number
in an INTEGER column, or one that a trigger concatenates. Values of 9e18 and more are printed by `printf`, so a near tie can differ.
