# A revoked depot's key

## Problem

A range carries only its depot's signature. Depots accepted a revoked depot's ranges from devices, so its key could
write in any site's name for ever: through a device that had not learned of the revocation, or with a stolen device
key. The rule came from a simulator finding. Depots had first refused such ranges, and a device that had already
applied them then differed for ever.

## What is possible

Let X be a site that applies an entry F of the revoked depot R before it learns of the revocation, and Y a site that
already knows. For X and Y to converge, F enters Y or X removes F. A merge cannot remove anything, so every design
that keeps F out of Y needs a second operation.

If X removes F, an honest F is lost unless its author sends it again. Take two histories. In the first, R is honest
and cut off with X, and a clerk commits F on R. In the second, a thief signs the same bytes with R's key. Every
other site receives the same messages in both, so none can keep F in the first and remove it in the second. One of
the two promises has to give way, and the only choice is for which X.

| X | Choice | Reason |
|---|---|---|
| A device | Removes F | Devices are many, are offline for weeks, and are not trusted. The window would never close. No durability promise counts a reader's copy |
| A depot | Keeps F, and F spreads | Authors delete a batch once depots hold it, so removing it there loses acknowledged edits. Depots are few, and connected ones learn within a second. A revoked device has the same window |

## Options

Only the last was built.

| Option | Why not |
|---|---|
| A cut-off (offset and hash per stream) in the revocation | Headquarters does not know what a cut-off depot holds. Either that depot removes acknowledged edits, or it may raise the cut-off, and then the cut-off is what unrevoked depots hold and needs no record |
| Authors sign their batches | The key still writes as R, and every site may write every row, so devices still have to remove edits. It would save the edit whose author and depot are both lost, for 64 bytes and a signature on each live push |
| Remove only the batches past the depots' vector | Overwritten values are gone from `data.db`; only a snapshot has them |
| Rebuild only a device whose vector is ahead | A fork of equal length, a forged snapshot and a false receipt leave the vector unchanged |
| Rebuild only after a contact later than the revocation | The theft precedes the revocation, and the thief can accept any device clock |
| Replace the file `data.db` | Applications have it open, and it has their local tables |
| Chosen: depots refuse the relay; a device that ever connected to R, or is ahead on its streams, replaces its rows in place | One snapshot and one backup per device of R. `--key-destroyed` avoids that where nothing was stolen |

The contact is stored in `control.db` before the depot's first frame is processed, and is deleted after the
rebuild's transaction. The log is cleaned before that transaction. So a crash can only repeat the rebuild.

The rebuild seals first and applies the device's own batches in its transaction, so no reader misses an own write.
It refuses if the snapshot lacks a batch that the device has deleted, which a false `ReportReply` can cause after 30
days. What it removes stays readable in a backup, since an honest edit among it can have no other copy.

## Evidence

`RevokedDepotTest` and `RebuildTest` have the single cases. The simulator's `STOLEN_DEPOT` fault revokes a depot and
keeps it running. Its first 500 seeds found one hole: a depot that was enrolled after the revocation joined at the
stolen one and took its snapshot. Credentials now carry the revocations of depots.

## Not solved

Depots trust each other's ranges and snapshots. A stolen key that reaches two depots before they know can give them
different entries for one offset. The hash chain detects that at the next range, but not if both branches end at
the same offset; `digest` does.

## Removed edits

The rebuild erased honest edits from every table: they were only in a laptop's backup, and no command listed them.
They must reach headquarters without any depot vouching for them. A separate exchange would need its own fragments,
receipts, retries and gossip. So the device wraps each batch in an envelope, a batch of its own chain without edits,
and all of that applies unchanged. A release is an envelope of headquarters, so it needs no new signed record.
