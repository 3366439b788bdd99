# Acceptance testing through the command line

## Method

The product was used as a new user would: only documented commands, one process per node on loopback, the `sqlite3` shell
(3.40) and Python on `data.db`, libfaketime for wrong clocks, a 24 MB tmpfs for a full disk, `cp -r` for restores and
clones, and `kill -9`. The schemas were Chinook, Sakila's timestamp triggers, quoted names and tables of 1,024 columns.
No run lost an edit or diverged. One stopped a site's sync permanently.

## Bugs

| Symptom | Cause | Fix |
|---|---|---|
| After twelve 30 MB inserts, every `sync` ran out of memory | A merge pass held incompressible values several times | The merge's memory bound covers large values |
| A clock corrected during the first sleep left its edits an advantage | The backward step was measured too small by the sleep | An [unconfirmed step is an unknown error](restamping.md) |
| The same, by under ten seconds, found by the simulator | The smaller of two matching step sizes was used | The larger is used |
| Every local account could read a site's rows | Directories had mode 0755 | A new directory is for its owner only |
| A headquarters restored from a backup without voters could publish a version twice | Nothing returned the lost publication first | `migrate` refuses until another site has connected |
| A JDBC write inside a `ResultSet` loop failed after a merge | The query held a stale snapshot | The [remaining rows are copied](jdbc-driver.md) and the write is retried |
| A corrupt `log.db` advised joining again, which discards unsent edits | One remedy served all files | The error says to move that file aside |
| After `data.db` was lost, opening it with `sqlite3` prevented its recovery | The client created an empty file | An empty file counts as missing |
| A directory synced with another site's `data.db` | The two site ids were not compared | The file is refused |
| `join` succeeded with a clock two hours fast | It ignored the depot's refusal | Exit code 3 |
| `snapshot` always failed on a depot with continuous local writes | It needed a moment with an empty outbox | It downloads the snapshot from a serving depot |
| A key and 1,000 other columns were refused | The limit of 1,000 included the key | The limit is 1,024 |
| Each `status` took 0.6 s longer with two million unsent edits | It counted the whole outbox | It counts from a [checkpoint](../docs/internals/capture.md#the-outbox) |
| Concurrent commands sometimes printed a stack trace | sqlite-jdbc races to delete old native libraries, and logs it | That logger is off |
| A short transfer printed `push 0 B of 88 B` and nothing more | The first progress line had no delay | It has one |

## Not changed

- `conflicts` holds its whole result in memory. With 3,000 lost values of 200 kB it fails and asks for a larger heap.
- The first `status` after a bulk write by another SQLite client reads that write. A counter in the triggers would avoid
  it, at the price of another dirty page in every commit.
- A site that has inserted the key 2^63 - 1 cannot assign keys in that table, even after deleting the row. Such inserts
  fail with that reason.
