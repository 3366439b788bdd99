# Copies of a site

## Problem

A clone or a restored backup shares its site's id, chain and key range. Several rules took a time range or a sequence as proof that a batch was this
file's, or was applied, and each was wrong for a fork: sync14, conf40, conf56, conf60, and a lost write that a restored site did not list.

## The order of a fork's batches (sync14)

A predecessor below the 64 remembered hashes is either forgotten or still in transit. A fork can start at any batch, so no record of bounded size
separates the two for every history. Only the last option was built; the sizes are calculated for 4,000 laptops.

| Option | Result |
|---|---|
| A 3-byte fingerprint of every batch | About 80 MB a week on every replica |
| Hold the batch until the completeness time passes | Exact, but one stopped depot would hold every restored laptop's edits everywhere |
| Name the predecessor's receipt in the header | Batches sealed together have none, and their old duplicates would stay held |
| A chain id from the boot and the inode | An inference, which a copy over the same file defeats |
| One segment per process, and the last 256 in the chain record | Chosen: 5 bytes a batch, under 2 kB a site, and no further table or page write |

The fault now needs 256 segments of the other copy, or 35 idle days, instead of 64 batches, which a watching laptop seals in minutes.
`ForkedChainTest` checks both sides of that bound. The segment's id comes from a hash, so two new processes with the same outbox still seal the same batch.
For the same reason no segment continues from a process's first seal. A batch's bytes now depend on the process, which `SnapshotLoadFuzzTest` showed.

## Conflicts between copies

| Bug | Wrong evidence | Replacement |
|---|---|---|
| conf40 | A later write with the site's id was its own if it came in a snapshot or within a local batch's times | The running seal or a retained batch must contain it |
| conf56 | The folded timestamps were deleted with their batch after 30 days | A table keeps them for 400 days |
| conf60 | A fold cancelled a loss unless the listed winner was another site's. A clone's earlier DELETE replaced that winner, and the next seal removed the entry | A fold cancels nothing if its write names a later one as replaced |
| A regained write was unlisted | It counted as a duplicate if its time lay within a local batch, which after a restore spans the whole lost period | Only a sealed write of that row, or a forgotten hash, can be a duplicate |
| sync62 | After two restores an own update applied before its INSERT. A DELETE completed its entry only if it followed the replaced value, which fails for a second update | Any DELETE of the row completes it |

Neither recorded run was reproduced: seed 93301 passed three times before the fix, and seed 9002 left no held edit in three runs. The last two causes were
found by `RestoredSiteFuzzTest` and by reading, and give the same symptoms.

That test also found, in 3 of 300 seeds, an unsent write that a restore had hidden and that the site's next INSERT of the key folded away unlisted. A rule
that kept such an entry during the seal did not fix the one seed that it was written for, and was removed. The test then exempted folded writes.

## Repaired keys (cap21)

The repair of a key that 0.2.0 sent as a number is a DELETE and an INSERT. Letting the updating laptop recognize that pair would be an inference, since a user's
key change looks the same. Keeping the number would lose the author's key. So the repairing site records the move and repeats later edits of the old key.

## What remains

| Bug | The two histories | Outcome |
|---|---|---|
| cap9 | Two offline copies have equal state, and those of plain SQLite always assign the same key | Both copies list each lost row whole, and warn of each other |
| admin6 | A fleet with a laptop enrolled after the backup, and one that never had it | That laptop is refused, keeps its edits, and names the remedy |
| conf12 | A snapshot is the same whether a write was replaced knowingly or not | `status` and `conflicts` name the period |

A depot's log does have the last 35 days of an emptied site's writes, and `conflicts --site` searches them. [A later decision](evidence-for-copies.md) uses that log, and continues sync14 and the hidden write.
