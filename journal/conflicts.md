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

## One seen state per merge

A shadowed row kept one state for all its unsealed edits, and a clock limit guessed which of them preceded a merge. Four
patches later it still hid conflicts and invented others. The row now keeps what its table showed after each merge, keyed by
its last unsealed edit, and the seal replays the edits against those versions. A folded write names the latest value that
any of its edits replaced.

| Tried | Result |
|---|---|
| A dense test of one row against the causality model | Passed 30 of 30 seeds on the faulty code. Under contention nearly every write has both an informed and a concurrent successor, for which the model accepts either result |
| The same workload, checking each sealed `replacedTime` against what its author read (`ReplacedTimeTest`) | Fails on the faulty code at once. Kept |
| Keying a version by the end of the outbox | The page writer and the SQL writer stored different records, and a staged snapshot load has no outbox |

## What a snapshot hides

An INSERT of a missing row said only "no row". After a snapshot, the author of an UPDATE that had lost to the DELETE could not tell
that from a duplicate key. The INSERT now names the latest invisible write that its author had received. If that is the site's own
write, the kind is `deleted`; if it is later, `undetermined`. A flag for "this change is a snapshot" was rejected: it
would have made every such conflict undetermined.

That name is one tick after the write, so a row clock never took over the exact time from a third site that had replaced the write knowingly.
A snapshot then kept a `deleted` conflict that the batches would have removed (simulator seed 5100032). The exact time now replaces that name.
The entry still stays if the site has merged that INSERT before the snapshot, which examines only rows whose clock has a write of the site. The listed write did lose to the DELETE.

## Two copies of one site

Copies that follow one fast clock write equal timestamps, and the greater value wins. That loss is now listed on both copies.

One case cannot be listed from timestamps. Copies write `x` and `y` at time `t`, a third site replaces `y`, and the copy with `x`
receives that third write first. It names `t`, exactly as if it had replaced `x`, and the table then loses `x`. Giving copies different
timestamps would make a restored outbox count twice. Both copies still report that their credentials are shared.

A DELETE had a rule of its own: a later INSERT with the same site id cleared it, unless a retained batch proved that another copy had made the INSERT.
That proof was missing in a snapshot, before the seal and after the batch had expired (conf63). A DELETE now needs the same evidence as any write:
the INSERT names it, or one batch has folded both. A snapshot has no folds, so a winner that another copy made and a snapshot brought is always `undetermined`.

A file stored the folds only of batches that branch from its own chain. The private replica of a rebuild has no chain, so it listed an INSERT
that the site itself had deleted (conf64). Every file now stores the folds of each unapplied batch of its site.

Making a folded INSERT name its DELETE would also decide the snapshot case. It was not built: batches of 0.3.0 would still need the rule above.
`CopiedSiteConflictTest` enumerates the histories of one row under seven deliveries.

## Values whose clock was collected

A laptop that overwrites a value older than its horizon has no timestamp to name, so the old author would list a false conflict.

| Option | Result |
|---|---|
| The loser assumes that old writes were seen | Misses every conflict with a laptop that was away for weeks |
| Name the horizon | About six bytes in most cells of batches and row clocks (computed from the encoding) |
| Name the horizon's age, on a scale of four steps per doubling | Two bytes. Chosen |

The loser then needs to know when its own write reached the fleet, so it records its offline periods. A write that was delivered
before the winner's author collected is not listed; one that was sealed after the winner is a conflict; the rest are `undetermined`.
This holds only because a site collects only while it is in contact with the fleet.

## Wide rows

With 5,000 colliding INSERTs of 1,024 columns, detection scanned all cells for each cell: over 160 s of CPU, and 18 s once it was linear.
The loser's 5.1 million conflicts then exhausted the page writer's heap in every sync. Such a merge now goes to the SQL writer.

## Violations for plain SQLite clients

| Option | Result |
|---|---|
| A view over the application's tables | SQLite resolves every view in ALTER TABLE, so the usual rebuild (`DROP TABLE t; ALTER TABLE new RENAME TO t`) fails with "error in view", after the drop |
| A table that sync refreshes | Scans every constrained table after each round, or is stale |
| The query's text in a view | Chosen. Always current and free for merges. Generating it for 40 tables adds 4 ms to a migration in a warm JVM, and 23 to 67 ms in a cold one on an overloaded machine |

## Measured cost

A scratch build switched annotation and detection on or off for each sync, in the order off, on, on, off. It ran `bench reconnect` at full size on
four cores of an idle machine: five processes, each with six timed syncs of either kind after two for warming up. Each tracked sync listed 3,662 conflicts.
Both kinds decoded and stored the replaced times that they received, and shared one JIT profile, so the figures omit those costs.

| 30 syncs each | Off | On | Change |
|---|---|---|---|
| Wall time, median | 1,429 ms | 1,434 ms | 0.3% |
| Wall time, mean | 1,422 ms | 1,464 ms | 2.9%, with two standard errors of 4.5% |
| Wall time, range | 1,194 to 1,641 ms | 1,270 to 1,906 ms | |
| The laptop's CPU time, median | 3,680 ms | 3,800 ms | 3.3% |
| The laptop's CPU time, mean | 3,664 ms | 3,823 ms | 4.3%, with two standard errors of 4.4% |

Both wall figures are below the limit of 3%, but the noise exceeds that limit, so this does not prove it. At 18% of the size, on a busy machine,
11 of 307 Java CPU samples were in the conflict package. The earlier estimate of 1% assumed a sync of 4 CPU seconds and only 40 ms of work.
