# The change feed

## The problem

A trial deployment fed billing from a `local_*` trigger's outbox at headquarters, with a cursor in PostgreSQL. After a restore the outbox refilled in another order: ten jobs were billed
twice, and ten never. An importer that ran before the restored site had caught up reset a finished job. The trigger also disabled the page writer, and `onChange` was neither durable nor available outside Java.

Rows change in 14 ways, and only four always passed `CommitListener`. The stored runs of row clocks are no feed either: a merge compacts them in its own transaction, and an offline edit or a backfill writes none.

## Keys, not rows

The log has only keys, and the reader adds the current rows in one snapshot. An extra key is then harmless, a large value is not stored twice, and the log of a merge is small. The price is that a consumer sees states, not edits.

| Source of merged keys | Result |
|---|---|
| The writer of row clocks (`ChangedKeyLog`, commit 5213551d) | Built first, and not used. Its prefix-compressed blocks cannot be read by a SQL view. It also lists lost writes, restored clocks and unselected tables, and each staged copy of the clocks looks like a reset |
| An observer beside that write, in `TableMerger` | Chosen. `ArchitectureTest` already proves that only two classes write merged rows. It records only rows that change |

A block stores its keys twice: exactly, and as JSON for `syncline_changes`. JSON alone would need a parser, and does not preserve invalid UTF-8. Decoding the exact form with a recursive query was rejected unbuilt.

Blocks get ids from a random start, because a large merge plans them without the write lock while seals and small merges commit. Only one row, with the position, is written under the lock.
Creating a feed changes the schema cookie, so a merge that was planned without it starts again.

## Cursors

| Option | Why not, or why |
|---|---|
| A position | A restore or power loss reuses positions. That was the original fault |
| A random id in each commit's record | It does not cover the outbox. An undone local edit leaves no trace once its sequence is used again |
| A cursor that is stored before the read | A rollback to between the two keeps the cursor, and loses changes that the consumer has |
| A cursor that is stored after the read | Chosen. The WAL's order makes any rollback of a delivered commit remove it. A read that finds changes costs one short write |
| The same, with an fsync | It would avoid reloads after a power loss, but flush the WAL of a running large merge |

A local edit is in the outbox until its seal, and in the log afterwards. Recording the sealed rows through the observer would repeat each of them, and miss an edit that is too large to seal.
So a seal copies the outbox's keys with their sequences, and the reader skips those up to its cursor.

**A wrong first design:** a `drop` line for each table of the cursor's schema version that no longer exists. The simulator's first seed failed it: a restored headquarters did not know the later
version whose table the mirror had. The line `schema` names the tables to keep instead, and needs no history.

A read goes to a temporary file first, so a stalled consumer holds no snapshot. It costs the disk space of one reload, and the first line waits for the last.

## `onChange`

A listener reads the same log with a position in memory. For a table that no feed selects, a commit records at most 1,000 keys and then a reload, so a large merge stops recording early.
A hidden feed with acknowledgements would have added a commit to each merge, and `addListener` would have needed the write lock. The file keeps the last 1 to 2 MiB instead.

## Tests

`FeedMirror` is kept only from the feed, and compared with the tables at random steps. It found no missing key in 400 generated histories, 100 simulated seeds and 40 partitioned ones.
The 100 seeds had 7,072 reads with upserts, 841 with a migration's reload, 253 with a snapshot's and 140 with an unknown cursor.
A black-box script found that `DROP VIEW IF EXISTS` resolved to the attached, read-only file during salvage, which then failed.
An independent test found two keys that differ only in invalid UTF-8, and printed equally. `FeedMirror` compares values before their JSON, so it could not see that.

## Measurements

All on a 32-core machine with a load above 100, in a RAM file system, so each is an upper bound. They have not been repeated on an idle machine.

| Case | Result |
|---|---|
| `bench latency --feed --scale 0.01 --repeats 1`: from a merged row being visible to its `commit` line, 200 edits | 16 ms at the median, 48 ms at p99, 61 ms at most |
| `bench reconnect --variants feed --scale 0.1`: CPU seconds without and with a feed, alternately | 2.31, 1.78 and 1.10; 2.26, 1.49 and 1.36. The noise exceeds the difference |
| A reload of 2 million rows of ten columns, 509 MB of JSON, with the process's start of 1 s | 7.0 and 7.5 CPU seconds, and 147 MB of memory |
| A million changed keys from the outbox, likewise | 6.7 and 7.4 CPU seconds, and 208 MB |

A profile showed 40% of a reload in decoding and encoding UTF-8 between the temporary file and the output. Escaping to ASCII gained 0 and 25% in two pairs of runs, so that share was overstated:
the profiler misses the calls into SQLite, two for each value. The escapes stay, because some line readers split at U+2028.

## What remains

- A migration that only adds or renames a column reloads its table. A line that describes the change would spare a large mirror that reload.
- Each acknowledgement starts a process. A consumer could write cursors to the reader's input instead.
- A running `feed read --follow` keeps a corrupt `data.db` from being replaced, and does not say so. It could close the file between reads.
- `syncline_changes` lacks the unsealed edits, which have no position yet.
- A write with the triggers disabled is invisible until a comparison or `repair` finds it.
- A depot that was copied back by hand, without `restore`, is caught up until its content comparison notices the rollback. Its cursors are still safe.
