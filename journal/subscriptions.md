# Subscriptions

## The problem

With full copies, a laptop needs every edit of the fleet, and a stolen laptop has every customer. [Partition chains](partition-chains.md) divide an
author's batches by region. This entry is about the other half: what a depot sends, and how a laptop changes its regions.
[The protocol](../docs/internals/protocol.md#subscriptions) has the result.

## Decisions

The rejected options were judged by reading the code. None was built or measured.

| Question | Rejected | Chosen |
|---|---|---|
| What does a device without a subscription record get? | Everything. A device could then withhold its record from a depot that lacks it | Only the shared tables. Every device of a partitioned fleet has a record, which is also in its credentials |
| Who stores such records? | Every site. A laptop would learn every region's name, and 4,000 records | Depots and that device. The set digest omits the others, as it does certificates |
| How is a snapshot filtered? | Copying the file and deleting rows. That costs the size of all regions, and a forgotten internal table discloses values | A new file that receives only listed tables. A forgotten table is empty, which a test detects |
| How does a laptop know that its batches in a former partition are safe? | Keeping those streams in its vector, which would claim rows that it lacks. Sending all their heads costs a former full copy every region for ever | It names the streams of its receipts, and gets only their heads |
| Is a group appended whole? | One push per partition. A laptop that is lost during its push would leave a group that only `skip` releases | The depot defers a push until its group is complete. The sender says whether the group continues, because a repeated push can lack the last batch |
| When does a subscribed laptop catch up by snapshot? | By an estimate from the depot's file size and the number of regions. It is wrong by orders of magnitude if the shared tables are large | Only behind the retention |

## What the first design missed

- A laptop that is to leave a region gets none of that region's migration rows. It could therefore not migrate, and so not load the snapshot that removes the region.
  The migration now runs in the snapshot's commit, with only the partitions that both have.
- The definition of a unique index lists the keys of merged duplicates, and a correction's recipe can hold any row's values. A snapshot's indexes are now generated again,
  and only full copies get recipes.
- The first filtered snapshot lacked the one row of `_syncline_trigger_probe`, so every merge failed.
- A snapshot can lack the laptop's own chain. The laptop then took its batches in former partitions for unsent, and pushed them all again.

## Planted bugs

Each was a temporary change of the product, run against the three seeds of `GeneratedPartitionTest`.

| Bug | Failing seeds | Symptom |
|---|---|---|
| A snapshot has all rows | 3 | Confidentiality |
| A snapshot has all row clocks | 3 | Another region in a frame |
| Migration rows go to every device | 3 | Another region in frames and files |
| A watcher gets every stream | 2 | Another region in a frame |
| Own batches are not applied again | 3 | An own transaction vanishes |
| Unsent batches of a former partition are deleted | 3 | An own transaction vanishes, or a later change fails |
| A depot refuses a former partition | 1 | The laptop cannot push |
| The old vector is kept | 2 | Endless repeated pushes |
| No heads for receipts | 3 | Endless repeated pushes |
| A snapshot omits held batches | 1 | Edits stay held |

The last one survived at first: a device pushes whatever its depot lacks, so depots seldom held anything. The generator now makes a depot hold a group before a change.
Most of the other counts are from before this addition.

## A laptop's costs

`tests/system/generators/partition_costs.py` runs real processes on one machine, and measures the fleets alternately. Headquarters updates the same number of rows in each region,
with one transaction per region. The machine was overloaded, so only the ratios of the times mean anything. The table has the medians of five runs at 2 MB and three at 20 MB, and the worst wall time. A first version measured one fleet after the other, and showed
4.4 s for a sync with 1,000 regions against 1.0 s with one; alternation removed that difference.

| Regions | Command | Received | Written to disk | Files | CPU | Wall time |
|---|---|---|---|---|---|---|
| 1 of 2 MB | `join` | 1.09 MB | 5.87 MB | 2.49 MB | 4.1 s | 4.1 s (4.3) |
| 120 | | 1.09 MB | 5.86 MB | 2.49 MB | 4.1 s | 4.0 s (4.4) |
| 1,000 | | 1.09 MB | 5.85 MB | 2.49 MB | 4.3 s | 4.2 s (5.0) |
| 1 of 2 MB | `sync` of 2,000 edits | 27.4 kB | 4.80 MB | 2.55 MB | 4.4 s | 4.4 s (5.4) |
| 120 | | 27.4 kB | 4.79 MB | 2.55 MB | 4.2 s | 4.0 s (4.5) |
| 1,000 | | 27.4 kB | 4.78 MB | 2.55 MB | 4.4 s | 4.3 s (4.6) |
| 1 of 20 MB | `join` | 10.7 MB | 24.5 MB | 21.3 MB | 3.9 s | 5.5 s (6.3) |
| 120 | | 10.7 MB | 24.5 MB | 21.3 MB | 3.9 s | 5.4 s (8.5) |
| 1 of 20 MB | `sync` of 4,000 edits | 40.1 kB | 38.3 MB | 21.4 MB | 3.6 s | 4.4 s (5.4) |
| 120 | | 40.1 kB | 38.2 MB | 21.4 MB | 3.7 s | 5.0 s (5.2) |

1,000 regions of 20 MB were not run, for lack of disk space. Two costs do follow the number of regions, and are not in this workload: a batch names the other partitions
that its author has written since its previous batch in the same one, and a migration lists one entry for each table and partition in which it computes rows.
