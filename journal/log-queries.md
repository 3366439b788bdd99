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
