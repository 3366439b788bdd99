# Limits of holds and moves

Each proof shows that the promises of release 0.4.0 demand two different results of one history. An independent, model-run review has checked them, and narrowed three. The bugs stay listed, with their tests.

## Proofs

### An UPDATE of a moved row (open18)

A laptop that has only ever held `north` updates a row offline, while headquarters moves that row to `south`. If the update reached the row, a value that this
laptop chose would be in a row of `south`. The manual promises that a device cannot write to a partition that it never had, and a depot cannot tell
this laptop from a stolen one that backdates its UPDATE. Letting headquarters repeat the write changes only its author's name.

For a laptop that holds both partitions, the [merge rules](../docs/merge-rules.md) prescribe the result: a key change is a DELETE and an INSERT, and the concurrent UPDATE is listed
as `deleted`, with its value. That is a design rule and no proof: forwarding is possible there, and was not built.

### A transaction whose row is lost (hold16)

A transaction T updates row r and writes x, and its author then commits U. The only INSERT of r is revoked, or lost together with the disk of T's author. U must reach every site
without an operator (P1, P7), and not before T (P6), so T shows. Showing its UPDATE needs r: a revoked INSERT must not show (P8), and a lost one has
values that nobody can supply. So T shows without it. Holding T for an operator breaks P7 instead, for all of that author's later work. The UPDATE stays listed as `lost_row`, and
shows if the INSERT returns.

If only the depots have lost the INSERT, the author still has the row and could supply it. That case has no proof, and no attempt.

### A lost part of a group (seed1)

Each partition has its own stream, so the parts of one transaction travel separately. In seed 7710049, headquarters committed to two partitions, a subscribed laptop
pulled its one part, and headquarters was restored from an earlier backup. The laptop rightly shows its part, so every site must (P1, P2). No full copy may show it without
the other (P6), which no disk has. Nor can a site know that, since an offline laptop could have it. The part therefore waits for `skip`.

Seed 7710093 is the same loss: a depot was cut off between the streams of one group, and then lost its disk. Of the seeds 7710000 to 7710149, only these two failed, at `61ff6af4`.
The proof covers only the first. Sending a group to another depot as one message would avoid the second, and was not tried.

### Four absent voters (hold12)

Two copies of headquarters must not publish one version, so any two sets of depots that suffice must share a member. The manual promises that four of the seven voters suffice.
In a fleet of nine, the other five are a majority that shares no member with those four. So one of the two must not suffice. Making every depot a voter
[was the earlier design](seven-voters.md), and failed with 17 of 32 depots away.

## Arguments that no review has checked

### A restored laptop writes to a former partition (part12)

A backup that is restored into a new directory, offline, equals the laptop at the time of the backup. So it commits a write W to the partition that was taken away later, and then
a write U to one that it keeps. U must reach every site without an operator (P1, P7), and not before W (P6). So W shows; P1 demands that too, and the manual permits
writes to every partition that a laptop has had. Refusing W at the depot therefore breaks three promises. The remedy is a revocation.

This does not cover a restore over the laptop's directory, whose control records have the removal. `restore` could remove the partition there. A removal seals the outbox, which needs a
depot's clock check, so a backup with unsent edits needs a further mechanism. That was not tried.

### A moved row that is deleted later (list33)

A laptop that has only ever held `north` deletes a row, which headquarters has moved to `south`. Headquarters then either updates or deletes it there. The manual lists the laptop's
DELETE in the first history and not in the second. A laptop that could tell them apart would learn whether `south` has a row with a given key, and it may learn only that an author wrote there, and when.

An independent, model-run review accepted neither of the last two as a proof of its bug. The first covers only a restore into a new directory.
The second assumes a secret that no promise keeps: the move already reveals the key.

## No proof

| Bug | What is known | What a fix needs |
|---|---|---|
| hold8, hold9, seed2 | Seed 5502033 is hold8: headquarters had a concurrent DELETE of a row whose clock the updater had collected, at level 3. The ten minutes are the margin for clock errors in the completeness time | While all depots run, causal evidence can replace that margin: a status of each depot that covers the held batch. Devices need it from their depot, in a new field. Not built |
| hold11 | The wait of hold8 needs every depot. A first proof argued that a batch of level 3 is equal whether or not a second INSERT is on the dead depot. It failed the review, because the author's applied vector differs | The author's depot reads that vector, and must pass the evidence on. Not built |
| mig50 | A move's INSERT has every column, and nothing marks those that the author left unchanged | The outbox does not have the prior values of a moved row, so new capture triggers, and a mark for each cell in batches and row clocks. Not built |
| seed3 | In seed 5501005, three copies of one site wrote a column, apparently two of them with one timestamp. A later write names that timestamp, which clears the write that its author had not seen | The list has one entry for each timestamp of a column, and needs one for each value |
