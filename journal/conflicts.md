# Telling a conflict from an overwrite

## Problem

A dispatcher's DELETE discarded a technician's completed job, and nothing said so. Timestamps order two
writes, but do not show whether the later author had seen the earlier one.

## Options

| Option | Result |
|---|---|
| A version vector per batch | Not built: over 120 entries on a batch of four edits, and it changes between the edits of one batch |
| The replaced value's clock, without its site | Not built: two sites that follow one fast clock write at equal clocks |
| The replaced value's whole timestamp, per cell | Chosen |

The seal looks these timestamps up in the row clocks, so local commits cost nothing more. Row clocks keep them, so
that a snapshot still shows the last step.

## Cost

Reference workload, 100,000 edits, before the log's compression. The last column gives every UPDATE and DELETE a random
replaced time within 35 days, from one of 4,000 sites.

| Bytes per edit | Version 1 | Version 2, adopted rows | Version 2, random times |
|---|---|---|---|
| Batches of 20,000 edits | 19.7 | 19.8 | 22.2 |
| One batch per transaction | 104.3 | 95.0 | 100.5 |

Small batches gain from a layout with one stream and no timestamp dictionary. Their decoding fell from 343 to 306 ns per edit.

In a warm JVM, annotating 42,000 sealed rows took 39 to 55 ms of CPU, and listing 4,000 conflicts in 2,000 rows 16 to 22 ms;
the first time, 137 and 40 ms. A reconnect seals at most 20,000 rows and has about that many conflicts, so this is an estimated 1% of its
4 CPU seconds. The machine was too busy to compare wall times.

## What went wrong

- **The clock before a merge is not what the author saw.** With an unsealed edit, a merge and a second edit, it reports a conflict for a
  value that the second edit saw. The clock after the merge acknowledges a value that the first edit hid. So each such row
  records the timestamps that its table actually showed.
- **A merge cannot classify joined changes.** Joining two later writes hides the one that named this site's. The merge keeps each batch's change.
- **A DELETE acknowledged a hidden write.** After a column transform, a write that lost stays in the row's clock under the other column id,
  and the DELETE named it as seen. The simulator found this in 5 of 110 seeds, and the generated histories at seed 692.
- **The page writer listed more than the SQL writer** when an application edited a row during the merge. It now cancels those entries.

`duplicate_rows` needs to know that a DELETE and an INSERT were one transaction. Plain SQLite clients leave no record of commits, so
the two count as one within a minute. It also takes two concurrent DELETEs of one row, which are rare otherwise.

## What the checks allow

They accept either result for a write that one site replaced knowingly and another concurrently, and for one that its author
may have overwritten before sealing. The simulator and the process checker accept `undetermined` for any replaced write; the histories only after a snapshot.
Rows edited by cloned sites are not compared.
