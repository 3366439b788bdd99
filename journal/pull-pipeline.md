# The pull: order, parts and the path to the first row

## Problem

[The full storm](storm.md) took 6.6 times a lone sync at p99, and only 159 of 3,000 laptops had the backlog after one
merge transaction. A lone sync spent 0.7 s before its first row, a throttled one overlapped badly, and small batches
missed both of their targets.

Unless a figure says otherwise, it is from `bench reconnect` on four cores of a busy machine with the files in memory,
where a warm sync takes 4.4 to 5.5 s. Times within a round come from temporary timestamps in the workers.

## The order

| Order | A laptop back from a week offline | A laptop in the storm |
|---|---|---|
| Own region first (the first version) | Gets its region's week first | What it missed waits behind edits that arrived seconds ago, and those may update rows that it lacks |
| Strictly oldest first | Gets this morning's assignments after the whole fleet's week | Right |
| Own region first, if older than an hour | Gets this morning's assignments last | Right only if the rush is shorter than the constant |
| **Oldest first until the region's oldest entry, then the whole region** | Gets its region at once, or after one part | Right |

A region writes all the time, so its oldest missing entry is normally among the oldest of all, and the order is the old
one. It differs when other regions have a backlog that is older than anything in the own. The cost is bounded: the
region waits for at most one part, which is one merge transaction. Between depots the own stream still goes first,
because those entries have the fewest copies.

A later storm defeated that rule. With a backlog of 540,000 edits, the last 35,000 waited behind up to 500,000 newer
edits of the region, which took three or four merges instead of two and a p99 of 20.7 s. The region and the oldest
stream now get equal shares of the bytes, between depots too.

## Parts

The depot counts edits from the batch headers, and pauses in the range in which the count exceeds the part. That one
mechanism replaces three things:

| Before | Now |
|---|---|
| A laptop downloaded and fsynced up to 950 MB during its first merge | Nothing is downloaded until the first part is merged, and then at most two parts |
| A burst slowed the download, the laptop merged a small piece, and its second transaction took 525,000 more edits | A divided part still ends where the part ends |
| The first transaction's size was a guess in bytes, wrong by a factor of five for small batches | It is counted in edits |

The first part is 500,000 edits because that is the job that the product is sized for, and it fits one transaction. The
benchmark's backlog has exactly that size. A backlog of 550,000 needs a second, small transaction, as it did before.

Pausing the socket was the simpler alternative, but receipts and heartbeats would have waited behind the paused ranges.
The price of any bound is that a laptop cannot download a very long backlog in a minute and merge it offline.

Reading the code found a fourth cause. Receipts were stored only after the next read of the outbox, which queued behind
the first merge, so they could be stored after the second. They now have their own task.

These changes were measured only together. On two-core VMs with a 641 MB log, each of 75 ordinary laptops had the
backlog after one transaction. In a run of the old code with a 14 MB log, four of the five laptops of the second depot
needed two, and took 8.7 to 12.3 s against 5.1 to 7.8 s at headquarters.

## Before the first row

| Step | Before | Change | After |
|---|---|---|---|
| Hello sent | 60 to 118 ms | It no longer waits for a whole status, or for dropping a snapshot's empty range table | 21 to 27 ms |
| Welcome | 28 to 43 ms later | The depot opens its outbox reader at its start, not for the first device | 13 to 20 ms later |
| Download of 10 MB | 260 to 320 ms | The depot reads during encryption and does not compress fragments again. The device copies a range four times, not eight, and checkpoints its log at 16 MB, not 4 | 150 to 200 ms |
| Seal, then migrations | 300 + 220 ms in sequence | The encoding runs beside the handshake and the migrations | 255 + 50 to 140 ms |
| First row | 730 to 900 ms | | 470 to 550 ms |

On an idle eight-core VM the best warm run had its first row at 315 ms, and the 150 ms goal is missed. The writer's
thread is now busy throughout: 29 ms to open the replica and start the encoding, 166 ms in the migrations, 61 ms to
commit the seal, 26 ms to read and hash the batches, and 27 ms to decompress and fold the first block. The download
ended at 110 ms. More than half of the migrations' samples are in their own DDL, which the baseline runs too. The last
two steps could move to another thread for 1% of the sync; that was not built.

## A slow link

Two merges of half the edits cost about a quarter more than one, and three merges 42% more (0.96 + 2.15 + 2.72 s against
4.10 s), because they write the same pages again and search a longer WAL.

| Rule for merging during the download | Throttled over loopback |
|---|---|
| From an eighth, while the end is over 0.5 s away, with a blocking checkpoint in between | 1.58, on an idle 32-core machine |
| From a sixth, while the end is over 1 s away | 1.63 and 1.68 in the two fastest pairs on an eight-core VM. The writer idled for 0.9 s, and the remaining five sixths cost as much as the whole |
| **The same, but 0.3 s once the part is divided** | 1.47 |

The three rows are from different machines. The transfer takes 2.3 s and starts 0.3 s into the round, so the ratio rises as
the merge gets faster. Only a merge that overlaps the transfer within one transaction would avoid the repeated pages,
and it would hold the write lock for as long as the network takes.

## Small batches

111,000 batches are 51.7 MB before compression. Bytes per edit, without the 0.2 of framing; 49.2 is the limit:

| Compression | Bytes per edit |
|---|---|
| 256 KiB ranges, zstd 3 | 50.4 |
| Level 6; level 9 | 49.7; 49.3, for three and four times the CPU |
| Minimum match 4 | 49.7 |
| The first 64 bytes of the entries, transposed | 49.5 to 50.2 |
| Headers and bodies in separate frames | 48.8, with a new wire format |
| Predecessor hashes left out if the range has the predecessor | 46.8, with a new wire format, two more SHA-256 passes, and no gain with thousands of authors |
| **512 KiB ranges, level 4, minimum match 4** | 48.7 |

The merge took 10.5 s. The sections of small batches cost several times their size as objects, so they needed several
passes, each of which decoded every chunk, and two transactions. Packing them by table in one pass brought the time from
the transaction's start to its first row from 0.9 to 1.0 s down to 0.2 to 0.5 s, and the sync to 7.6 and 9.7 s. With one
transaction as well, an eight-core VM took 5.8, 8.2 and 8.5 s against 4.0, 5.3 and 5.5 s for large batches.

## Own batches

A device's log must have every entry of a stream, since it verifies the hash chain and relays ranges.

| Design | Verdict |
|---|---|
| The receipt carries the signatures, and the device appends its own bytes | Works only if nobody else pushed in between. It also gives a device that has only pushed a depot's ranges, which changes what a revocation must undo |
| The depot sends references, and the device fills in the bytes | [Built later](working-day.md#own-batches), with a fallback for a restored or cloned site |
