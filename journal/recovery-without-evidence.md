# Recovery where one site lacks the evidence

## Problem

Five bugs had been proposed as limits or left partly fixed. The [review](review-0.4.0.md) showed that some other site had the missing evidence,
or that the remedy itself lost an edit. Only the chosen options were built; the others were rejected by argument.

## A revived row on a pinned site (sync45)

An INSERT from after a drop does not write the dropped column, so it reveals an UPDATE that followed the row's DELETE.

| Option | Outcome |
|---|---|
| Never collect such UPDATEs, or keep a filter of their keys | The list grows with every DELETE that races an UPDATE, and a bounded filter saturates |
| Let the INSERT write the default | Free, but it changes the merge rules, and sites on 0.3.0 would disagree |
| Hold every such INSERT until the site migrates | A drop would stop most newer edits on pinned sites |
| Treat the batch like a late one (`RevivingInserts`) | Chosen. The depot's tombstones show which keys were ever deleted, and only those need a base |

Only a site that has collected clocks and stays below a drop pays: it decodes newer batches again, and replays those with an INSERT into that table
after a query. That cost was not measured. A depot that is over 400 days old has lost tombstones, so the site must then ask headquarters about every such batch.

## Late edits after headquarters lost its clocks (repair22)

The assumption that no site has those clocks was wrong: unsent edits hold back their author's horizon. `--release` lowered the horizon of headquarters for good,
so every later stale edit won too. Applying the edits and listing the overwritten values, or the reverse, is wrong in one of two histories.
The command now refuses and names `recover` with the author's snapshot, which is right in both. Devices that await the same clocks load a snapshot.

## A pinned device without a base (admin5)

| Option | Outcome |
|---|---|
| Always have a base | Impossible after a migration by 0.3.0 or the loss of the directory |
| Hide the rows with unconfirmed writes | A forged snapshot leaves no timestamps, and nothing can check a dropped column |
| Rename or empty the tables | Renaming is drift, which stops pushes. Emptying fires local triggers for every row |
| Raise the pin | The rows are right, but an old application could write to a renamed column |
| Raise the pin, and reject writes until the user confirms it (`PinOverride`) | Chosen. A plain client can still read the new schema |

Only the answer of headquarters raises a pin. An outage of headquarters must not stop applications, so until then the device reports that it cannot rebuild.

## Ending a fork (admin6)

The remedy exported only unsent edits. That lost those of headquarters and, which the review had not noticed, every confirmed edit of the abandoned branch's devices.
Selecting edits by schema version misses those between the first restore and the fork, so `export --missing-from` compares with a site of the kept branch.
Its first version overwrote later values of that branch, which a model-run test found; `KeptWriteFilter` now lists those writes as comments.
The fork itself remains a limit: headquarters has the same files and answers as in a fleet that never had the laptop.

## Repaired keys (cap21)

The repair's DELETE superseded other sites' offline edits, so no snapshot had them. Preferring the log fails beyond its retention. Forwarding at the updater needs a marker,
and cannot see a lost DELETE. The repair now dates its DELETE one tick after the row's INSERT. Every later edit then stays in the deleted row's clock, in snapshots too.
The repairing site joins them into a row state, so `RowDeriver` also gives transformed columns. That batch is the only one whose least clock precedes its predecessor's.

## Not fixed: sync18

A restored only depot cannot tell a device's copy of its lost edit from a forgery, since signatures cover ranges of the log and not rows. `recover` stays an operator's decision.
