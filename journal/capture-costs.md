# What capture costs in space, at open and in migrations

## Large values

**An upsert copied the whole row.** An INSERT records the row that already has its key, so that the reconciler can tell an ignored
insert from a REPLACE whose AFTER triggers were skipped. An upsert of a photo's caption therefore added the photo to the outbox.

| Option | Outcome |
|---|---|
| Record the row only under REPLACE | A trigger learns the clause only from [undocumented behavior](skipped-after-triggers.md), and a wrong guess would lose an edit |
| A hash | SQLite 3.40 has none |
| **The last 32 bytes, unless the insert has another value with the same ones** | Chosen. It shows exactly whether that insert took place. Opening 40 tables took 15.0 ms instead of 14.4 at best, and 25.7 instead of 25.9 at the median of 101 alternating runs |

The generated test found one case: a skipped REPLACE is missed if the application exchanges a value with its own digest, so the prefix is reserved.

With two 1 MB values in a row, an UPDATE of its caption, an assignment of equal values, an ignored INSERT, an upsert and a DELETE now each add under
200 bytes of values to the outbox. A REPLACE and a key change add the whole row, because an INSERT writes every column.

**The file was three times its photos.** After 95 MiB of photos and a sync, `data.db` had 292 MiB: 95 in the table, 101 in the batch with its
parity, and 95 free. A batch above 32 MiB is stored in short transactions before the outbox is emptied, and a batch ends only at a commit
point. The driver recorded one for each 1,000 changes, and now also within a second of 1 MiB of values. `LargeValueTest` bounds the result at 2.2 times.

That misses the goal for a plain client without `sync --watch`, and for a burst. The third copy is as large as the largest backlog, and is
reused. None of these was built:

| Option | Obstacle |
|---|---|
| Store the batch in the commit that empties the outbox | It holds the write lock for the whole batch |
| `VACUUM` after the seal | The same, for the whole file |
| The outbox refers to the table's value until something overwrites it | It removes the cause, but merges, migrations, repair and salvage must all copy the value first |
| Delete large batches once depots have them, not after 30 days | It weakens the recovery of a restored depot |

## Opening a connection

SQLite parses every trigger at the first statement. This model edited the triggers of the reference schema, which has 40 tables of about ten columns,
and opened it with SQLite 3.40. The variants are not correct triggers; they only bound each gain. The figures are thread CPU time in 31
shuffled runs on a shared machine. The manual's 60 ms are of a wider schema with 1,562 triggers, which was not modelled, so its 10 ms mean a sixth here.

| Triggers | Count | SQL, kB | Median, ms | Best, ms |
|---|---|---|---|---|
| As shipped | 814 | 530 | 25.6 | 15.8 |
| Short names, no quotes | 814 | 493 | 25.5 | 15.6 |
| Without the size checks | 803 | 405 | 22.1 | 12.0 |
| Without each cell's comparison with the stored row | 814 | 476 | 23.7 | 11.5 |
| Without key assignment | 727 | 424 | 20.8 | 12.2 |
| Without key changes | 734 | 449 | 21.8 | 12.4 |
| Without those four | 636 | 193 | 10.8 | 6.5 |
| Also without the cell triggers | 276 | 88 | 6.6 | 3.6 |
| All triggers, with empty bodies | 814 | 83 | 7.0 | 3.3 |
| None | 0 | 0 | 2.6 | 1.6 |
| The plain file | 0 | 0 | 1.1 | 0.7 |

The guess that the number of triggers decides was wrong: their bodies are three quarters of the time, and shorter text gains nothing.
No part dominates. Three of them can be shared instead of repeated:

1. Choose keys in one trigger on one state table. Only the marker insert must name its table.
2. Check sizes in one trigger on the outbox. That adds a condition to every record, so measure local writes.
3. Let a key change and an insert call one INSTEAD OF trigger.

With the stored-row comparison, they gain at most 2.4x. **Six times is out of reach while each column has a trigger**, since empty
bodies give only 3.7x. One UPDATE trigger per table still needs an expression per column, and makes an update's cost grow with the table's width.

## Migrations

A migration deletes all generated triggers from `sqlite_schema`, runs its DDL, and inserts them again. It generates only those of changed
tables. The same model gave these medians of nine, in CPU milliseconds inside the transaction:

| Method | ADD COLUMN | RENAME COLUMN |
|---|---|---|
| Keep all triggers | 39 | 278 |
| Delete and insert only the changed table's | 86 | 340 |
| Delete and insert all, then run one more statement | 37 | 48 |
| Delete and insert all, and commit without loading the schema | 20 | 39 |
| Only write the new text of that table's rows of `sqlite_schema` | 0.3 | 0.2 |

In a warm watcher, the benchmark's two migrations took 156 ms of CPU time under the lock, on a 690 MB replica: 40 to parse the new triggers for a
bookkeeping statement, 32 for the steps, 26 to install capture, 20 to suspend it, and 8 to examine indexes. Four `malloc` arenas instead of one changed nothing.
A waiting client retries after 78 and 103 ms and then parses the schema itself, so a save within 100 ms needs a lock of about 50 ms.

Keeping the other tables' triggers, the obvious plan, is the slowest: each ALTER TABLE parses them again, and a rename several times.
The way to avoid the work is to run the DDL on an empty copy outside the lock, and to store the difference of the two `sqlite_schema` tables
as the transaction's last step. That suits additions, renames and tables that the online migrator has already rewritten. It is not built.
