# Migrations outside the write lock

**Problem.** Only `DROP COLUMN`, `CREATE INDEX` and `DROP TABLE` on rowid tables ran outside the lock, at 0.6 to 2.0 times
plain SQLite's time. A backfill of 6 million rows made a save wait for 16 s.

## Design

**Signatures decide what to build.** The steps run on empty tables. Each column and index is then described by the ids,
affinities and collations of the values in it, before and after. A B-tree with an unchanged signature is kept, even if the
file drops and recreates it, and all others are built. Tracking statements, as before, would have needed a case for each.

**Changed rows come from two versions of a page.** The pinned snapshot keeps the old version readable. This replaced rowid
ranges, which a `WITHOUT ROWID` table does not have. Such a table is sorted like an index, so its scan needs no order.

**Expressions use the evaluator of late edits**, one per thread. Querying the real table through SQL would be faster, but
would be a second definition of the result, on another snapshot.

**A large dropped index gets a narrow table** until its pages are freed. Declaring it a `WITHOUT ROWID` table or an empty
partial index would be free, but neither would be a valid database, and a crash can leave that commit.

## Figures

A 1 GB table with 6 million rows and two indexes, on four reserved cores of a busy machine. Syncline ran in a cold JVM with
the `sync` command's options. Neither time includes a final fsync or the checkpoint. The saves are from further runs beside a
Python client with default settings that saved every 50 ms.

| Alternately | Plain SQLite, s | Syncline, s | Ratio | Slowest save, ms |
|---|---|---|---|---|
| `DROP COLUMN` | 7.8, 6.6, 7.5 | 2.0, 1.8, 1.8 | 0.24 | 83, 202, 195 |
| Backfill from one column | 8.5, 9.5, 9.9 | 3.6, 4.1, 4.3 | 0.43 | 218, 126, 150 |
| Index on an integer | 4.2, 4.3, 4.3 | 2.3, 2.8, 2.2 | 0.53 | 85, 143, 86 |

The last change below took the index to 2.2, 2.0 and 2.0 s, or 0.47. The slowest save usually meets the migration's own
transaction, whose code is cold. A rewrite grows the file by 75 to 80% until the pages are reused.

| Single runs | Plain SQLite, s | Syncline, s | Slowest save, ms |
|---|---|---|---|
| Rebuild with another column order | 35 | 2.5 | 231 |
| Recoding an indexed column | 154 | 6.8 | 160 |
| Backfill from two columns, which stores both in a clock for every row | 8.7 | 19.8 | 140 |
| `DROP INDEX`; under the lock, a save waited 434 ms | 0.24 | 1.4 | 64 |
| `DROP TABLE` | 1.0 | 0.57 | 56 |
| `ADD COLUMN` with a CHECK, which SQLite verifies | 2.0 | 0.20 | 82 |
| `WITHOUT ROWID`: drop; index; backfill | 7.3; 4.0; 135 | 4.6; 2.4; 6.5 | 162; 115; 90 |
| `DROP COLUMN` beside a client that never pauses | | 2.0 | 264 |

What stays under the lock made a save wait for 8.8 s (`DROP COLUMN` in SQL), 16 s (the backfill in SQL), 36 s (the same with a
local trigger) and 11 s (headquarters' archive of one column). Key changes and local unique indexes were not timed.

| Change | Effect |
|---|---|
| Full leaves written in place, and a radix sort of byte-ordered keys, without an object per row | Earlier measurements had 2.9 to 3.6 s for the drop and 6.8 to 7.3 s for the index |
| Simple expressions evaluated without the row deriver | 1.07 to 1.40 µs a row, down to 0.83 to 1.21 |
| Merging runs by three cached words of each key, and a plain loop to recognize sorted ranges | 7.5 to 6.6 CPU s |

**Wrong guess.** A 64 MB cache was meant to favor plain SQLite. It doubled the time of its index, to 9.7 s, and gave a ratio of 0.23.
The first table and the `WITHOUT ROWID` row use the default cache; the other single runs do not.

## Small migrations

The reference sync's two migrations rewrite and index two 9 MB tables. Warm, they took 208 ms: the steps 98, regenerating
capture 28, freeing and parsing the triggers 32, sizing the tables 15, the commit 11. Sizes are now extrapolated from 64
pages, the triggers are parsed after the lock is released, and a 32 MB cache replaces the thread that preallocated the WAL.
Alternately, the median fell from 217 to 177 ms and the lock from 194 to 152 ms; quieter moments gave 120 and 100.
In a cold JVM the lock is still held for 180 to 290 ms, so **saves can miss their limit there**.

Not kept:

- Running them outside the lock. The lock fell to about 85 ms warm and 175 ms cold, but they took 55 and 200 ms longer.
  Hence the threshold of 20 MB. Before consecutive migrations could share their copies, the cost was 170 and 330 ms.
- Generating capture for a private copy of a table first, to load its code. It moved 30 ms out of the cold lock.

## Faults found

The fuzzer showed that a late INSERT got a column's present default from the page writer, and its original one from the SQL
writer. Generated histories found a fault of this change: an expression read a NOCASE key in lower case.

## Gates

| Gate | Result |
|---|---|
| Fuzzed migrations against the SQL path, each followed by late edits | 2,000 without a difference, beside 11,871 client actions |
| Fuzzed table copies | 1,500 without a difference |
| `kill -9`, an I/O error and a really full disk, each at all 320 of the page writer's I/O steps | The old or the new version, with every save; the next attempt completed it |
| Simulated power loss, without a checkpoint | 2,000 images, likewise |
