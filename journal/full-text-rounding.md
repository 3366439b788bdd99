# Version-dependent local indexes: a failed attempt

**Problem.** FTS3, FTS4 and FTS5 remove a row by tokenizing its values again. SQLite prints a real number with 15 digits before 3.52,
and with up to 17 since. Sync and a client therefore remove other tokens than the other inserted (client12). An expression index of a local table has the same fault (client13).

## What was built, and removed

Sync rewrote the triggers of such a table to round each real number to 13 digits with exact arithmetic. It read external content through a view that rounded alike,
and rebuilt the index. It also masked every non-unique index of a trigger's local table that some value could make version-dependent.

Both scripts passed, and 40,000 random values had equal text in 3.40 and 3.54. Three guesses were wrong on the way:

- 3.54 does not always print the shortest text: 9.93867962e-10 becomes 9.938679619999999e-10. Only 0.001 to 8e9 could stay real numbers.
- Changing a definition while FTS5 buffers tokens fails the next write. A savepoint flushes them.
- The view must exist while a transform fires triggers, but not during `ALTER TABLE`, nor in the copy on which `migrate` runs a file.

An independent, model-run test then found seven regressions, all of which need only one SQLite version. Their scripts are in `tests/system/local_objects/`.

| Script | Fault |
|---|---|
| `rounding_indexes_excluded_rows.py` | The rebuild indexed rows that the triggers' WHEN excludes, which corrupted the index |
| `rounded_trigger_locks_out_old_client.py` | The nested SQL overflowed the parser of 3.40, which then could not read the file |
| `masked_local_index_blocks_saves.py` | Each firing scanned the local table under the write lock: 26.0 s instead of 1.3 s |
| `recreated_full_text_trigger_corrupts.py` | An application that creates its triggers again deleted unrounded tokens |
| `full_text_trigger_misses_rounded_row.py` | A trigger's `WHERE price = old.price` missed the rounded value |
| `full_text_table_gains_rowid_column.py` | FTS4 took the view's `rowid` for a column |
| `rounding_view_blocks_local_rebuild.py` | The view failed a client's `ALTER TABLE` |

The cause is common: the application owns these objects, and can write or redefine them without the rounding. That was worse than the bug, so the change was undone.

## Options that were not built

| Option | Obstacle |
|---|---|
| Sync prints 15 digits | It moves the bug to clients of 3.52 and later, and sync cannot know which client will open a site |
| Declare the column `UNINDEXED` | Searches would silently miss rows |
| Record the indexed text of each row | A client's `'rebuild'` makes the record wrong |
| Refuse such objects in `migrate` | It covers new published ones only, and they work for applications that use only the driver |
| Mask a local index only once it has a dependent value | Left to try. It needs a monitor of local tables, and a masked UNIQUE index would enforce nothing |

## The refusal

`FullTextRules` now refuses a file that adds an external-content index over a REAL column, although the table above rejected that: a refusal names the remedy, and corruption does not.
Indexes that were published earlier stay. It also refuses a file after which a published index cannot be read, as after a rename of its column. Making the index follow the rename was not built,
because the index's column names occur in its triggers and in the application's `MATCH` queries.

**Remains (client12).** An index that an application creates, one that `init` adopts, one with its own content, and a real number in a column of another affinity.
