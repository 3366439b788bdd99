# `history` and `conflicts` scan the log

## Problem

Timing every command on a 2 GB site showed that these two grow with the log, which nothing bounds but
retention. With 60 million edits (964 MB), `history` took 15 s, and `conflicts` 10 s for an author with 100,000
edits. For an author with 3 million edits, three runs of `conflicts` had not ended after more than two
minutes: it prepared a statement and decoded a clock block for every row.

## Options

| Option | Result |
|---|---|
| An index of the log by row | Not built. Every depot would pay for it on every edit, for a rare query |
| One statement and one clock cursor per section | `conflicts` 3.2 s to 2.9 s for an author with 20,000 edits |
| Decoding groups of chunks on all cores | `history` 6.1 s to 5.2 s |

Medians of three alternating runs with identical output, on a log of 20 million edits (337 MB), without
the startup cache, on a machine with a load average above its core count. Both gains were smaller than
expected. The larger cases above were not repeated, because the batch format had changed meanwhile.

## Choice

Both changes stay. The scan remains linear. The next step is to skip a chunk by the tables and key
ranges of its sections before decompressing it, and a batch by its author before hashing it.

## Results larger than the heap

`conflicts` held every lost write, its report and the whole JSON text in memory, and failed on 3,000 values of 200 kB.
Printing in log order would have lost the time order and the removal of duplicates, so the writes go through TEMP
tables, and the JSON is written value by value. That case now prints its 1.2 GB in 8.4 s (JSON) or 14.1 s (text), with
167 MB resident; one run each.

`history` now stops in a section at the first key that is not smaller. For a key in the middle of 3 million edits
(135 MB of log, 4 cores), three alternating runs took 1.39, 1.55 and 1.55 s, against 2.03, 2.35 and 1.95 s for release
0.1.0. That includes unrelated start-up gains, which were not separated.
