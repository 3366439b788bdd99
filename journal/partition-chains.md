# One chain per author in a partitioned fleet

## Problem

A laptop that holds one region receives only some batches of an author who writes several. It must still show whole transactions in
commit order, and must not wait for a predecessor that it will never receive.

About 40 call sites take an author's greatest applied clock to mean "every earlier write of this author is here". They decide collection,
snapshot merges, conflicts, late edits and salvage, and a wrong answer there is silent.

## Options

| Option | Header | Code | Order between regions |
|---|---|---|---|
| 1. A sequence, chain and applied record per author and partition; a group hash, the siblings and the shared head | About 4 bytes per sibling, and 45 more | Every use of the greatest clock and every query by sequence needs a partition | Not kept |
| 2. One sequence; an applied record per partition, merged when read | As option 3 | Restore, salvage and fork detection need a head per partition | Kept |
| 3. One chain and one record; each header links to the author's heads in other partitions | 5 to 9 bytes per link | The scheduler, and the lookups that assumed disjoint clock ranges | Kept |

Option 1 was modeled, and the formats had been prepared for it. Options 1 and 2 were not built; their figures are estimates.

## Choice

Option 3. A site with all partitions orders batches exactly as without partitions, and only adds the wait for the next sibling. A subscribed
site ignores the predecessor if that is in another partition, and awaits the links within its subscription. Each site therefore applies a
prefix of the chain, less the other partitions, and the greatest clock keeps its meaning.

The price is the header of an author who writes many regions. For one UPDATE of 2,000 partitions, the largest header had 20,061 bytes with
5-byte links. Omitting the heads of partitions that have a later sibling brought every header under 12,000. A laptop's traffic thus grows
with the number of regions if headquarters writes all of them in small transactions. Option 1 has that growth only within one seal.

A link is a partition and a `maxClock`. A sequence would be shorter, but a restored site reuses sequences. A hash would take 16 bytes, and
siblings cannot contain each other's hashes.

A partition's id is a 31-bit hash of its name. Allocated ids would take 2 bytes instead of 4, but a restored headquarters could give one
id to two names unless each allocation went through consensus. With a hash, a depot validates a batch without any registry, and a laptop
needs no other region's name. A colliding name is refused.

## What failed, and wrong guesses

- **Siblings that await each other by hash stay held**, if one of them lacked only a schema version or row clocks. A wait for a sibling is
  therefore stored by its link, and each replay examines it.
- **Clock ranges overlap within a group.** The searches for "the batch that has this write" in conflict detection, fork lookups and
  rebuilds had to take the partition or the later siblings into account.
- **Residual edits first went to the shared partition**, because the plan kept tables from before the partition columns were assigned. The
  generated histories missed it, since their migration has no rows. A directed test found it, and the simulator now has such rows.
- **A received unit that failed to apply kept only its first batch**, while the applied vector advanced. Units had been rare; every group is one.
- **The refused value in the error of any client.** `json_extract` with a bad path raises a computed text, but on SQLite 3.40.1 with
  `trusted_schema = OFF` it fails every INSERT. Plain clients get a constant text, and the driver adds a TEMP trigger.
- **A restored sole headquarters waited for ever** for a migration's recipe and for the rows of regions without a laptop, in the simulator's first seed.
  The recipe is now optional, and `skip` abandons one partition's rows.
- **A repeated part of a group was held for ten minutes** once its idle chain had been trimmed. Partitioned chains now stay whole.
- **A rule against migrations that move rows** was written and deleted: an UPDATE of a key already turns corrections off.

## Checks

`PartitionInvariantTest` generates histories on five replicas, and plants six defects by changing headers in transit. It detects each by the
expected invariant: no wait for siblings, for the same partition, for the shared one or for another region, and a wait for an unsubscribed
sibling or predecessor. `simulate --partitioned` runs the simulator's faults with three regions.

A link below the 64 remembered batches first counted as applied if the linking batch was above them. So a subscribed site showed a clone's
transaction before an earlier one in transit, if the clone had written another region between the two (sync68). Such a link now needs evidence from
the batch's own branch: the site has applied the predecessor, or another batch that follows it. Without it, the batch is held as after a
forgotten predecessor, for about ten minutes.

## For a column outside the key

`Partitions.computeId(table, key)` is the only code that derives a partition from an edit, and `Table.getPartitionColumn` the only
record of the column. If `RowKey` gets the partition as a last component, groups, links, residual batches and corrections need no change.
`CatalogCodec` and `PartitionRules` insist on a key column, `ResidualBatchWriter` reads the value from the key, and `RowTriggers` must
treat an UPDATE of the column as a key change.
